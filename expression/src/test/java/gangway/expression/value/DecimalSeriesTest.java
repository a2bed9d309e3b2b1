package gangway.expression.value;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.within;

import ch.obermuhlner.math.big.BigDecimalMath;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DecimalSeriesTest {
    @ParameterizedTest
    @ValueSource(ints = {8, 24, 40, 78, 200})
    void agreesWithTheLibraryInEveryDigit(int precision) {
        MathContext context = new MathContext(precision);
        MathContext referenceContext = new MathContext(precision + 50);
        Random random = new Random(precision);
        for (int index = 0; index < 200; index++) {
            BigDecimal argument = BigDecimal.valueOf(random.nextInt(), random.nextInt(6, 40));
            assertClose(
                    DecimalSeries.computeExponential(argument, context),
                    BigDecimalMath.exp(argument, referenceContext),
                    precision);

            BigDecimal value = (index % 2 == 0 ? argument.add(BigDecimal.ONE) : argument.movePointRight(index)).abs();
            assertClose(
                    DecimalSeries.computeLogarithm(value, Math.log(value.doubleValue()), context),
                    BigDecimalMath.log(value, referenceContext),
                    precision);

            int exponent = random.nextInt(-500, 500);
            assertThat(DecimalSeries.computeIntegerPower(value, exponent, context))
                    .isEqualByComparingTo(value.pow(exponent, context));
        }
    }

    @Test
    void givesAnExponentBeyond32BitsTheRangeOfExp() {
        BigDecimal base = new BigDecimal("1.0000001");

        assertThat(NumericPowers.computePower(base, new BigDecimal("50000000000"))
                        .toBigInteger()
                        .toString())
                .hasSize(2172);
        assertThatExceptionOfType(SqlException.class)
                .isThrownBy(() -> NumericPowers.computePower(base, new BigDecimal("61000000000")))
                .returns(SqlState.NUMERIC_VALUE_OUT_OF_RANGE, SqlException::getState);
    }

    private static void assertClose(BigDecimal actual, BigDecimal expected, int precision) {
        assertThat(actual)
                .isCloseTo(
                        expected,
                        within(new BigDecimal("5.1").scaleByPowerOfTen(BigDecimalMath.exponent(expected) - precision)));
    }
}
