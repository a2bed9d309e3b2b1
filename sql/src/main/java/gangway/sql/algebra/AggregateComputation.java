package gangway.sql.algebra;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.Constant;
import java.util.List;
import java.util.function.UnaryOperator;

/** A call of an aggregate function. {@code filter} is TRUE if the call has none. */
public record AggregateComputation(
        AggregateFunction function,
        List<Expression> arguments,
        boolean isDistinct,
        Expression filter,
        List<OrderKey> orderBy,
        DataType type) {
    public static AggregateComputation of(AggregateFunction function, DataType type, Expression... arguments) {
        return new AggregateComputation(function, List.of(arguments), false, Constant.TRUE, List.of(), type);
    }

    public static AggregateComputation ofCount(Expression... arguments) {
        return of(AggregateFunction.COUNT, DataType.BIGINT, arguments);
    }

    public AggregateComputation mapExpressions(UnaryOperator<Expression> mapper) {
        return new AggregateComputation(
                function,
                arguments.stream().map(mapper).toList(),
                isDistinct,
                mapper.apply(filter),
                OrderKey.mapExpressions(orderBy, mapper),
                type);
    }

    public AggregateComputation withArguments(List<Expression> newArguments) {
        return new AggregateComputation(function, List.copyOf(newArguments), isDistinct, filter, orderBy, type);
    }

    /** Returns whether the result for no rows is 0. For every other function it is NULL. */
    public boolean isCount() {
        return function == AggregateFunction.COUNT
                || function == AggregateFunction.REGR_COUNT
                || function == AggregateFunction.APPROX_COUNT_DISTINCT;
    }

    /** Returns this call with the input order {@code keys}, or unchanged if its result does not depend on the order. */
    public AggregateComputation withOrder(List<OrderKey> keys) {
        return function.isOrderSensitive()
                ? new AggregateComputation(function, arguments, isDistinct, filter, keys, type)
                : this;
    }

    /** Like {@link #withOrder}, for the call's own {@code ORDER BY}, which also fixes the rounding of floats. */
    public AggregateComputation withExplicitOrder(List<OrderKey> keys) {
        return type.getRepresentation() == TypeKind.Representation.DOUBLE
                ? new AggregateComputation(function, arguments, isDistinct, filter, keys, type)
                : withOrder(keys);
    }
}
