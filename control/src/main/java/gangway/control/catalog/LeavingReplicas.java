package gangway.control.catalog;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import java.util.List;
import java.util.Set;

/**
 * Hides the replicas that a move will remove. While many shards move, one of them ends during nearly every wait of a wide plan,
 * so a statement that reads such replicas could lose all of its grants.
 */
public final class LeavingReplicas {
    private LeavingReplicas() {}

    /** Returns a catalog for planning. A shard keeps such replicas unless another is complete, usable and not in {@code avoidedWorkers}. */
    public static Catalog hideReplicas(Catalog catalog, Set<Integer> avoidedWorkers) {
        return catalog.withStorage(
                catalog.tables(),
                Maps.transformValues(
                        catalog.groups(),
                        group -> group.isReplicated()
                                ? group
                                : group.withShards(Lists.transform(
                                        group.shards(), shard -> hideReplicas(catalog, shard, avoidedWorkers)))));
    }

    private static ShardPlacement hideReplicas(Catalog catalog, ShardPlacement shard, Set<Integer> avoidedWorkers) {
        if (shard.assignments().size() <= InitialPlacement.REPLICA_COUNT) {
            return shard;
        }
        List<Integer> target = shard.getTargetWorkers();
        List<Assignment> staying = shard.assignments().stream()
                .filter(replica -> target.contains(replica.workerIndex()))
                .toList();
        boolean isReadable = staying.stream()
                .anyMatch(replica -> replica.isComplete()
                        && catalog.getWorker(replica.workerIndex()).acceptsTasks()
                        && !avoidedWorkers.contains(replica.workerIndex()));
        return isReadable ? new ShardPlacement(staying) : shard;
    }
}
