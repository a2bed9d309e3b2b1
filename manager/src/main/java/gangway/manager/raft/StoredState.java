package gangway.manager.raft;

import java.util.List;

/** The contents of a member's disk. {@code entries} follow the snapshot's position. */
public record StoredState(HardState hardState, Snapshot snapshot, List<RaftEntry> entries) {
    public static final StoredState INITIAL = new StoredState(HardState.INITIAL, Snapshot.NONE, List.of());

    public LogPosition getLastPosition() {
        LogPosition base = snapshot.position();
        return entries.isEmpty() ? base : new LogPosition(entries.getLast().term(), base.index() + entries.size());
    }
}
