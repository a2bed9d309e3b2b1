package gangway.expression.kernel;

import static gangway.expression.kernel.DecimalKernel.DEFERRED;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.expression.kernel.DecimalKernel.Coverage;
import gangway.expression.value.Numerics;

/**
 * Divides a batch of numerics by 64-bit ones as {@link Decimal} does, with one correction and a remainder that fits in a long. Each
 * step is a short loop of its own, which the JIT compiler vectorizes.
 */
final class DecimalDivider implements DecimalKernel.BatchFunction {
    /** The first estimate of a quotient omits this many low bits, so that it fits in a long. */
    private static final int OMITTED_BIT_COUNT = 16;

    /** Within these limits, the remainder is below 2^63 and the correction below {@link #CORRECTION_BIAS}. */
    private static final int MAX_DIVISOR_BITS = 45;

    private static final int MAX_SCALED_DIVIDEND_BITS = 110;
    private static final int MAX_QUOTIENT_BITS = 78;

    /** Makes a correction positive, so that a cast rounds it down. */
    private static final long CORRECTION_BIAS = 1L << 31;

    private final KernelBuffers dividendBuffers = new KernelBuffers();
    private final KernelBuffers divisorBuffers = new KernelBuffers();

    @Override
    public Coverage apply(DecimalVector first, DecimalVector second, int rowCount, DecimalVector results) {
        long[] dividends = dividendBuffers.getLongs(rowCount);
        long[] divisors = divisorBuffers.getLongs(rowCount);
        long[] highs = results.highs();
        long[] lows = results.lows();
        long dividendBits = removeSigns(first.lows(), rowCount, dividends);
        long divisorBits = removeSigns(second.lows(), rowCount, divisors);
        if (divisorBits < 0 || !second.fitsInLongs(rowCount)) {
            return Coverage.NONE;
        }
        boolean hasWideDividends = dividendBits < 0 || !first.fitsInLongs(rowCount);
        if (hasWideDividends) {
            prepareWideDividends(first, rowCount, dividends, highs);
        } else {
            QuotientScales.computeRanks(dividends, dividendBits, first.scales(), rowCount, highs);
        }
        QuotientScales.computeRanks(divisors, divisorBits, second.scales(), rowCount, lows);
        double[] estimates = dividendBuffers.getDoubles(rowCount);
        boolean areScalesInRange =
                QuotientScales.chooseScales(first.scales(), second.scales(), rowCount, results, estimates);
        if (hasWideDividends) {
            multiplyByMagnitudes(first, rowCount, estimates);
        } else {
            EstimateLoops.multiplyByLongs(dividends, rowCount, estimates);
        }
        scaleDividends(highs, rowCount, dividends);
        long leadingBits = estimateQuotients(estimates, divisors, rowCount, highs);
        Coverage coverage = Coverage.ALL;
        if (!areScalesInRange || !isWithinLimits(leadingBits, divisorBits)) {
            deferRows(dividends, divisors, rowCount, results);
            coverage = Coverage.SOME;
        }
        computeRemainders(dividends, divisors, highs, rowCount);
        estimateCorrections(dividends, divisors, rowCount, lows);
        addCorrections(dividends, divisors, rowCount, highs, lows);
        restoreSigns(first.highs(), second.lows(), rowCount, highs, lows);
        return coverage;
    }

    /** Writes each row's rank, and the low word of its magnitude, which is all that its remainder needs. */
    private static void prepareWideDividends(DecimalVector values, int rowCount, long[] magnitudes, long[] ranks) {
        Decimal value = new Decimal();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            value.loadRow(values, rowIndex);
            ranks[rowIndex] = values.isNull(rowIndex) ? 0 : Numerics.getLeadingRank(value);
            long sign = value.getHigh() >> 63;
            magnitudes[rowIndex] = (value.getLow() ^ sign) - sign;
        }
    }

    private static void multiplyByMagnitudes(DecimalVector values, int rowCount, double[] estimates) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            estimates[rowIndex] *= Math.abs(Decimal.estimateValue(values.highs()[rowIndex], values.lows()[rowIndex]));
        }
    }

    private static void scaleDividends(long[] powers, int rowCount, long[] dividends) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            dividends[rowIndex] *= powers[rowIndex];
        }
    }

    private static boolean isWithinLimits(long leadingBits, long divisor) {
        int quotientBits = Long.SIZE - Long.numberOfLeadingZeros(leadingBits) + OMITTED_BIT_COUNT;
        int divisorBits = Long.SIZE - Long.numberOfLeadingZeros(divisor);
        return quotientBits <= MAX_QUOTIENT_BITS
                && divisorBits <= MAX_DIVISOR_BITS
                && quotientBits + divisorBits <= MAX_SCALED_DIVIDEND_BITS;
    }

    private static void deferRows(long[] dividends, long[] divisors, int rowCount, DecimalVector results) {
        long[] leadingBits = results.highs();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!isWithinLimits(leadingBits[rowIndex], divisors[rowIndex])) {
                // The row may be NULL. A large value there would keep later steps from their batch functions.
                leadingBits[rowIndex] = 0;
                dividends[rowIndex] = 0;
                divisors[rowIndex] = 1;
                results.scales()[rowIndex] = DEFERRED;
            }
        }
    }

    private static long removeSigns(long[] values, int rowCount, long[] magnitudes) {
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            magnitudes[rowIndex] = Math.abs(values[rowIndex]);
            allBits |= magnitudes[rowIndex];
        }
        return allBits;
    }

    /** Returns the bitwise OR of the results. That for a divisor of zero is the greatest long, even for a dividend of zero. */
    private static long estimateQuotients(double[] dividends, long[] divisors, int rowCount, long[] leadingBits) {
        long allBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long bits = (long) ((dividends[rowIndex] + 0x1p-64) / (double) (divisors[rowIndex] << OMITTED_BIT_COUNT));
            leadingBits[rowIndex] = bits;
            allBits |= bits;
        }
        return allBits;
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
            highs[rowIndex] = DecimalLoops.negateHighIf(sign, highs[rowIndex], low);
            lows[rowIndex] = (low ^ sign) - sign;
        }
    }
}
