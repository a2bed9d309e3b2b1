package gangway.expression.kernel;

import static gangway.expression.kernel.DecimalKernel.DEFERRED;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.expression.kernel.DecimalKernel.Coverage;
import gangway.expression.value.Numerics;
import java.util.Arrays;

/**
 * Divides a batch of 64-bit numerics as {@link Decimal} does, with one correction and a remainder that fits in a long. Each
 * step is a short loop of its own, which the JIT compiler vectorizes.
 */
final class DecimalDivider implements DecimalKernel.BatchFunction {
    /** The first estimate of a quotient omits this many low bits, so that it fits in a long. */
    private static final int OMITTED_BIT_COUNT = 16;

    /** Within these limits, the remainder is below 2^63 and the correction below {@link #CORRECTION_BIAS}. */
    private static final double MAX_DIVISOR = 0x1p45;

    private static final double MAX_SCALED_DIVIDEND = 0x1p110;
    private static final double MAX_QUOTIENT = 0x1p78;

    /** Makes a correction positive, so that a cast rounds it down. */
    private static final long CORRECTION_BIAS = 1L << 31;

    private static final long GROUP_BASE = 10_000;

    private final KernelBuffers dividendBuffers = new KernelBuffers();
    private final KernelBuffers divisorBuffers = new KernelBuffers();

    @Override
    public Coverage apply(DecimalVector first, DecimalVector second, int rowCount, DecimalVector results) {
        long[] dividends = dividendBuffers.getLongs(rowCount);
        long[] divisors = divisorBuffers.getLongs(rowCount);
        long[] highs = results.highs();
        long[] lows = results.lows();
        if (!computeRanks(first, rowCount, dividends, highs) || !computeRanks(second, rowCount, divisors, lows)) {
            return Coverage.NONE;
        }
        double[] estimates = dividendBuffers.getDoubles(rowCount);
        Coverage coverage = Coverage.ALL;
        byte[] firstScales = first.scales();
        byte[] secondScales = second.scales();
        byte[] scales = results.scales();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int minScale = Math.max(firstScales[rowIndex], secondScales[rowIndex]);
            int scale = Math.min(
                    Numerics.getQuotientScale((int) highs[rowIndex], (int) lows[rowIndex], minScale), DEFERRED);
            int exponent = scale + secondScales[rowIndex] - firstScales[rowIndex];
            double dividend = (double) dividends[rowIndex] * Decimal.estimatePower(exponent);
            double divisor = (double) divisors[rowIndex];
            estimates[rowIndex] = dividend;
            dividends[rowIndex] *= Decimal.getPowerLow(exponent);
            scales[rowIndex] = (byte) scale;
            if (dividend >= MAX_SCALED_DIVIDEND
                    || dividend >= MAX_QUOTIENT * divisor
                    || divisor >= MAX_DIVISOR
                    || scale == DEFERRED) {
                // The row may be NULL. A large value there would keep later steps from their batch functions.
                estimates[rowIndex] = 0;
                dividends[rowIndex] = 0;
                divisors[rowIndex] = 1;
                scales[rowIndex] = DEFERRED;
                coverage = Coverage.SOME;
            }
        }
        estimateQuotients(estimates, divisors, rowCount, highs);
        computeRemainders(dividends, divisors, highs, rowCount);
        estimateCorrections(dividends, divisors, rowCount, lows);
        addCorrections(dividends, divisors, rowCount, highs, lows);
        restoreSigns(first.lows(), second.lows(), rowCount, highs, lows);
        return coverage;
    }

    /** Writes each row's magnitude and {@link Numerics#getLeadingRank}, or returns false if a magnitude exceeds a long. */
    private static boolean computeRanks(DecimalVector values, int rowCount, long[] magnitudes, long[] ranks) {
        long allBits = removeSigns(values.lows(), rowCount, magnitudes);
        if (allBits < 0 || !values.fitsInLongs(rowCount)) {
            return false;
        }
        byte[] scales = values.scales();
        if (rowCount > 1
                && allBits < LongLoops.MAX_EXACT_DOUBLE / 1000
                && Arrays.equals(scales, 0, rowCount - 1, scales, 1, rowCount)) {
            int fractionGroupCount = Math.ceilDiv(scales[0], Numerics.DIGITS_PER_GROUP);
            LongLoops.multiplyByConstant(
                    magnitudes,
                    Numerics.getPowerOfTen(fractionGroupCount * Numerics.DIGITS_PER_GROUP - scales[0]),
                    ranks,
                    rowCount);
            convertToRanks(ranks, (long) fractionGroupCount << Numerics.GROUP_BIT_COUNT, rowCount);
        } else {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                ranks[rowIndex] = Numerics.getLeadingRank(magnitudes[rowIndex], scales[rowIndex]);
            }
        }
        return true;
    }

    private static long removeSigns(long[] values, int rowCount, long[] magnitudes) {
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            magnitudes[rowIndex] = Math.abs(values[rowIndex]);
            allBits |= magnitudes[rowIndex];
        }
        return allBits;
    }

    /** Replaces integers of up to four base-10000 digits by their ranks, less {@code offset} unless they are zero. */
    private static void convertToRanks(long[] values, long offset, int rowCount) {
        long square = GROUP_BASE * GROUP_BASE;
        long cube = square * GROUP_BASE;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long value = values[rowIndex];
            long hasTwo = (GROUP_BASE - 1 - value) >> 63;
            long hasThree = (square - 1 - value) >> 63;
            long hasFour = (cube - 1 - value) >> 63;
            long unit =
                    1 + (hasTwo & (GROUP_BASE - 1)) + (hasThree & (square - GROUP_BASE)) + (hasFour & (cube - square));
            values[rowIndex] = (long) ((double) value / (double) unit)
                    - ((hasTwo + hasThree + hasFour) << Numerics.GROUP_BIT_COUNT)
                    - (offset & (-value >> 63));
        }
    }

    private static void estimateQuotients(double[] dividends, long[] divisors, int rowCount, long[] leadingBits) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            leadingBits[rowIndex] = (long) (dividends[rowIndex] / (double) (divisors[rowIndex] << OMITTED_BIT_COUNT));
        }
    }

    /** Replaces each dividend, which is known modulo 2^64. Adding half the divisor makes the quotient round half up. */
    private static void computeRemainders(long[] dividends, long[] divisors, long[] leadingBits, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            dividends[rowIndex] +=
                    (divisors[rowIndex] >> 1) - (leadingBits[rowIndex] << OMITTED_BIT_COUNT) * divisors[rowIndex];
        }
    }

    /** Writes the integer nearest to each quotient, which is its floor or one more. */
    private static void estimateCorrections(long[] remainders, long[] divisors, int rowCount, long[] corrections) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            corrections[rowIndex] =
                    (long) ((double) remainders[rowIndex] / (double) divisors[rowIndex] + (CORRECTION_BIAS + 0.5))
                            - CORRECTION_BIAS;
        }
    }

    /** Replaces the leading bits in {@code highs} and the estimated corrections in {@code lows} by the words of the quotients. */
    private static void addCorrections(long[] remainders, long[] divisors, int rowCount, long[] highs, long[] lows) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long leadingBits = highs[rowIndex];
            long correction = lows[rowIndex] + ((remainders[rowIndex] - lows[rowIndex] * divisors[rowIndex]) >> 63);
            highs[rowIndex] = (leadingBits + (correction >> OMITTED_BIT_COUNT)) >> (Long.SIZE - OMITTED_BIT_COUNT);
            lows[rowIndex] = (leadingBits << OMITTED_BIT_COUNT) + correction;
        }
    }

    private static void restoreSigns(long[] dividends, long[] divisors, int rowCount, long[] highs, long[] lows) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long sign = (dividends[rowIndex] ^ divisors[rowIndex]) >> 63;
            long low = lows[rowIndex];
            highs[rowIndex] = (highs[rowIndex] ^ sign) + ((sign & ~(low | -low)) >>> 63);
            lows[rowIndex] = (low ^ sign) - sign;
        }
    }
}
