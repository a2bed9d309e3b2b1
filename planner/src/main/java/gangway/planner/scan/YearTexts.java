package gangway.planner.scan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Range;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.kernel.Casts;
import gangway.expression.value.DateTimes;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Restricts the year of a column from a condition on a text that starts with it, such as {@code to_char(column, 'YYYY-MM')}. */
final class YearTexts {
    private static final Pattern YEAR_TEMPLATE = Pattern.compile("YYYY|yyyy");
    private static final Pattern YEAR = Pattern.compile("[1-8]\\d{3}");
    private static final int YEAR_LENGTH = 4;

    private YearTexts() {}

    /** Returns a superset of the values for which {@code text operator bound} is true, or null. Equality covers any text that starts with {@code bound}. */
    static @Nullable ImmutableRangeSet<Long> solveComparison(
            Expression text, ComparisonOperator operator, String bound, long unitsPerDay) {
        if (!startsWithYear(text) || !YEAR.matcher(bound).lookingAt()) {
            return null;
        }
        int year = Integer.parseInt(bound.substring(0, YEAR_LENGTH));
        IntFunction<Long> start = number -> DateTimes.createDate(number, 1, 1) * unitsPerDay;
        // A year BC has the same digits as that year AD, and a year of five digits can start with them.
        Range<Long> longYears = Range.atLeast(start.apply(10_000));
        List<Range<Long>> ranges = switch (operator) {
            case EQUAL, NOT_DISTINCT ->
                List.of(
                        Range.closedOpen(start.apply(year), start.apply(year + 1)),
                        Range.lessThan(start.apply(1)),
                        longYears);
            case LESS, LESS_OR_EQUAL -> List.of(Range.lessThan(start.apply(year + 1)), longYears);
            case GREATER, GREATER_OR_EQUAL -> List.of(Range.atLeast(start.apply(year)), Range.lessThan(start.apply(1)));
            case NOT_EQUAL, DISTINCT -> List.of();
        };
        return ranges.isEmpty() ? null : ImmutableRangeSet.unionOf(ranges);
    }

    private static boolean startsWithYear(Expression text) {
        if (text instanceof Cast cast) {
            return Casts.isString(cast.type().kind())
                    && cast.type().kind() != TypeKind.INTERNAL_CHAR
                    && cast.type().precision() == DataType.UNSPECIFIED
                    && isColumn(cast.operand());
        }
        List<Expression> arguments = Expressions.getChildren(text);
        return text instanceof Call call
                && switch (call.getName()) {
                    case "to_char" ->
                        isColumn(arguments.getFirst())
                                && arguments.getLast() instanceof Constant(String template, DataType _)
                                && YEAR_TEMPLATE.matcher(template).lookingAt();
                    case "left" -> keepsYear(arguments);
                    case "substring" ->
                        arguments.size() == 3
                                && arguments.get(1) instanceof Constant(Long position, DataType _)
                                && position == 1
                                && keepsYear(arguments);
                    default -> false;
                };
    }

    private static boolean keepsYear(List<Expression> textAndLength) {
        return textAndLength.getLast() instanceof Constant(Long length, DataType _)
                && length >= YEAR_LENGTH
                && startsWithYear(textAndLength.getFirst());
    }

    private static boolean isColumn(Expression value) {
        return value instanceof ColumnReference
                || (value instanceof Cast(ColumnReference _, DataType type, boolean _)
                        && DateTimes.hasInfinity(type.kind())
                        && type.precision() == DataType.UNSPECIFIED);
    }
}
