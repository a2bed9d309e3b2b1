package gangway.columnar;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class KeyHashTest {
    @Test
    void hashesEqualKeysOfDifferentTypesEqually() {
        long expectedHash = hashInVector(DataType.INTEGER, 1200L);

        assertThat(hashInVector(DataType.ofNumeric(10, 2), new BigDecimal("1200.00")))
                .isEqualTo(expectedHash);
        assertThat(hashInVector(DataType.NUMERIC, new BigDecimal("1.2e3"))).isEqualTo(expectedHash);
        assertThat(hashInVector(DataType.ofNumeric(10, 3), new BigDecimal("-1.500")))
                .isEqualTo(hashInVector(DataType.NUMERIC, new BigDecimal("-1.5")));
        assertThat(hashInVector(DataType.DOUBLE, -0.0)).isEqualTo(hashInVector(DataType.DOUBLE, 0.0));
    }

    @Test
    void hashesTextIndependentlyOfTheBytesAfterIt() {
        for (int length = 0; length < 20; length++) {
            String value = "abcdefghijklmnopqrst".substring(0, length);
            assertThat(hashInVector(DataType.TEXT, value)).isEqualTo(KeyHash.hashValue(value));
        }
    }

    @Test
    void spreadsSequentialKeysEvenlyOverShards() {
        int[] rowCounts = new int[400];
        for (long key = 0; key < 400_000; key++) {
            rowCounts[KeyHash.getPartition(KeyHash.hashLong(key * 1024), rowCounts.length)]++;
        }
        assertThat(Arrays.stream(rowCounts)).allMatch(rowCount -> rowCount > 850 && rowCount < 1150);
    }

    @Test
    void estimatesTheDistinctCountOfOverlappingWrites() {
        ColumnStatistics statistics = collectRange(0, 60_000).merge(collectRange(40_000, 100_000));

        assertThat(statistics.estimateDistinctCount()).isCloseTo(100_000, withinPercentage(20));
        assertThat(statistics.maximum()).isEqualTo(99_999);
        assertThat(collectRange(0, 10).estimateDistinctCount()).isCloseTo(10, withinPercentage(20));
    }

    private static ColumnStatistics collectRange(int start, int end) {
        StatisticsCollector collector = new StatisticsCollector(DataType.BIGINT);
        collector.addVector(new LongVector(LongStream.range(start, end).toArray(), null), end - start);
        return collector.build();
    }

    private static long hashInVector(DataType type, Object value) {
        Batch batch = Batch.fromRows(List.of(type), List.of(List.of(value), List.of(value), List.of(value)));
        long[] hashes = new long[1];
        KeyHash.hashVector(type, batch.getColumn(0), 1, hashes);
        return hashes[0];
    }
}
