package gangway.planner.scan;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.ValueDomain;
import gangway.columnar.Values;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.TableDefinition;
import gangway.plan.node.ColumnDomain;
import gangway.plan.node.ShardRule;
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
        long[] keyHashes = findKeyHashes(hashed, domains);
        if (keyHashes == null) {
            return getAllShards(hashed.shardCount());
        }
        HotKeyMap hotKeys = hashed.getHotKeys();
        long[] spreadHashes =
                hotKeys.isEmpty() ? null : findValueHashes(hashed.spread().columnId(), domains);
        BitSet shards = new BitSet();
        for (long keyHash : keyHashes) {
            List<Integer> keyShards = hotKeys.listShards(keyHash, hashed.shardCount());
            if (spreadHashes == null || keyShards.size() == 1) {
                keyShards.forEach(shards::set);
            } else {
                Arrays.stream(spreadHashes)
                        .forEach(spreadHash -> shards.set(hotKeys.getShard(keyHash, spreadHash, hashed.shardCount())));
            }
        }
        return shards;
    }

    /** Returns whether a row that satisfies all {@code domains} can have a hot key. */
    public static boolean maySelectHotKey(TableDefinition table, List<ColumnDomain> domains) {
        if (!(table.distribution() instanceof Distribution.Hashed hashed)
                || hashed.getHotKeys().isEmpty()) {
            return false;
        }
        long[] keyHashes = findKeyHashes(hashed, domains);
        return keyHashes == null
                || Arrays.stream(keyHashes).anyMatch(hashed.getHotKeys().shardsByKeyHash()::containsKey);
    }

    /** Returns the shards to which the complete rows in {@code batches} belong, or none unless the table is hashed. */
    public static BitSet findShardsOfRows(TableDefinition table, List<Batch> batches) {
        BitSet shards = new BitSet();
        if (!(table.distribution() instanceof Distribution.Hashed)) {
            return shards;
        }
        ShardRule.ByKey rule = ShardRule.ByKey.fromTable(table);
        List<Integer> spreadColumns = List.of(rule.spreadColumn());
        List<DataType> types = table.getColumnTypes();
        for (Batch batch : batches) {
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                long keyHash = hashRow(types, batch, rule.keyColumns(), rowIndex);
                long spreadHash = rule.hotKeys().isEmpty() ? 0 : hashRow(types, batch, spreadColumns, rowIndex);
                shards.set(rule.hotKeys().getShard(keyHash, spreadHash, rule.shardCount()));
            }
        }
        return shards;
    }

    private static long hashRow(List<DataType> types, Batch batch, List<Integer> columns, int rowIndex) {
        long hash = 0;
        for (int column : columns) {
            Object value = Values.getValue(types.get(column), batch.getColumn(column), rowIndex);
            hash = KeyHash.combineHashes(hash, KeyHash.hashValue(value));
        }
        return hash;
    }

    /** Returns the hashes of all keys that satisfy {@code domains}, or null if they are unknown or too many. */
    private static long @Nullable [] findKeyHashes(Distribution.Hashed hashed, List<ColumnDomain> domains) {
        // Combining a hash with the prefix 0 leaves it unchanged.
        long[] keyHashes = {0};
        for (int columnId : hashed.columnIds()) {
            long[] columnHashes = findValueHashes(columnId, domains);
            if (columnHashes == null || (long) keyHashes.length * columnHashes.length > MAX_COMBINATION_COUNT) {
                return null;
            }
            long[] prefixHashes = keyHashes;
            keyHashes = new long[prefixHashes.length * columnHashes.length];
            Arrays.setAll(
                    keyHashes,
                    index -> KeyHash.combineHashes(
                            prefixHashes[index / columnHashes.length], columnHashes[index % columnHashes.length]));
        }
        return keyHashes;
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
