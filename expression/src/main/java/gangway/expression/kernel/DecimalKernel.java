package gangway.expression.kernel;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.columnar.DataType;
import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Vector;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies a function of one or two numerics or integers in 128-bit arithmetic. A batch in which the function gives up on a
 * row goes to the boxed fallback, which also raises every error.
 */
public final class DecimalKernel implements Kernel {
    /** Replaces {@code first} by the result, or returns false. A function of one argument ignores {@code second}. */
    @FunctionalInterface
    public interface DecimalFunction {
        boolean apply(Decimal first, Decimal second);
    }

    /** Computes a batch in loops without calls, which is several times as fast. Only a numeric result needs high words and scales. */
    @FunctionalInterface
    interface BatchFunction {
        Coverage apply(DecimalVector first, DecimalVector second, int rowCount, DecimalVector results);
    }

    /** The rows that a {@link BatchFunction} has computed. */
    enum Coverage {
        ALL,
        /** Those whose scale is not {@link DecimalKernel#DEFERRED}. */
        SOME,
        NONE
    }

    static final byte DEFERRED = Decimal.MAX_SCALE;

    private final List<DataType> argumentTypes;
    private final DataType resultType;
    private final DecimalFunction function;
    private final Kernel fallback;
    private final DecimalVector.Widener[] wideners = {new DecimalVector.Widener(), new DecimalVector.Widener()};
    private BatchFunction batchFunction = (_, _, _, _) -> Coverage.NONE;
    private DecimalVector results = DecimalVector.EMPTY;

    public DecimalKernel(Call call, DecimalFunction function, Kernel fallback) {
        this(Lists.transform(call.arguments(), Expression::type), call.type(), function, fallback);
    }

    /** For a {@code resultType} other than numeric, {@code function} must return values that the type can hold. */
    DecimalKernel(List<DataType> argumentTypes, DataType resultType, DecimalFunction function, Kernel fallback) {
        this.argumentTypes = argumentTypes;
        this.resultType = resultType;
        this.function = function;
        this.fallback = fallback;
    }

    @CanIgnoreReturnValue
    DecimalKernel setBatchFunction(BatchFunction newFunction) {
        batchFunction = newFunction;
        return this;
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        DecimalVector first = widenArgument(arguments, 0, rowCount);
        DecimalVector second = arguments.length == 1 ? first : widenArgument(arguments, 1, rowCount);
        if (first == null || second == null) {
            return fallback.apply(arguments, rowCount, nulls);
        }
        results = results.ensureCapacity(rowCount);
        Coverage coverage = batchFunction.apply(first, second, rowCount, results);
        if (coverage != Coverage.ALL && !applyToRows(first, second, rowCount, nulls, coverage)) {
            return fallback.apply(arguments, rowCount, nulls);
        }
        DecimalVector decimals = results.withNulls(nulls);
        return resultType.kind() != TypeKind.NUMERIC || (resultType.hasFixedScale() && decimals.fitsInLongs(rowCount))
                ? new LongVector(decimals.lows(), nulls)
                : decimals;
    }

    private @Nullable DecimalVector widenArgument(Vector[] arguments, int index, int rowCount) {
        int scale = Math.max(argumentTypes.get(index).scale(), 0);
        if (arguments[index] instanceof LongVector longs && scale <= Decimal.MAX_SCALE) {
            return wideners[index].widenLongs(longs, scale, rowCount);
        }
        return arguments[index] instanceof DecimalVector decimals ? decimals : null;
    }

    private boolean applyToRows(
            DecimalVector firsts, DecimalVector seconds, int rowCount, boolean @Nullable [] nulls, Coverage coverage) {
        Decimal first = new Decimal();
        Decimal second = new Decimal();
        DecimalVector target = results;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (coverage == Coverage.NONE || target.scales()[rowIndex] == DEFERRED) {
                if (nulls != null && nulls[rowIndex]) {
                    // The scale of a deferred row would keep later steps from their batch functions.
                    target.scales()[rowIndex] = 0;
                    continue;
                }
                if (!function.apply(first.loadRow(firsts, rowIndex), second.loadRow(seconds, rowIndex))) {
                    return false;
                }
                first.storeRow(target, rowIndex);
            }
        }
        return true;
    }
}
