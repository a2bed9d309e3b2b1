package gangway.planner.spread;

import com.google.common.primitives.Longs;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.TableDefinition;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * The rows of a hashed table in each shard, and those of its most frequent keys.
 *
 * @param rowCountsByKeyHash has at least the keys of {@link #MIN_HOT_KEY_SIZE} or more
 */
public record KeyCounts(TableDefinition table, long[] shardRowCounts, Map<Long, Long> rowCountsByKeyHash) {
    /** The size, in mean shards, of the least key that a map moves. See journal/hot-keys.md. */
    public static final double MIN_HOT_KEY_SIZE = 0.125;

    public long getRowCount() {
        return Arrays.stream(shardRowCounts).sum();
    }

    /** Returns the size of a key in mean shards. */
    public double measureKey(long keyHash) {
        return rowCountsByKeyHash.getOrDefault(keyHash, 0L) / getMeanRowCount();
    }

    /** Returns the size of the largest shard in mean shards. */
    public double measureLargestShard() {
        return Longs.max(shardRowCounts) / getMeanRowCount();
    }

    /** Returns the size, in mean shards, that the largest shard would have with {@code hotKeys}. */
    public double predictLargestShard(HotKeyMap hotKeys) {
        return Arrays.stream(predictShardRowCounts(hotKeys)).max().orElseThrow() / getMeanRowCount();
    }

    /** Returns the rows of each shard with {@code hotKeys}, if the spread column divides each key evenly. */
    public double[] predictShardRowCounts(HotKeyMap hotKeys) {
        double[] rowCounts = Arrays.stream(shardRowCounts).asDoubleStream().toArray();
        rowCountsByKeyHash.forEach((keyHash, rowCount) -> {
            addRows(rowCounts, table.distribution().getHotKeys().listShards(keyHash, rowCounts.length), -rowCount);
            addRows(rowCounts, hotKeys.listShards(keyHash, rowCounts.length), rowCount);
        });
        return rowCounts;
    }

    static void addRows(double[] rowCounts, List<Integer> shards, double rowCount) {
        shards.forEach(shard -> rowCounts[shard] += rowCount / shards.size());
    }

    private double getMeanRowCount() {
        return Math.max(1.0, getRowCount()) / shardRowCounts.length;
    }
}
