package gangway.plan.catalog;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import gangway.columnar.KeyHash;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The distribution keys whose rows are spread over several shards. A key is identified by its {@link KeyHash}, so all
 * keys with a listed hash are hot.
 *
 * @param shardsByKeyHash the shard of each part of a key; a shard may hold several parts
 */
public record HotKeyMap(Map<Long, List<Integer>> shardsByKeyHash) {
    public static final HotKeyMap EMPTY = new HotKeyMap(Map.of());

    public HotKeyMap {
        checkArgument(shardsByKeyHash.values().stream().noneMatch(List::isEmpty), "a hot key has no shard");
        // The order makes the encoding deterministic.
        shardsByKeyHash = ImmutableMap.copyOf(new TreeMap<>(shardsByKeyHash));
    }

    public boolean isEmpty() {
        return shardsByKeyHash.isEmpty();
    }

    /**
     * Returns the shard of a row of a hashed table. This function is part of the stored format and must not change.
     *
     * @param spreadHash the hash of the row's value in the spread column; ignored unless the key is hot
     */
    public int getShard(long keyHash, long spreadHash, int shardCount) {
        List<Integer> shards = isEmpty() ? null : shardsByKeyHash.get(keyHash);
        return shards == null
                ? KeyHash.getPartition(keyHash, shardCount)
                : shards.get(KeyHash.getPartition(KeyHash.hashLong(keyHash + spreadHash), shards.size()));
    }

    /** Returns the shards that can hold a row whose key has {@code keyHash}. */
    public List<Integer> listShards(long keyHash, int shardCount) {
        List<Integer> shards = shardsByKeyHash.get(keyHash);
        return shards == null ? List.of(KeyHash.getPartition(keyHash, shardCount)) : shards;
    }
}
