package gangway.expression.value;

import static org.assertj.core.api.Assertions.assertThat;

import ch.obermuhlner.math.big.BigDecimalMath;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PowerEstimateTest {
    private static final MathContext PRECISION = new MathContext(50);

    @Test
    void staysFarWithinItsErrorBound() {
        Random random = new Random(1);
        for (int index = 0; index < 2000; index++) {
            BigDecimal value = BigDecimal.valueOf(random.nextLong(1, 2L << random.nextInt(62)), random.nextInt(20));
            BigDecimal logarithm = BigDecimalMath.log(value, PRECISION);
            PowerEstimate estimate = PowerEstimate.of(value);
            assertAccurate(estimate.computeSquareRoot(), value.sqrt(PRECISION));
            assertAccurate(estimate.computeLogarithm(), logarithm);
            assertAccurate(
                    PowerEstimate.of(logarithm.setScale(36, RoundingMode.HALF_UP))
                            .computeExponential(),
                    value);
        }
    }

    @Test
    void convertsAndRoundsValuesOfAnyWidthAndSign() {
        Random random = new Random(1);
        for (int index = 0; index < 5000; index++) {
            BigInteger magnitude = random.nextInt(4) == 0
                    ? BigInteger.ONE.shiftLeft(random.nextInt(2, 130)).add(BigInteger.valueOf(random.nextInt(-1, 2)))
                    : new BigInteger(random.nextInt(130), random).add(BigInteger.ONE);
            BigDecimal value =
                    new BigDecimal(random.nextBoolean() ? magnitude : magnitude.negate(), random.nextInt(-3, 41));
            PowerEstimate estimate = PowerEstimate.of(value);

            assertAccurate(estimate, value);
            if (value.scale() >= 0 && value.precision() <= 25) {
                assertThat(estimate.roundIfCertain(value.scale())).isEqualTo(value);
            }
        }
    }

    @Test
    void leavesATieToExactArithmetic() {
        PowerEstimate root = PowerEstimate.of(new BigDecimal("0.0625")).computeSquareRoot();
        assertThat(root.roundIfCertain(1)).isNull();
        assertThat(root.roundIfCertain(3)).isEqualTo("0.250");
    }

    private static void assertAccurate(PowerEstimate estimate, BigDecimal expected) {
        assertThat(estimate.value().bigDecimalValue().subtract(expected).abs().doubleValue())
                .as("error of %s", expected)
                .isLessThan(estimate.maxError() / 100);
        assertThat(estimate.maxError()).isLessThan(1e-23 * (1 + Math.abs(expected.doubleValue())));
    }
}
