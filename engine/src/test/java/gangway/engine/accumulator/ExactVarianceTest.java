package gangway.engine.accumulator;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.Decimal;
import gangway.expression.value.Numerics;
import java.math.BigDecimal;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ExactVarianceTest {
    @Test
    void agreesWithArbitraryPrecisionWhenItHasAResult() {
        Random random = new Random(1);
        ExactVariance arithmetic = new ExactVariance();
        int resultCount = 0;
        for (int round = 0; round < 20_000; round++) {
            int shift = random.nextInt(10, Long.SIZE);
            int scale = random.nextInt(5);
            List<BigDecimal> values = random.longs(random.nextInt(2, 9))
                    .mapToObj(bits -> BigDecimal.valueOf(bits >> shift, scale))
                    .toList();
            BigDecimal sum = values.stream().reduce(BigDecimal.ZERO, BigDecimal::add);
            BigDecimal squares = values.stream().map(value -> value.pow(2)).reduce(BigDecimal.ZERO, BigDecimal::add);

            Decimal result = toDecimal(squares);
            if (arithmetic.computeVariance(values.size(), values.size() - 1L, toDecimal(sum), result)) {
                assertThat(result.toBigDecimal())
                        .isEqualTo(Numerics.computeVariance(values.size(), sum, squares, true));
                if (arithmetic.computeSquareRoot(result)) {
                    assertThat(result.toBigDecimal())
                            .isEqualTo(Numerics.computeStandardDeviation(values.size(), sum, squares, true));
                    resultCount++;
                }
            }
        }
        assertThat(resultCount).isGreaterThan(10_000);
    }

    private static Decimal toDecimal(BigDecimal value) {
        Decimal decimal = new Decimal();
        assertThat(decimal.setValue(value)).isTrue();
        return decimal;
    }
}
