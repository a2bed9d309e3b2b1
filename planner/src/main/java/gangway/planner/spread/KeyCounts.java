package gangway.planner.spread;

import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The rows of a hashed table in each shard, and those of its most frequent keys.
 *
 * @param descriptionsByKeyHash has at least the keys of {@link #MIN_HOT_KEY_SIZE} or more
 */
public record KeyCounts(
        TableDefinition table, long[] shardRowCounts, Map<Long, Spread.KeyDescription> descriptionsByKeyHash) {
    /** The size, in mean shards, of the least key that a map moves. See journal/hot-keys.md. */
    public static final double MIN_HOT_KEY_SIZE = 0.125;

    public long getRowCount() {
        return Arrays.stream(shardRowCounts).sum();
    }

    /** Returns the size of a key in mean shards. */
    public double measureKey(long keyHash) {
        return (double) countRows(keyHash) / getMeanRowCount();
    }

    public Spread getSpread() {
        return table.distribution().spread();
    }

    /** Returns the hash of the most frequent key, or an arbitrary one if no key is frequent. */
    public long findHottestKey() {
        return descriptionsByKeyHash.keySet().stream()
                .max(Comparator.comparingLong(this::countRows))
                .orElse(0L);
    }

    long countRows(long keyHash) {
        Spread.KeyDescription key = descriptionsByKeyHash.get(keyHash);
        return key == null ? 0 : key.rowCount();
    }

    double measureLargestKey() {
        return measureKey(findHottestKey());
    }

    /** Returns the size, in mean shards, that the largest shard would have with {@code hotKeys}. */
    double predictLargestShard(HotKeyMap hotKeys) {
        return Arrays.stream(predictShardRowCounts(hotKeys)).max().orElseThrow() / getMeanRowCount();
    }

    /** Returns the rows of each shard with {@code hotKeys}, if the spread column divides each key evenly. */
    public double[] predictShardRowCounts(HotKeyMap hotKeys) {
        double[] rowCounts = Arrays.stream(shardRowCounts).asDoubleStream().toArray();
        descriptionsByKeyHash.forEach((keyHash, key) -> {
            double rowCount = (double) key.rowCount();
            addRows(rowCounts, table.distribution().getHotKeys().listShards(keyHash, rowCounts.length), -rowCount);
            addRows(rowCounts, hotKeys.listShards(keyHash, rowCounts.length), rowCount);
        });
        return rowCounts;
    }

    static void addRows(double[] rowCounts, List<Integer> shards, double rowCount) {
        shards.forEach(shard -> rowCounts[shard] += rowCount / shards.size());
    }

    double getMeanRowCount() {
        return (double) Math.max(1, getRowCount()) / shardRowCounts.length;
    }
}
