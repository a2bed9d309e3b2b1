package gangway.storage;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.sun.management.UnixOperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PendingSegmentTest {
    private static final int SHARD_COUNT = 500;

    @Test
    void holdsNoFileDescriptorBetweenAppends(@TempDir Path directory) throws IOException {
        UnixOperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
        try (SegmentStore store = new SegmentStore(directory, new Semaphore(1), 0)) {
            List<Path> initialFiles = MoreFiles.listFiles(directory);
            long initialDescriptorCount = system.getOpenFileDescriptorCount();
            List<PendingSegment> segments = new ArrayList<>();
            for (int shard = 0; shard < SHARD_COUNT; shard++) {
                segments.add(store.createSegment(new SegmentId(1, shard, 7)));
                segments.getLast().appendBytes(new byte[10]);
            }

            assertThat(MoreFiles.listFiles(directory)).hasSize(initialFiles.size() + SHARD_COUNT);
            assertThat(system.getOpenFileDescriptorCount() - initialDescriptorCount)
                    .isLessThan(SHARD_COUNT / 2);
            for (PendingSegment segment : segments) {
                segment.close();
            }
            assertThat(MoreFiles.listFiles(directory)).hasSameElementsAs(initialFiles);
        }
    }
}
