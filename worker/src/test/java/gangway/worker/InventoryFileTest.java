package gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.storage.SegmentId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class InventoryFileTest {
    private static final long BOOT_ID = 7;
    private static final SegmentId FIRST_ID = new SegmentId(1, 0, 10);
    private static final SegmentId SECOND_ID = new SegmentId(1, 0, 20);

    @Test
    void namesTheBootOnlyIfAllOfItsSegmentsExist(@TempDir Path directory) {
        InventoryFile file = new InventoryFile(directory.resolve("inventory"));
        assertThat(file.findIntactBootId(Set.of(), _ -> {})).isNull();

        file.storeInventory(BOOT_ID, Set.of(FIRST_ID), 0);

        assertThat(file.findIntactBootId(Set.of(FIRST_ID, SECOND_ID), _ -> {})).isEqualTo(BOOT_ID);
        assertThat(file.findIntactBootId(Set.of(SECOND_ID), _ -> {})).isNull();
    }

    @Test
    void verifiesOnlyTheSegmentsThatMayBeUncommitted(@TempDir Path directory) {
        InventoryFile file = new InventoryFile(directory.resolve("inventory"));
        file.storeInventory(BOOT_ID, Set.of(FIRST_ID, SECOND_ID), SECOND_ID.writeId());
        List<SegmentId> verifiedIds = new ArrayList<>();

        assertThat(file.findIntactBootId(Set.of(FIRST_ID, SECOND_ID), verifiedIds::add))
                .isEqualTo(BOOT_ID);
        assertThat(verifiedIds).containsExactly(SECOND_ID);
    }

    @Test
    void ignoresATruncatedFile(@TempDir Path directory) throws IOException {
        InventoryFile file = new InventoryFile(directory.resolve("inventory"));
        file.storeInventory(BOOT_ID, Set.of(FIRST_ID), 0);
        byte[] bytes = Files.readAllBytes(file.path());

        for (int length = 0; length < bytes.length; length++) {
            Files.write(file.path(), Arrays.copyOf(bytes, length));
            assertThat(file.findIntactBootId(Set.of(FIRST_ID), _ -> {}))
                    .as("length=%s", length)
                    .isNull();
        }
    }
}
