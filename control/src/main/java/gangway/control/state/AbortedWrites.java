package gangway.control.state;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The latest aborted writes. They only affect when files are deleted, so snapshots omit them. */
final class AbortedWrites {
    private static final int MAX_WRITE_COUNT = 4096;

    private static final long ORPHAN_RETENTION_MILLIS = 30_000;

    private record Abort(long stateIndex, long writeId) {}

    private record Orphan(long clusterTimeMillis, long writeId) {}

    private final Deque<Abort> aborts = new ArrayDeque<>();

    private final Deque<Orphan> orphans = new ArrayDeque<>();

    /** Adds a write that a lease expiry has aborted. Its session may only be paused, and may still read its rows. */
    void addOrphanedWrite(long writeId, long clusterTimeMillis) {
        orphans.removeIf(orphan -> clusterTimeMillis - orphan.clusterTimeMillis() >= ORPHAN_RETENTION_MILLIS);
        orphans.addFirst(new Orphan(clusterTimeMillis, writeId));
    }

    List<Long> listOrphanedWriteIds(long clusterTimeMillis) {
        return orphans.stream()
                .takeWhile(orphan -> clusterTimeMillis - orphan.clusterTimeMillis() < ORPHAN_RETENTION_MILLIS)
                .map(Orphan::writeId)
                .toList();
    }

    void addWrite(long writeId, long stateIndex) {
        aborts.addFirst(new Abort(stateIndex, writeId));
        if (aborts.size() > MAX_WRITE_COUNT) {
            aborts.removeLast();
        }
    }

    List<Long> listWriteIdsAfter(long stateIndex) {
        return aborts.stream()
                .takeWhile(abort -> abort.stateIndex() > stateIndex)
                .map(Abort::writeId)
                .toList();
    }
}
