package gangway.plan;

import gangway.plan.catalog.HotKeyMap;
import java.util.List;

/** How a task divides its rows among the consumers of its {@link StreamGroup}. */
public sealed interface Partitioning {
    /** In a worker map: the partition has no consumer. */
    int NO_WORKER = -1;

    /** Returns this partitioning with {@code workerMap} as the worker of each partition or shard, if it has those. */
    default Partitioning withWorkerMap(int[] workerMap) {
        return switch (this) {
            case Hash hash -> new Hash(hash.keyColumns(), workerMap, hash.hotKeys());
            case Spread spread -> new Spread(spread.keyColumns(), spread.spreadColumn(), spread.hotKeys(), workerMap);
            case ByShard byShard -> new ByShard(byShard.shardColumn(), workerMap, byShard.allowsPrunedShards());
            case Result _, Broadcast _ -> this;
        };
    }

    /** Returns the columns by whose hash the rows are divided, if they are. */
    default List<Integer> keyColumns() {
        return List.of();
    }

    /** To the coordinator. If the order of the rows matters, the stage has one task. */
    record Result() implements Partitioning {}

    /** Every row to every task of the consumer. With one such task, this is a gather. */
    record Broadcast() implements Partitioning {}

    /**
     * To {@code workerByPartition[KeyHash.getPartition(hash, workerByPartition.length)]}, where {@code hash} is the
     * first key's hash, combined with each further one by {@code KeyHash.combineHashes}. The rows of a partition with
     * {@link #NO_WORKER} are discarded, because the shard that they would join is pruned.
     *
     * @param keyColumns at least one
     */
    record Hash(List<Integer> keyColumns, int[] workerByPartition, HotKeys hotKeys) implements Partitioning {
        public Hash(List<Integer> keyColumns, int[] workerByPartition) {
            this(keyColumns, workerByPartition, HotKeys.NONE);
        }
    }

    /**
     * The exceptions to a hash partitioning that let all tasks share the most frequent keys of a join. With any of them,
     * every partition has a worker.
     *
     * @param isReplicated whether a row with one of {@code hashes} goes to every task, as on the build side, or to any one
     */
    record HotKeys(List<Long> hashes, boolean isReplicated) {
        public static final HotKeys NONE = new HotKeys(List.of(), false);
    }

    /**
     * To the partition that {@link HotKeyMap#getShard} gives, so that the rows meet those of a table whose hot keys are
     * spread. The rows of other keys go where {@link Hash} sends them.
     *
     * @param spreadColumn or {@link #ALL_PARTS}
     */
    record Spread(List<Integer> keyColumns, int spreadColumn, HotKeyMap hotKeys, int[] workerByPartition)
            implements Partitioning {
        /** In place of a column: a row of a hot key goes once to each task that has a part of the key. */
        public static final int ALL_PARTS = -1;
    }

    /**
     * To {@code workerByShard[shard]}, where {@code shard} is the bigint in {@code shardColumn}.
     *
     * @param allowsPrunedShards whether a row whose shard has {@link #NO_WORKER} is discarded. Otherwise it fails the task.
     */
    record ByShard(int shardColumn, int[] workerByShard, boolean allowsPrunedShards) implements Partitioning {
        public ByShard(int shardColumn, int[] workerByShard) {
            this(shardColumn, workerByShard, false);
        }
    }
}
