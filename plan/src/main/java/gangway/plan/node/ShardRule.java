package gangway.plan.node;

import gangway.columnar.Batch;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.TableDefinition;
import java.util.List;

/** How {@code AssignShard} chooses the shard of a row. */
public sealed interface ShardRule {
    /**
     * By {@link HotKeyMap#getShard}. Except for hot keys, that is the partition that {@code Partitioning.Hash} chooses.
     *
     * @param spreadColumn ignored without hot keys
     */
    record ByKey(List<Integer> keyColumns, int shardCount, int spreadColumn, HotKeyMap hotKeys) implements ShardRule {
        public ByKey(List<Integer> keyColumns, int shardCount) {
            this(keyColumns, shardCount, keyColumns.getFirst(), HotKeyMap.EMPTY);
        }

        /** Returns the rule of a hashed table, for rows that start with all of its columns. */
        public static ByKey fromTable(TableDefinition table) {
            List<Integer> keyColumns = table.getDistributionColumnIndexes();
            ColumnDefinition spreadColumn = table.findSpreadColumn();
            // After the spread column was dropped, any part of a hot key will do.
            return new ByKey(
                    keyColumns,
                    table.getShardCount(),
                    spreadColumn == null ? keyColumns.getFirst() : table.getColumnIndex(spreadColumn.id()),
                    table.distribution().getHotKeys());
        }
    }

    /**
     * Each driver assigns whole batches to one of {@code shards}, starting with the first, and moves on cyclically
     * whenever it has assigned at least {@code runRowCount} rows to it.
     */
    record RoundRobin(List<Integer> shards, int runRowCount) implements ShardRule {
        /**
         * Returns whether the rule is for parallel drivers. Each of those leaves the first shard after a few rows, for a random one.
         * Otherwise all would send to the same writer at once, and short inputs would never reach the later shards.
         */
        public boolean isParallel() {
            return runRowCount <= Batch.MAX_ROW_COUNT;
        }
    }
}
