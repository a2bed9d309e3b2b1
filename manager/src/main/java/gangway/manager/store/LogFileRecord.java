package gangway.manager.store;

import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One write in the {@code log} file. */
sealed interface LogFileRecord {
    /** The records that one fsync made durable. */
    record Block(List<LogFileRecord> records) {}

    /**
     * The first record: the group's addresses at the writer's start, the position that the first entry follows, and a random id of this file.
     *
     * @param self the writer's index in {@code members}; null if forced recovery or an earlier release wrote the file
     */
    record Header(
            List<String> members,
            LogPosition base,
            long logId,
            @Nullable Integer self) implements LogFileRecord {}

    record StateChange(HardState hardState) implements LogFileRecord {}

    /** Replaces all entries from {@code firstIndex} on. */
    record Entries(long firstIndex, List<RaftEntry> entries) implements LogFileRecord {}
}
