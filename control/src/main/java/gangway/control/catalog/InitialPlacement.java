package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Chooses the group of a new table, and the workers of a new group. It runs on coordinators, never at a replay. */
final class InitialPlacement {
    static final int REPLICA_COUNT = 3;

    private static final int MAX_GROUPS_PER_SHARD_COUNT = 16;

    private InitialPlacement() {}

    static CatalogChange.CreateTable planCreation(Catalog catalog, TableDefinition table, String owner) {
        List<Worker> candidates = listCandidates(catalog);
        if (candidates.isEmpty()) {
            throw new SqlException(
                    SqlState.IO_ERROR,
                    "cannot create table %s because the cluster has no live worker".formatted(table.name()));
        }
        // Narrow tables without a key gain nothing from co-location, so they spread over several groups.
        int variantCount = table.distribution() instanceof Distribution.Unkeyed
                ? Math.clamp(candidates.size() / (table.getShardCount() * REPLICA_COUNT), 1, MAX_GROUPS_PER_SHARD_COUNT)
                : 1;
        int variant = Math.floorMod(Long.hashCode(table.id()), variantCount);
        long groupId = PlacementGroup.getDefaultId(table) - ((long) variant << Integer.SIZE);
        PlacementGroup group = catalog.groups().get(groupId);
        List<List<Integer>> workersByShard;
        if (table.isReplicated()) {
            workersByShard = List.of(listMembers(catalog.workers()));
        } else if (group != null && (group.tableCount() > 0 || !hasDeadWorker(catalog, group))) {
            workersByShard = Lists.transform(group.shards(), ShardPlacement::getAssignedWorkers);
        } else {
            workersByShard = assignShards(table.getShardCount(), variant, interleaveHosts(candidates));
        }
        return new CatalogChange.CreateTable(
                table,
                owner,
                groupId,
                workersByShard.stream().map(Ints::toArray).toList(),
                /* omitsDrainedWorkers= */ true);
    }

    /** Returns the workers of a replicated table. */
    static List<Integer> listMembers(List<Worker> workers) {
        return workers.stream()
                .filter(Worker::acceptsReplicas)
                .map(Worker::index)
                .toList();
    }

    /**
     * Returns the shards of a group that {@code current} no longer has, for a snapshot at {@code snapshotVersion}. A shard whose
     * workers accept no tasks gets empty replicas, which can serve only the tables that have no file in it.
     */
    static List<ShardPlacement> placeRemovedGroup(Catalog current, PlacementGroup group, long snapshotVersion) {
        List<ShardPlacement> shards = new ArrayList<>(group.shards());
        List<Worker> candidates = listCandidates(current);
        Supplier<List<List<Integer>>> workersByShard = Suppliers.memoize(() -> group.isReplicated()
                ? List.of(listMembers(current.workers()))
                : assignShards(shards.size(), /* variant= */ 0, interleaveHosts(candidates)));
        for (int shard = 0; shard < shards.size() && !candidates.isEmpty(); shard++) {
            if (shards.get(shard).assignments().stream()
                    .noneMatch(
                            replica -> current.getWorker(replica.workerIndex()).acceptsTasks())) {
                shards.set(
                        shard,
                        new ShardPlacement(List.of())
                                .assignWorkers(workersByShard.get().get(shard), snapshotVersion));
            }
        }
        return shards;
    }

    private static List<Worker> listCandidates(Catalog catalog) {
        return catalog.workers().stream()
                .filter(worker -> worker.isAlive() && worker.isActive())
                .toList();
    }

    private static boolean hasDeadWorker(Catalog catalog, PlacementGroup group) {
        return group.shards().stream()
                .flatMap(shard -> shard.getAssignedWorkers().stream())
                .anyMatch(workerIndex -> !catalog.getWorker(workerIndex).isAlive());
    }

    /** Returns the workers of each shard. */
    private static List<List<Integer>> assignShards(int shardCount, int variant, List<Worker> ring) {
        long hostCount =
                ring.stream().map(worker -> worker.identity().host()).distinct().count();
        // Shards are adjacent, because a larger stride that divides the host count would reach only a few hosts.
        int usedWorkerCount = Math.min(ring.size(), shardCount * REPLICA_COUNT);
        // Narrow groups start at different workers.
        long offset = usedWorkerCount < ring.size()
                ? (shardCount - 1L) * REPLICA_COUNT + (long) variant * usedWorkerCount
                : 0;
        return LongStream.range(0, shardCount)
                .mapToObj(shard -> selectReplicas(
                        ring, Math.floorMod(offset + shard * usedWorkerCount / shardCount, ring.size()), hostCount))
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
