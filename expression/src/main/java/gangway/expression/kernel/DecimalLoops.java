package gangway.expression.kernel;

import static gangway.expression.kernel.DecimalKernel.DEFERRED;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.expression.kernel.DecimalKernel.Coverage;
import java.util.Arrays;

/** The batch functions of {@link DecimalKernel}. They cover usual magnitudes, and leave other rows to {@link Decimal}. */
final class DecimalLoops {
    /** Exceeds the relative error of an estimated value after a multiplication and a division by powers of ten. */
    private static final double MAX_RELATIVE_ERROR = 2e-15;

    private DecimalLoops() {}

    static DecimalKernel.BatchFunction createSum(ArithmeticOperator operator) {
        ScaleAligner aligner = new ScaleAligner();
        int sign = operator == ArithmeticOperator.ADD ? 1 : -1;
        return (first, second, rowCount, results) ->
                aligner.addRows(first, sign, second, rowCount, results) ? Coverage.ALL : Coverage.NONE;
    }

    static Coverage multiplyRows(DecimalVector first, DecimalVector second, int rowCount, DecimalVector results) {
        if (findBitLength(first, rowCount) + findBitLength(second, rowCount) > Decimal.MAX_BIT_LENGTH) {
            return Coverage.NONE;
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long left = first.lows()[rowIndex];
            long right = second.lows()[rowIndex];
            results.highs()[rowIndex] =
                    Decimal.multiplyHigh(first.highs()[rowIndex], left, second.highs()[rowIndex], right);
            results.lows()[rowIndex] = left * right;
        }
        return addScales(first.scales(), second.scales(), rowCount, results.scales()) ? Coverage.ALL : Coverage.NONE;
    }

    /** Negates all rows, or only the negative ones. */
    static Coverage changeSigns(DecimalVector values, boolean isAbsolute, int rowCount, DecimalVector results) {
        long forcedSign = isAbsolute ? 0 : -1;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long sign = (values.highs()[rowIndex] >> 63) | forcedSign;
            long low = values.lows()[rowIndex];
            results.highs()[rowIndex] = negateHighIf(sign, values.highs()[rowIndex], low);
            results.lows()[rowIndex] = (low ^ sign) - sign;
        }
        System.arraycopy(values.scales(), 0, results.scales(), 0, rowCount);
        return Coverage.ALL;
    }

    /** Returns the high word of a value, or of its negation if {@code sign} is -1 instead of 0. */
    static long negateHighIf(long sign, long high, long low) {
        return (high ^ sign) + ((sign & ~(low | -low)) >>> 63);
    }

    /** Rounds in floating point the rows that are not near a tie, and whose result is at most {@code maxResult}. */
    static Coverage roundRows(DecimalVector values, int scale, long maxResult, int rowCount, DecimalVector results) {
        double factor = Decimal.estimatePower(scale);
        Arrays.fill(results.scales(), 0, rowCount, (byte) scale);
        Coverage coverage = Coverage.ALL;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            double scaled = Decimal.estimateValue(values.highs()[rowIndex], values.lows()[rowIndex])
                    * factor
                    / Decimal.estimatePower(values.scales()[rowIndex]);
            double rounded = Math.rint(scaled);
            results.lows()[rowIndex] = (long) rounded;
            if (!(EstimateLoops.computeMargin(scaled, MAX_RELATIVE_ERROR) > 0)
                    || Math.abs(rounded) > (double) maxResult) {
                results.scales()[rowIndex] = DEFERRED;
                coverage = Coverage.SOME;
            }
        }
        DecimalVector.extendSigns(results.lows(), rowCount, results.highs());
        return coverage;
    }

    private static boolean addScales(byte[] first, byte[] second, int rowCount, byte[] sums) {
        int scaleBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int scale = first[rowIndex] + second[rowIndex];
            scaleBits |= scale;
            sums[rowIndex] = (byte) (scale & Decimal.MAX_SCALE);
        }
        return scaleBits <= Decimal.MAX_SCALE;
    }

    /** Returns the least n for which no magnitude exceeds 2^n. */
    static int findBitLength(DecimalVector values, int rowCount) {
        long highBits = 0;
        long lowBits = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long sign = values.highs()[rowIndex] >> 63;
            highBits |= values.highs()[rowIndex] ^ sign;
            lowBits |= values.lows()[rowIndex] ^ sign;
        }
        return highBits == 0
                ? Long.SIZE - Long.numberOfLeadingZeros(lowBits)
                : 2 * Long.SIZE - Long.numberOfLeadingZeros(highBits);
    }
}
