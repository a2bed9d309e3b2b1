package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.kernel.BooleanKernels;
import gangway.expression.kernel.BranchSelector;
import gangway.expression.kernel.KernelBuffers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code AND} or {@code OR} in three-valued logic. A row is decided by the first false or true operand respectively. */
final class LogicalNode implements Node {
    private final boolean isConjunction;
    private final OperandOrder order;
    private final boolean isNullFalse;
    private final KernelBuffers resultBuffers = new KernelBuffers();
    private final KernelBuffers operandBuffers = new KernelBuffers();

    /** {@code isNullFalse} allows false in place of NULL, for a consumer that only tests for true. */
    LogicalNode(boolean isConjunction, OperandOrder order, boolean isNullFalse) {
        this.isConjunction = isConjunction;
        this.order = order;
        this.isNullFalse = isNullFalse;
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        int rowCount = batch.rowCount();
        long[] undecided = resultBuffers.getLongs(rowCount);
        Arrays.fill(undecided, 0, rowCount, 1);
        boolean[] resultNulls = null;
        for (Operand next : order.getOperands(batch, excluded)) {
            long evaluatedCount = next.isEager() ? rowCount : sumValues(undecided, rowCount);
            if (evaluatedCount == 0) {
                break;
            }
            boolean[] skipped = evaluatedCount == rowCount
                    ? excluded
                    : BranchSelector.excludeOthers(undecided, 1, excluded, rowCount, operandBuffers);
            LongVector operand = (LongVector) next.node().evaluate(batch, skipped);
            boolean[] nulls = KernelBuffers.isSameArray(operand.nulls(), skipped) ? null : operand.nulls();
            long[] values = operandBuffers.replaceNulls(
                    operand.withNulls(nulls), isConjunction && !isNullFalse ? 1 : 0, rowCount);
            decideRows(values, isConjunction ? 0 : 1, undecided, rowCount);
            resultNulls = isNullFalse ? null : resultBuffers.mergeFlags(resultNulls, nulls, rowCount);
        }
        if (resultNulls != null) {
            resultNulls = keepUndecidedFlags(resultNulls, undecided, rowCount);
        }
        if (!isConjunction) {
            BooleanKernels.invertValues(undecided, undecided, rowCount);
        }
        return new LongVector(undecided, resultNulls);
    }

    private static long sumValues(long[] values, int rowCount) {
        long sum = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            sum += values[rowIndex];
        }
        return sum;
    }

    private static void decideRows(long[] values, long decidingValue, long[] undecided, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            undecided[rowIndex] &= values[rowIndex] ^ decidingValue;
        }
    }

    private boolean[] keepUndecidedFlags(boolean[] flags, long[] undecided, int rowCount) {
        boolean[] results = resultBuffers.getFlags(rowCount);
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            results[rowIndex] = ((flags[rowIndex] ? 1 : 0) & (int) undecided[rowIndex]) != 0;
        }
        return results;
    }
}
