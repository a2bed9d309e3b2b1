package gangway.expression.kernel;

import gangway.columnar.Decimal;
import gangway.columnar.DecimalVector;
import gangway.columnar.KeyHash;
import gangway.columnar.Vector;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression.Call;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.function.BinaryOperator;
import org.jspecify.annotations.Nullable;

/** Reuses the results of a slow function of two numerics, such as a power of an interest rate, for pairs that repeat. */
public final class CachingKernel implements Kernel {
    private static final int ROW_COUNT = 8192;
    private static final int SLOT_COUNT = ROW_COUNT / 3;

    /** The cache of a batch with fewer rows would cost more than it saves. */
    private static final int MIN_ROW_COUNT = 64;

    private final Kernel function;
    private final DecimalKernel cachedFunction;
    private final BinaryOperator<BigDecimal> operator;
    private final EvaluationContext context;
    private DecimalVector entries = DecimalVector.EMPTY;

    /** {@code function} applies {@code operator}, and gets the batches that the cache cannot hold. */
    public CachingKernel(Call call, BinaryOperator<BigDecimal> operator, EvaluationContext context, Kernel function) {
        this.function = function;
        this.operator = operator;
        this.context = context;
        cachedFunction = new DecimalKernel(call, this::findOrCompute, function);
    }

    @Override
    public Vector apply(Vector[] arguments, int rowCount, boolean @Nullable [] nulls) {
        if (entries.lows().length == 0) {
            if (rowCount < MIN_ROW_COUNT) {
                return function.apply(arguments, rowCount, nulls);
            }
            context.reserveMemory(ROW_COUNT * (2L * Long.BYTES + 1));
            entries = entries.ensureCapacity(ROW_COUNT);
            Arrays.fill(entries.scales(), (byte) -1);
        }
        return cachedFunction.apply(arguments, rowCount, nulls);
    }

    /** A slot has three rows of {@link #entries}: the two arguments of its latest call, and the result. */
    private boolean findOrCompute(Decimal first, Decimal second) {
        long hash = KeyHash.hashLong(KeyHash.combineHashes(first.getLow(), second.getLow()));
        int rowIndex = 3 * KeyHash.getPartition(hash, SLOT_COUNT);
        if (isStored(first, rowIndex) && isStored(second, rowIndex + 1)) {
            first.loadRow(entries, rowIndex + 2);
            return true;
        }
        context.checkpoint();
        Decimal result = new Decimal();
        if (!result.setValue(operator.apply(first.toBigDecimal(), second.toBigDecimal()))) {
            return false;
        }
        first.storeRow(entries, rowIndex);
        second.storeRow(entries, rowIndex + 1);
        result.storeRow(entries, rowIndex + 2);
        first.loadRow(entries, rowIndex + 2);
        return true;
    }

    private boolean isStored(Decimal value, int rowIndex) {
        return entries.lows()[rowIndex] == value.getLow()
                && entries.highs()[rowIndex] == value.getHigh()
                && entries.scales()[rowIndex] == value.getScale();
    }
}
