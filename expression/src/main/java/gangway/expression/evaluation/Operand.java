package gangway.expression.evaluation;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind.Representation;
import gangway.columnar.Vector;
import gangway.expression.Checkpoints;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.kernel.BranchSelector;
import gangway.expression.kernel.CastKernels;
import gangway.expression.kernel.KernelBuffers;
import gangway.expression.value.Integers;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * An operand of a conditional form.
 *
 * @param isEager whether it is cheap and cannot fail, so that evaluating all rows costs less than excluding some
 */
record Operand(Node node, boolean isEager) {
    private static final int CHECKPOINT_BRANCH_COUNT = 128;
    private static final int MAX_CONSTANT_DIGIT_COUNT = 18;

    /** Evaluates at least the rows whose choice is {@code branchIndex}, and uses the flags of {@code buffers} to exclude the others. */
    Vector evaluateBranch(
            int branchIndex, long[] choices, Batch batch, boolean @Nullable [] excluded, KernelBuffers buffers) {
        if ((branchIndex + 1) % CHECKPOINT_BRANCH_COUNT == 0) {
            Checkpoints.passCheckpoint();
        }
        boolean[] skipped = isEager
                ? excluded
                : BranchSelector.excludeOthers(choices, branchIndex, excluded, batch.rowCount(), buffers);
        Vector result = node.evaluate(batch, skipped);
        // The next branch overwrites the flags of skipped, so the result must not refer to them.
        return KernelBuffers.isSameArray(result.nulls(), skipped) ? result.withNulls(null) : result;
    }

    static boolean comparesLongs(Comparison comparison) {
        return comparison.left().type().getRepresentation() == Representation.LONG
                || comparison.left().type().hasFixedScale();
    }

    /**
     * Returns whether {@code expression} only adds, subtracts and chooses among integers and numerics of a declared precision. Then
     * it runs on longs for ordinary values, and no row can make it fail.
     */
    static boolean isBoundedAmount(Expression expression) {
        DataType type = expression.type();
        if (!type.hasFixedScale() && !Integers.isInteger(type.kind())) {
            return false;
        }
        return switch (expression) {
            case ColumnReference _ -> !type.hasFixedScale() || type.precision() != DataType.UNSPECIFIED;
            case Constant(BigDecimal value, DataType _) ->
                value.precision() - value.scale() <= MAX_CONSTANT_DIGIT_COUNT;
            case Constant _ -> true;
            case Cast cast ->
                type.hasFixedScale() && type.precision() == DataType.UNSPECIFIED && isBoundedAmount(cast.operand());
            case Case choice ->
                choice.branches().size() == 1
                        && isEager(choice.branches().getFirst().condition())
                        && isBoundedAmount(choice.branches().getFirst().result())
                        && isBoundedAmount(choice.otherwise());
            case Coalesce coalesce -> coalesce.operands().stream().allMatch(Operand::isBoundedAmount);
            case Call call ->
                switch (call.getName()) {
                            // A sum of integers can overflow.
                            case "+", "-", "abs" -> type.hasFixedScale();
                            case "greatest", "least" -> true;
                            default -> false;
                        }
                        && call.arguments().stream().allMatch(Operand::isBoundedAmount);
            default -> false;
        };
    }

    static boolean isEager(Expression expression) {
        boolean isCheap = switch (expression) {
            case ColumnReference _, Constant _, And _, Or _, Not _, IsNull _ -> true;
            case Comparison comparison -> comparesLongs(comparison);
            case Cast cast -> CastKernels.isIdentity(cast.operand().type(), cast.type());
            default -> false;
        };
        for (Expression child : Expressions.getChildren(expression)) {
            isCheap = isCheap && isEager(child);
        }
        return isCheap;
    }
}
