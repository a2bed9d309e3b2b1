package gangway.planner.scan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Range;
import com.google.common.collect.Sets;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Interval;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.expression.ComparisonOperator;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.value.DateTimeField;
import gangway.expression.value.DateTimes;
import gangway.expression.value.Integers;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An expression that never decreases, or never increases, as its date or timestamp column grows. It is inverted by a search
 * that evaluates it, so no function needs an inverse of its own, and the bounds agree with evaluation by row.
 */
final class MonotonicFunction {
    private static final ImmutableSet<DateTimeField> GROWING_FIELDS = Sets.immutableEnumSet(
            DateTimeField.YEAR,
            DateTimeField.ISOYEAR,
            DateTimeField.DECADE,
            DateTimeField.CENTURY,
            DateTimeField.MILLENNIUM,
            DateTimeField.EPOCH);

    /** The search stays far from the limits of the types, at which functions fail. */
    private static final long FIRST_DATE = DateTimes.createDate(1000, 1, 1);

    private static final long END_DATE = DateTimes.createDate(9000, 1, 1);

    private final Expression expression;
    private final boolean isDecreasing;
    private final long unitsPerDay;
    private final Evaluator evaluator;

    private MonotonicFunction(
            Expression expression, boolean isDecreasing, long unitsPerDay, EvaluationContext context) {
        this.expression = expression;
        this.isDecreasing = isDecreasing;
        this.unitsPerDay = unitsPerDay;
        evaluator = Evaluator.compile(Expressions.remapColumns(expression, _ -> 0), context);
    }

    /** Returns null unless {@code expression} is monotonic, apart from the hours around a change of a time zone's offset. */
    static @Nullable MonotonicFunction fromExpression(
            Expression expression, long unitsPerDay, EvaluationContext context) {
        boolean isDecreasing = false;
        Expression node = expression;
        while (!(node instanceof ColumnReference)) {
            List<Expression> children = Expressions.getChildren(node);
            List<Expression> variables = children.stream()
                    .filter(child -> !(child instanceof Constant))
                    .toList();
            if (variables.size() != 1 || !isMonotonic(node, variables.getFirst())) {
                return null;
            }
            isDecreasing ^= node instanceof Call call
                    && call.getName().equals("-")
                    && !(children.getLast() instanceof Constant);
            node = variables.getFirst();
        }
        return new MonotonicFunction(expression, isDecreasing, unitsPerDay, context);
    }

    /** Returns the values for which {@code expression operator bound} is true, or null if the search cannot tell. */
    @Nullable
    ImmutableRangeSet<Long> solveComparison(ComparisonOperator operator, Object bound) {
        Long equalStart = findFirstValue(bound, 0);
        Long equalEnd = findFirstValue(bound, 1);
        if (equalStart == null || equalEnd == null) {
            return null;
        }
        return switch (isDecreasing ? operator.swapOperands() : operator) {
            case EQUAL, NOT_DISTINCT -> ImmutableRangeSet.of(Range.closedOpen(equalStart, equalEnd));
            case LESS -> ImmutableRangeSet.of(Range.lessThan(equalStart));
            case LESS_OR_EQUAL -> ImmutableRangeSet.of(Range.lessThan(equalEnd));
            case GREATER -> ImmutableRangeSet.of(Range.atLeast(equalEnd));
            case GREATER_OR_EQUAL -> ImmutableRangeSet.of(Range.atLeast(equalStart));
            case NOT_EQUAL, DISTINCT -> null;
        };
    }

    /** Returns the least value whose result compares with {@code bound} as at least {@code minOrder}, or null if it is not in the searched years. */
    private @Nullable Long findFirstValue(Object bound, int minOrder) {
        if (expression instanceof ColumnReference && bound instanceof Long value && !DateTimes.isInfinite(value)) {
            return value + minOrder;
        }
        long low = FIRST_DATE * unitsPerDay;
        long high = END_DATE * unitsPerDay;
        while (low < high) {
            long middle = low + (high - low) / 2;
            Vector result = evaluator.evaluate(new Batch(1, new LongVector(new long[] {middle}, null)));
            int order = Values.compareValues(Values.getValue(expression.type(), result, 0), bound);
            if ((isDecreasing ? -order : order) >= minOrder) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low == FIRST_DATE * unitsPerDay || low == END_DATE * unitsPerDay ? null : low;
    }

    private static boolean isMonotonic(Expression node, Expression variable) {
        TypeKind variableKind = variable.type().kind();
        if (node instanceof Cast) {
            TypeKind kind = node.type().kind();
            return DateTimes.hasInfinity(variableKind)
                    ? DateTimes.hasInfinity(kind)
                    : Integers.isInteger(kind) || kind == TypeKind.NUMERIC || kind == TypeKind.DOUBLE;
        }
        return node instanceof Call call
                && switch (call.getName()) {
                    case "date_trunc", "date_bin", "timezone" ->
                        call.arguments().indexOf(variable) == 1 && DateTimes.hasInfinity(variableKind);
                    case "extract", "date_part" ->
                        DateTimes.hasInfinity(variableKind)
                                && call.arguments().getFirst() instanceof Constant(String name, DataType _)
                                && DateTimeField.findByName(name)
                                        .filter(GROWING_FIELDS::contains)
                                        .isPresent();
                    // Adding a month maps the last days of a longer month to one day, and keeps their times.
                    case "+", "-" ->
                        call.type().kind() != TypeKind.TIME
                                && (variableKind == TypeKind.DATE
                                        || (variableKind != TypeKind.INTERVAL
                                                && call.arguments().stream()
                                                        .noneMatch(argument -> argument
                                                                        instanceof
                                                                        Constant(Interval interval, DataType _)
                                                                && interval.months() != 0)));
                    default -> false;
                };
    }
}
