package gangway.control.catalog;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards move: off lost and draining workers, onto more hosts, and onto workers that have fewer. Its cost
 * follows the shard count of the placement groups, not the table count. One instance plans one round for one group.
 */
public final class RepairPlanner {
    /** The throttle: a worker gets no further shard while it has this many replicas to copy. */
    private static final int MAX_RECOVERING_REPLICAS_PER_WORKER = 8;

    private static final int MAX_CHANGES_PER_ROUND = 256;

    /**
     * The workers whose replicas may be rebuilt elsewhere.
     *
     * @param lostWorkers have been dead for longer than a restart takes
     * @param silentWorkers have timed out, which is enough to replace them in a shard that accepts no writes without them
     * @param stalledWorkers are alive, but have failed to copy files for longer than a restart takes, as with a full disk
     * @param uncheckedWorkers may lack files that the catalog lists as stored, so no replica is removed in favor of theirs
     */
    public record Failures(BitSet lostWorkers, BitSet silentWorkers, BitSet stalledWorkers, BitSet uncheckedWorkers) {}

    /** One shard of a {@link PlacementGroup}. */
    public record ShardId(long groupId, int shard) {
        private static final ShardId REPLICATED = new ShardId(PlacementGroup.REPLICATED_GROUP_ID, 0);

        /** Returns the shard whose replicas {@code repair}, a result of {@link #planRepairs}, may change. */
        public static ShardId fromRepair(CatalogChange repair) {
            return repair instanceof CatalogChange.AssignShard move
                    ? new ShardId(move.groupId(), move.shard())
                    : REPLICATED;
        }
    }

    private final Catalog catalog;
    private final Failures failures;
    private final int[] recoveringCounts;
    private final PlacementGroup group;
    private final int[] shardCounts;
    /** The workers that may get shards, those with the fewest first. */
    private final NavigableSet<Integer> destinations;

    private final long hostCount;

    private RepairPlanner(Catalog catalog, Failures failures, int[] recoveringCounts, PlacementGroup group) {
        this.catalog = catalog;
        this.failures = failures;
        this.recoveringCounts = recoveringCounts;
        this.group = group;
        int[] counts = new int[catalog.workers().size()];
        group.shards().forEach(shard -> shard.getAssignedWorkers().forEach(workerIndex -> counts[workerIndex]++));
        shardCounts = counts;
        long rotation = group.id();
        destinations = new TreeSet<>(Comparator.<Integer>comparingInt(index -> counts[index])
                .thenComparingLong(index -> Math.floorMod(index + rotation, counts.length)));
        catalog.workers().stream()
                .filter(worker -> worker.isAlive() && worker.isActive())
                .map(Worker::index)
                .filter(index -> !failures.stalledWorkers().get(index))
                .forEach(destinations::add);
        hostCount = countHosts(destinations);
    }

    /**
     * Returns the next round of changes, which is empty when nothing needs to move or can move.
     *
     * @param frozenShards are only repaired; a round may also drain or rebalance one replica of each other shard
     */
    public static List<CatalogChange> planRepairs(Catalog catalog, Failures failures, Set<ShardId> frozenShards) {
        List<CatalogChange> changes = new ArrayList<>();
        List<Integer> members = InitialPlacement.listMembers(catalog.workers());
        int[] recoveringCounts = new int[catalog.workers().size()];
        for (PlacementGroup group : catalog.groups().values()) {
            for (ShardPlacement shard : group.shards()) {
                shard.assignments().stream()
                        .filter(replica -> hasPendingCopies(catalog, shard, replica))
                        .forEach(replica -> recoveringCounts[replica.workerIndex()]++);
            }
        }
        for (PlacementGroup group : catalog.groups().values()) {
            if (!group.isReplicated()) {
                new RepairPlanner(catalog, failures, recoveringCounts, group).planGroup(frozenShards, changes);
            } else if (!group.shards().getFirst().getAssignedWorkers().equals(members)) {
                changes.add(new CatalogChange.AssignShard(group.id(), 0, members));
            }
        }
        DrainRule drainRule = new DrainRule(catalog.groups().values(), catalog.workers());
        for (Worker worker : Iterables.filter(catalog.workers(), worker -> !worker.isActive())) {
            // Removing a replica is a move. Releases up to 0.4.0 left that of the replicated tables on drained workers.
            boolean isDue = drainRule.findReplicatedGroup(worker.index()) != null
                    ? !frozenShards.contains(ShardId.REPLICATED)
                    : worker.membership() == Worker.Membership.DRAINING;
            if (isDue && drainRule.canCompleteDrain(worker.index(), failures.uncheckedWorkers())) {
                changes.add(new CatalogChange.CompleteDrain(worker.index(), /* includesReplicatedTables= */ true));
            }
        }
        return List.copyOf(changes.subList(0, Math.min(changes.size(), MAX_CHANGES_PER_ROUND)));
    }

    private void planGroup(Set<ShardId> frozenShards, List<CatalogChange> changes) {
        for (int shardIndex = 0; shardIndex < group.shards().size(); shardIndex++) {
            ShardPlacement shard = group.shards().get(shardIndex);
            List<Integer> current = shard.getAssignedWorkers();
            List<Integer> assigned = new ArrayList<>(current);
            restoreReplicaCount(assigned, failures.lostWorkers(), InitialPlacement.REPLICA_COUNT);
            if (assigned.stream().anyMatch(index -> catalog.getWorker(index).isAlive())) {
                restoreReplicaCount(assigned, failures.silentWorkers(), DurabilityRule.MIN_DURABLE_COUNT);
                restoreSecondHost(assigned);
            }
            if (assigned.equals(current)) {
                replaceStalledReplica(shard, assigned);
            }
            if (assigned.equals(current)
                    && !frozenShards.contains(new ShardId(group.id(), shardIndex))
                    && canMoveReplica(shard)) {
                moveOneReplica(shard, assigned);
            }
            if (!assigned.equals(current)) {
                changes.add(new CatalogChange.AssignShard(group.id(), shardIndex, List.copyOf(assigned)));
            }
        }
    }

    /** A lost worker that has no replacement stays assigned, because it may return with its data. */
    private void restoreReplicaCount(List<Integer> assigned, BitSet lostWorkers, int replicaCount) {
        while (assigned.stream().filter(index -> !lostWorkers.get(index)).count() < replicaCount) {
            List<Integer> surviving =
                    assigned.stream().filter(index -> !lostWorkers.get(index)).toList();
            Integer destination = findDestination(surviving, assigned, /* skipsThrottled= */ true);
            if (destination == null) {
                return;
            }
            assigned.stream().filter(lostWorkers::get).findFirst().ifPresent(lost -> removeWorker(assigned, lost));
            addWorker(assigned, destination);
        }
    }

    /** Replaces a silent worker without which a commit lacks its second host, if another host can take its replica. */
    private void restoreSecondHost(List<Integer> assigned) {
        List<Integer> surviving = assigned.stream()
                .filter(index -> !failures.silentWorkers().get(index))
                .toList();
        if (surviving.size() == assigned.size()
                || DurabilityRule.isRedundant(
                        Lists.transform(surviving, catalog::getWorker),
                        Lists.transform(assigned, catalog::getWorker))) {
            return;
        }
        Integer destination = findDestination(surviving, assigned, /* skipsThrottled= */ true);
        if (destination != null && surviving.stream().map(this::getHost).noneMatch(getHost(destination)::equals)) {
            removeWorker(assigned, Iterables.find(assigned, index -> !surviving.contains(index)));
            addWorker(assigned, destination);
        }
    }

    /** Cancels the move that brought a stalled replica, if that needs no copy, or else moves the replica elsewhere. */
    private void replaceStalledReplica(ShardPlacement shard, List<Integer> assigned) {
        for (Assignment replica : shard.assignments()) {
            if (replica.isRetiring()
                    || !failures.stalledWorkers().get(replica.workerIndex())
                    || !hasPendingCopies(catalog, shard, replica)) {
                continue;
            }
            List<Integer> peers = new ArrayList<>(assigned);
            peers.remove(Integer.valueOf(replica.workerIndex()));
            Integer destination = shard.assignments().stream()
                    .filter(other -> other.isRetiring() && hasCheckedReplica(shard, other.workerIndex()))
                    .map(Assignment::workerIndex)
                    .filter(destinations::contains)
                    .findFirst()
                    .orElse(null);
            if (destination == null) {
                destination = findDestination(peers, assigned, /* skipsThrottled= */ true);
            }
            if (destination != null) {
                removeWorker(assigned, replica.workerIndex());
                addWorker(assigned, destination);
                return;
            }
        }
    }

    private void moveOneReplica(ShardPlacement shard, List<Integer> assigned) {
        boolean onlyDrains = !isSettled(shard);
        List<Integer> sources = new ArrayList<>(assigned);
        sources.sort(Comparator.<Integer, Boolean>comparing(
                        index -> catalog.getWorker(index).isActive())
                .thenComparingInt(index -> -shardCounts[index]));
        for (Integer source : sources) {
            List<Integer> remaining = new ArrayList<>(assigned);
            remaining.remove(/* element */ source);
            boolean isDraining = !catalog.getWorker(source).isActive();
            if (onlyDrains && !isDraining) {
                return;
            }
            if (isDraining
                    && catalog.workers().stream()
                            .filter(Worker::isActive)
                            .allMatch(worker ->
                                    remaining.contains(worker.index()) && hasCheckedReplica(shard, worker.index()))) {
                removeWorker(assigned, source);
                return;
            }
            Integer destination = findDestination(remaining, assigned, /* skipsThrottled= */ isDraining);
            if (destination == null) {
                continue;
            }
            remaining.add(destination);
            long hostGain = countHosts(remaining) - countHosts(assigned);
            if (isDraining || hostGain > 0 || (hostGain == 0 && shardCounts[source] > shardCounts[destination] + 1)) {
                removeWorker(assigned, source);
                addWorker(assigned, destination);
                return;
            }
        }
    }

    /** Returns whether the worker's replica is complete on its disk, and not only in the catalog. */
    private boolean hasCheckedReplica(ShardPlacement shard, int workerIndex) {
        Assignment replica = shard.findAssignment(workerIndex);
        return replica != null
                && replica.isComplete()
                && !failures.uncheckedWorkers().get(workerIndex);
    }

    /**
     * Returns the least loaded worker, on a further host if there is one; null if there is none or it is throttled.
     *
     * @param skipsThrottled whether a worker with more shards may replace a throttled one
     */
    private @Nullable Integer findDestination(List<Integer> peers, List<Integer> excluded, boolean skipsThrottled) {
        Set<String> usedHosts = peers.stream().map(this::getHost).collect(Collectors.toSet());
        Iterable<Integer> candidates = Iterables.filter(destinations, index -> !excluded.contains(index));
        Iterable<Integer> onFurtherHosts = Iterables.filter(candidates, index -> !usedHosts.contains(getHost(index)));
        boolean hasFurtherHost = usedHosts.size() < hostCount && !Iterables.isEmpty(onFurtherHosts);
        for (Integer candidate : hasFurtherHost ? onFurtherHosts : candidates) {
            if (recoveringCounts[candidate] < MAX_RECOVERING_REPLICAS_PER_WORKER) {
                return candidate;
            }
            if (!skipsThrottled) {
                break;
            }
        }
        return null;
    }

    /** Returns whether no move of the shard is under way, and its replicas on active workers have all files. */
    private boolean isSettled(ShardPlacement shard) {
        return shard.assignments().stream()
                .allMatch(replica -> !replica.isRetiring()
                        && (replica.isComplete()
                                || !catalog.getWorker(replica.workerIndex()).isActive()));
    }

    /** Returns whether the shard's assigned active workers are alive and have nothing to copy. */
    private boolean canMoveReplica(ShardPlacement shard) {
        return shard.assignments().stream().allMatch(replica -> {
            Worker worker = catalog.getWorker(replica.workerIndex());
            return replica.isRetiring()
                    || !worker.isActive()
                    || (worker.isAlive() && !hasPendingCopies(catalog, shard, replica));
        });
    }

    /** Returns whether {@code replica} is new, or lacks a file that a live replica of {@code shard} has. */
    private static boolean hasPendingCopies(Catalog catalog, ShardPlacement shard, Assignment replica) {
        if (replica.isCopying()) {
            return true;
        }
        for (Map.Entry<Long, Set<Long>> missing :
                replica.missingWriteIdsByTable().entrySet()) {
            for (Assignment source : shard.assignments()) {
                if (catalog.getWorker(source.workerIndex()).isAlive()
                        && missing.getKey() <= source.copiedThroughTableId()
                        && !source.getMissingWriteIds(missing.getKey()).containsAll(missing.getValue())) {
                    return true;
                }
            }
        }
        return false;
    }

    private void addWorker(List<Integer> assigned, Integer workerIndex) {
        assigned.add(workerIndex);
        recoveringCounts[workerIndex]++;
        changeShardCount(workerIndex, 1);
    }

    private void removeWorker(List<Integer> assigned, Integer workerIndex) {
        assigned.remove(/* element */ workerIndex);
        changeShardCount(workerIndex, -1);
    }

    private void changeShardCount(int workerIndex, int difference) {
        boolean isDestination = destinations.remove(workerIndex);
        shardCounts[workerIndex] += difference;
        if (isDestination) {
            destinations.add(workerIndex);
        }
    }

    private long countHosts(Collection<Integer> workerIndexes) {
        return workerIndexes.stream().map(this::getHost).distinct().count();
    }

    private String getHost(int workerIndex) {
        return catalog.getWorker(workerIndex).identity().host();
    }
}
