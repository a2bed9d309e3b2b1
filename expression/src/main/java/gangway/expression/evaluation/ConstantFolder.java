package gangway.expression.evaluation;

import gangway.columnar.SqlException;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Prepares an expression of a cached plan for one execution. */
@SuppressWarnings("DoNotCallSuggester")
public final class ConstantFolder {
    private ConstantFolder() {}

    /**
     * Replaces parameters by {@code parameterValues}, which are boxed values of the parameters' types, and evaluates
     * every subexpression that has no column and is not volatile. The type does not change. It also normalizes
     * predicates for pruning: the constant of a comparison is on the right, a widening cast of the other operand
     * (integer to numeric, date to timestamp, varchar to text) is removed, {@code NOT} is merged into comparisons, and
     * {@code = ANY} of a constant array becomes {@code IN}.
     */
    public static Expression foldConstants(
            Expression expression, List<? extends @Nullable Object> parameterValues, EvaluationContext context) {
        throw SqlException.createUnsupported("foldConstants");
    }
}
