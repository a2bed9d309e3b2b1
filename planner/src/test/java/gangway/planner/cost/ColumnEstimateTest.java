package gangway.planner.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ColumnEstimateTest {
    private static final int DISTINCT_COUNT = 10_000_000;
    private static final int ROW_COUNT = 100_000;

    @Test
    void estimatesDistinctValuesInSampleOfZipfColumn() {
        long actualCount = new SplittableRandom(1)
                .doubles(ROW_COUNT)
                .mapToLong(fraction -> (long) Math.pow(DISTINCT_COUNT, fraction))
                .distinct()
                .count();

        assertThat(createEstimate(Map.of(1L, 0.043, 2L, 0.025)).estimateMaxDistinctCount(ROW_COUNT))
                .isCloseTo((double) actualCount, withinPercentage(30));
    }

    @Test
    void infersNothingFromSingleFrequentValue() {
        assertThat(createEstimate(Map.of(1L, 0.043)).estimateMaxDistinctCount(ROW_COUNT))
                .isEqualTo(DISTINCT_COUNT);
    }

    private static ColumnEstimate createEstimate(Map<Long, Double> frequentFractions) {
        return new ColumnEstimate(
                DISTINCT_COUNT, DISTINCT_COUNT, 1e9, 0, 1, DISTINCT_COUNT, Long.BYTES, frequentFractions);
    }
}
