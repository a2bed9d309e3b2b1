package gangway.planner.cost;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.columnar.ValueDomain;
import gangway.expression.Expression;
import gangway.expression.Expression.ArrayComparison;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.IsNull;
import gangway.expression.Expression.Not;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.value.DateTimes;
import gangway.planner.scan.SplitPredicate;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;

/** Estimates expressions whose constants are folded. Values are taken to be uniform, and columns independent. */
public final class Selectivity {
    private static final double INEQUALITY = 1.0 / 3;
    /** For a pattern match or any other boolean function. */
    private static final double FUNCTION = 0.08;

    private static final double MIN_FUNCTION_MATCH = 0.005;
    private static final double UNKNOWN = 0.5;
    /** Statistics do not count the NULLs that an outer join adds. */
    private static final double MIN_NULL_FRACTION = 0.02;

    private static final double MAX_DATE_PART_COUNT = 50;
    private static final Set<String> DATE_PART_FUNCTIONS = Set.of("extract", "date_part", "date_trunc", "to_char");

    private final IntFunction<ColumnEstimate> columns;

    /** Creates an estimator for expressions whose column indexes {@code columns} resolves. */
    public Selectivity(IntFunction<ColumnEstimate> columns) {
        this.columns = columns;
    }

    /** Returns the fraction of rows for which {@code predicate} is true. */
    public double estimatePredicate(Expression predicate) {
        return estimatePredicate(SplitPredicate.split(predicate));
    }

    public double estimatePredicate(SplitPredicate predicate) {
        double selectivity = 1;
        for (Map.Entry<Integer, ValueDomain> entry : predicate.domains().entrySet()) {
            ColumnEstimate column = columns.apply(entry.getKey());
            selectivity *= entry.getValue() instanceof ValueDomain.OnlyNull
                    ? Math.max(MIN_NULL_FRACTION, column.nullFraction())
                    : (1 - column.nullFraction()) * estimateDomain(column, entry.getValue());
        }
        for (Expression conjunct : predicate.residual()) {
            selectivity *= estimateConjunct(conjunct);
        }
        return selectivity;
    }

    /** Returns the fraction of the non-null values of {@code column} that lie in {@code domain}. */
    public static double estimateDomain(ColumnEstimate column, ValueDomain domain) {
        return switch (domain) {
            case ValueDomain.OnlyNull _ -> 0;
            case ValueDomain.AnyRange(List<ValueDomain.Range> ranges) ->
                Math.min(
                        1,
                        ranges.stream()
                                .mapToDouble(range -> estimateDomain(column, range))
                                .sum());
            case ValueDomain.AnyOf anyOf -> column.estimateMemberFraction(anyOf.members());
            case ValueDomain.Range range
            when column.hasRange() -> {
                double lower = range.lower() instanceof Number bound
                        ? Math.max(bound.doubleValue(), column.minimum())
                        : column.minimum();
                double upper = range.upper() instanceof Number bound
                        ? Math.min(bound.doubleValue(), column.maximum())
                        : column.maximum();
                double fraction = (upper - lower) / (column.maximum() - column.minimum());
                yield Double.isNaN(fraction) ? 1 : Math.min(1, Math.max(0, fraction) + 1 / column.distinctCount());
            }
            case ValueDomain.Range range ->
                (range.lower() == null ? 1 : INEQUALITY) * (range.upper() == null ? 1 : INEQUALITY);
        };
    }

    /** Returns the fraction of the distinct values of {@code column} that lie in {@code domain}. */
    public static double estimateValueFraction(ColumnEstimate column, ValueDomain domain) {
        return domain instanceof ValueDomain.AnyOf anyOf
                ? Math.min(1, anyOf.members().size() / column.distinctCount())
                : estimateDomain(column, domain);
    }

    /** Estimates the values of {@code expression}. */
    public ColumnEstimate estimateValues(Expression expression) {
        if (expression instanceof ColumnReference column) {
            return columns.apply(column.index());
        }
        if (expression instanceof Expression.Cast(ColumnReference column, DataType type, boolean _)
                && type.equals(DataType.DOUBLE)) {
            return estimateValues(column).withoutFrequentValues();
        }
        if (expression instanceof Expression.Cast(ColumnReference column, DataType type, boolean _)
                && type.equals(DataType.DATE)
                && (column.type().kind() == TypeKind.TIMESTAMP || column.type().kind() == TypeKind.TIMESTAMPTZ)
                && estimateValues(column).hasRange()) {
            ColumnEstimate times = estimateValues(column);
            double dayCount = 1 + (times.maximum() - times.minimum()) / DateTimes.MICROS_PER_DAY;
            return ColumnEstimate.fromDistinctCount(Math.min(dayCount, times.distinctCount()), type);
        }
        List<Expression> children = Expressions.getChildren(expression);
        double distinctCount = switch (expression) {
            case Expression.Condition _ -> 2;
            case Case choice ->
                countValues(choice.otherwise())
                        + choice.branches().stream()
                                .mapToDouble(branch -> countValues(branch.result()))
                                .sum();
            case Coalesce _ ->
                children.stream().mapToDouble(this::countValues).max().orElse(1);
            case Call call
            when DATE_PART_FUNCTIONS.contains(call.getName()) ->
                Math.min(MAX_DATE_PART_COUNT, countValues(children.getLast()));
            default -> children.stream().mapToDouble(this::countValues).reduce(1, (left, right) -> left * right);
        };
        return ColumnEstimate.fromDistinctCount(Math.min(distinctCount, Cardinality.MAX_ROW_COUNT), expression.type());
    }

    private double estimateConjunct(Expression conjunct) {
        return switch (conjunct) {
            case Constant constant -> Objects.equals(constant.value(), true) ? 1 : 0;
            case Not not -> Math.max(MIN_NULL_FRACTION, 1 - estimatePredicate(not.operand()));
            case Or or ->
                1
                        - or.operands().stream()
                                .mapToDouble(operand -> 1 - estimatePredicate(operand))
                                .reduce(1, (left, right) -> left * right);
            case InList inList -> Math.min(1, inList.members().size() * estimateMatch(inList.operand()));
            case Comparison comparison -> {
                double equalFraction = comparison.right() instanceof Constant
                        ? estimateMatch(comparison.left())
                        : 1 / Math.max(countValues(comparison.left()), countValues(comparison.right()));
                yield switch (comparison.operator()) {
                    case EQUAL, NOT_DISTINCT -> equalFraction;
                    case NOT_EQUAL, DISTINCT -> Math.max(UNKNOWN, 1 - equalFraction);
                    case LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> INEQUALITY;
                };
            }
            case Call _, IsNull _, ArrayComparison _ -> FUNCTION;
            default -> UNKNOWN;
        };
    }

    /** Returns the fraction of rows in which {@code operand} has a given value. A function may merge many values. */
    private double estimateMatch(Expression operand) {
        return Math.max(1 / countValues(operand), operand instanceof Call ? MIN_FUNCTION_MATCH : 0);
    }

    private double countValues(Expression expression) {
        return estimateValues(expression).distinctCount();
    }
}
