package gangway.control.catalog;

import com.google.common.collect.Maps;
import gangway.columnar.ColumnStatistics;
import java.util.Map;
import java.util.TreeMap;

/** Derives the statistics of a table after a change, by column id. */
final class TableStatistics {
    /** The rows of a compaction describe the table if they are at least this fraction of it. */
    private static final double MIN_REPRESENTATIVE_FRACTION = 0.95;

    private TableStatistics() {}

    /** The values of deleted rows are unknown, so they are taken to be a random sample. */
    static Map<Integer, ColumnStatistics> applyWrite(Table table, CatalogChange.AppendWrite write) {
        if (write.isCompaction()) {
            long rowCount =
                    write.shards().stream().mapToLong(ShardWrite::rowCount).sum();
            return rowCount < MIN_REPRESENTATIVE_FRACTION * table.writes().getRowCount()
                            || write.statistics().isEmpty()
                    ? table.statistics()
                    : scaleStatistics(
                            write.statistics(), rowCount, table.writes().getRowCount());
        }
        long deletedRowCount =
                write.shards().stream().mapToLong(ShardWrite::deletedRowCount).sum();
        Map<Integer, ColumnStatistics> statistics = scaleStatistics(
                table.statistics(), table.writes().getRowCount(), table.writes().getRowCount() - deletedRowCount);
        write.statistics().forEach((columnId, added) -> statistics.merge(columnId, added, ColumnStatistics::merge));
        return statistics;
    }

    static Map<Integer, ColumnStatistics> scaleStatistics(
            Map<Integer, ColumnStatistics> statistics, long oldRowCount, long newRowCount) {
        double factor = (double) newRowCount / (double) Math.max(1, oldRowCount);
        return new TreeMap<>(Maps.transformValues(statistics, column -> column.scaleCounts(factor)));
    }
}
