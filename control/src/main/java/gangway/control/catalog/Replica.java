package gangway.control.catalog;

import com.google.common.collect.ImmutableSet;
import java.util.Set;

/**
 * One worker's copy of a shard.
 *
 * @param isRetiring whether the replica is removed as soon as all replicas that are not retiring are in sync
 * @param validFromVersion a report of stored files counts only if it is based on at least this catalog version
 */
public record Replica(int workerIndex, Set<Long> missingWriteIds, boolean isRetiring, long validFromVersion) {
    public Replica {
        missingWriteIds = ImmutableSet.copyOf(missingWriteIds);
    }

    public boolean isInSync() {
        return missingWriteIds.isEmpty();
    }

    /** Returns whether the replica has the file of {@code writeId}, which is a write of its shard. */
    public boolean hasWrite(long writeId) {
        return !missingWriteIds.contains(writeId);
    }

    Replica withMissingWriteIds(Set<Long> writeIds) {
        return new Replica(workerIndex, writeIds, isRetiring, validFromVersion);
    }
}
