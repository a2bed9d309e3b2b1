package gangway.expression.kernel;

import static gangway.expression.kernel.DecimalKernel.DEFERRED;
import static gangway.expression.value.Numerics.DIGITS_PER_GROUP;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.PackedIntegers;
import gangway.expression.value.Numerics;
import java.util.Arrays;

/**
 * Applies {@link Numerics#getQuotientScale} to a batch. If an operand has one scale, its rows span few powers of 10,000, and one
 * vectorized pass for each of those is several times as fast as a table lookup for each row.
 */
final class QuotientScales {
    /** While a rank is computed, its weight is in the bits from this one on, above the unit of its leading group. */
    private static final int WEIGHT_SHIFT = 56;

    private static final long GROUP_BASE = 10_000;

    private QuotientScales() {}

    /** Writes {@link Numerics#getLeadingRank} of each row. No magnitude exceeds {@code maxMagnitude}. */
    static void computeRanks(long[] magnitudes, long maxMagnitude, byte[] scales, int rowCount, long[] ranks) {

        if (!isUniform(scales, rowCount) || maxMagnitude >= LongLoops.MAX_EXACT_DOUBLE / 1000) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                ranks[rowIndex] = Numerics.getLeadingRank(magnitudes[rowIndex], scales[rowIndex]);
            }
            return;
        }
        int fractionGroupCount = Math.ceilDiv(scales[0], DIGITS_PER_GROUP);
        long padding = Numerics.getPowerOfTen(fractionGroupCount * DIGITS_PER_GROUP - scales[0]);
        Arrays.fill(ranks, 0, rowCount, 1);
        addIfAtLeast(magnitudes, 1, (long) -fractionGroupCount << WEIGHT_SHIFT, rowCount, ranks);
        for (long unit = GROUP_BASE; unit / padding <= maxMagnitude; unit *= GROUP_BASE) {
            addIfAtLeast(magnitudes, unit / padding, (1L << WEIGHT_SHIFT) + unit - unit / GROUP_BASE, rowCount, ranks);
        }
        replaceUnitsByGroups(magnitudes, (double) padding, rowCount, ranks);
    }

    /**
     * Writes the scale of each quotient from the ranks in the high and low words of {@code results}, and returns whether none is
     * deferred. The power of ten that gives the dividend this scale replaces the high word, and its estimate goes to {@code powers}.
     */
    static boolean chooseScales(
            byte[] firstScales, byte[] secondScales, int rowCount, DecimalVector results, double[] powers) {
        long[] highs = results.highs();
        long[] lows = results.lows();
        byte[] scales = results.scales();
        int leastScale = (int) convertRanksToScales(highs, rowCount, lows);
        if (isUniform(firstScales, rowCount)
                && isUniform(secondScales, rowCount)
                && chooseAmongFewScales(leastScale, firstScales[0], secondScales[0], rowCount, results, powers)) {
            return true;
        }
        int maxScale = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int scale = Math.clamp(lows[rowIndex], Math.max(firstScales[rowIndex], secondScales[rowIndex]), DEFERRED);
            int exponent = scale + secondScales[rowIndex] - firstScales[rowIndex];
            powers[rowIndex] = Decimal.estimatePower(exponent);
            highs[rowIndex] = Decimal.getPowerLow(exponent);
            scales[rowIndex] = (byte) scale;
            maxScale = Math.max(maxScale, scale);
        }
        return maxScale < DEFERRED;
    }

    private static boolean chooseAmongFewScales(
            int leastScale, int firstScale, int secondScale, int rowCount, DecimalVector results, double[] powers) {
        long[] factors = results.highs();
        long[] scales = results.lows();
        int minScale = Math.max(leastScale, Math.max(firstScale, secondScale));
        int maxScale = (int) raiseScales(minScale, rowCount, scales);
        if (maxScale >= DEFERRED || maxScale - minScale > Numerics.MAX_LONG_EXPONENT) {
            return false;
        }
        Arrays.fill(factors, 0, rowCount, 1);

        for (int scale = minScale, next; scale < maxScale; scale = next) {
            next = scale - scale % DIGITS_PER_GROUP + DIGITS_PER_GROUP; // All scales but the least are whole groups.
            long increment = Numerics.getPowerOfTen(next - minScale) - Numerics.getPowerOfTen(scale - minScale);
            addIfAtLeast(scales, next, increment, rowCount, factors);
        }
        int minExponent = minScale + secondScale - firstScale;
        Arrays.fill(powers, 0, rowCount, Decimal.estimatePower(minExponent));
        EstimateLoops.multiplyByLongs(factors, rowCount, powers);
        LongLoops.multiplyByConstant(factors, Decimal.getPowerLow(minExponent), factors, rowCount);
        PackedIntegers.packValues(scales, rowCount, 0, Byte.BYTES, results.scales(), 0);
        return true;
    }

    private static boolean isUniform(byte[] scales, int rowCount) {
        return rowCount > 1 && Arrays.equals(scales, 0, rowCount - 1, scales, 1, rowCount);
    }

    private static void addIfAtLeast(long[] values, long threshold, long addend, int rowCount, long[] sums) {
        long limit = threshold - 1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            sums[rowIndex] += addend & ((limit - values[rowIndex]) >> 63);
        }
    }

    private static void replaceUnitsByGroups(long[] magnitudes, double padding, int rowCount, long[] ranks) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long unit = ranks[rowIndex] & ((1L << WEIGHT_SHIFT) - 1);
            // The unit is below 2^40, so the shift drops all of it.
            ranks[rowIndex] = (ranks[rowIndex] >> (WEIGHT_SHIFT - Numerics.GROUP_BIT_COUNT))
                    + (long) ((double) magnitudes[rowIndex] * padding / (double) unit);
        }
    }

    /** Replaces {@code divisorRanks}, and returns the least result. */
    private static long convertRanksToScales(long[] dividendRanks, int rowCount, long[] divisorRanks) {
        long leastScale = DEFERRED;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            divisorRanks[rowIndex] = Numerics.getSignificantScale(dividendRanks[rowIndex], divisorRanks[rowIndex]);
            leastScale = Math.min(leastScale, divisorRanks[rowIndex]);
        }
        return leastScale;
    }

    /** Returns the greatest of the new scales. */
    private static long raiseScales(long minScale, int rowCount, long[] scales) {
        long maxScale = minScale;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            scales[rowIndex] = Math.max(scales[rowIndex], minScale);
            maxScale = Math.max(maxScale, scales[rowIndex]);
        }
        return maxScale;
    }
}
