package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.expression.Checkpoints;
import gangway.expression.kernel.BranchSelector;
import gangway.expression.kernel.KernelBuffers;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** {@code CASE}. There is one more result than there are conditions; the last is the default. */
final class CaseNode implements Node {
    private static final int CHECKPOINT_BRANCH_COUNT = 128;

    private final Operand[] conditions;
    private final Operand[] results;
    private final BranchSelector selector;
    private final KernelBuffers buffers = new KernelBuffers();
    private final KernelBuffers conditionBuffers = new KernelBuffers();

    CaseNode(Operand[] conditions, Operand[] results, DataType type) {
        this.conditions = conditions;
        this.results = results;
        selector = new BranchSelector(type, results.length);
    }

    @Override
    public Vector evaluate(Batch batch, boolean @Nullable [] excluded) {
        int rowCount = batch.rowCount();
        long[] choices = buffers.getLongs(rowCount);
        Arrays.fill(choices, 0, rowCount, 0);
        for (int index = 0; index < conditions.length; index++) {
            LongVector condition = (LongVector) evaluateBranch(conditions[index], index, choices, batch, excluded);
            advanceFalseRows(conditionBuffers.replaceNulls(condition, 0, rowCount), index, choices, rowCount);
        }
        for (int index = 0; index < results.length; index++) {
            selector.setResult(index, evaluateBranch(results[index], index, choices, batch, excluded));
        }
        return selector.mergeResults(choices, rowCount);
    }

    private Vector evaluateBranch(
            Operand operand, int branchIndex, long[] choices, Batch batch, boolean @Nullable [] excluded) {
        if ((branchIndex + 1) % CHECKPOINT_BRANCH_COUNT == 0) {
            Checkpoints.passCheckpoint();
        }
        boolean[] skipped = operand.isEager()
                ? excluded
                : BranchSelector.excludeOthers(choices, branchIndex, excluded, batch.rowCount(), buffers);
        Vector result = operand.node().evaluate(batch, skipped);
        // The next branch overwrites the flags of skipped, so the result must not refer to them.
        return KernelBuffers.isSameArray(result.nulls(), skipped) ? result.withNulls(null) : result;
    }

    /** Moves the rows that have reached {@code branchIndex} and fail its condition on to the next branch. */
    private static void advanceFalseRows(long[] values, long branchIndex, long[] choices, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            choices[rowIndex] += ((branchIndex - 1 - choices[rowIndex]) >>> 63) & ~values[rowIndex];
        }
    }
}
