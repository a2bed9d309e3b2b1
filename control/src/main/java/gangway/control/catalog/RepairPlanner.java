package gangway.control.catalog;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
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
     * The dead workers whose replicas may be rebuilt elsewhere.
     *
     * @param lostWorkers have been dead for longer than a restart takes
     * @param silentWorkers have timed out, which is enough to replace them in a shard that accepts no writes without them
     */
    public record Failures(BitSet lostWorkers, BitSet silentWorkers) {}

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
                .forEach(destinations::add);
        hostCount = countHosts(destinations);
    }

    /**
     * Returns the next round of changes, which is empty when nothing needs to move or can move.
     *
     * @param movesLiveReplicas whether the round may also drain and rebalance, by at most one replica of each shard
     */
    public static List<CatalogChange> planRepairs(Catalog catalog, Failures failures, boolean movesLiveReplicas) {
        List<CatalogChange> changes = new ArrayList<>();
        List<Integer> members = InitialPlacement.listMembers(catalog.workers());
        int[] recoveringCounts = new int[catalog.workers().size()];
        for (PlacementGroup group : catalog.groups().values()) {
            group.shards().stream()
                    .flatMap(shard -> shard.assignments().stream())
                    .filter(assignment -> !assignment.isComplete())
                    .forEach(assignment -> recoveringCounts[assignment.workerIndex()]++);
        }
        for (PlacementGroup group : catalog.groups().values()) {
            if (!group.isReplicated()) {
                new RepairPlanner(catalog, failures, recoveringCounts, group).planGroup(movesLiveReplicas, changes);
            } else if (!group.shards().getFirst().getAssignedWorkers().equals(members)) {
                changes.add(new CatalogChange.AssignShard(group.id(), 0, members));
            }
        }
        DrainRule drainRule = new DrainRule(catalog.groups().values(), catalog.workers());
        for (Worker worker : Iterables.filter(catalog.workers(), worker -> !worker.isActive())) {
            // Removing a replica is a move. Releases up to 0.4.0 left that of the replicated tables on drained workers.
            boolean isDue = drainRule.findReplicatedGroup(worker.index()) != null
                    ? movesLiveReplicas
                    : worker.membership() == Worker.Membership.DRAINING;
            if (isDue && drainRule.canCompleteDrain(worker.index())) {
                changes.add(new CatalogChange.CompleteDrain(worker.index(), /* includesReplicatedTables= */ true));
            }
        }
        return List.copyOf(changes.subList(0, Math.min(changes.size(), MAX_CHANGES_PER_ROUND)));
    }

    private void planGroup(boolean movesLiveReplicas, List<CatalogChange> changes) {
        for (int shardIndex = 0; shardIndex < group.shards().size(); shardIndex++) {
            List<Integer> current = group.shards().get(shardIndex).getAssignedWorkers();
            List<Integer> assigned = new ArrayList<>(current);
            restoreReplicaCount(assigned, failures.lostWorkers(), InitialPlacement.REPLICA_COUNT);
            if (assigned.stream().anyMatch(index -> catalog.getWorker(index).isAlive())) {
                restoreReplicaCount(assigned, failures.silentWorkers(), DurabilityRule.MIN_DURABLE_COUNT);
            }
            if (movesLiveReplicas && assigned.equals(current) && isSettled(shardIndex)) {
                moveOneReplica(assigned);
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
            Integer destination = findDestination(surviving, assigned);
            if (destination == null) {
                return;
            }
            assigned.stream().filter(lostWorkers::get).findFirst().ifPresent(lost -> removeWorker(assigned, lost));
            addWorker(assigned, destination);
        }
    }

    private void moveOneReplica(List<Integer> assigned) {
        List<Integer> sources = new ArrayList<>(assigned);
        sources.sort(Comparator.<Integer, Boolean>comparing(
                        index -> catalog.getWorker(index).isActive())
                .thenComparingInt(index -> -shardCounts[index]));
        for (Integer source : sources) {
            List<Integer> remaining = new ArrayList<>(assigned);
            remaining.remove(/* element */ source);
            boolean isDraining = !catalog.getWorker(source).isActive();
            if (isDraining
                    && catalog.workers().stream()
                            .filter(Worker::isActive)
                            .allMatch(worker -> remaining.contains(worker.index()))) {
                removeWorker(assigned, source);
                return;
            }
            Integer destination = findDestination(remaining, assigned);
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

    /** Returns the least loaded worker, on a further host if there is one; null if there is none or it is throttled. */
    private @Nullable Integer findDestination(List<Integer> peers, List<Integer> excluded) {
        Set<String> usedHosts = peers.stream().map(this::getHost).collect(Collectors.toSet());
        Integer best = null;
        for (Integer candidate : destinations) {
            if (excluded.contains(candidate)) {
                continue;
            }
            if (usedHosts.size() >= hostCount || !usedHosts.contains(getHost(candidate))) {
                best = candidate;
                break;
            }
            best = best == null ? candidate : best;
        }
        return best != null && recoveringCounts[best] < MAX_RECOVERING_REPLICAS_PER_WORKER ? best : null;
    }

    /** Returns whether no move of the shard is under way, and its replicas on active workers can all be read. */
    private boolean isSettled(int shardIndex) {
        return group.shards().get(shardIndex).assignments().stream().allMatch(replica -> {
            Worker worker = catalog.getWorker(replica.workerIndex());
            return !replica.isRetiring() && (!worker.isActive() || (worker.isAlive() && replica.isComplete()));
        });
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
