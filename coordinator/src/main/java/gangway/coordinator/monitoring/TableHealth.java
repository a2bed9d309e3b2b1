package gangway.coordinator.monitoring;

import com.google.common.collect.Iterables;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.Table;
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
 * @param minReplicaCount the fewest readable replicas of any shard
 * @param byteCount the size of one copy of the table
 */
public record TableHealth(
        long id,
        String name,
        int shardCount,
        int degradedShardCount,
        int unavailableShardCount,
        int minReplicaCount,
        long rowCount,
        long byteCount) {

    /** The readable replicas of some shards. */
    private record ShardCounts(int degradedCount, int unavailableCount, int minReplicaCount) {
        ShardCounts addShard(ShardPlacement shard, Predicate<Assignment> isReadable) {
            int readableCount = Iterables.size(Iterables.filter(shard.assignments(), isReadable::test));
            return new ShardCounts(
                    degradedCount
                            + (readableCount > 0
                                            && readableCount
                                                    < shard.assignments().size()
                                    ? 1
                                    : 0),
                    unavailableCount + (readableCount == 0 ? 1 : 0),
                    Math.min(minReplicaCount, readableCount));
        }
    }

    /** A shard whose replicas are all complete has the same health in all tables of its group. */
    private record GroupHealth(ShardCounts completeShards, List<Integer> incompleteShards) {
        static GroupHealth fromPlacement(List<ShardPlacement> shards, Catalog catalog) {
            ShardCounts counts = new ShardCounts(0, 0, catalog.workers().size());
            List<Integer> incompleteShards = new ArrayList<>();
            for (int shard = 0; shard < shards.size(); shard++) {
                if (Iterables.all(shards.get(shard).assignments(), Assignment::isComplete)) {
                    counts = counts.addShard(shards.get(shard), replica -> isAlive(replica, catalog));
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
                counts = counts.addShard(
                        shards.get(shard), replica -> replica.isInSync(table, shard) && isAlive(replica, catalog));
            }
            tables.add(new TableHealth(
                    table.getId(),
                    table.definition().name().toString(),
                    shards.size(),
                    counts.degradedCount(),
                    counts.unavailableCount(),
                    counts.minReplicaCount(),
                    table.writes().getRowCount(),
                    table.writes().getByteCount()));
        }
        return tables;
    }

    private static boolean isAlive(Assignment replica, Catalog catalog) {
        return catalog.getWorker(replica.workerIndex()).isAlive();
    }
}
