package gangway.expression.kernel;

import gangway.columnar.Decimal;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expressions;
import gangway.expression.value.Numerics;
import java.math.RoundingMode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Computes {@code round(a / b, n)} over fixed-scale numerics in floating point.
 *
 * <p>PostgreSQL rounds twice: to at least 16 significant digits, and then to the result's scale. A double gives the same
 * result unless the quotient is very large or near a tie, and such a row is computed exactly.
 */
public final class RoundedDivisionKernel implements Kernel {

    private final int dividendScale;
    private final int divisorScale;
    private final int resultScale;
    private final double factor;
    private final long maxResult;
    private final Kernel division;
    private final Kernel rounding;
    private final Decimal dividend = new Decimal();
    private final Decimal divisor = new Decimal();
    private final KernelBuffers buffers = new KernelBuffers();

    /** {@code cast} must satisfy {@link #canCompute}, and {@code division} is the kernel of its operand. */
    public RoundedDivisionKernel(Cast cast, Kernel division, EvaluationContext context) {
        List<Expression> operands = Expressions.getChildren(cast.operand());
        dividendScale = operands.getFirst().type().scale();
        divisorScale = operands.getLast().type().scale();
        resultScale = cast.type().scale();
        factor = Math.pow(10, resultScale - dividendScale + divisorScale);
        maxResult = Numerics.getMaxUnscaledValue(cast.type());
        this.division = division;
        rounding = CastKernels.createKernel(cast, context);
    }

    public static boolean canCompute(Cast cast) {
        return cast.operand() instanceof Call call
                && call.signature().equals("/(numeric,numeric)")
                && cast.type().hasFixedScale()
                && call.arguments().stream()
                        .allMatch(argument -> argument.type().hasFixedScale()
                                && argument.type().scale() <= Decimal.MAX_SCALE);
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        long[] results = buffers.getLongs(rowCount);
        return arguments[0] instanceof LongVector dividends
                        && arguments[1] instanceof LongVector divisors
                        && tryDivide(dividends.values(), divisors.values(), nulls, results, rowCount)
                        && LongLoops.areInRange(results, nulls, rowCount, -maxResult, maxResult)
                ? new LongVector(results, nulls)
                : rounding.apply(new Vector[] {division.apply(arguments, rowCount, nulls)}, rowCount, nulls);
    }

    private boolean tryDivide(
            long[] dividends, long[] divisors, boolean @Nullable [] nulls, long[] results, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            double quotient = (double) dividends[rowIndex] * factor / (double) divisors[rowIndex];
            double rounded = Math.rint(quotient);
            results[rowIndex] = (long) rounded;
            if (!DecimalLoops.isCertain(quotient, rounded) && (nulls == null || !nulls[rowIndex])) {
                if (!divideExactly(dividends[rowIndex], divisors[rowIndex])) {
                    return false;
                }
                results[rowIndex] = dividend.getLow();
            }
        }
        return true;
    }

    private boolean divideExactly(long unscaledDividend, long unscaledDivisor) {
        dividend.setValue(unscaledDividend >> 63, unscaledDividend, dividendScale);
        divisor.setValue(unscaledDivisor >> 63, unscaledDivisor, divisorScale);
        return Numerics.divide(dividend, divisor)
                && dividend.roundToScale(resultScale, RoundingMode.HALF_UP)
                && dividend.fitsInLong();
    }
}
