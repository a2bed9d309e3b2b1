package gangway.planner.analysis;

import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.kernel.CastKernels;
import gangway.planner.syntax.SqlExpression.FunctionCall;
import java.util.List;
import java.util.Set;

/** The {@code FILTER} of an aggregate call, which is TRUE if the call has none. */
record AggregateFilter(AnalysisContext context, Expression condition) {
    /** These cannot fail on numerics that a table can hold, and cost less for all rows than for a selection. */
    private static final Set<String> TOTAL_NUMERIC_OPERATORS = Set.of("+", "-", "*");

    static AggregateFilter analyzeFilter(AnalysisContext context, ExpressionAnalyzer expressions, FunctionCall call) {
        return new AggregateFilter(
                context, context.shareIfVolatile(expressions.analyzeCondition("FILTER", call.filter())));
    }

    /** Returns a form of {@code operand} that cannot fail for a row that the filter rejects. */
    Expression guardOperand(Expression operand) {
        return condition.equals(Constant.TRUE)
                        || !(Expressions.containsNode(operand, AggregateFilter::canFail)
                                || context.containsSubquery(operand))
                ? operand
                : new Case(
                        List.of(new Case.Branch(condition, operand)),
                        new Constant(null, operand.type()),
                        operand.type());
    }

    List<Expression> guardOperands(List<Expression> operands) {
        return operands.stream().map(this::guardOperand).toList();
    }

    private static boolean canFail(Expression node) {
        return switch (node) {
            case Call call -> !(call.type().hasFixedScale() && TOTAL_NUMERIC_OPERATORS.contains(call.getName()));
            case Cast cast -> !CastKernels.isIdentity(cast.operand().type(), cast.type());
            case Expression.ArrayComparison _ -> true;
            default -> false;
        };
    }
}
