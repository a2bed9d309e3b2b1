package gangway.planner.physical;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.plan.node.SortKey;
import java.util.List;
import java.util.stream.IntStream;

/** The leading keys of a sort, as far as expressions can compare them. It may be empty. */
record SortOrder(List<SortKey> keys) {
    /** Bounds the size of the comparison. */
    private static final int MAX_KEY_COUNT = 3;

    static SortOrder fromLeadingKeys(Subplan rows, List<SortKey> keys) {
        return new SortOrder(keys.stream()
                .limit(MAX_KEY_COUNT)
                .takeWhile(key -> isComparable(rows.columns().get(key.column()).type()))
                .toList());
    }

    List<ColumnReference> selectColumns(Subplan rows) {
        return keys.stream().map(key -> rows.columns().get(key.column())).toList();
    }

    /** Returns the same keys for rows that start with the result of {@link #selectColumns}. */
    List<SortKey> renumberKeys() {
        return IntStream.range(0, keys.size())
                .mapToObj(index -> new SortKey(
                        index, keys.get(index).isDescending(), keys.get(index).isNullsFirst()))
                .toList();
    }

    /** Returns a condition that is true if {@code values} sort after {@code bounds}, and otherwise false or NULL. */
    Expression createIsAfter(List<ColumnReference> values, List<ColumnReference> bounds) {
        return createIsAfter(values, bounds, 0);
    }

    private Expression createIsAfter(List<ColumnReference> values, List<ColumnReference> bounds, int index) {
        SortKey key = keys.get(index);
        Expression value = values.get(index);
        Expression bound = bounds.get(index);
        Expression isAfter = new Or(List.of(
                new Comparison(key.isDescending() ? ComparisonOperator.LESS : ComparisonOperator.GREATER, value, bound),
                new And(List.of(
                        new IsNull(key.isNullsFirst() ? bound : value),
                        new Not(new IsNull(key.isNullsFirst() ? value : bound))))));
        if (index == keys.size() - 1) {
            return isAfter;
        }
        Expression isPeer = new Or(List.of(
                new Comparison(ComparisonOperator.EQUAL, value, bound),
                new And(List.of(new IsNull(value), new IsNull(bound)))));
        return new Or(List.of(isAfter, new And(List.of(isPeer, createIsAfter(values, bounds, index + 1)))));
    }

    private static boolean isComparable(DataType type) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE, NUMERIC -> true;
            default -> type.kind() == TypeKind.TEXT || type.kind() == TypeKind.VARCHAR;
        };
    }
}
