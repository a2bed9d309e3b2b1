package gangway.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class FrequentValuesTest {
    @Test
    void findsHotValueAmongUniqueOnesAndSumsItOverWrites() {
        long[] values = new long[200_000];
        Arrays.setAll(values, index -> index % 10 == 0 ? -7 : index);
        StatisticsCollector collector = new StatisticsCollector(DataType.BIGINT);
        collector.addVector(new LongVector(values, null), values.length);

        ColumnStatistics merged = collector.build().merge(collector.build());

        assertThat(merged.frequentValues().entries()).singleElement().satisfies(entry -> {
            assertThat(entry.hash()).isEqualTo(KeyHash.hashLong(-7));
            assertThat(entry.rowCount()).isBetween(36_000L, 42_000L);
        });
    }
}
