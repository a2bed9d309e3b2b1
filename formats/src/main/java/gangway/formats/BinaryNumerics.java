package gangway.formats;

import com.google.common.base.Strings;
import com.google.common.primitives.Chars;
import gangway.columnar.ByteWords;
import gangway.columnar.DataType;
import gangway.columnar.SqlException;
import gangway.columnar.VectorBuilder;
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
    private static final int DIGITS_PER_WORD = 4;

    /** A smaller unscaled value has at most {@link #DIGITS_PER_WORD} digits, whatever its scale. */
    private static final long UNSCALED_LIMIT = 10_000_000_000_000L;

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

    /**
     * Appends a number that has the target's scale and fits in 64 bits. Returns false for every other input, valid or
     * not, which is left to {@link #readNumeric}.
     */
    static boolean tryReadUnscaled(byte[] bytes, int start, int end, VectorBuilder target) {
        long header = ByteWords.readBigEndian(bytes, start, Long.BYTES);
        int digitCount = (char) (header >> 48);
        int weight = (short) (header >> 32);
        int sign = (char) (header >> 16);
        int scale = (char) header;
        int decimalCount = (weight + 1) * DECIMALS_PER_DIGIT + scale;
        int exponent = decimalCount - digitCount * DECIMALS_PER_DIGIT;
        if (digitCount > DIGITS_PER_WORD
                || end - start != Long.BYTES + digitCount * Short.BYTES
                || (sign != 0 && sign != NEGATIVE)
                || scale != target.getType().scale()
                || exponent < -DECIMALS_PER_DIGIT
                || decimalCount > Numerics.MAX_LONG_EXPONENT) {
            return false;
        }
        long magnitude = 0;
        for (int offset = start + Long.BYTES; offset < end; offset += Short.BYTES) {
            int digit = Chars.fromBytes(bytes[offset], bytes[offset + 1]);
            if (digit >= BASE) {
                return false;
            }
            magnitude = magnitude * BASE + digit;
        }
        long factor = Numerics.getPowerOfTen(Math.abs(exponent));
        magnitude = exponent < 0 ? magnitude / factor : magnitude * factor;
        if (magnitude > Numerics.getMaxUnscaledValue(target.getType())) {
            return false;
        }
        target.appendLong(sign == NEGATIVE ? -magnitude : magnitude);
        return true;
    }

    static void writeUnscaled(long unscaledValue, int scale, OutputBuffer output) {
        if (unscaledValue <= -UNSCALED_LIMIT || unscaledValue >= UNSCALED_LIMIT) {
            writeNumeric(BigDecimal.valueOf(unscaledValue, scale), output);
            return;
        }
        int fractionDigitCount = Math.ceilDiv(scale, DECIMALS_PER_DIGIT);
        long magnitude =
                Math.abs(unscaledValue) * Numerics.getPowerOfTen(fractionDigitCount * DECIMALS_PER_DIGIT - scale);
        int weight = magnitude == 0 ? 0 : -fractionDigitCount - 1;
        int digitCount = 0;
        long digits = 0;
        for (; magnitude != 0; magnitude /= BASE, weight++) {
            digits = (digits >>> Short.SIZE) | ((magnitude % BASE) << 48);
            digitCount += digits == 0 ? 0 : 1;
        }
        writeHeader(digitCount, weight, unscaledValue < 0, scale, output);
        output.writeLong(digits);
        output.truncate(output.getLength() - (DIGITS_PER_WORD - digitCount) * Short.BYTES);
    }

    static void writeNumeric(BigDecimal value, OutputBuffer output) {
        int weight = Numerics.getWeight(value);
        int fractionDigitCount = Math.ceilDiv(value.stripTrailingZeros().scale(), DECIMALS_PER_DIGIT);
        int digitCount = value.signum() == 0 ? 0 : weight + 1 + fractionDigitCount;
        writeHeader(digitCount, weight, value.signum() < 0, Math.max(value.scale(), 0), output);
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

    private static void writeHeader(int digitCount, int weight, boolean isNegative, int scale, OutputBuffer output) {
        output.writeInt((digitCount << Short.SIZE) | (char) weight);
        output.writeInt(((isNegative ? NEGATIVE : 0) << Short.SIZE) | scale);
    }
}
