package gangway.control.catalog;

import gangway.columnar.ColumnStatistics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Shortens a commit record, most of which is otherwise the statistics of each column for each insert. */
public final class InsertMerger {
    /** About 1 MiB of statistics. */
    private static final int MAX_UNMERGED_STATISTICS_COUNT = 512;

    private InsertMerger() {}

    /** Merges the statistics of a large commit only, because a concurrent {@code MERGE} then sees one range of keys per table. */
    public static List<CatalogChange> limitStatistics(List<CatalogChange> changes) {
        long statisticsCount = changes.stream()
                .mapToLong(change -> change instanceof CatalogChange.AppendWrite write
                        ? write.statistics().size()
                        : 0)
                .sum();
        return statisticsCount > MAX_UNMERGED_STATISTICS_COUNT ? mergeStatistics(changes) : List.copyOf(changes);
    }

    /**
     * Returns {@code changes}, in which the last of a table's consecutive inserts has the statistics of them all. It alone
     * then has insertions, since a {@code MERGE} conflicts by those statistics.
     */
    static List<CatalogChange> mergeStatistics(List<CatalogChange> changes) {
        List<CatalogChange> merged = new ArrayList<>(changes);
        Map<Long, Integer> insertIndexesByTableId = new HashMap<>();
        for (int index = 0; index < merged.size(); index++) {
            switch (merged.get(index)) {
                case CatalogChange.AppendWrite insert
                when isPlainInsert(insert) -> {
                    Integer previousIndex = insertIndexesByTableId.put(insert.tableId(), index);
                    if (previousIndex != null
                            && merged.get(previousIndex) instanceof CatalogChange.AppendWrite previous) {
                        Map<Integer, ColumnStatistics> statistics = new TreeMap<>(previous.statistics());
                        insert.statistics()
                                .forEach((columnId, added) ->
                                        statistics.merge(columnId, added, ColumnStatistics::merge));
                        merged.set(previousIndex, replaceStatistics(previous, Map.of(), /* hasInsertions= */ false));
                        merged.set(index, replaceStatistics(insert, statistics, /* hasInsertions= */ true));
                    }
                }
                case CatalogChange.AppendWrite write -> insertIndexesByTableId.remove(write.tableId());
                case CatalogChange.TruncateTable(long tableId) -> insertIndexesByTableId.remove(tableId);
                case CatalogChange.SetStatistics analysis -> insertIndexesByTableId.remove(analysis.tableId());
                case CatalogChange.AlterTable alter ->
                    insertIndexesByTableId.remove(alter.definition().id());
                default -> {}
            }
        }
        return merged;
    }

    private static boolean isPlainInsert(CatalogChange.AppendWrite write) {
        return write.footprint().hasInsertions()
                && write.footprint().mergeKeyColumnIds() == null
                && write.shards().stream().allMatch(file -> file.deletedRowCount() == 0);
    }

    private static CatalogChange replaceStatistics(
            CatalogChange.AppendWrite insert, Map<Integer, ColumnStatistics> statistics, boolean hasInsertions) {
        return new CatalogChange.AppendWrite(
                insert.tableId(),
                insert.schemaVersion(),
                insert.writeId(),
                insert.isCompaction(),
                insert.shards(),
                statistics,
                WriteFootprint.createWithoutDeletions(insert.footprint().readVersion(), hasInsertions));
    }
}
