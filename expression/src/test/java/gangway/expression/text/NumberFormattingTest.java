package gangway.expression.text;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.columnar.VectorBuilder;
import gangway.expression.SessionValues;
import java.math.BigDecimal;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class NumberFormattingTest {
    private final Random random = new Random(1);

    @Test
    void writesDecimalsOfEveryLengthAndScale() {
        LongStream.rangeClosed(0, 10_000).forEach(value -> verifyDecimal(value * 10_001, 0));
        for (int scale = 0; scale <= 30; scale++) {
            verifyDecimal(Long.MIN_VALUE, scale);
            verifyDecimal(Long.MAX_VALUE, scale);
            verifyDecimal(-100_000_000, scale);
            for (int shift = 0; shift < Long.SIZE; shift++) {
                verifyDecimal(random.nextLong() >> shift, scale);
            }
        }
    }

    @Test
    void writesShortDoublesWithTheDigitsOfTheirDecimal() {
        for (int index = 0; index < 20_000; index++) {
            BigDecimal decimal = BigDecimal.valueOf(random.nextLong() >> random.nextInt(15, 64), random.nextInt(9));
            if (Math.abs(decimal.doubleValue()) >= 1e-4) {
                assertThat(formatRow(DataType.DOUBLE, decimal.doubleValue()))
                        .isEqualTo(decimal.stripTrailingZeros().toPlainString());
            }
        }
    }

    @ParameterizedTest
    @CsvSource({
        "0, 0, 0",
        "-0.0, -0, -0",
        "NaN, NaN, NaN",
        "-Infinity, -Infinity, -Infinity",
        "0.0001, 0.0001, 0.0001",
        "-0.000099, -9.9e-05, -9.9e-05",
        "999999, 999999, 999999",
        "1000000, 1000000, 1e+06",
        "1e14, 100000000000000, 1e+14",
        "-1e15, -1e+15, -1e+15",
        "0.30000000000000004, 0.30000000000000004, 0.3"
    })
    void switchesToExponentsWherePostgresDoes(double value, String expectedDouble, String expectedReal) {
        assertThat(formatRow(DataType.DOUBLE, value)).isEqualTo(expectedDouble);
        assertThat(formatRow(DataType.REAL, (float) value)).isEqualTo(expectedReal);
    }

    private static void verifyDecimal(long unscaledValue, int scale) {
        OutputBuffer output = new OutputBuffer();
        output.writeDecimal(unscaledValue, scale);
        assertThat(output).hasToString(BigDecimal.valueOf(unscaledValue, scale).toPlainString());
    }

    private static String formatRow(DataType type, double value) {
        VectorBuilder builder = new VectorBuilder(type);
        builder.appendDouble(value);
        OutputBuffer output = new OutputBuffer();
        TextCodec.forType(type, SessionValues.DEFAULT).formatRow(builder.build(), 0, output);
        return output.toString();
    }
}
