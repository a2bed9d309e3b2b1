package gangway.control.catalog;

import gangway.plan.catalog.TableDefinition;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.pcollections.PMap;

/**
 * The workers of a set of co-located tables, which have the same shard count. Their shards with the same index share
 * their replicas, and move together. A group exists while it has a table or retained files.
 *
 * @param retainedWritesByTable the removed files that are still repaired and moved, including those of dropped tables
 * @param hasDefaultShardCount whether one of its tables got its shard count while that was the default
 * @param chosenTableIds the tables that have joined such a group when its count was no longer the default
 */
public record PlacementGroup(
        long id,
        int tableCount,
        List<ShardPlacement> shards,
        Map<Long, List<RetainedWrite>> retainedWritesByTable,
        boolean hasDefaultShardCount,
        Set<Long> chosenTableIds) {
    static final long REPLICATED_GROUP_ID = 0;

    public PlacementGroup {
        // A snapshot that was stored without these components decodes them as null.
        retainedWritesByTable =
                PersistentMaps.toSortedMap(retainedWritesByTable == null ? Map.of() : retainedWritesByTable);
        chosenTableIds = PersistentMaps.toSortedSet(chosenTableIds == null ? Set.of() : chosenTableIds);
    }

    public PlacementGroup(long id, int tableCount, List<ShardPlacement> shards) {
        this(id, tableCount, shards, Map.of(), false, Set.of());
    }

    /** Returns the id of the group that all replicated tables share, or all hashed tables with one shard count. */
    public static long getDefaultId(TableDefinition table) {
        return table.isReplicated() ? REPLICATED_GROUP_ID : -table.getShardCount();
    }

    /** Returns whether the only shard belongs on every worker. */
    public boolean isReplicated() {
        return id == REPLICATED_GROUP_ID;
    }

    boolean hasReplica(int workerIndex) {
        return shards.stream().anyMatch(shard -> shard.findAssignment(workerIndex) != null);
    }

    PlacementGroup withTableCount(int count) {
        return new PlacementGroup(id, count, shards, retainedWritesByTable, hasDefaultShardCount, chosenTableIds);
    }

    PlacementGroup addTable(long tableId, boolean isDefault) {
        boolean wasDefault = tableCount > 0 && hasDefaultShardCount;
        return new PlacementGroup(
                id,
                tableCount + 1,
                shards,
                retainedWritesByTable,
                isDefault || wasDefault,
                wasDefault && !isDefault
                        ? PersistentMaps.toSortedSet(chosenTableIds).plus(tableId)
                        : chosenTableIds);
    }

    PlacementGroup removeTable(long tableId) {
        return new PlacementGroup(
                id,
                tableCount - 1,
                shards,
                retainedWritesByTable,
                hasDefaultShardCount,
                PersistentMaps.toSortedSet(chosenTableIds).minus(tableId));
    }

    PlacementGroup withShards(List<ShardPlacement> newShards) {
        return new PlacementGroup(
                id, tableCount, newShards, retainedWritesByTable, hasDefaultShardCount, chosenTableIds);
    }

    List<RetainedWrite> getRetainedWrites(long tableId) {
        return retainedWritesByTable.getOrDefault(tableId, List.of());
    }

    PlacementGroup withRetainedWrites(long tableId, List<RetainedWrite> writes) {
        PMap<Long, List<RetainedWrite>> retained = PersistentMaps.toSortedMap(retainedWritesByTable);
        return new PlacementGroup(
                id,
                tableCount,
                shards,
                writes.isEmpty() ? retained.minus(tableId) : retained.plus(tableId, writes),
                hasDefaultShardCount,
                chosenTableIds);
    }
}
