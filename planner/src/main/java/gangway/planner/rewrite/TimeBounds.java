package gangway.planner.rewrite;

import com.google.common.collect.Iterables;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.value.DateTimes;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Derives {@code b.day >= '2026-06-01' - 3} from the join conjunct {@code b.day >= a.day - 3} and the constraint {@code a.day >= '2026-06-01'}. */
final class TimeBounds {
    /** Adding months can reverse the order of two timestamps, by less than this. */
    private static final Constant MAX_REORDERING = new Constant(new Interval(0, 2, 0), DataType.INTERVAL);

    private TimeBounds() {}

    /** Returns the bounds that {@code conjunct} and {@code constraints} imply for a column that is one of its operands. */
    static List<Expression> deriveBounds(Expression conjunct, Set<Expression> constraints) {
        List<Expression> bounds = new ArrayList<>();
        for (Comparison link : listOrientations(conjunct)) {
            ColumnReference source = findShiftedColumn(link.right());
            if (source == null || !(link.left() instanceof ColumnReference target)) {
                continue;
            }
            for (Comparison constraint :
                    Iterables.concat(Iterables.transform(constraints, TimeBounds::listOrientations))) {
                if (constraint.left().equals(source)
                        && Predicates.isInvariant(constraint.right())
                        && constraint.right().type().equals(source.type())) {
                    for (int excludedOrder : new int[] {-1, 1}) {
                        if (!link.operator().acceptsOrder(excludedOrder)
                                && !constraint.operator().acceptsOrder(excludedOrder)) {
                            bounds.add(createBound(target, link.right(), constraint.right(), excludedOrder > 0));
                        }
                    }
                }
            }
        }
        return bounds;
    }

    private static Expression createBound(
            ColumnReference target, Expression shifted, Expression sourceBound, boolean isUpper) {
        Expression bound = Predicates.substituteColumns(shifted, _ -> sourceBound);
        if (!(shifted instanceof ColumnReference) && sourceBound.type().kind() != TypeKind.DATE) {
            bound = FunctionRegistry.resolveOperator(isUpper ? "+" : "-", bound, MAX_REORDERING);
        }
        return new Comparison(
                isUpper ? ComparisonOperator.LESS_OR_EQUAL : ComparisonOperator.GREATER_OR_EQUAL, target, bound);
    }

    /** Returns the date or timestamp column that {@code value} is, or shifts by an invariant amount, or null. */
    private static @Nullable ColumnReference findShiftedColumn(Expression value) {
        Expression operand = value instanceof Expression.Call call
                        && Set.of("+", "-").contains(call.getName())
                        && DateTimes.hasInfinity(call.type().kind())
                        && Predicates.isInvariant(call.arguments().getLast())
                ? call.arguments().getFirst()
                : value;
        return operand instanceof ColumnReference column
                        && DateTimes.hasInfinity(column.type().kind())
                ? column
                : null;
    }

    private static List<Comparison> listOrientations(Expression condition) {
        return condition instanceof Comparison comparison
                        && comparison.operator().isStrict()
                ? List.of(
                        comparison,
                        new Comparison(comparison.operator().swapOperands(), comparison.right(), comparison.left()))
                : List.of();
    }
}
