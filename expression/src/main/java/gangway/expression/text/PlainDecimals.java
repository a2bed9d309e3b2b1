package gangway.expression.text;

import gangway.expression.value.Numerics;

/** Parses the form {@code [-]digits[.digits]} without allocation. */
final class PlainDecimals {
    /** The result for text in any other form, or with more than 18 digits. */
    static final long INVALID = Long.MIN_VALUE;

    private PlainDecimals() {}

    /** Returns the value times ten to the power {@code scale}, or {@link #INVALID} if that would need rounding. */
    static long parseUnscaled(byte[] bytes, int start, int end, int scale) {
        boolean isNegative = start < end && bytes[start] == '-';
        int firstDigit = isNegative ? start + 1 : start;
        int point = end;
        long value = 0;
        for (int offset = firstDigit; offset < end; offset++) {
            int digit = bytes[offset] - '0';
            if (digit >= 0 && digit <= 9) {
                value = value * 10 + digit;
            } else if (bytes[offset] == '.' && point == end && offset + 1 < end) {
                point = offset;
            } else {
                return INVALID;
            }
        }
        int fractionLength = Math.max(end - point - 1, 0);
        if (point == firstDigit || fractionLength > scale || point - firstDigit + scale > Numerics.MAX_LONG_EXPONENT) {
            return INVALID;
        }
        value *= Numerics.getPowerOfTen(scale - fractionLength);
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
}
