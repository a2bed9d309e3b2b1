package gangway.manager.store;

import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import java.util.List;

/** One write in the {@code log} file. */
sealed interface LogRecord {
    /** The records that one fsync made durable. */
    record Block(List<LogRecord> records) {}

    /** The first record: the group's addresses, the position that the first entry follows, and a random id of this file. */
    record Header(List<String> members, LogPosition base, long logId) implements LogRecord {}

    record StateChange(HardState hardState) implements LogRecord {}

    /** Replaces all entries from {@code firstIndex} on. */
    record Entries(long firstIndex, List<RaftEntry> entries) implements LogRecord {}
}
