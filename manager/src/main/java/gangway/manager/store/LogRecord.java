package gangway.manager.store;

import gangway.manager.raft.HardState;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import java.util.List;

/** One write in the {@code log} file. */
sealed interface LogRecord {
    /** The records that one fsync made durable. */
    record Block(List<LogRecord> records) {}

    /** The first record: the group's addresses, and the position that the first entry follows. */
    record Header(List<String> members, LogPosition base) implements LogRecord {}

    record StateChange(HardState hardState) implements LogRecord {}

    /** Replaces all entries from {@code firstIndex} on. */
    record Entries(long firstIndex, List<RaftEntry> entries) implements LogRecord {}
}
