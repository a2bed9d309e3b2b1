package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A directory stands in for a file with unreadable sectors: it opens, and each read fails. */
final class UnreadableSectorTest {
    @TempDir
    Path directory;

    @Test
    void opensALogWithAnUnreadableFileAndKeepsThatFile() throws IOException {
        Path file = Files.createDirectory(directory.resolve("unreadable" + LogFormat.SUFFIX));

        SegmentLog log = new SegmentLog(directory, new Semaphore(0));
        log.reclaimSpace();

        assertThat(log.listSegments()).isEmpty();
        assertThat(file).exists();

        log.deleteDamagedRecords();
        log.reclaimSpace();
        assertThat(file).doesNotExist();
    }

    /** Compiled code raises the fault of a mapping at some later instruction, which only the thread of a query survives. */
    @Test
    void verifiesAndCopiesASegmentWithoutMappingIt() throws IOException {
        SegmentId id = new SegmentId(1, 0, 7);
        Files.write(directory.resolve("1_0_7.segment"), new byte[] {1, 2, 3});
        Semaphore mappingPermits = new Semaphore(1) {
            @Override
            public boolean tryAcquire() {
                throw new AssertionError("the segment was mapped");
            }
        };

        try (SegmentStore store = new SegmentStore(directory, mappingPermits, 0)) {
            assertThatThrownBy(() -> store.verifySegment(id)).isInstanceOf(UnreadableSegmentException.class);
            assertThat(store.readBytes(id, 1, 10)).containsExactly(2, 3);
        }
    }
}
