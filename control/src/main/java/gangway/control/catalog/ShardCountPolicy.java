package gangway.control.catalog;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import gangway.plan.catalog.Distribution;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.TableDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the default shard count. Tables join without an exchange only if their counts are equal, so the default stays that of the
 * existing tables until the cluster has outgrown it. Those tables then move to the new default. See journal/layout-changes.md.
 */
public final class ShardCountPolicy {
    /** Lets a table of a small cluster spread over workers that are added later. */
    private static final int MIN_DEFAULT_SHARD_COUNT = 8;

    public static final int MAX_SHARD_COUNT = 4096;

    /** A shard count is outgrown from this many workers for each shard. */
    private static final double MAX_WORKERS_PER_SHARD = 1.5;

    /** The tables of one change have two copies on the disks. */
    private static final int MAX_TABLES_PER_CHANGE = 8;

    /** A table without a key joins nothing locally, so it needs more shards only to be scanned by more workers. */
    private static final long MIN_UNKEYED_ROWS_PER_SHARD = 1 << 20;

    private ShardCountPolicy() {}

    /** Returns the earlier default that most tables have, among those that are not outgrown, or else a multiple of the worker count. */
    public static int getDefaultShardCount(Catalog catalog) {
        int workerCount = countActiveWorkers(catalog);
        return catalog.groups().values().stream()
                .filter(group -> hadDefaultShardCount(group) && !isOutgrown(group, workerCount))
                .max(Comparator.comparingInt(PlacementGroup::tableCount))
                .map(group -> group.shards().size())
                .orElse(Math.min(MAX_SHARD_COUNT, Math.ceilDiv(MIN_DEFAULT_SHARD_COUNT, workerCount) * workerCount));
    }

    public static int countActiveWorkers(Catalog catalog) {
        return Math.max(
                1, (int) catalog.workers().stream().filter(Worker::isActive).count());
    }

    /** Returns the new layouts of the next tables whose shard count is outgrown, or none while such a change is unfinished. */
    public static Map<Long, Distribution> planGrowth(Catalog catalog, long timeMillis) {
        int workerCount = countActiveWorkers(catalog);
        Set<Long> groupIds = Maps.filterValues(
                        catalog.groups(), group -> hadDefaultShardCount(group) && isOutgrown(group, workerCount))
                .keySet();
        if (groupIds.isEmpty()) {
            return Map.of();
        }
        List<Table> tables = catalog.tables().values().stream()
                .filter(table -> groupIds.contains(table.groupId())
                        && !requireNonNull(catalog.groups().get(table.groupId()))
                                .chosenTableIds()
                                .contains(table.getId())
                        && needsMoreShards(table))
                .toList();
        if (tables.stream().anyMatch(table -> table.findActiveLayoutChange() != null)) {
            return Map.of();
        }
        // The largest tables move together, because their joins cost most while the counts differ.
        List<Table> candidates = tables.stream()
                .filter(table -> LayoutRules.allowsAutomaticChange(table, timeMillis))
                .sorted(Comparator.comparing(ShardCountPolicy::hasFailedChange)
                        .thenComparingLong(table -> -table.writes().getByteCount()))
                .toList();
        int shardCount = getDefaultShardCount(catalog);
        Map<Long, Distribution> targets = new TreeMap<>();
        for (Table table : Iterables.limit(candidates, MAX_TABLES_PER_CHANGE)) {
            // After a failure a table moves alone, so that it does not keep the others from moving.
            if (targets.isEmpty() || !hasFailedChange(table)) {
                targets.put(
                        table.getId(),
                        table.definition().distribution() instanceof Distribution.Hashed hashed
                                ? new Distribution.Hashed(
                                        hashed.columnIds(),
                                        shardCount,
                                        hashed.spread().withoutHotKeys())
                                : new Distribution.Unkeyed(shardCount));
            }
        }
        return targets;
    }

    private static boolean hadDefaultShardCount(PlacementGroup group) {
        return group.tableCount() > 0 && group.hasDefaultShardCount();
    }

    private static boolean isOutgrown(PlacementGroup group, int workerCount) {
        return Math.min(workerCount, MAX_SHARD_COUNT)
                >= MAX_WORKERS_PER_SHARD * group.shards().size();
    }

    private static boolean needsMoreShards(Table table) {
        TableDefinition definition = table.definition();
        return !definition.name().schema().startsWith(QualifiedName.TEMPORARY_SCHEMA)
                && (definition.distribution() instanceof Distribution.Hashed
                        || table.writes().getRowCount() >= MIN_UNKEYED_ROWS_PER_SHARD * definition.getShardCount());
    }

    private static boolean hasFailedChange(Table table) {
        LayoutChange change = table.layoutChange();
        return change != null && change.outcome() != null && change.outcome().error() != null;
    }
}
