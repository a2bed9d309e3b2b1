package gangway.expression.text;

import static gangway.columnar.ByteWords.LANE_ONES;

import gangway.columnar.ByteWords;
import gangway.expression.value.Numerics;

/** Parses the form {@code [-]digits[.digits]} without allocation. */
final class PlainDecimals {
    /** The result for text in any other form, or with more than 18 digits unless it is an integer of 63 bits. */
    static final long INVALID = Long.MIN_VALUE;

    private PlainDecimals() {}

    /** Returns the value times ten to the power {@code scale}, or {@link #INVALID} if that would need rounding. */
    static long parseUnscaled(byte[] bytes, int start, int end, int scale) {
        boolean isNegative = start < end && bytes[start] == '-';
        int firstDigit = isNegative ? start + 1 : start;
        int fractionLength = scale == 0 ? 0 : getFractionLength(bytes, firstDigit, end);
        int integerLength = end - firstDigit - (fractionLength == 0 ? 0 : fractionLength + 1);
        if (integerLength == 0
                || fractionLength > scale
                || integerLength + scale > Numerics.MAX_LONG_EXPONENT + (scale == 0 ? 1 : 0)) {
            return INVALID;
        }
        long integer = parseDigits(bytes, firstDigit, integerLength);
        long fraction = fractionLength == 0 ? 0 : parseDigits(bytes, end - fractionLength, fractionLength);
        if (integer < 0 || fraction < 0) {
            return INVALID;
        }
        long value =
                integer * Numerics.getPowerOfTen(scale) + fraction * Numerics.getPowerOfTen(scale - fractionLength);
        return isNegative ? -value : value;
    }

    /** Returns the number of bytes after the last decimal point, or 0 if there is none. */
    static int getFractionLength(byte[] bytes, int start, int end) {
        for (int offset = end - 1; offset >= start; offset--) {
            if (bytes[offset] == '.') {
                return end - offset - 1;
            }
        }
        return 0;
    }

    /** Returns the value of {@code length} digits, from 1 to 19, or a negative number if it overflows or a byte is not a digit. */
    static long parseDigits(byte[] bytes, int start, int length) {
        int headLength = (length - 1) % Long.BYTES + 1;
        long value = parseDigitWord(bytes, start, headLength);
        for (int offset = headLength; offset < length && value >= 0; offset += Long.BYTES) {
            long word = parseDigitWord(bytes, start + offset, Long.BYTES);
            value = word < 0 ? -1 : value * 100_000_000 + word;
        }
        return value;
    }

    /** Joins up to eight digits into lanes of two, four and eight, with one multiplication for all lanes. */
    private static long parseDigitWord(byte[] bytes, int start, int length) {
        long digits = (ByteWords.readWord(bytes, start) ^ ('0' * LANE_ONES)) << (Byte.SIZE * (Long.BYTES - length));
        if (((digits | (digits + 6 * LANE_ONES)) & 0xF0F0_F0F0_F0F0_F0F0L) != 0) {
            return -1;
        }
        long pairs = (digits * 10 + (digits >>> 8)) & 0x00FF_00FF_00FF_00FFL;
        long quadruples = (pairs * 100 + (pairs >>> 16)) & 0x0000FFFF_0000FFFFL;
        return (quadruples * 10_000 + (quadruples >>> 32)) & 0xFFFFFFFFL;
    }
}
