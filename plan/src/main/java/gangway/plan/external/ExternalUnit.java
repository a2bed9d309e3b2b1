package gangway.plan.external;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The part of an {@link ExternalWork} that one driver performs. A task gets its units beside the plan, which all tasks share. */
public sealed interface ExternalUnit {
    /** Returns the approximate number of bytes that the unit transfers. */
    long countBytes();

    static long sumBytes(List<? extends ExternalUnit> units) {
        return units.stream().mapToLong(ExternalUnit::countBytes).sum();
    }

    /** The row groups of a Parquet file whose midpoints are from {@code startOffset} up to, but excluding, {@code endOffset}. */
    record ParquetSplit(StoredObject object, long startOffset, long endOffset) implements ExternalUnit {
        @Override
        public long countBytes() {
            return endOffset - startOffset;
        }
    }

    /** The rows of one shard of a backup. {@code objects} has the segment of each of {@code writeIds}. */
    record SavedShard(int shard, long[] writeIds, List<StoredObject> objects) implements ExternalUnit {
        @Override
        public long countBytes() {
            return objects.stream().mapToLong(StoredObject::byteCount).sum();
        }
    }

    /**
     * A segment that a backup copies or examines.
     *
     * @param groupId the placement group whose workers have the segment
     * @param key the object to write unless {@code savedObject} has the segment, or null to examine only the columns
     * @param savedObject an earlier copy with the same {@code fingerprint}, which may have been damaged since
     * @param defaultColumnIds the columns that have a missing value, of which the result names those that the segment lacks
     */
    record SegmentCopy(
            long groupId,
            long tableId,
            int shard,
            long writeId,
            long byteCount,
            long fingerprint,
            @Nullable String key,
            @Nullable StoredObject savedObject,
            List<Integer> defaultColumnIds)
            implements ExternalUnit {
        @Override
        public long countBytes() {
            return key == null ? 0 : byteCount;
        }

        public SegmentCopy withObjects(@Nullable String newKey, @Nullable StoredObject newSavedObject) {
            return new SegmentCopy(
                    groupId, tableId, shard, writeId, byteCount, fingerprint, newKey, newSavedObject, defaultColumnIds);
        }
    }
}
