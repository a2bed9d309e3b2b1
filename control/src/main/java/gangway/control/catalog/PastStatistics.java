package gangway.control.catalog;

import gangway.columnar.ColumnStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The statistics of ended epochs are most of a history's size. When the state is large, only the latest version of a table that has
 * statistics keeps them, and past reads are planned with those.
 */
final class PastStatistics {
    private PastStatistics() {}

    /** {@code current} is null if the table has been dropped. */
    static boolean canDiscardStatistics(List<Epoch> epochs, @Nullable Table current) {
        int versionCount = hasStatistics(current) ? 1 : 0;
        for (Epoch epoch : epochs) {
            versionCount += hasStatistics(epoch.table()) ? 1 : 0;
        }
        return versionCount > 1;
    }

    static void discardStatistics(List<Epoch> epochs, @Nullable Table current) {
        boolean hasLaterStatistics = hasStatistics(current);
        for (int index = epochs.size() - 1; index >= 0; index--) {
            Table table = epochs.get(index).table();
            if (table != null && hasLaterStatistics) {
                epochs.set(
                        index,
                        epochs.get(index).withTable(table.withData(table.writes(), Map.of(), table.dataVersion())));
            }
            hasLaterStatistics |= hasStatistics(table);
        }
    }

    /** Returns the size that {@link #discardStatistics} would free. */
    static long measureDiscardableBytes(List<Epoch> epochs, @Nullable Table current) {
        List<Epoch> reducedEpochs = new ArrayList<>(epochs);
        discardStatistics(reducedEpochs, current);
        return StateSizes.measureChange(reducedEpochs, epochs, (_, _, _) -> {});
    }

    /** Returns the statistics of {@code version}, or else the latest ones of its table, scaled to its row count. */
    static Map<Integer, ColumnStatistics> selectStatistics(PastTables.Version version, @Nullable Table current) {
        Table stored = version.table();
        Table latest = current;
        for (Epoch epoch : version.history().epochs().reversed()) {
            latest = hasStatistics(latest) ? latest : epoch.table();
        }
        return latest == null || hasStatistics(stored)
                ? stored.statistics()
                : TableStatistics.scaleStatistics(
                        latest.statistics(),
                        latest.writes().getRowCount(),
                        stored.writes().getRowCount());
    }

    private static boolean hasStatistics(@Nullable Table table) {
        return table != null && !table.statistics().isEmpty();
    }
}
