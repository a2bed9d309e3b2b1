package gangway.manager;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.StateLimits;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import gangway.manager.store.RaftFiles;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The limit of the state leaves room for one new copy of a snapshot. */
final class SnapshotCopiesTest {
    private static final int ABSENT_MEMBER = 2;

    @Test
    void encodesStoresAndInspectsASnapshotWithOneCopy(@TempDir Path directory) throws IOException {
        StateDriver driver = new StateDriver(3, StateLimits.NONE);
        driver.createTeam("finance");
        IntStream.range(0, 300_000).forEach(index -> driver.commitRequestId("finance", "id-" + index));
        driver.applyRecord(new LogRecord.SetAbsentManagers(Map.of(ABSENT_MEMBER, new AbsentManager(1, 1))));
        driver.restartFromSnapshot();
        try (RaftFiles files = new RaftFiles(directory, List.of())) {
            StoredState empty = files.readContents().state();
            long initialBytes = getAllocatedBytes();

            byte[] state = StateEncoding.encodeSnapshot(driver.state.createSnapshot());
            Snapshot snapshot = new Snapshot(new LogPosition(1, 1), state);
            files.writeSnapshot(snapshot);
            StoredState log = new StoredState(empty.hardState(), snapshot, List.of());
            assertThat(RecoverableLog.findPrefix(log, ABSENT_MEMBER) == null).isTrue();
            assertThat(RecoverableLog.findPrefix(log, ABSENT_MEMBER + 1) == null)
                    .isFalse();

            assertThat(getAllocatedBytes() - initialBytes).isLessThan(state.length * 3L / 2);
        }
    }

    private static long getAllocatedBytes() {
        return ((ThreadMXBean) ManagementFactory.getThreadMXBean()).getCurrentThreadAllocatedBytes();
    }
}
