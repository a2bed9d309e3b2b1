package gangway.expression.kernel;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.simd.ReductionLoops;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Gives the two operands of each row the greater of their scales, and adds or subtracts them. Not thread-safe. */
final class ScaleAligner {
    private DecimalVector alignedSecond = DecimalVector.EMPTY;

    /** Writes each row's sum, or its difference if {@code sign} is -1, or returns false if one might exceed a {@link Decimal}. */
    boolean addRows(DecimalVector first, int sign, DecimalVector second, int rowCount, DecimalVector results) {
        byte[] scales = results.scales();
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            scales[rowIndex] = (byte) Math.max(first.scales()[rowIndex], second.scales()[rowIndex]);
        }
        alignedSecond = alignedSecond.ensureCapacity(rowCount);
        DecimalVector left = extendScales(first, scales, rowCount, results);
        DecimalVector right = extendScales(second, scales, rowCount, alignedSecond);
        if (left == null || right == null) {
            return false;
        }
        // a - b is the complement of ~a + b.
        long inversion = sign >> 1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long low = (left.lows()[rowIndex] ^ inversion) + right.lows()[rowIndex];
            long carry = Decimal.getBorrow(low, right.lows()[rowIndex]);
            results.highs()[rowIndex] =
                    ((left.highs()[rowIndex] ^ inversion) + right.highs()[rowIndex] + carry) ^ inversion;
            results.lows()[rowIndex] = low ^ inversion;
        }
        return true;
    }

    /** Returns the unscaled values for {@code newScales}, in {@code target} if any changes, or null if one might be too large to add. */
    private static @Nullable DecimalVector extendScales(
            DecimalVector source, byte[] newScales, int rowCount, DecimalVector target) {
        byte[] scales = source.scales();
        int bitLength = DecimalLoops.findBitLength(source, rowCount);
        int spareBitCount = Decimal.MAX_BIT_LENGTH - 1 - bitLength;
        if (Arrays.equals(scales, 0, rowCount, newScales, 0, rowCount)) {
            return spareBitCount < 0 ? null : source;
        }
        int exponentBound = ReductionLoops.findBounds(newScales, rowCount).maximum()
                - ReductionLoops.findBounds(scales, rowCount).minimum();
        if (exponentBound <= Decimal.estimateExponent(Long.SIZE - 2 - bitLength)) {
            extendLongs(source.lows(), scales, newScales, rowCount, target.lows());
            DecimalVector.extendSigns(target.lows(), rowCount, target.highs());
            return target;
        }
        int maxExponent = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int exponent = newScales[rowIndex] - scales[rowIndex];
            long low = source.lows()[rowIndex];
            maxExponent = Math.max(maxExponent, exponent);
            target.highs()[rowIndex] = Decimal.multiplyHigh(
                    source.highs()[rowIndex], low, Decimal.getPowerHigh(exponent), Decimal.getPowerLow(exponent));
            target.lows()[rowIndex] = low * Decimal.getPowerLow(exponent);
        }
        return maxExponent <= Decimal.estimateExponent(spareBitCount) ? target : null;
    }

    /** Serves the batches whose results fit in 64 bits, as most amounts do. */
    private static void extendLongs(long[] values, byte[] scales, byte[] newScales, int rowCount, long[] results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = values[rowIndex] * Decimal.getPowerLow(newScales[rowIndex] - scales[rowIndex]);
        }
    }
}
