package gangway.manager.raft;

import java.util.List;

/** The contents of a member's disk. {@code entries} follow the snapshot's position. */
public record StoredState(HardState hardState, Snapshot snapshot, List<RaftEntry> entries) {
    public static final StoredState INITIAL = new StoredState(HardState.INITIAL, Snapshot.NONE, List.of());

    public LogPosition getLastPosition() {
        LogPosition base = snapshot.position();
        return entries.isEmpty() ? base : new LogPosition(entries.getLast().term(), base.index() + entries.size());
    }

    /**
     * Returns the state of a disk with {@code snapshot} and a log whose {@code entries} follow {@code base}. The snapshot is
     * replaced before the log, so after a crash the log may start before it or conflict with it.
     */
    public static StoredState combineFiles(
            HardState hardState, Snapshot snapshot, LogPosition base, List<RaftEntry> entries) {
        long coveredCount = snapshot.position().index() - base.index();
        boolean isMatching = coveredCount >= 0
                && coveredCount <= entries.size()
                && snapshot.position().term()
                        == (coveredCount == 0
                                ? base.term()
                                : entries.get((int) coveredCount - 1).term());
        return new StoredState(
                hardState, snapshot, isMatching ? entries.subList((int) coveredCount, entries.size()) : List.of());
    }
}
