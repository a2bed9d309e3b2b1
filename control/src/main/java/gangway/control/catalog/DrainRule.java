package gangway.control.catalog;

import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a draining worker is no longer needed. It keeps its replica of the replicated tables until then. */
record DrainRule(Collection<PlacementGroup> groups, List<Worker> workers) {
    /** Returns the group of the replicated tables if {@code workerIndex} has a replica of it. */
    @Nullable
    PlacementGroup findReplicatedGroup(int workerIndex) {
        return groups.stream()
                .filter(group -> group.isReplicated() && group.hasReplica(workerIndex))
                .findFirst()
                .orElse(null);
    }

    boolean hasDistributedShards(int workerIndex) {
        return groups.stream().anyMatch(group -> !group.isReplicated() && group.hasReplica(workerIndex));
    }

    /** Returns whether the worker has no distributed shard, and live active workers have the copies that a commit needs. */
    boolean canCompleteDrain(int workerIndex) {
        return canCompleteDrain(workerIndex, new BitSet());
    }

    /** Does not count the copies of {@code uncheckedWorkers}. */
    boolean canCompleteDrain(int workerIndex, BitSet uncheckedWorkers) {
        PlacementGroup replicated = findReplicatedGroup(workerIndex);
        return !hasDistributedShards(workerIndex)
                && (replicated == null || isRedundant(replicated.shards().getFirst(), uncheckedWorkers));
    }

    private boolean isRedundant(ShardPlacement shard, BitSet uncheckedWorkers) {
        return DurabilityRule.isRedundant(
                shard.assignments().stream()
                        .filter(Assignment::isComplete)
                        .map(assignment -> workers.get(assignment.workerIndex()))
                        .filter(worker ->
                                worker.isActive() && worker.isAlive() && !uncheckedWorkers.get(worker.index()))
                        .toList(),
                workers.stream().filter(Worker::isActive).toList());
    }
}
