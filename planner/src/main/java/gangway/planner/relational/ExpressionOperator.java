package gangway.planner.relational;

import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.Parameter;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import java.util.List;
import java.util.function.Supplier;
import org.apache.calcite.plan.Strong;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlOperator;
import org.apache.calcite.sql.SqlSyntax;
import org.jspecify.annotations.Nullable;

/** A Calcite operator that stands for one node of an {@link Expression}. A constant or parameter has no operands. */
final class ExpressionOperator extends SqlOperator {
    private final Expression template;

    ExpressionOperator(Expression expression) {
        super(
                getDisplayName(expression),

                // Not even an equality has its own kind: FilterJoinRule would rebuild equalities and drop x = x.
                SqlKind.OTHER_FUNCTION,
                0,
                0,
                null,
                null,
                null);
        this.template = Expressions.mapChildren(expression, child -> new ColumnReference(0, child.type()));
    }

    Expression createExpression(List<Expression> children) {
        return Expressions.withChildren(template, children);
    }

    private static String getDisplayName(Expression expression) {
        return switch (expression) {
            case Call call -> call.signature();
            case Comparison comparison -> comparison.operator().getSymbol();
            case Constant constant ->
                (constant.value() == null ? "NULL" : "'" + constant.value() + "'") + "::" + constant.type();
            case Parameter parameter -> "$" + (parameter.index() + 1);
            case Cast cast -> "::" + cast.type();
            default -> expression.getClass().getSimpleName();
        };
    }

    @Override
    public SqlSyntax getSyntax() {
        return SqlSyntax.FUNCTION_ID;
    }

    @Override
    public boolean isDeterministic() {
        return !FunctionRegistry.isVolatile(template);
    }

    @Override
    public Supplier<Strong.Policy> getStrongPolicyInference() {
        boolean isStrict = switch (template) {
            case Call call -> FunctionRegistry.isStrict(call);
            case Comparison comparison -> comparison.operator().isStrict();
            default -> template instanceof Cast;
        };
        return () -> isStrict ? Strong.Policy.ANY : Strong.Policy.AS_IS;
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof ExpressionOperator operator && template.equals(operator.template);
    }

    @Override
    public int hashCode() {
        return template.hashCode();
    }
}
