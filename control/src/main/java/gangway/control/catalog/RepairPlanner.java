package gangway.control.catalog;

import static gangway.control.catalog.InitialPlacement.REPLICA_COUNT;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.control.catalog.ReplicaDestinations.Purpose;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Decides which shards move: off lost and draining workers, into more racks and hosts, and onto workers that have fewer. Its
 * cost follows the shard count of the placement groups, not the table count. One instance plans one round for one group.
 */
public final class RepairPlanner {
    private static final int MAX_CHANGES_PER_ROUND = 256;

    /**
     * The workers whose replicas may be rebuilt elsewhere.
     *
     * @param lostWorkers have been dead for longer than a restart takes
     * @param silentWorkers have timed out, which is enough to replace them in a shard that accepts no writes without them
     * @param stalledWorkers are alive, but have failed to copy files for longer than a restart takes, as with a full disk
     * @param uncheckedWorkers may lack files that the catalog lists as stored, so no replica is removed in favor of theirs
     * @param isTopologyChanging whether workers are being restarted to name their racks, so that only repairs and drains run
     */
    public record Failures(
            BitSet lostWorkers,
            BitSet silentWorkers,
            BitSet stalledWorkers,
            BitSet uncheckedWorkers,
            boolean isTopologyChanging) {
        public Failures(BitSet lostWorkers, BitSet silentWorkers, BitSet stalledWorkers, BitSet uncheckedWorkers) {
            this(lostWorkers, silentWorkers, stalledWorkers, uncheckedWorkers, /* isTopologyChanging= */ false);
        }
    }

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
    private final PlacementGroup group;
    private final ReplicaDestinations destinations;
    /** The new assigned workers of each shard that this round changes. */
    private final Map<Integer, List<Integer>> workersByShard = new TreeMap<>();

    private RepairPlanner(Catalog catalog, Failures failures, PlacementGroup group, ReplicaDestinations destinations) {
        this.catalog = catalog;
        this.failures = failures;
        this.group = group;
        this.destinations = destinations;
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
        ReplicaSets usedSets = new ReplicaSets();
        for (PlacementGroup group : catalog.groups().values()) {
            for (ShardPlacement shard : group.shards()) {
                usedSets.addSet(shard.getAssignedWorkers());
                shard.assignments().stream()
                        .filter(replica -> hasPendingCopies(catalog, shard, replica))
                        .forEach(replica -> recoveringCounts[replica.workerIndex()]++);
            }
        }
        List<Worker> activeWorkers =
                catalog.workers().stream().filter(Worker::isActive).toList();
        List<Worker> availableWorkers = activeWorkers.stream()
                .filter(worker -> worker.isAlive() && !failures.stalledWorkers().get(worker.index()))
                .toList();
        // Dead workers stay on the ring, so that their shards return to the same windows.
        List<List<Integer>> windows =
                FailureDomains.hasNamedRack(activeWorkers) ? new ReplicaRing(activeWorkers).listWindows() : List.of();
        WindowAssigner assigner = new WindowAssigner(
                catalog, windows, Set.copyOf(Lists.transform(availableWorkers, Worker::index))::contains);
        for (PlacementGroup group : catalog.groups().values()) {
            if (!group.isReplicated()) {
                ReplicaDestinations destinations =
                        new ReplicaDestinations(catalog, availableWorkers, recoveringCounts, usedSets, group);
                changes.addAll(
                        new RepairPlanner(catalog, failures, group, destinations).planGroup(frozenShards, assigner));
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

    private List<CatalogChange> planGroup(Set<ShardId> frozenShards, WindowAssigner assigner) {
        List<Integer> movableShards = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < group.shards().size(); shardIndex++) {
            boolean isFrozen = frozenShards.contains(new ShardId(group.id(), shardIndex));
            ShardPlacement shard = group.shards().get(shardIndex);
            List<Integer> assigned = repairShard(shard, isFrozen);
            if (!assigned.equals(shard.getAssignedWorkers())) {
                workersByShard.put(shardIndex, assigned);
            } else if (!isFrozen && assigned.size() <= REPLICA_COUNT && canMoveReplica(shard)) {
                movableShards.add(shardIndex);
            }
        }
        // Shard counts mean little until the shards have reached their windows.
        boolean onlyDrains = failures.isTopologyChanging()
                || moveToWindows(movableShards, assigner)
                || balanceWithinWindows(movableShards, assigner.getWindowSets());
        for (int shardIndex : movableShards) {
            if (!workersByShard.containsKey(shardIndex)) {
                moveOneReplica(shardIndex, onlyDrains);
            }
        }
        return workersByShard.entrySet().stream()
                .<CatalogChange>map(
                        move -> new CatalogChange.AssignShard(group.id(), move.getKey(), List.copyOf(move.getValue())))
                .toList();
    }

    /** Returns the shard's assigned workers after its repairs, and after the end of its current move if that is due. */
    private List<Integer> repairShard(ShardPlacement shard, boolean isFrozen) {
        List<Integer> current = shard.getAssignedWorkers();
        List<Integer> assigned = new ArrayList<>(shard.getTargetWorkers());
        if (current.size() > REPLICA_COUNT) {
            if (!assigned.stream().allMatch(destinations::containsWorker)) {
                replaceWorkers(assigned, current.subList(0, REPLICA_COUNT));
            } else if (isFrozen && current.stream().noneMatch(failures.silentWorkers()::get)) {
                return current;
            }
        }
        restoreReplicaCount(assigned, failures.lostWorkers(), REPLICA_COUNT);
        if (assigned.stream().anyMatch(index -> catalog.getWorker(index).isAlive())) {
            restoreReplicaCount(assigned, failures.silentWorkers(), DurabilityRule.MIN_DURABLE_COUNT);
            restoreSecondDomain(assigned);
        }
        if (assigned.equals(current)) {
            replaceStalledReplica(shard, assigned);
        }
        if (assigned.equals(current) && !isFrozen) {
            reinstateReturnedReplica(shard, assigned);
        }
        return assigned;
    }

    /** A lost worker that has no replacement stays assigned, because it may return with its data. */
    private void restoreReplicaCount(List<Integer> assigned, BitSet lostWorkers, int replicaCount) {
        while (assigned.stream().filter(index -> !lostWorkers.get(index)).count() < replicaCount) {
            List<Integer> surviving =
                    assigned.stream().filter(index -> !lostWorkers.get(index)).toList();
            Integer destination = destinations.findDestination(surviving, assigned, Purpose.REPAIR);
            if (destination == null) {
                return;
            }
            replaceFailedWorker(assigned, lostWorkers, destination);
        }
    }

    /** Replaces a silent worker without which a commit lacks its second host or rack, if a further one can take its replica. */
    private void restoreSecondDomain(List<Integer> assigned) {
        List<Integer> surviving = assigned.stream()
                .filter(index -> !failures.silentWorkers().get(index))
                .toList();
        if (surviving.size() == assigned.size() || isRedundant(surviving, assigned)) {
            return;
        }
        Integer destination = destinations.findDestination(surviving, assigned, Purpose.UNBLOCK_WRITES);
        if (destination != null
                && isRedundant(Lists.newArrayList(Iterables.concat(surviving, List.of(destination))), assigned)) {
            replaceFailedWorker(assigned, failures.silentWorkers(), destination);
        }
    }

    /** Of several failed workers, it keeps those that add the most diversity, because they may return. */
    private void replaceFailedWorker(List<Integer> assigned, BitSet failedWorkers, int destination) {
        assigned.stream()
                .filter(failedWorkers::get)
                .max(Comparator.comparingInt(failed -> computeDiversityGain(assigned, failed, destination)))
                .ifPresent(failed -> destinations.removeWorker(assigned, failed));
        destinations.addWorker(assigned, destination);
    }

    /** Cancels a repair that has cost the shard a rack or host, once the replaced worker is back. */
    private void reinstateReturnedReplica(ShardPlacement shard, List<Integer> assigned) {
        for (Assignment returned : shard.assignments()) {
            for (Assignment replacement : shard.assignments()) {
                if (returned.isRetiring()
                        && destinations.containsWorker(returned.workerIndex())
                        && !replacement.isRetiring()
                        && !replacement.isComplete()
                        && computeDiversityGain(assigned, replacement.workerIndex(), returned.workerIndex()) > 0) {
                    destinations.removeWorker(assigned, replacement.workerIndex());
                    destinations.addWorker(assigned, returned.workerIndex());
                    return;
                }
            }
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
                    .filter(destinations::containsWorker)
                    .findFirst()
                    .orElse(null);
            if (destination == null) {
                destination = destinations.findDestination(peers, assigned, Purpose.REPAIR);
            }
            if (destination != null) {
                destinations.removeWorker(assigned, replica.workerIndex());
                destinations.addWorker(assigned, destination);
                return;
            }
        }
    }

    /** Moves shards that lack diversity to windows, and returns whether there are any such moves, now or later. */
    private boolean moveToWindows(List<Integer> movableShards, WindowAssigner assigner) {
        List<List<Integer>> targets = IntStream.range(0, group.shards().size())
                .mapToObj(shard -> workersByShard.getOrDefault(
                        shard, group.shards().get(shard).getTargetWorkers()))
                .toList();
        Map<Integer, List<Integer>> windowsByShard = assigner.assignWindows(targets, destinations.getMaxShardCount());
        for (int shardIndex : movableShards) {
            List<Integer> window = windowsByShard.get(shardIndex);
            if (window != null
                    && isSettled(group.shards().get(shardIndex))
                    && window.stream().noneMatch(destinations::isThrottled)) {
                moveShard(shardIndex, window);
            }
        }
        return !windowsByShard.isEmpty();
    }

    /** Makes the balancing moves that turn a replica set into a window, and returns whether there were any. */
    private boolean balanceWithinWindows(List<Integer> movableShards, ReplicaSets windowSets) {
        boolean hasMoved = false;
        for (int shardIndex : movableShards) {
            ShardPlacement shard = group.shards().get(shardIndex);
            List<Integer> assigned = shard.getAssignedWorkers();
            if (!isSettled(shard) || windowSets.containsSet(assigned)) {
                continue;
            }
            for (int source : assigned) {
                for (int destination : windowSets.findThirdWorkers(copyWithout(assigned, source))) {
                    if (!workersByShard.containsKey(shardIndex)
                            && destinations.containsWorker(destination)
                            && !destinations.isThrottled(destination)
                            && improvesBalance(assigned, source, destination)) {
                        moveShard(shardIndex, copyWithReplacement(assigned, source, destination));
                        hasMoved = true;
                    }
                }
            }
        }
        return hasMoved;
    }

    private void moveOneReplica(int shardIndex, boolean onlyDrains) {
        ShardPlacement shard = group.shards().get(shardIndex);
        List<Integer> assigned = shard.getAssignedWorkers();
        List<Integer> sources = new ArrayList<>(assigned);
        sources.sort(Comparator.<Integer, Boolean>comparing(
                        index -> catalog.getWorker(index).isActive())
                .thenComparingInt(index -> -destinations.getShardCount(index)));
        for (int source : sources) {
            List<Integer> remaining = copyWithout(assigned, source);
            boolean isDraining = !catalog.getWorker(source).isActive();
            if (!isDraining && (onlyDrains || !isSettled(shard))) {
                return;
            }
            if (isDraining
                    && catalog.workers().stream()
                            .filter(Worker::isActive)
                            .allMatch(worker ->
                                    remaining.contains(worker.index()) && hasCheckedReplica(shard, worker.index()))) {
                moveShard(shardIndex, remaining);
                return;
            }
            Integer destination =
                    destinations.findDestination(remaining, assigned, isDraining ? Purpose.REPAIR : Purpose.BALANCE);
            if (isDraining && destination != null && awaitsSecondDomain(assigned, source, destination)) {
                return;
            }
            if (destination != null
                    && (isDraining
                            || computeDiversityGain(assigned, source, destination) > 0
                            || improvesBalance(assigned, source, destination))) {
                moveShard(shardIndex, copyWithReplacement(assigned, source, destination));
                return;
            }
        }
    }

    /** Returns whether the move would leave the shard in one rack or host only because an active worker is dead or stalled. */
    private boolean awaitsSecondDomain(List<Integer> assigned, int source, int destination) {
        return !isRedundant(copyWithReplacement(assigned, source, destination), assigned)
                && catalog.workers().stream()
                        .filter(worker -> worker.isActive() && !destinations.containsWorker(worker.index()))
                        .anyMatch(
                                worker -> isRedundant(copyWithReplacement(assigned, source, worker.index()), assigned));
    }

    /** The move is staged if the replicas that stay would not let an earlier write commit. See {@link ShardPlacement}. */
    private void moveShard(int shardIndex, List<Integer> target) {
        ShardPlacement shard = group.shards().get(shardIndex);
        List<Integer> origin = shard.getAssignedWorkers();
        List<Integer> assigned = new ArrayList<>(origin);
        replaceWorkers(assigned, target);
        if (origin.size() == REPLICA_COUNT
                && target.size() == REPLICA_COUNT
                && origin.stream().allMatch(index -> catalog.getWorker(index).isAlive())
                && !isRedundant(origin.stream().filter(target::contains).toList(), target)) {
            assigned.addAll(
                    0, origin.stream().filter(index -> !target.contains(index)).toList());
        }
        workersByShard.put(shardIndex, assigned);
    }

    /** Gives {@code assigned} the workers of {@code target}, with the new ones last. */
    private void replaceWorkers(List<Integer> assigned, List<Integer> target) {
        List.copyOf(assigned).stream()
                .filter(index -> !target.contains(index))
                .forEach(index -> destinations.removeWorker(assigned, index));
        target.stream()
                .filter(index -> !assigned.contains(index))
                .forEach(index -> destinations.addWorker(assigned, index));
    }

    private boolean improvesBalance(List<Integer> assigned, int source, int destination) {
        return destinations.getShardCount(source) > destinations.getShardCount(destination) + 1
                && computeDiversityGain(assigned, source, destination) >= 0;
    }

    private int computeDiversityGain(List<Integer> assigned, int source, int destination) {
        return FailureDomains.computeDiversity(listWorkers(copyWithReplacement(assigned, source, destination)))
                - FailureDomains.computeDiversity(listWorkers(assigned));
    }

    private boolean isRedundant(List<Integer> subset, List<Integer> all) {
        return DurabilityRule.isRedundant(listWorkers(subset), listWorkers(all));
    }

    private List<Worker> listWorkers(List<Integer> workerIndexes) {
        return Lists.transform(workerIndexes, catalog::getWorker);
    }

    private static List<Integer> copyWithout(List<Integer> workerIndexes, int removedIndex) {
        return workerIndexes.stream().filter(index -> index != removedIndex).toList();
    }

    private static List<Integer> copyWithReplacement(List<Integer> workerIndexes, int source, int destination) {
        return Stream.concat(copyWithout(workerIndexes, source).stream(), Stream.of(destination))
                .toList();
    }

    /** Returns whether the worker's replica is complete on its disk, and not only in the catalog. */
    private boolean hasCheckedReplica(ShardPlacement shard, int workerIndex) {
        Assignment replica = shard.findAssignment(workerIndex);
        return replica != null
                && replica.isComplete()
                && !failures.uncheckedWorkers().get(workerIndex);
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
}
