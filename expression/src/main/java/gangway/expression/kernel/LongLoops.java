package gangway.expression.kernel;

import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Branch-free loops over long arrays, each in its own method so that the JIT compiler vectorizes it. */
public final class LongLoops {
    static final long MAX_EXACT_DOUBLE = 1L << 53;

    private LongLoops() {}

    /** Writes the wrapped sums, and returns whether none overflowed. */
    static boolean add(long[] left, long[] right, long[] results, int rowCount) {
        long overflowBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long sum = left[rowIndex] + right[rowIndex];
            overflowBits |= (left[rowIndex] ^ sum) & (right[rowIndex] ^ sum);
            results[rowIndex] = sum;
        }
        return overflowBits >= 0;
    }

    /** Writes the wrapped differences, and returns whether none overflowed. */
    static boolean subtract(long[] left, long[] right, long[] results, int rowCount) {
        long overflowBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = left[rowIndex] - right[rowIndex];
            overflowBits |= (left[rowIndex] ^ right[rowIndex]) & (left[rowIndex] ^ difference);
            results[rowIndex] = difference;
        }
        return overflowBits >= 0;
    }

    /** Writes the wrapped products, and returns whether the operands' bit lengths prove that none overflowed. */
    static boolean multiply(long[] left, long[] right, long[] results, int rowCount) {
        long leftBits = 0;
        long rightBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long leftValue = left[rowIndex];
            long rightValue = right[rowIndex];
            leftBits |= leftValue ^ (leftValue >> 63);
            rightBits |= rightValue ^ (rightValue >> 63);
            results[rowIndex] = leftValue * rightValue;
        }
        return Long.numberOfLeadingZeros(leftBits) + Long.numberOfLeadingZeros(rightBits) > Long.SIZE + 1;
    }

    /**
     * Writes the truncated quotients, and returns false if a divisor is zero or an operand is too large. Unlike an integer
     * division, a floating-point one is vectorized, and its truncated result is exact for operands below 2^53.
     */
    static boolean divide(long[] dividends, long[] divisors, boolean @Nullable [] nulls, long[] results, int rowCount) {
        long magnitudeBits = 0;
        long zeroSigns = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long dividend = dividends[rowIndex];
            long divisor = divisors[rowIndex];
            magnitudeBits |= (dividend ^ (dividend >> 63)) | (divisor ^ (divisor >> 63));
            zeroSigns |= ~(divisor | -divisor);
        }
        if (magnitudeBits >= MAX_EXACT_DOUBLE / 2) {
            return false;
        }
        for (int rowIndex = 0; zeroSigns < 0 && rowIndex < rowCount; rowIndex++) {
            if (divisors[rowIndex] == 0 && (nulls == null || !nulls[rowIndex])) {
                return false;
            }
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = (long) ((double) dividends[rowIndex] / (double) divisors[rowIndex]);
        }
        return true;
    }

    /** Divides by an even {@code divisor}, and rounds half away from zero. */
    static void divideRounded(long[] values, long divisor, long[] results, int rowCount) {
        long half = divisor / 2;
        if (divisor < MAX_EXACT_DOUBLE
                && areAllInRange(values, rowCount, -MAX_EXACT_DOUBLE / 2, MAX_EXACT_DOUBLE / 2)) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                long sign = values[rowIndex] >> 63;
                results[rowIndex] = (long) ((double) (values[rowIndex] + ((half ^ sign) - sign)) / (double) divisor);
            }
            return;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // The last bit of the count of halves decides the rounding.
            long halves = values[rowIndex] / half;
            results[rowIndex] = halves / 2 + halves % 2;
        }
    }

    static void multiplyByConstant(long[] values, long factor, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = values[rowIndex] * factor;
        }
    }

    /** Writes {@code (left < right ? 1 : 0) ^ inversion}. */
    static void compareLess(long[] left, long[] right, long inversion, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = (computeLessSign(left[rowIndex], right[rowIndex]) >>> 63) ^ inversion;
        }
    }

    /** Writes {@code (left != right ? 1 : 0) ^ inversion}. */
    static void compareNotEqual(long[] left, long[] right, long inversion, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = left[rowIndex] ^ right[rowIndex];
            results[rowIndex] = ((difference | -difference) >>> 63) ^ inversion;
        }
    }

    /** Sets the result to 1 where the value equals {@code member}, and leaves it elsewhere. */
    static void markEqual(long[] values, long member, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long difference = values[rowIndex] ^ member;
            results[rowIndex] |= ((difference | -difference) >>> 63) ^ 1;
        }
    }

    /** Returns whether every non-null value is between {@code min} and {@code max}, inclusive. */
    public static boolean areInRange(long[] values, boolean @Nullable [] nulls, int rowCount, long min, long max) {
        if ((min == Long.MIN_VALUE && max == Long.MAX_VALUE) || areAllInRange(values, rowCount, min, max)) {
            return true;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if ((values[rowIndex] < min || values[rowIndex] > max) && (nulls == null || !nulls[rowIndex])) {
                return false;
            }
        }
        return true;
    }

    /** May return false if the magnitude of a value exceeds half of that of a bound. */
    private static boolean areAllInRange(long[] values, int rowCount, long min, long max) {
        long magnitudeBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            magnitudeBits |= values[rowIndex] ^ (values[rowIndex] >> 63);
        }
        return magnitudeBits <= max && ~magnitudeBits >= min;
    }

    /** Returns a value that is negative if {@code left < right}: the difference, corrected for overflow. */
    private static long computeLessSign(long left, long right) {
        long difference = left - right;
        return difference ^ ((left ^ right) & (difference ^ left));
    }

    /** Divides by a positive {@code divisor} and rounds in a {@code mode} other than to the nearest, or returns false if a value is too large. */
    static boolean divideDirected(long[] values, long divisor, RoundingMode mode, long[] results, int rowCount) {
        if (divisor >= MAX_EXACT_DOUBLE / 2
                || !areAllInRange(values, rowCount, -MAX_EXACT_DOUBLE / 2, MAX_EXACT_DOUBLE / 2)) {
            return false;
        }
        long positiveBias = mode == RoundingMode.CEILING ? divisor - 1 : 0;
        long biasStep = mode == RoundingMode.DOWN ? 0 : divisor - 1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = values[rowIndex];
            results[rowIndex] =
                    (long) ((double) (value + positiveBias - (biasStep & (value >> 63))) / (double) divisor);
        }
        return true;
    }

    static void computeSigns(long[] values, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = Long.signum(values[rowIndex]);
        }
    }
}
