package gangway.worker.replica;

import com.google.common.base.Throwables;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.storage.SegmentStore;

/**
 * Refuses new writes before the metadata of the stored segments fills the heap. Repair is exempt, because it copies committed
 * writes. Thread-safe.
 */
public record SegmentLimit(SegmentStore store, String workerName, long heapBytes) {
    /** A segment takes about a third of this while it is open and a manifest lists it. */
    private static final long HEAP_BYTES_PER_SEGMENT = 2048;

    /** A table may have this many times the segments that are still free, so the largest tables are refused first. */
    private static final long MAX_TABLE_TO_FREE_RATIO = 8;

    /** Selects the limit for a write. */
    public enum WriteKind {
        /** {@code INSERT}, {@code UPDATE} or {@code MERGE}. */
        INSERTION,
        /** Its limit is an eighth higher, because it lets compaction merge large segments. */
        DELETION,
        /** It has no limit, because each of its segments replaces at least one. */
        COMPACTION
    }

    /** Returns whether {@link #checkCapacity} caused {@code failure}, on this worker or on a peer. */
    public static boolean isRefusal(Throwable failure) {
        return Throwables.getRootCause(failure) instanceof SqlException exception
                && exception.getState() == SqlState.INSUFFICIENT_RESOURCES;
    }

    /** Throws SQLSTATE 53000 unless a write of {@code kind} may add segments to the table. */
    public void checkCapacity(long tableId, WriteKind kind) {
        long maxCount = heapBytes / HEAP_BYTES_PER_SEGMENT;
        long totalCount = store.countSegments();
        long tableCount = store.countSegments(tableId);
        long freeCount = maxCount + (kind == WriteKind.DELETION ? maxCount / 8 : 0) - totalCount;
        if (kind != WriteKind.COMPACTION && tableCount >= MAX_TABLE_TO_FREE_RATIO * freeCount) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "worker \"%s\" has too many segments: %s of this table and %s in all, and its heap allows at most %s"
                            .formatted(workerName, tableCount, totalCount, maxCount),
                    "Retry after compaction has merged them. Otherwise run VACUUM FULL, drop tables, or increase the worker's heap.");
        }
    }
}
