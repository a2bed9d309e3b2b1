package gangway.control.catalog;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Decides which shards move: off lost and draining workers, onto more hosts, and onto workers that have fewer. The
 * tables of a co-location group move together. One instance plans one round for one group.
 */
public final class RepairPlanner {
    /** The throttle: a worker gets no further shard while it has this many replicas to copy. */
    private static final int MAX_RECOVERING_REPLICAS_PER_WORKER = 8;

    private final Catalog catalog;
    private final BitSet lostWorkers;
    private final int[] recoveringCounts;
    private final List<Table> group;
    private final int[] shardCounts;
    /** The workers that may get shards, those with the fewest first. */
    private final NavigableSet<Integer> destinations;

    private final long hostCount;

    private RepairPlanner(Catalog catalog, BitSet lostWorkers, int[] recoveringCounts, List<Table> group) {
        this.catalog = catalog;
        this.lostWorkers = lostWorkers;
        this.recoveringCounts = recoveringCounts;
        this.group = group;
        int[] counts = new int[catalog.workers().size()];
        group.getFirst()
                .shards()
                .forEach(shard -> shard.getAssignedWorkers().forEach(workerIndex -> counts[workerIndex]++));
        shardCounts = counts;
        long rotation = group.getFirst().getId();
        destinations = new TreeSet<>(Comparator.<Integer>comparingInt(index -> counts[index])
                .thenComparingLong(index -> (index + rotation) % counts.length));
        catalog.workers().stream()
                .filter(worker -> worker.isAlive() && worker.isActive())
                .map(Worker::index)
                .forEach(destinations::add);
        hostCount = countHosts(destinations);
    }

    /**
     * Returns the next round of changes, which is empty when nothing needs to move or can move.
     *
     * @param lostWorkers the workers that have been dead for so long that their replicas are rebuilt elsewhere
     * @param movesLiveReplicas whether the round may also drain and rebalance, by at most one replica of each shard
     */
    public static List<CatalogChange> planRepairs(Catalog catalog, BitSet lostWorkers, boolean movesLiveReplicas) {
        List<CatalogChange> changes = new ArrayList<>();
        List<Integer> members = InitialPlacement.listMembers(catalog.workers());
        int[] recoveringCounts = new int[catalog.workers().size()];
        Map<Long, List<Table>> groups = new LinkedHashMap<>();
        for (Table table : catalog.tables().values()) {
            table.shards().stream()
                    .flatMap(shard -> shard.replicas().stream())
                    .filter(replica -> !replica.isInSync())
                    .forEach(replica -> recoveringCounts[replica.workerIndex()]++);
            if (!table.definition().isReplicated()) {
                groups.computeIfAbsent(InitialPlacement.getGroupKey(table.definition()), _ -> new ArrayList<>())
                        .add(table);
            } else if (!table.shards().getFirst().getAssignedWorkers().equals(members)) {
                changes.add(new CatalogChange.AssignShard(table.getId(), 0, members));
            }
        }
        groups.values()
                .forEach(group -> new RepairPlanner(catalog, lostWorkers, recoveringCounts, group)
                        .planGroup(movesLiveReplicas, changes));
        for (Worker worker : catalog.workers()) {
            if (worker.membership() == Worker.Membership.DRAINING
                    && !holdsShards(worker, catalog.tables().values())) {
                changes.add(new CatalogChange.CompleteDrain(worker.index()));
            }
        }
        return changes;
    }

    /** Returns whether the worker has a replica of a table that is not replicated to all workers. */
    static boolean holdsShards(Worker worker, Collection<Table> tables) {
        return tables.stream()
                .filter(table -> !table.definition().isReplicated())
                .flatMap(table -> table.shards().stream())
                .flatMap(shard -> shard.replicas().stream())
                .anyMatch(replica -> replica.workerIndex() == worker.index());
    }

    private void planGroup(boolean movesLiveReplicas, List<CatalogChange> changes) {
        for (int shardIndex = 0; shardIndex < group.getFirst().shards().size(); shardIndex++) {
            List<Integer> current = group.getFirst().shards().get(shardIndex).getAssignedWorkers();
            List<Integer> assigned = new ArrayList<>(current);
            restoreReplicaCount(assigned);
            if (movesLiveReplicas && assigned.equals(current) && isSettled(shardIndex)) {
                moveOneReplica(assigned);
            }
            for (Table table : group) {
                if (!table.shards().get(shardIndex).getAssignedWorkers().equals(assigned)) {
                    changes.add(new CatalogChange.AssignShard(table.getId(), shardIndex, List.copyOf(assigned)));
                }
            }
        }
    }

    /** A lost worker that has no replacement stays assigned, because it may return with its data. */
    private void restoreReplicaCount(List<Integer> assigned) {
        while (assigned.stream().filter(index -> !lostWorkers.get(index)).count() < InitialPlacement.REPLICA_COUNT) {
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
        return group.stream()
                .flatMap(table -> table.shards().get(shardIndex).replicas().stream())
                .allMatch(replica -> {
                    Worker worker = catalog.getWorker(replica.workerIndex());
                    return !replica.isRetiring() && (!worker.isActive() || (worker.isAlive() && replica.isInSync()));
                });
    }

    private void addWorker(List<Integer> assigned, Integer workerIndex) {
        assigned.add(workerIndex);
        recoveringCounts[workerIndex] += group.size();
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
