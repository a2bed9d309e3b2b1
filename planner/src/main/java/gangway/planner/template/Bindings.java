package gangway.planner.template;

import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import gangway.expression.evaluation.ConstantFolder;
import gangway.expression.evaluation.Evaluator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The parameter values and the session of one execution. */
public record Bindings(List<? extends @Nullable Object> values, EvaluationContext context) {
    public Expression foldConstants(Expression expression) {
        return ConstantFolder.foldConstants(expression, values, context);
    }

    /** Returns the boxed value of an expression that has no column references. */
    public @Nullable Object evaluateConstant(Expression expression) {
        Expression folded = foldConstants(expression);
        return folded instanceof Constant constant ? constant.value() : Evaluator.evaluateConstant(folded, context);
    }
}
