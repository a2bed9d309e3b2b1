package gangway.control.catalog;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Chooses the group of a new table, and the workers of a new group. It runs on coordinators, never at a replay. */
final class InitialPlacement {
    static final int REPLICA_COUNT = 3;

    private static final int MAX_GROUPS_PER_SHARD_COUNT = 16;

    /** A smaller shard counts as this many rows, because tables are usually created before they are loaded. */
    private static final long MIN_EXPECTED_ROW_COUNT = 100_000;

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
            workersByShard = Lists.transform(group.shards(), ShardPlacement::getTargetWorkers);
        } else {
            workersByShard = assignShards(catalog, table.getShardCount(), variant, new ReplicaRing(candidates));
        }
        return new CatalogChange.CreateTable(
                table,
                owner,
                groupId,
                workersByShard.stream().map(Ints::toArray).toList(),
                /* omitsDrainedWorkers= */ true,
                table.getShardCount() == ShardCountPolicy.getDefaultShardCount(catalog));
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
                : assignShards(current, shards.size(), /* variant= */ 0, new ReplicaRing(candidates)));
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

    /**
     * Returns the workers of each shard. They are a window of {@code ring}.
     *
     * <p>Each shard has its own section of the ring. The workers of a narrow group therefore have neighbors without its
     * shards, which can take over their part of wider tables' scans.
     */
    private static List<List<Integer>> assignShards(Catalog catalog, int shardCount, int variant, ReplicaRing ring) {
        // The sections of narrow groups start at different workers.
        int offset = shardCount * REPLICA_COUNT < ring.getSize() ? (shardCount - 1 + variant) * REPLICA_COUNT : 0;
        long[] rowCountByWorker = countExpectedRows(catalog);
        Multiset<String> firstHosts = HashMultiset.create();
        // With a section length that divides the host count, equal positions in the sections would reach only a few
        // hosts.
        Comparator<List<Integer>> preference = Comparator.<List<Integer>>comparingInt(
                        replicas -> firstHosts.count(FailureDomains.getHost(catalog.getWorker(replicas.getFirst()))))
                .thenComparingLong(replicas -> replicas.stream()
                        .mapToLong(worker -> rowCountByWorker[worker])
                        .sum());
        List<List<Integer>> workersByShard = new ArrayList<>();
        for (long shard = 0; shard < shardCount; shard++) {
            int start = (int) (shard * ring.getSize() / shardCount);
            int end = (int) ((shard + 1) * ring.getSize() / shardCount);
            List<Integer> replicas = Collections.min(
                    IntStream.rangeClosed(start, Math.max(start, end - REPLICA_COUNT))
                            .mapToObj(position -> ring.getWindow(offset + position))
                            .toList(),
                    preference);
            firstHosts.add(FailureDomains.getHost(catalog.getWorker(replicas.getFirst())));
            workersByShard.add(replicas);
        }
        return workersByShard;
    }

    /** Returns the rows of each worker's replicas, without the replicated tables. */
    private static long[] countExpectedRows(Catalog catalog) {
        long[] rowCountByWorker = new long[catalog.workers().size()];
        ListMultimap<Long, Table> tablesByGroup =
                Multimaps.index(catalog.tables().values(), Table::groupId);
        for (PlacementGroup group : catalog.groups().values()) {
            for (int shard = 0; shard < group.shards().size() && !group.isReplicated(); shard++) {
                long rowCount = 0;
                for (Table table : tablesByGroup.get(group.id())) {
                    rowCount += table.writes().getRowCount(shard);
                }
                for (int worker : group.shards().get(shard).getAssignedWorkers()) {
                    rowCountByWorker[worker] += Math.max(rowCount, MIN_EXPECTED_ROW_COUNT);
                }
            }
        }
        return rowCountByWorker;
    }
}
