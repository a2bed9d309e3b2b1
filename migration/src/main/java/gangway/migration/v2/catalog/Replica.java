package gangway.migration.v2.catalog;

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

    Replica withMissingWriteIds(Set<Long> writeIds) {
        return new Replica(workerIndex, writeIds, isRetiring, validFromVersion);
    }
}
