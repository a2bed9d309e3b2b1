package gangway.coordinator.monitoring;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Replica;
import gangway.control.catalog.Segment;
import gangway.control.catalog.Shard;
import gangway.control.catalog.Table;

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
    static TableHealth fromTable(Table table, Catalog catalog) {
        int degradedShardCount = 0;
        int unavailableShardCount = 0;
        int minReplicaCount = catalog.workers().size();
        long rowCount = 0;
        long byteCount = 0;
        for (Shard shard : table.shards()) {
            int readableCount = 0;
            for (Replica replica : shard.replicas()) {
                if (replica.isInSync()
                        && catalog.getWorker(replica.workerIndex()).isAlive()) {
                    readableCount++;
                }
            }
            if (readableCount == 0) {
                unavailableShardCount++;
            } else if (readableCount < shard.replicas().size()) {
                degradedShardCount++;
            }
            minReplicaCount = Math.min(minReplicaCount, readableCount);
            rowCount += shard.getRowCount();
            byteCount += shard.segments().stream().mapToLong(Segment::byteCount).sum();
        }
        return new TableHealth(
                table.definition().id(),
                table.definition().name().toString(),
                table.shards().size(),
                degradedShardCount,
                unavailableShardCount,
                minReplicaCount,
                rowCount,
                byteCount);
    }
}
