package gangway.control.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.ColumnStatistics;
import gangway.columnar.FrequentValues;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class WriteHistoryTest {
    private static final int ADDED_COLUMN_ID = 1;

    @Test
    void keepsTheValuesOfAnAddedColumnThroughCoarseningAndLaterInsertions() {
        WriteHistory history = WriteHistory.startAfter(0)
                .addWrite(createInsert(Map.of(0, createStatistics(1))), 1)
                .addWrite(createInsert(Map.of(0, createStatistics(2), ADDED_COLUMN_ID, createStatistics(5))), 2)
                .coarsenInsertions();

        for (int version = 3; version < 300; version++) {
            ColumnStatistics values = createStatistics(1_000 + version);
            history = history.addWrite(createInsert(Map.of(0, values, ADDED_COLUMN_ID, values)), version);
        }

        KeySummary oldestKeys = history.insertions().getFirst().keysByColumnId().get(ADDED_COLUMN_ID);
        assertThat(oldestKeys.minimum()).isEqualTo(5);
        assertThat(oldestKeys.maximum()).isGreaterThan(1_000);
    }

    private static CatalogChange.AppendWrite createInsert(Map<Integer, ColumnStatistics> statistics) {
        return new CatalogChange.AppendWrite(
                1, 0, 1, false, List.of(), statistics, WriteFootprint.createWithoutDeletions(0, true));
    }

    private static ColumnStatistics createStatistics(int value) {
        return new ColumnStatistics(0, 8, value, value, ColumnStatistics.EMPTY.distinctSketch(), FrequentValues.NONE);
    }
}
