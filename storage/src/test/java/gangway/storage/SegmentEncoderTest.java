package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import java.util.List;
import org.junit.jupiter.api.Test;

final class SegmentEncoderTest {
    /** A writer without memory flushes until its encoders retain nothing. */
    @Test
    void retainsNothingAfterFlush() {
        SegmentEncoder encoder = new SegmentEncoder(
                new SegmentId(1, 0, 1), List.of(new StoredColumn(1, DataType.TEXT)), _ -> null, _ -> {});
        encoder.appendRows(Batch.fromRows(List.of(DataType.TEXT), List.of(List.of("pallet"))), new int[] {0}, 0, 1);
        assertThat(encoder.getRetainedBytes()).isPositive();

        encoder.flushRowGroup();

        assertThat(encoder.getRetainedBytes()).isZero();
    }
}
