package gangway.planner.algebra;

import gangway.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;

/** One key of a sort order. */
public record OrderKey(Expression expression, boolean isDescending, boolean isNullsFirst) {
    public static List<OrderKey> mapExpressions(List<OrderKey> keys, UnaryOperator<Expression> mapper) {
        return keys.stream()
                .map(key -> new OrderKey(mapper.apply(key.expression), key.isDescending, key.isNullsFirst))
                .toList();
    }
}
