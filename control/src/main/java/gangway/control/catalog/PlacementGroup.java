package gangway.control.catalog;

import gangway.plan.catalog.TableDefinition;
import java.util.List;

/**
 * The workers of a set of co-located tables, which have the same shard count. Their shards with the same index share
 * their replicas, and move together. A group exists while it has a table.
 */
public record PlacementGroup(long id, int tableCount, List<ShardPlacement> shards) {
    static final long REPLICATED_GROUP_ID = 0;

    /** Returns the id of the group that all replicated tables share, or all hashed tables with one shard count. */
    public static long getDefaultId(TableDefinition table) {
        return table.isReplicated() ? REPLICATED_GROUP_ID : -table.getShardCount();
    }

    /** Returns whether the only shard belongs on every worker. */
    boolean isReplicated() {
        return id == REPLICATED_GROUP_ID;
    }

    boolean hasReplica(int workerIndex) {
        return shards.stream().anyMatch(shard -> shard.findAssignment(workerIndex) != null);
    }

    PlacementGroup withTableCount(int count) {
        return new PlacementGroup(id, count, shards);
    }
}
