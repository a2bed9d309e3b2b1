package gangway.planner.spread;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import gangway.plan.catalog.DataLayout;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.HotKeyMap;
import gangway.plan.catalog.Spread;
import gangway.plan.catalog.TableDefinition;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;

/** Decides when hot keys are spread. A map is added at one threshold and removed at a lower one, so that it does not flap. */
public final class SpreadPolicy {
    /** The rows by which a shard must exceed the mean for its skew to matter. */
    public static final long MIN_EXCESS_ROW_COUNT = 100_000;

    /** The same in mean shards. Below it, the choice among a shard's replicas evens out the load. */
    private static final double MIN_EXCESS_SIZE = 1;

    /** The fraction of both thresholds below which a map is removed. */
    private static final double REMOVAL_FRACTION = 0.5;

    /** Another map must shrink the largest shard to this fraction. */
    private static final double MAX_REMAINING_FRACTION = 0.75;

    private SpreadPolicy() {}

    public static boolean isSkewed(long[] shardRowCounts) {
        double meanRowCount = Arrays.stream(shardRowCounts).average().orElseThrow();
        return exceedsThresholds((double) Longs.max(shardRowCounts), meanRowCount, 1);
    }

    /** Returns the rows that exchanges have moved for the table because it or another is spread by other columns. */
    public static double countMovedRows(long tableId, DataLayout layout, Map<KeyUse, Double> rowCountsByUse) {
        return rowCountsByUse.entrySet().stream()
                .filter(entry -> entry.getKey().involvesTable(tableId) && !isLocal(entry.getKey(), layout))
                .mapToDouble(Map.Entry::getValue)
                .sum();
    }

    public static boolean mayRepayRewrite(double movedRowCount, long tableRowCount) {
        return movedRowCount >= SpreadColumnChooser.MIN_MOVED_MULTIPLE * (double) tableRowCount;
    }

    /**
     * Returns the new layout of each of {@code tables} that needs one. They have the same shard count, and get the same map if they are joined.
     *
     * @param mayChangeColumn whether the table with a given id may get another spread column
     */
    public static Map<Long, Distribution> planLayouts(
            List<KeyCounts> tables,
            DataLayout layout,
            Map<KeyUse, Double> rowCountsByUse,
            LongPredicate mayChangeColumn) {
        HotKeyMap hotKeys = chooseMap(tables);
        List<KeyCounts> affectedTables = tables.stream()
                .filter(table -> !canKeepLayout(table, hotKeys, tables, rowCountsByUse.keySet()))
                .toList();
        if (affectedTables.size() < tables.size()) {
            return affectedTables.isEmpty()
                    ? Map.of()
                    : planLayouts(affectedTables, layout, rowCountsByUse, mayChangeColumn);
        }
        Map<Long, SpreadColumnChooser.Choice> choices = hotKeys.isEmpty()
                ? Map.of()
                : new SpreadColumnChooser(tables, layout, rowCountsByUse).chooseColumns(mayChangeColumn);
        Map<Long, Distribution> targetsByTableId = new TreeMap<>();
        for (KeyCounts table : tables) {
            Spread old = table.getSpread();
            SpreadColumnChooser.Choice choice = choices.get(table.table().id());
            Spread target = choice == null
                    ? old.withoutHotKeys()
                    : new Spread(
                            old.mode(),
                            choice.columnId(),
                            hotKeys,
                            choice.isGuessed(),
                            Maps.filterKeys(table.descriptionsByKeyHash(), hotKeys.shardsByKeyHash()::containsKey));
            if (target.columnId() != old.columnId() || !target.hotKeys().equals(old.hotKeys())) {
                targetsByTableId.put(table.table().id(), withSpread(table.table(), target));
            }
        }
        return targetsByTableId;
    }

    /**
     * Returns the layouts that no longer name the keys which {@code counted} has lost. A key stays in the map, but not in
     * the table's descriptions, while it is frequent in one of {@code otherTables} that shares the map.
     */
    public static Map<Long, Distribution> planErasure(KeyCounts counted, List<TableDefinition> otherTables) {
        Spread old = counted.getSpread();
        Map<TableDefinition, Set<Long>> hashesByTable = otherTables.stream()
                .filter(table -> table.distribution().getHotKeys().equals(old.hotKeys()))
                .collect(Collectors.toMap(
                        table -> table,
                        table -> table.distribution()
                                .spread()
                                .descriptionsByKeyHash()
                                .keySet()));
        hashesByTable.put(counted.table(), counted.descriptionsByKeyHash().keySet());
        HotKeyMap hotKeys = new HotKeyMap(Maps.filterKeys(
                old.hotKeys().shardsByKeyHash(),
                keyHash -> hashesByTable.values().stream().anyMatch(hashes -> hashes.contains(keyHash))));
        Map<Long, Distribution> targetsByTableId = new TreeMap<>();
        hashesByTable.forEach((table, hashes) -> {
            Spread spread = table.distribution().spread();
            Spread target = new Spread(
                    spread.mode(),
                    spread.columnId(),
                    hotKeys,
                    spread.isGuessed(),
                    Maps.filterKeys(spread.descriptionsByKeyHash(), hashes::contains));
            if (!target.equals(spread)) {
                boolean keepsMap = !hotKeys.isEmpty() && table.findSpreadColumn() != null;
                targetsByTableId.put(table.id(), withSpread(table, keepsMap ? target : spread.withoutHotKeys()));
            }
        });
        return targetsByTableId;
    }

    /** A table whose map suits it is not rewritten for the sake of other tables, unless it is joined with one of them. */
    private static boolean canKeepLayout(KeyCounts table, HotKeyMap hotKeys, List<KeyCounts> tables, Set<KeyUse> uses) {
        HotKeyMap current = table.getSpread().hotKeys();
        return table.table().findSpreadColumn() != null
                && !current.equals(hotKeys)
                && current.equals(chooseMap(List.of(table)))
                && uses.stream()
                        .filter(use -> use.involvesTable(table.table().id()))
                        .noneMatch(use -> tables.stream()
                                .anyMatch(other -> !other.equals(table)
                                        && use.involvesTable(other.table().id())));
    }

    private static HotKeyMap chooseMap(List<KeyCounts> tables) {
        HotKeyMap current = tables.stream()
                .filter(table -> !table.getSpread().hotKeys().isEmpty())
                .max(Comparator.comparingLong(KeyCounts::getRowCount))
                .map(table -> table.getSpread().hotKeys())
                .orElse(HotKeyMap.EMPTY);
        if (!isAnySkewed(tables, HotKeyMap.EMPTY, current.isEmpty() ? 1 : REMOVAL_FRACTION)) {
            return HotKeyMap.EMPTY;
        }
        if (!isAnySkewed(tables, current, 1)) {
            return current;
        }
        HotKeyMap built = HotKeyMapBuilder.buildMap(tables);
        boolean isBetter = tables.stream()
                .anyMatch(table -> isAnySkewed(List.of(table), current, 1)
                        && table.predictLargestShard(built)
                                <= MAX_REMAINING_FRACTION * table.predictLargestShard(current));
        return isBetter ? built : current;
    }

    private static boolean isAnySkewed(List<KeyCounts> tables, HotKeyMap hotKeys, double thresholdFraction) {
        return tables.stream()
                .anyMatch(table -> exceedsThresholds(
                        table.predictLargestShard(hotKeys) * table.getMeanRowCount(),
                        table.getMeanRowCount(),
                        thresholdFraction));
    }

    private static boolean exceedsThresholds(double largestRowCount, double meanRowCount, double thresholdFraction) {
        return largestRowCount - meanRowCount
                >= thresholdFraction * Math.max(MIN_EXCESS_ROW_COUNT, MIN_EXCESS_SIZE * meanRowCount);
    }

    private static boolean isLocal(KeyUse use, DataLayout layout) {
        TableDefinition first = layout.findTable(use.first().tableId());
        TableDefinition second = layout.findTable(use.second().tableId());
        if (first == null || second == null) {
            return true;
        }
        Spread firstSpread = first.distribution().spread();
        Spread secondSpread = second.distribution().spread();
        return firstSpread.hotKeys().equals(secondSpread.hotKeys())
                && (firstSpread.hotKeys().isEmpty()
                        || (firstSpread.columnId() == use.first().columnId()
                                && secondSpread.columnId() == use.second().columnId()));
    }

    private static Distribution withSpread(TableDefinition table, Spread spread) {
        return ((Distribution.Hashed) table.distribution()).withSpread(spread);
    }
}
