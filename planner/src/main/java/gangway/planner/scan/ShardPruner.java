package gangway.planner.scan;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.ColumnDomain;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the shards of a table that can hold given rows. */
public final class ShardPruner {
    /** Beyond this many combinations of a composite key's values, nearly every shard matches anyway. */
    private static final int MAX_COMBINATION_COUNT = 100_000;

    private ShardPruner() {}

    public static BitSet getAllShards(int shardCount) {
        BitSet shards = new BitSet(shardCount);
        shards.set(0, shardCount);
        return shards;
    }

    /** Returns the shards that can hold a row that satisfies all {@code domains}. */
    public static BitSet findShards(TableDefinition table, List<ColumnDomain> domains) {
        if (!(table.distribution() instanceof Distribution.Hashed hashed)) {
            return getAllShards(table.getShardCount());
        }
        // Combining a hash with the prefix 0 leaves it unchanged.
        long[] keyHashes = {0};
        for (int columnId : hashed.columnIds()) {
            long[] columnHashes = findValueHashes(columnId, domains);
            if (columnHashes == null || (long) keyHashes.length * columnHashes.length > MAX_COMBINATION_COUNT) {
                return getAllShards(hashed.shardCount());
            }
            long[] prefixHashes = keyHashes;
            keyHashes = new long[prefixHashes.length * columnHashes.length];
            Arrays.setAll(
                    keyHashes,
                    index -> KeyHash.combineHashes(
                            prefixHashes[index / columnHashes.length], columnHashes[index % columnHashes.length]));
        }
        BitSet shards = new BitSet();
        for (long keyHash : keyHashes) {
            shards.set(KeyHash.getPartition(keyHash, hashed.shardCount()));
        }
        return shards;
    }

    /** Returns the shards of a hashed table to which the complete rows in {@code batches} belong. */
    public static BitSet findShardsOfRows(TableDefinition table, List<Batch> batches) {
        List<Integer> keyColumns = table.getDistributionColumnIndexes();
        List<DataType> types = table.getColumnTypes();
        BitSet shards = new BitSet();
        for (Batch batch : batches) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                long keyHash = 0;
                for (int column : keyColumns) {
                    Object value = Values.getValue(types.get(column), batch.getColumn(column), rowIndex);
                    keyHash = KeyHash.combineHashes(keyHash, KeyHash.hashValue(value));
                }
                shards.set(KeyHash.getPartition(keyHash, table.getShardCount()));
            }
        }
        return shards;
    }

    private static long @Nullable [] findValueHashes(int columnId, List<ColumnDomain> domains) {
        for (ColumnDomain domain : domains) {
            if (domain.column().id() == columnId) {
                return switch (domain.domain()) {
                    case ValueDomain.AnyOf anyOf ->
                        anyOf.members().stream().mapToLong(KeyHash::hashValue).toArray();
                    case ValueDomain.OnlyNull _ -> new long[] {KeyHash.NULL_HASH};
                    case ValueDomain.Range _, ValueDomain.AnyRange _ -> null;
                };
            }
        }
        return null;
    }
}
