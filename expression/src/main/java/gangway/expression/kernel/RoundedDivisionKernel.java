package gangway.expression.kernel;

import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Call;
import gangway.expression.value.Numerics;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code round(a / b, n)} over fixed-scale numerics on longs.
 *
 * <p>PostgreSQL rounds twice: to at least 16 significant digits, and then to the result's scale. That differs from
 * rounding once only for a quotient that is very large or just below a tie, so such a row sends its batch to BigDecimal.
 */
public final class RoundedDivisionKernel implements Kernel {
    /** Exceeds the relative error of the first rounding, which is at most 0.5e-16. */
    private static final double MAX_RELATIVE_ERROR = 1e-15;

    private static final long MAX_QUOTIENT = 100_000_000_000_000L;

    private final int addedDigitCount;
    private final long maxResult;
    private final Kernel fallback;
    private final Buffers buffers = new Buffers();

    /** The arguments must satisfy {@link #canCompute}. */
    public RoundedDivisionKernel(Call division, DataType resultType, EvaluationContext context) {
        addedDigitCount = countAddedDigits(division, resultType);
        maxResult = Math.min(MAX_QUOTIENT, Numerics.getMaxUnscaledValue(resultType));
        fallback = new BoxedKernel(
                row -> Numerics.applyModifiers(Numerics.divide(row.getNumeric(0), row.getNumeric(1)), resultType),
                division.arguments(),
                resultType,
                context);
    }

    /** Returns whether this class can compute the cast of {@code call} to {@code resultType}. */
    public static boolean canCompute(Call call, DataType resultType) {
        return call.signature().equals("/(numeric,numeric)")
                && resultType.hasFixedScale()
                && call.arguments().stream()
                        .allMatch(argument -> argument.type().hasFixedScale())
                && Math.abs(countAddedDigits(call, resultType)) <= Numerics.MAX_LONG_EXPONENT;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        long[] results = buffers.getLongs(rowCount);
        return arguments[0] instanceof LongVector dividends
                        && arguments[1] instanceof LongVector divisors
                        && tryDivide(dividends.values(), divisors.values(), nulls, results, rowCount)
                ? new LongVector(results, nulls)
                : fallback.apply(arguments, rowCount, nulls);
    }

    private boolean tryDivide(
            long[] dividends, long[] divisors, boolean @Nullable [] nulls, long[] results, int rowCount) {
        long dividendFactor = Numerics.getPowerOfTen(Math.max(addedDigitCount, 0));
        long divisorFactor = Numerics.getPowerOfTen(Math.max(-addedDigitCount, 0));
        long maxDividend = Long.MAX_VALUE / dividendFactor;
        long maxDivisor = Long.MAX_VALUE / 2 / divisorFactor;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (nulls != null && nulls[rowIndex]) {
                continue;
            }
            long dividend = Math.abs(dividends[rowIndex]);
            long divisor = Math.abs(divisors[rowIndex]);
            if (dividend < 0 || dividend > maxDividend || divisor <= 0 || divisor > maxDivisor) {
                return false;
            }
            dividend *= dividendFactor;
            divisor *= divisorFactor;
            long quotient = dividend / divisor;
            long distanceToTie = divisor - 2 * (dividend - quotient * divisor);
            if (quotient >= maxResult
                    || ((double) Math.abs(distanceToTie)
                                    <= 2.0 * (double) divisor * (double) (quotient + 1) * MAX_RELATIVE_ERROR
                            && distanceToTie > 0)) {
                return false;
            }
            long rounded = quotient + (distanceToTie <= 0 ? 1 : 0);
            results[rowIndex] = (dividends[rowIndex] ^ divisors[rowIndex]) < 0 ? -rounded : rounded;
        }
        return true;
    }

    /** Returns the power of ten by which the quotient of the unscaled operands differs from the unscaled result. */
    private static int countAddedDigits(Call division, DataType resultType) {
        return resultType.scale()
                - division.arguments().getFirst().type().scale()
                + division.arguments().getLast().type().scale();
    }
}
