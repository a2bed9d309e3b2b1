package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The history segments of one {@link Epoch}: the deleted rows that compaction has taken out of the table's segments.
 *
 * @param bounds by write id
 */
public record DeletedRows(WriteSet writes, Map<Long, Bound> bounds) {
    /**
     * Describes the rows of one write, which were all inserted at or after {@link Write#timeMicros}.
     *
     * @param maxDeletionMicros no row was deleted later
     * @param snapshotCount if the write has only rows that snapshots need, the number of those snapshots; otherwise 0
     */
    public record Bound(long maxDeletionMicros, int snapshotCount) {}

    static DeletedRows createEmpty(int shardCount) {
        return new DeletedRows(WriteSet.createEmpty(shardCount), Map.of());
    }

    public List<Write> listWrites() {
        return writes.getContents().writes();
    }

    public Bound getBound(long writeId) {
        return requireNonNull(bounds.get(writeId));
    }

    public long getMaxDeletionMicros(Write write) {
        return getBound(write.writeId()).maxDeletionMicros();
    }

    public int countSnapshots(Write write, RetainedTimes times) {
        return times.countSnapshots(write.timeMicros(), getMaxDeletionMicros(write));
    }

    /** Returns whether {@code write} is past the horizon, and has no row that {@code times} have stopped needing. */
    public boolean isOnlyForSnapshots(Write write, RetainedTimes times) {
        int snapshotCount = getBound(write.writeId()).snapshotCount();
        return snapshotCount > 0 && countSnapshots(write, times) >= snapshotCount;
    }

    /** Adds a write, whose {@code files} replace their {@code replacedWriteIds}. It omits those without rows. */
    DeletedRows addWrite(long writeId, long commitVersion, List<ShardWrite> files, long minTimeMicros, Bound bound) {
        List<Write> merged = new ArrayList<>(
                writes.addWrite(writeId, commitVersion, files, /* isCompaction= */ true, 0, minTimeMicros)
                        .getContents()
                        .writes());
        Write added = merged.removeLast();
        List<Write.Part> parts = added.listParts().stream()
                .filter(part -> part.segment().rowCount() > 0)
                .toList();
        if (!parts.isEmpty()) {
            merged.add(added.withParts(parts));
        }
        return new DeletedRows(
                WriteSet.fromWrites(writes.getContents().shardCount(), merged),
                PersistentMaps.toSortedMap(bounds).plus(writeId, bound));
    }

    /** Keeps the writes that a read at one of {@code times} may need. */
    DeletedRows retainTimes(RetainedTimes times) {
        List<Write> retained = new ArrayList<>();
        Map<Long, Bound> retainedBounds = new TreeMap<>();
        boolean isChanged = bounds.size() != listWrites().size();
        for (Write write : listWrites()) {
            if (times.overlapsRange(write.timeMicros(), getMaxDeletionMicros(write))) {
                retained.add(write);
                retainedBounds.put(write.writeId(), getBound(write.writeId()));
            } else {
                isChanged = true;
            }
        }
        return isChanged
                ? new DeletedRows(WriteSet.fromWrites(writes.getContents().shardCount(), retained), retainedBounds)
                : this;
    }
}
