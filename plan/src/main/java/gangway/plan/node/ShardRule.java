package gangway.plan.node;

import java.util.List;

/** How {@code AssignShard} chooses the shard of a row. */
public sealed interface ShardRule {
    /** By the hash of {@code keyColumns}, exactly as {@code Partitioning.Hash} chooses a partition. */
    record ByKey(List<Integer> keyColumns, int shardCount) implements ShardRule {}

    /**
     * Each driver assigns whole batches to one of {@code shards}, starting with the first, and moves on cyclically
     * whenever it has assigned at least {@code runRowCount} rows to it.
     */
    record RoundRobin(List<Integer> shards, int runRowCount) implements ShardRule {}
}
