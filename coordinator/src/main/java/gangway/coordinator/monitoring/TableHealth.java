package gangway.coordinator.monitoring;

import com.google.common.collect.Iterables;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.FailureDomains;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.Table;
import gangway.control.catalog.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The replica health of one table.
 *
 * @param degradedShardCount the readable shards that have a replica on a dead worker, or one that is not in sync
 * @param unavailableShardCount the shards without an in-sync replica on a live worker
 * @param lowDiversityShardCount the shards whose readable replicas are in fewer racks than the cluster has, up to three
 * @param minReplicaCount the fewest readable replicas of any shard
 * @param byteCount the size of one copy of the table
 * @param hotKeyCount the table's rows in {@code gangway.hot_keys}
 */
public record TableHealth(
        long id,
        String name,
        int shardCount,
        int degradedShardCount,
        int unavailableShardCount,
        int lowDiversityShardCount,
        int minReplicaCount,
        long rowCount,
        long byteCount,
        int hotKeyCount) {

    /** The readable replicas of some shards. */
    private record ShardCounts(
            int expectedRackCount,
            int degradedCount,
            int unavailableCount,
            int lowDiversityCount,
            int minReplicaCount) {
        ShardCounts addShard(ShardPlacement shard, Catalog catalog, Predicate<Assignment> isInSync) {
            List<Worker> readable = shard.assignments().stream()
                    .filter(isInSync)
                    .map(replica -> catalog.getWorker(replica.workerIndex()))
                    .filter(Worker::isAlive)
                    .toList();
            boolean isDegraded =
                    !readable.isEmpty() && readable.size() < shard.assignments().size();
            boolean lacksRack =
                    expectedRackCount > 0 && FailureDomains.countRacks(readable, expectedRackCount) < expectedRackCount;
            return new ShardCounts(
                    expectedRackCount,
                    degradedCount + (isDegraded ? 1 : 0),
                    unavailableCount + (readable.isEmpty() ? 1 : 0),
                    lowDiversityCount + (lacksRack ? 1 : 0),
                    Math.min(minReplicaCount, readable.size()));
        }
    }

    /** A shard whose replicas are all complete has the same health in all tables of its group. */
    private record GroupHealth(ShardCounts completeShards, List<Integer> incompleteShards) {
        static GroupHealth fromPlacement(List<ShardPlacement> shards, Catalog catalog) {
            ShardCounts counts = new ShardCounts(
                    FailureDomains.getExpectedRackCount(catalog.workers()),
                    0,
                    0,
                    0,
                    catalog.workers().size());
            List<Integer> incompleteShards = new ArrayList<>();
            for (int shard = 0; shard < shards.size(); shard++) {
                if (Iterables.all(shards.get(shard).assignments(), Assignment::isComplete)) {
                    counts = counts.addShard(shards.get(shard), catalog, _ -> true);
                } else {
                    incompleteShards.add(shard);
                }
            }
            return new GroupHealth(counts, incompleteShards);
        }
    }

    static List<TableHealth> listTables(Catalog catalog) {
        Map<Long, GroupHealth> healthByGroup = new HashMap<>();
        List<TableHealth> tables = new ArrayList<>();
        for (Table table : catalog.tables().values()) {
            List<ShardPlacement> shards = catalog.getPlacement(table);
            GroupHealth group =
                    healthByGroup.computeIfAbsent(table.groupId(), _ -> GroupHealth.fromPlacement(shards, catalog));
            ShardCounts counts = group.completeShards();
            for (int shard : group.incompleteShards()) {
                counts = counts.addShard(shards.get(shard), catalog, replica -> replica.isInSync(table, shard));
            }
            tables.add(new TableHealth(
                    table.getId(),
                    table.definition().name().toString(),
                    shards.size(),
                    counts.degradedCount(),
                    counts.unavailableCount(),
                    counts.lowDiversityCount(),
                    counts.minReplicaCount(),
                    table.writes().getRowCount(),
                    table.writes().getByteCount(),
                    table.definition()
                            .distribution()
                            .spread()
                            .descriptionsByKeyHash()
                            .size()));
        }
        return tables;
    }
}
