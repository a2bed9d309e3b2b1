package gangway.sql.algebra;

import gangway.expression.Expression;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** One key of a sort order. */
public record OrderKey(Expression expression, boolean isDescending, boolean isNullsFirst) {
    /** Returns {@code keys}, followed by those of {@code tieBreakers} that sort by other values. */
    public static List<OrderKey> appendKeys(List<OrderKey> keys, List<OrderKey> tieBreakers) {
        List<Expression> values = keys.stream().map(OrderKey::expression).toList();
        return Stream.concat(keys.stream(), tieBreakers.stream().filter(key -> !values.contains(key.expression)))
                .toList();
    }

    public static List<OrderKey> mapExpressions(List<OrderKey> keys, UnaryOperator<Expression> mapper) {
        return keys.stream()
                .map(key -> new OrderKey(mapper.apply(key.expression), key.isDescending, key.isNullsFirst))
                .toList();
    }
}
