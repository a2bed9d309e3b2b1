package gangway.formats;

import com.google.common.base.Strings;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.expression.text.OutputBuffer;
import gangway.expression.value.Numerics;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;

/**
 * The binary form of a numeric: 16-bit fields for the digit count, the exponent of the first digit, the sign and the
 * scale, and then the base-10000 digits.
 */
final class BinaryNumerics {
    private static final int BASE = 10_000;
    private static final int DECIMALS_PER_DIGIT = 4;
    private static final int NEGATIVE = 0x4000;
    private static final int NOT_FINITE = 0xC000;

    private BinaryNumerics() {}

    static BigDecimal readNumeric(ByteBuffer input) {
        int digitCount = input.getChar();
        int weight = input.getShort();
        int sign = input.getChar();
        int scale = input.getChar();
        if ((sign & NOT_FINITE) == NOT_FINITE) {
            throw SqlException.createUnsupported("numeric NaN or infinity");
        }
        if (sign != 0 && sign != NEGATIVE) {
            throw BinaryCodec.createFormatError(DataType.NUMERIC);
        }
        BigInteger magnitude = BigInteger.ZERO;
        for (int index = 0; index < digitCount; index++) {
            int digit = input.getChar();
            if (digit >= BASE) {
                throw BinaryCodec.createFormatError(DataType.NUMERIC);
            }
            magnitude = magnitude.multiply(BigInteger.valueOf(BASE)).add(BigInteger.valueOf(digit));
        }
        BigDecimal value = new BigDecimal(
                sign == NEGATIVE ? magnitude.negate() : magnitude, (digitCount - 1 - weight) * DECIMALS_PER_DIGIT);
        return Numerics.normalize(value.setScale(scale, RoundingMode.DOWN));
    }

    static void writeNumeric(BigDecimal value, OutputBuffer output) {
        int weight = Numerics.getWeight(value);
        int fractionDigitCount = Math.ceilDiv(value.stripTrailingZeros().scale(), DECIMALS_PER_DIGIT);
        int digitCount = value.signum() == 0 ? 0 : weight + 1 + fractionDigitCount;
        output.writeShort(digitCount);
        output.writeShort(weight);
        output.writeShort(value.signum() < 0 ? NEGATIVE : 0);
        output.writeShort(Math.max(value.scale(), 0));
        String decimals = Strings.padStart(
                value.abs()
                        .scaleByPowerOfTen(fractionDigitCount * DECIMALS_PER_DIGIT)
                        .toBigInteger()
                        .toString(),
                digitCount * DECIMALS_PER_DIGIT,
                '0');
        for (int index = 0; index < digitCount; index++) {
            output.writeShort(
                    Integer.parseInt(decimals, index * DECIMALS_PER_DIGIT, (index + 1) * DECIMALS_PER_DIGIT, 10));
        }
    }
}
