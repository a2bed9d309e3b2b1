package gangway.sql.analysis;

import gangway.expression.Expression;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Constant;
import gangway.expression.function.RowFailures;
import gangway.sql.syntax.SqlExpression.FunctionCall;
import java.util.List;

/** The {@code FILTER} of an aggregate call, which is TRUE if the call has none. */
record AggregateFilter(AnalysisContext context, Expression condition) {

    static AggregateFilter analyzeFilter(AnalysisContext context, ExpressionAnalyzer expressions, FunctionCall call) {
        return new AggregateFilter(
                context, context.shareIfVolatile(expressions.analyzeCondition("FILTER", call.filter())));
    }

    /** Returns a form of {@code operand} that cannot fail for a row that the filter rejects. */
    Expression guardOperand(Expression operand) {
        if (condition.equals(Constant.TRUE) || !(RowFailures.canFail(operand) || context.containsSubquery(operand))) {
            return operand;
        }
        Expression guarded = new Case(
                List.of(new Case.Branch(condition, operand)), new Constant(null, operand.type()), operand.type());
        return SubqueryGuards.guardSubqueries(context, guarded);
    }

    List<Expression> guardOperands(List<Expression> operands) {
        return operands.stream().map(this::guardOperand).toList();
    }
}
