package gangway.worker.task;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.storage.SegmentId;
import gangway.storage.SegmentStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardWriterTest {
    @Test
    void countsTheMemoryOfDeletions(@TempDir Path directory) throws IOException {
        int deletedRowCount = 1 << 20;
        try (SegmentStore store = new SegmentStore(directory);
                ShardWriter writer = new ShardWriter(store, new SegmentId(1, 0, 7), List.of(), _ -> null, _ -> {})) {
            for (long index = 0; index < deletedRowCount; index++) {
                writer.deleteRow(5, 100 * index);
            }

            // A scattered row takes two bytes.
            assertThat(writer.getFixedBytes() + writer.getEncoder().getRetainedBytes())
                    .isGreaterThanOrEqualTo(2L * deletedRowCount);
        }
    }
}
