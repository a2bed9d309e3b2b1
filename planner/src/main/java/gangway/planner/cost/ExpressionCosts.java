package gangway.planner.cost;

import com.google.common.collect.ImmutableSet;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.TypeKind.Representation;
import gangway.expression.Expression;
import gangway.expression.Expressions;
import gangway.expression.kernel.CastKernels;
import java.util.List;

/** Estimates the nanoseconds that expressions take for one row, from the kinds of their kernels. */
public final class ExpressionCosts {
    private static final double ROW_BY_ROW_WORK = 8;
    private static final double TEXT_WORK = 20;
    private static final double SLOW_WORK = 100;

    private static final ImmutableSet<String> VECTORIZED_OPERATORS = ImmutableSet.of("+", "-", "*", "/", "%");
    private static final ImmutableSet<String> SLOW_FUNCTIONS =
            ImmutableSet.of("~", "~*", "regexp_replace", "regexp_substr", "md5", "->", "->>", "#>", "#>>", "@>");

    private ExpressionCosts() {}

    public static double estimateWork(List<? extends Expression> expressions) {
        double work = 0;
        for (Expression expression : expressions) {
            List<Expression> children = Expressions.getChildren(expression);
            work += children.isEmpty()
                    ? 0
                    : estimateOperation(expression, children.getLast().type()) + estimateWork(children);
        }
        return work;
    }

    private static double estimateOperation(Expression expression, DataType operandType) {
        if (!(expression instanceof Expression.Call || expression instanceof Expression.Cast)) {
            return Costs.EXPRESSION_WORK;
        }
        String name = expression instanceof Expression.Call call ? call.getName() : null;
        DataType type = expression.type();
        if (name == null && CastKernels.isIdentity(operandType, type)) {
            return 0;
        }
        if ((name != null && SLOW_FUNCTIONS.contains(name)) || type.kind() == TypeKind.ARRAY) {
            return SLOW_WORK;
        }
        if (type.getRepresentation() == Representation.TEXT || operandType.getRepresentation() == Representation.TEXT) {
            return TEXT_WORK;
        }
        boolean isFloatFunction =
                type.kind() == TypeKind.DOUBLE && name != null && !VECTORIZED_OPERATORS.contains(name);
        return isFloatFunction || type.equals(DataType.NUMERIC) || operandType.kind() == TypeKind.INTERVAL
                ? ROW_BY_ROW_WORK
                : Costs.EXPRESSION_WORK;
    }
}
