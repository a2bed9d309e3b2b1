package gangway.planner.spread;

import gangway.plan.catalog.HotKeyMap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.stream.IntStream;

/** Divides hot keys into parts, and gives those to the smallest shards, the largest part first. */
public final class HotKeyMapBuilder {
    /** The size, in mean shards, that no part exceeds. A smaller key only moves to another shard. */
    public static final double PART_SIZE = 0.5;

    /** Bounds the size of a table's definition, which the managers' log and each write's plan hold. */
    private static final int MAX_KEY_COUNT = 256;

    private record HotKey(long hash, int partCount, long rowCount) {
        double getPartRowCount() {
            return (double) rowCount / partCount;
        }
    }

    private HotKeyMapBuilder() {}

    /** Returns one map for {@code tables}, which have the same shard count. A key is hot if it is in any of them. */
    public static HotKeyMap buildMap(List<KeyCounts> tables) {
        int shardCount = tables.getFirst().shardRowCounts().length;
        double[] rowCounts = new double[shardCount];
        for (KeyCounts table : tables) {
            double[] tableRowCounts = table.predictShardRowCounts(HotKeyMap.EMPTY);
            IntStream.range(0, shardCount).forEach(shard -> rowCounts[shard] += tableRowCounts[shard]);
        }
        List<HotKey> keys = findHotKeys(tables);
        keys.forEach(key ->
                KeyCounts.addRows(rowCounts, HotKeyMap.EMPTY.listShards(key.hash, shardCount), (double) -key.rowCount));

        PriorityQueue<Integer> shards = new PriorityQueue<>(
                Comparator.<Integer>comparingDouble(shard -> rowCounts[shard]).thenComparingInt(shard -> shard));
        IntStream.range(0, shardCount).forEach(shards::add);
        Map<Long, List<Integer>> shardsByKeyHash = new HashMap<>();
        for (HotKey key : keys) {
            List<Integer> partShards = new ArrayList<>();
            for (int part = 0; part < key.partCount; part++) {
                int shard = shards.remove();
                rowCounts[shard] += key.getPartRowCount();
                shards.add(shard);
                partShards.add(shard);
            }
            shardsByKeyHash.put(key.hash, partShards.stream().sorted().toList());
        }
        return new HotKeyMap(shardsByKeyHash);
    }

    /** A key can exceed the table, because the keys are counted later than the shards. */
    private static int countParts(KeyCounts table, long keyHash) {
        return (int) Math.ceil(Math.min(table.measureKey(keyHash), table.shardRowCounts().length) / PART_SIZE);
    }

    private static List<HotKey> findHotKeys(List<KeyCounts> tables) {
        return tables.stream()
                .flatMap(table -> table.descriptionsByKeyHash().keySet().stream())
                .distinct()
                .map(hash -> new HotKey(
                        hash,
                        tables.stream()
                                .mapToInt(table -> countParts(table, hash))
                                .max()
                                .orElseThrow(),
                        tables.stream()
                                .mapToLong(table -> table.countRows(hash))
                                .sum()))
                .filter(key ->
                        tables.stream().anyMatch(table -> table.measureKey(key.hash) >= KeyCounts.MIN_HOT_KEY_SIZE))
                .sorted(Comparator.comparingInt(HotKey::partCount)
                        .thenComparingLong(HotKey::rowCount)
                        .reversed()
                        .thenComparingLong(HotKey::hash))
                .limit(MAX_KEY_COUNT)
                .sorted(Comparator.comparingDouble(key -> -key.getPartRowCount()))
                .toList();
    }
}
