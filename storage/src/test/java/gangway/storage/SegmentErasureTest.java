package gangway.storage;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class SegmentErasureTest {
    @ParameterizedTest(name = "isDeletedBeforeStart={0}")
    @ValueSource(booleans = {false, true})
    void overwritesADeletedSegmentInALogFileThatStays(boolean isDeletedBeforeStart, @TempDir Path directory)
            throws IOException {
        SmallSegment first = createSegment(1, "first row");
        SmallSegment erased = createSegment(2, "erased row");
        SmallSegment last = createSegment(3, "last row");
        SegmentLog log = new SegmentLog(directory, new Semaphore(0));
        log.appendSegments(List.of(first, erased, last));
        Path file = Iterables.getOnlyElement(LogFormat.listLogFiles(directory));
        byte[] original = Files.readAllBytes(file);

        log.deleteSegment(erased.id());
        log.reclaimSpace();
        if (isDeletedBeforeStart) {
            // The state after a crash that kept only the list of deletions, which is also the state that 0.4.0 left.
            Files.write(file, original);
            new SegmentLog(directory, new Semaphore(0)).reclaimSpace();
        }

        assertThat(Bytes.indexOf(Files.readAllBytes(file), erased.bytes())).isEqualTo(-1);
        assertThat(LogFormat.readSegments(directory))
                .containsOnlyKeys(first.id(), last.id())
                .containsEntry(first.id(), first.bytes())
                .containsEntry(last.id(), last.bytes());
    }

    private static SmallSegment createSegment(long writeId, String text) {
        return new SmallSegment(new SegmentId(1, 0, writeId), text.getBytes(US_ASCII));
    }
}
