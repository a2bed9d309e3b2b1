package gangway.control.catalog;

import java.util.Set;

/**
 * A view of one worker's copy of one table's shard, derived from an {@link Assignment}.
 *
 * @param isRetiring whether the replica is being replaced
 */
public record Replica(int workerIndex, Set<Long> missingWriteIds, boolean isRetiring) {
    public boolean isInSync() {
        return missingWriteIds.isEmpty();
    }

    /** Returns whether the replica has the file of {@code writeId}, which is a write of its shard. */
    public boolean hasWrite(long writeId) {
        return !missingWriteIds.contains(writeId);
    }
}
