package gangway.coordinator.monitoring;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.FailureDomains;
import gangway.control.catalog.ShardPlacement;
import gangway.control.catalog.StoredTable;
import gangway.control.catalog.Table;
import gangway.control.catalog.Worker;
import gangway.coordinator.system.CheckedCatalog;
import gangway.plan.catalog.TableDefinition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * The replica health of one table, including the files that its history holds. The history of a dropped table, or of an earlier
 * layout, has an entry of its own while one of its shards is not healthy.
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
        static ShardCounts createEmpty(Catalog catalog) {
            return new ShardCounts(
                    FailureDomains.getExpectedRackCount(catalog.workers()),
                    0,
                    0,
                    0,
                    catalog.workers().size());
        }

        ShardCounts addShard(CheckedCatalog checked, StoredTable table, int shard) {
            ShardPlacement placement = table.group().shards().get(shard);
            return addShard(
                    placement,
                    checked.catalog(),
                    replica -> table.hasData(replica, shard),
                    Iterables.any(
                            placement.assignments(),
                            replica -> checked.mayLackData(replica.workerIndex(), table, shard)));
        }

        ShardCounts addShard(
                ShardPlacement shard, Catalog catalog, Predicate<Assignment> isInSync, boolean isUnchecked) {
            List<Worker> readable = shard.assignments().stream()
                    .filter(isInSync)
                    .map(replica -> catalog.getWorker(replica.workerIndex()))
                    .filter(Worker::isAlive)
                    .toList();
            boolean isDegraded = !readable.isEmpty()
                    && (isUnchecked || readable.size() < shard.assignments().size());
            boolean lacksRack =
                    expectedRackCount > 0 && FailureDomains.countRacks(readable, expectedRackCount) < expectedRackCount;
            return new ShardCounts(
                    expectedRackCount,
                    degradedCount + (isDegraded ? 1 : 0),
                    unavailableCount + (readable.isEmpty() ? 1 : 0),
                    lowDiversityCount + (lacksRack ? 1 : 0),
                    Math.min(minReplicaCount, readable.size()));
        }

        boolean isHealthy() {
            return degradedCount + unavailableCount + lowDiversityCount == 0;
        }
    }

    /** A shard whose replicas are all complete and checked has the same health in all tables of its group. */
    private record GroupHealth(ShardCounts completeShards, List<Integer> incompleteShards) {
        static GroupHealth fromPlacement(List<ShardPlacement> shards, CheckedCatalog checked) {
            ShardCounts counts = ShardCounts.createEmpty(checked.catalog());
            List<Integer> incompleteShards = new ArrayList<>();
            for (int shard = 0; shard < shards.size(); shard++) {
                if (Iterables.all(
                        shards.get(shard).assignments(),
                        replica -> replica.isComplete()
                                && !checked.uncheckedWorkers().get(replica.workerIndex()))) {
                    counts = counts.addShard(shards.get(shard), checked.catalog(), _ -> true, /* isUnchecked= */ false);
                } else {
                    incompleteShards.add(shard);
                }
            }
            return new GroupHealth(counts, incompleteShards);
        }

        boolean isHealthy() {
            return incompleteShards.isEmpty() && completeShards.isHealthy();
        }
    }

    static List<TableHealth> listTables(CheckedCatalog checked) {
        Catalog catalog = checked.catalog();
        Map<Long, GroupHealth> healthByGroup = new HashMap<>(
                Maps.transformValues(catalog.groups(), group -> GroupHealth.fromPlacement(group.shards(), checked)));
        List<TableHealth> tables = new ArrayList<>();
        for (StoredTable stored : StoredTable.listFormerViews(catalog)) {
            if (!requireNonNull(healthByGroup.get(stored.group().id())).isHealthy()) {
                addFormerTable(checked, stored, tables);
            }
        }
        for (Table table : catalog.tables().values()) {
            List<ShardPlacement> shards = catalog.getPlacement(table);
            GroupHealth group = requireNonNull(healthByGroup.get(table.groupId()));
            StoredTable stored = new StoredTable(
                    table.getId(), requireNonNull(catalog.groups().get(table.groupId())), table);
            ShardCounts counts = group.completeShards();
            for (int shard : group.incompleteShards()) {
                counts = counts.addShard(checked, stored, shard);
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

    private static void addFormerTable(CheckedCatalog checked, StoredTable stored, List<TableHealth> tables) {
        ShardCounts counts = ShardCounts.createEmpty(checked.catalog());
        int shardCount = 0;
        for (int shard = 0; shard < stored.group().shards().size(); shard++) {
            if (!stored.listDataWrites(shard).isEmpty()) {
                counts = counts.addShard(checked, stored, shard);
                shardCount++;
            }
        }
        if (!counts.isHealthy()) {
            TableDefinition table = checked.catalog().findTable(stored.id());
            tables.add(new TableHealth(
                    stored.id(),
                    "history of " + (table == null ? "a dropped table" : table.name()),
                    shardCount,
                    counts.degradedCount(),
                    counts.unavailableCount(),
                    counts.lowDiversityCount(),
                    counts.minReplicaCount(),
                    /* rowCount= */ 0,
                    /* byteCount= */ 0,
                    /* hotKeyCount= */ 0));
        }
    }
}
