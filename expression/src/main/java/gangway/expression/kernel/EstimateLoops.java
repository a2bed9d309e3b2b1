package gangway.expression.kernel;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.ComparisonOperator;
import java.math.RoundingMode;
import java.util.Arrays;

/** Estimates products of numerics in floating point and rounds or compares them. Each loop is short, so that the JIT compiler vectorizes it. */
public final class EstimateLoops {
    private EstimateLoops() {}

    /** Multiplies or divides {@code estimates} by {@code factors}. The values of a {@link LongVector} count as integers. */
    public static void applyFactors(Vector factors, boolean isDivisor, int rowCount, double[] estimates) {
        switch (factors) {
            case LongVector longs when isDivisor -> divideByLongs(longs.values(), rowCount, estimates);
            case LongVector longs -> multiplyByLongs(longs.values(), rowCount, estimates);
            case DecimalVector decimals -> applyDecimals(decimals, isDivisor, rowCount, estimates);
            default -> Arrays.fill(estimates, 0, rowCount, Double.NaN);
        }
    }

    static void multiplyByLongs(long[] factors, int rowCount, double[] estimates) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            estimates[rowIndex] *= (double) factors[rowIndex];
        }
    }

    private static void divideByLongs(long[] divisors, int rowCount, double[] estimates) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            estimates[rowIndex] /= (double) divisors[rowIndex];
        }
    }

    private static void applyDecimals(DecimalVector factors, boolean isDivisor, int rowCount, double[] estimates) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            double unscaled = Decimal.estimateValue(factors.highs()[rowIndex], factors.lows()[rowIndex]);
            double unit = Decimal.estimatePower(factors.scales()[rowIndex]);
            estimates[rowIndex] *= isDivisor ? unit / unscaled : unscaled / unit;
        }
    }

    /** Moves each estimate by a half, so that the nearest integer is its result under {@code mode} unless there are two. */
    public static void shiftForRounding(RoundingMode mode, int rowCount, double[] estimates) {
        if (mode == RoundingMode.DOWN) {
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                estimates[rowIndex] -= 0.5 * Math.signum(estimates[rowIndex]);
            }
        } else if (mode != RoundingMode.HALF_UP) {
            double shift = mode == RoundingMode.CEILING ? 0.5 : -0.5;
            for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
                estimates[rowIndex] += shift;
            }
        }
    }

    /**
     * Writes the integer nearest to each estimate. The estimate is replaced by a margin, which is positive if every value within
     * {@code relativeError} of it has the same nearest integer.
     */
    public static void roundEstimates(double[] estimates, double relativeError, int rowCount, long[] results) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = (long) Math.rint(estimates[rowIndex]);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            estimates[rowIndex] = computeMargin(estimates[rowIndex], relativeError);
        }
    }

    /**
     * Writes the result of {@code left operator right}, for unequal operands. {@code left} is replaced by a margin, which is positive
     * if all values within {@code relativeError} of the estimates have the same order.
     */
    public static void compareEstimates(
            double[] left,
            double[] right,
            ComparisonOperator operator,
            double relativeError,
            int rowCount,
            long[] results) {
        long ifGreater = operator.acceptsOrder(1) ? 1 : 0;
        long changeIfLess = (operator.acceptsOrder(-1) ? 1 : 0) ^ ifGreater;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] =
                    ifGreater ^ (changeIfLess & (Double.doubleToRawLongBits(left[rowIndex] - right[rowIndex]) >>> 63));
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            left[rowIndex] = Math.abs(left[rowIndex] - right[rowIndex])
                    - (Math.abs(left[rowIndex]) + Math.abs(right[rowIndex])) * relativeError;
        }
    }

    static double computeMargin(double estimate, double relativeError) {
        return 0.5 - Math.abs(estimate - Math.rint(estimate)) - Math.abs(estimate) * relativeError;
    }
}
