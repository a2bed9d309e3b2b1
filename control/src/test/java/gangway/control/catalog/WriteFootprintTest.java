package gangway.control.catalog;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.RowIdSet;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.roaringbitmap.RoaringBitmap;

class WriteFootprintTest {
    @Test
    void roundsAHugeDeletionToASmallSuperset() {
        RoaringBitmap rowIndexes = new RoaringBitmap();
        for (int rowIndex = 5; rowIndex < 60_000_000; rowIndex += 20) {
            rowIndexes.add(rowIndex);
        }
        byte[] exactIds = RowIdSet.fromBitmaps(Map.of(7L, rowIndexes)).encodeBytes();

        byte[] limitedIds = requireNonNull(new WriteFootprint(0, Map.of(0, exactIds), false, null, null, false)
                .limitSize()
                .deletedIdsByShard()
                .get(0));

        assertThat(exactIds.length).isGreaterThan(WriteFootprint.MAX_BYTES);
        assertThat(limitedIds.length).isLessThan(WriteFootprint.MAX_BYTES);
        RoaringBitmap rounded = requireNonNull(RowIdSet.decodeBytes(limitedIds).findRowIndexes(7));
        assertThat(rounded.contains(rowIndexes)).isTrue();
        assertThat(rounded.last()).isLessThan(60_000_000);
    }
}
