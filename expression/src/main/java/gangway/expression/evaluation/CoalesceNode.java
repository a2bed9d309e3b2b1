package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import gangway.expression.kernel.BooleanKernels;
import gangway.expression.kernel.BranchSelector;
import gangway.expression.kernel.KernelBuffers;
import org.jspecify.annotations.Nullable;

/** {@code COALESCE}. */
final class CoalesceNode implements Node {
    private final Operand[] operands;
    private final BranchSelector selector;
    private final KernelBuffers buffers = new KernelBuffers();

    CoalesceNode(Operand[] operands, DataType type) {
        this.operands = operands;
        selector = new BranchSelector(type, operands.length);
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        Vector first = operands[0].node().evaluate(batch, excluded);
        if (first.nulls() == null || KernelBuffers.isSameArray(first.nulls(), excluded) || operands.length == 1) {
            return first;
        }
        int rowCount = batch.rowCount();
        long[] choices = buffers.getLongs(rowCount);
        BooleanKernels.widenFlags(first.nulls(), choices, rowCount);
        selector.setResult(0, first.withNulls(null));
        for (int index = 1; index < operands.length; index++) {
            boolean[] skipped = operands[index].isEager()
                    ? excluded
                    : BranchSelector.excludeOthers(choices, index, excluded, rowCount, buffers);
            Vector result = operands[index].node().evaluate(batch, skipped);
            boolean[] nulls = KernelBuffers.isSameArray(result.nulls(), skipped) ? null : result.nulls();
            boolean isLast = index == operands.length - 1;
            if (nulls != null && !isLast) {
                advanceNullRows(nulls, index, choices, rowCount);
            }
            selector.setResult(index, result.withNulls(isLast ? nulls : null));
        }
        return selector.mergeResults(choices, rowCount);
    }

    private static void advanceNullRows(boolean[] nulls, long operandIndex, long[] choices, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            choices[rowIndex] += ((operandIndex - 1 - choices[rowIndex]) >>> 63) & (nulls[rowIndex] ? 1 : 0);
        }
    }
}
