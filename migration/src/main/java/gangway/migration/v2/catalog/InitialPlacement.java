package gangway.migration.v2.catalog;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Assigns the shards of a new table to workers. */
final class InitialPlacement {
    static final int REPLICA_COUNT = 3;

    private InitialPlacement() {}

    /** Returns a key that is equal for tables whose shards share their workers, so that joins are co-located. */
    static long getGroupKey(TableDefinition table) {
        return table.distribution() instanceof Distribution.Hashed ? -table.getShardCount() : table.id();
    }

    /** Returns the workers of a replicated table. */
    static List<Integer> listMembers(List<Worker> workers) {
        return workers.stream()
                .filter(worker -> worker.membership() != Worker.Membership.DROPPED)
                .map(Worker::index)
                .toList();
    }

    /** Returns the workers of each shard. */
    static List<List<Integer>> assignShards(
            TableDefinition table, List<Worker> workers, Collection<Table> existingTables) {
        List<Worker> ring = interleaveHosts(workers.stream()
                .filter(worker -> worker.isAlive() && worker.isActive())
                .toList());
        if (ring.isEmpty()) {
            throw new SqlException(
                    SqlState.IO_ERROR,
                    "cannot create table %s because the cluster has no live worker".formatted(table.name()));
        }
        if (table.isReplicated()) {
            return List.of(listMembers(workers));
        }
        for (Table existing : existingTables) {
            if (getGroupKey(existing.definition()) == getGroupKey(table)) {
                return existing.shards().stream().map(Shard::getAssignedWorkers).toList();
            }
        }
        long hostCount =
                ring.stream().map(worker -> worker.identity().host()).distinct().count();
        // Shards are adjacent, because a larger stride that divides the host count would reach only a few hosts.
        int usedWorkerCount = Math.min(ring.size(), table.getShardCount() * REPLICA_COUNT);
        // Unrelated small tables start at different workers.
        long offset = Math.max(getGroupKey(table), usedWorkerCount < ring.size() ? table.getShardCount() - 1 : 0)
                * REPLICA_COUNT;
        return LongStream.range(0, table.getShardCount())
                .mapToObj(shard -> selectReplicas(
                        ring,
                        Math.floorMod(offset + shard * usedWorkerCount / table.getShardCount(), ring.size()),
                        hostCount))
                .toList();
    }

    /** Orders workers so that each host's workers are evenly spaced. */
    private static List<Worker> interleaveHosts(List<Worker> workers) {
        Map<String, List<Worker>> workersByHost = workers.stream()
                .collect(Collectors.groupingBy(worker -> worker.identity().host()));
        Map<Integer, Double> positions = new HashMap<>();
        for (List<Worker> hostWorkers : workersByHost.values()) {
            for (int rank = 0; rank < hostWorkers.size(); rank++) {
                positions.put(hostWorkers.get(rank).index(), (rank + 0.5) / hostWorkers.size());
            }
        }
        return workers.stream()
                .sorted(Comparator.<Worker>comparingDouble(worker -> requireNonNull(positions.get(worker.index())))
                        .thenComparing(worker -> worker.identity().host()))
                .toList();
    }

    /** Takes workers from {@code startPosition} on, and repeats a host only when every host has a replica. */
    private static List<Integer> selectReplicas(List<Worker> ring, int startPosition, long hostCount) {
        Set<Integer> selected = new LinkedHashSet<>();
        Set<String> hosts = new HashSet<>();
        for (int position = startPosition; selected.size() < Math.min(REPLICA_COUNT, ring.size()); position++) {
            Worker worker = ring.get(position % ring.size());
            if (hosts.add(worker.identity().host()) || hosts.size() == hostCount) {
                selected.add(worker.index());
            }
        }
        return List.copyOf(selected);
    }
}
