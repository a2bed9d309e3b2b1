package gangway.sql.subquery;

import gangway.columnar.DataType;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.WindowFunction;
import gangway.expression.value.DateTimes;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.ColumnAllocator;
import gangway.sql.algebra.Definition;
import gangway.sql.algebra.OrderKey;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import gangway.sql.algebra.WindowComputation;
import java.util.List;
import java.util.Map;

/**
 * A correlated search for the rows nearest to an outer value, such as the latest exchange rate up to a posting's date. A row is among
 * the first n exactly if it satisfies the inequality and the row n before it does not. That is a join with periods, which takes
 * linear time and needs no domain.
 *
 * @param bound has the form {@code inner operator outer}
 * @param partitionBy the inner operands of the other correlated predicates, which are equalities
 */
record AsOfLookup(Decorrelator.Result input, Comparison bound, List<Expression> partitionBy) {
    /** Returns whether sorting by {@code key} puts the rows nearest to the outer value first. */
    boolean isNearestFirst(Expression key, boolean isDescending) {
        Expression operand = bound.left() instanceof Expression.Cast cast
                        && cast.operand().type().equals(DataType.DATE)
                        && DateTimes.hasInfinity(cast.type().kind())
                ? cast.operand()
                : bound.left();
        return operand instanceof ColumnReference
                && operand.equals(key)
                && isDescending == bound.operator().acceptsOrder(-1);
    }

    /** Keeps the first {@code rowCount} rows by {@code orderBy}, whose first key satisfies {@link #isNearestFirst}. */
    Decorrelator.Result keepNearestRows(List<OrderKey> orderBy, int rowCount, ColumnAllocator allocator) {
        Expression value = bound.left();
        ColumnReference nearerValue = allocator.createColumn(value.type());
        WindowComputation lag = new WindowComputation(
                WindowFunction.LAG,
                rowCount == 1 ? List.of(value) : List.of(value, new Constant((long) rowCount, DataType.INTEGER)),
                Constant.TRUE,
                WindowFrame.DEFAULT,
                value.type());
        QueryNode periods = new QueryNode.Window(
                new QueryNode.Filter(
                        input.node(), new Not(new IsNull(orderBy.getFirst().expression()))),
                partitionBy,
                orderBy,
                List.of(new Definition<>(nearerValue, lag)));
        Expression periodEnd = new Or(List.of(
                new IsNull(nearerValue), new Comparison(bound.operator().negate(), nearerValue, bound.right())));
        return new Decorrelator.Result(
                periods, QueryNodes.concatenate(input.predicates(), List.of(periodEnd)), Map.of());
    }
}
