package gangway.manager.raft;

import java.util.ArrayList;
import java.util.List;

/** A member's hard state, snapshot and entries in memory. Every change is passed on to its {@link RaftStorage}. */
final class RaftLog {
    private final RaftStorage storage;
    private final List<RaftEntry> entries;
    private HardState hardState;
    private Snapshot snapshot;

    /** The position before {@code entries}. It trails the snapshot, so that a slow follower still gets entries. */
    private LogPosition base;

    RaftLog(StoredState state, RaftStorage storage) {
        this.storage = storage;
        hardState = state.hardState();
        snapshot = state.snapshot();
        base = snapshot.position();
        entries = new ArrayList<>(state.entries());
    }

    HardState getHardState() {
        return hardState;
    }

    long getCurrentTerm() {
        return hardState.term();
    }

    void setVote(long term, int votedFor) {
        hardState = new HardState(term, votedFor, hardState.diskStatus());
        storage.writeHardState(hardState);
    }

    void markIntact() {
        hardState = hardState.withDiskStatus(DiskStatus.INTACT);
        storage.writeHardState(hardState);
    }

    Snapshot getSnapshot() {
        return snapshot;
    }

    long getBaseIndex() {
        return base.index();
    }

    long getLastIndex() {
        return base.index() + entries.size();
    }

    LogPosition getLastPosition() {
        return getPosition(getLastIndex());
    }

    LogPosition getPosition(long index) {
        return index == base.index() ? base : new LogPosition(getEntry(index).term(), index);
    }

    RaftEntry getEntry(long index) {
        return entries.get(countEntriesUpTo(index) - 1);
    }

    boolean containsPosition(LogPosition position) {
        long index = position.index();
        return index >= base.index()
                && index <= getLastIndex()
                && getPosition(index).equals(position);
    }

    /** Returns the entries after {@code index}, up to the first with which the payloads reach {@code maxBytes}. */
    List<RaftEntry> copyEntriesAfter(long index, long maxBytes) {
        int start = countEntriesUpTo(index);
        int end = start;
        for (long byteCount = 0; end < entries.size() && byteCount < maxBytes; end++) {
            byteCount += entries.get(end).payload().length;
        }
        return List.copyOf(entries.subList(start, end));
    }

    void replaceEntriesAfter(long index, List<RaftEntry> newEntries) {
        entries.subList(countEntriesUpTo(index), entries.size()).clear();
        entries.addAll(newEntries);
        storage.writeEntries(index + 1, newEntries);
    }

    /** Stores a snapshot of this member's own state, and discards the entries up to the previous snapshot. */
    void compactLog(Snapshot newSnapshot) {
        entries.subList(0, countEntriesUpTo(snapshot.position().index())).clear();
        base = snapshot.position();
        storeSnapshot(newSnapshot);
    }

    /** Replaces the log with the leader's snapshot. */
    void installSnapshot(Snapshot newSnapshot) {
        entries.clear();
        base = newSnapshot.position();
        storeSnapshot(newSnapshot);
    }

    private void storeSnapshot(Snapshot newSnapshot) {
        snapshot = newSnapshot;
        storage.replaceState(new StoredState(
                hardState, snapshot, copyEntriesAfter(snapshot.position().index(), Long.MAX_VALUE)));
    }

    private int countEntriesUpTo(long index) {
        return Math.toIntExact(index - base.index());
    }
}
