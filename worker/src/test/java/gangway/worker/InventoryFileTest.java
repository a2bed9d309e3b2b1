package gangway.worker;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.storage.SegmentId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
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
        assertThat(file.findIntactBootId(Set.of())).isNull();

        file.storeInventory(BOOT_ID, Set.of(FIRST_ID));

        assertThat(file.findIntactBootId(Set.of(FIRST_ID, SECOND_ID))).isEqualTo(BOOT_ID);
        assertThat(file.findIntactBootId(Set.of(SECOND_ID))).isNull();
    }

    @Test
    void ignoresATruncatedFile(@TempDir Path directory) throws IOException {
        InventoryFile file = new InventoryFile(directory.resolve("inventory"));
        file.storeInventory(BOOT_ID, Set.of(FIRST_ID));
        byte[] bytes = Files.readAllBytes(file.path());

        for (int length = 0; length < bytes.length; length++) {
            Files.write(file.path(), Arrays.copyOf(bytes, length));
            assertThat(file.findIntactBootId(Set.of(FIRST_ID)))
                    .as("length=%s", length)
                    .isNull();
        }
    }
}
