package gangway.planner.physical;

import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.Cast;
import gangway.expression.Expression.Coalesce;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expressions;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.value.Integers;
import gangway.sql.algebra.AggregateComputation;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNodes;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Computes the sum or average of a numeric with a scale for each row, such as {@code CASE WHEN c THEN amount ELSE 0 END}, from measures
 * that run on longs. The result has the same value and scale.
 */
final class SumSplitter {
    private static final Measure COUNT_ROWS = Measure.fromCall(AggregateComputation.ofCount());
    private static final Set<String> ARITHMETIC_OPERATORS = Set.of("+", "-", "*");

    /** Far below the limits of a numeric, both before and after the decimal point. */
    private static final int MAX_SAFE_DIGIT_COUNT = 4000;

    private static final int INTEGER_DIGIT_COUNT = 19;

    /** With fewer, combining each group's results costs more than its rows save. */
    private static final int MIN_ROWS_PER_GROUP = 8;

    /** The measures that replace one. */
    sealed interface SplitSum {
        List<Measure> listMeasures();

        /** {@code results} returns the column of each of {@link #listMeasures}. */
        Expression combineResults(Function<Measure, Expression> results);
    }

    /** A sum of padded values, cut to the greatest of their own scales, and divided by their count if that is not null. */
    private record PaddedSum(
            Measure values,
            @Nullable Measure maxScale,
            @Nullable Measure count) implements SplitSum {
        @Override
        public List<Measure> listMeasures() {
            return Stream.of(values, maxScale, count).filter(Objects::nonNull).toList();
        }

        @Override
        public Expression combineResults(Function<Measure, Expression> results) {
            Expression sum = new Cast(results.apply(values), DataType.NUMERIC, false);
            if (maxScale != null) {
                sum = FunctionRegistry.resolveFunction("round", List.of(sum, results.apply(maxScale)));
            }
            return count == null ? sum : FunctionRegistry.resolveOperator("/", sum, results.apply(count));
        }
    }

    /** A sum of {@code amounts}, and of the invariant {@code fallback} for each row that {@code amountCount} does not count. */
    private record FallbackSum(Measure amounts, Measure amountCount, Expression fallback) implements SplitSum {
        @Override
        public List<Measure> listMeasures() {
            return List.of(amounts, amountCount, COUNT_ROWS);
        }

        @Override
        public Expression combineResults(Function<Measure, Expression> results) {
            return addNullable(
                    new Cast(results.apply(amounts), DataType.NUMERIC, false),
                    repeatValue(fallback, countOtherRows(amountCount, results), DataType.NUMERIC));
        }
    }

    /** The sum of {@code CASE WHEN c THEN counted ELSE other END} for two invariant integers, such as 1 and 0. */
    private record FlagSum(Measure count, Expression counted, Expression other) implements SplitSum {
        @Override
        public List<Measure> listMeasures() {
            return List.of(count, COUNT_ROWS);
        }

        @Override
        public Expression combineResults(Function<Measure, Expression> results) {
            return addNullable(
                    repeatValue(counted, results.apply(count), DataType.BIGINT),
                    repeatValue(other, countOtherRows(count, results), DataType.BIGINT));
        }
    }

    private SumSplitter() {}

    /**
     * Replaces the numerics that projections at the top of {@code input} compute by their definitions, in each measure that can
     * then be split. Views and BI tools define an amount in one query and sum it in the next.
     */
    static Aggregation inlineAmounts(Aggregation aggregation, QueryNode input) {
        List<Map<ColumnReference, Expression>> projections = new ArrayList<>();
        for (QueryNode node = input;
                (node instanceof QueryNode.Extend || node instanceof QueryNode.Filter)
                        && projections.size() < JoinGraphBuilder.MAX_INLINED_PROJECTIONS;
                node = ((QueryNode.Unary) node).input()) {
            if (node instanceof QueryNode.Extend extend) {
                Map<ColumnReference, Expression> amounts = new HashMap<>();
                extend.definitions().stream()
                        .filter(definition -> definition.column().type().equals(DataType.NUMERIC))
                        .forEach(definition -> amounts.put(definition.column(), definition.value()));
                if (!amounts.isEmpty()) {
                    projections.add(amounts);
                }
            }
        }
        return projections.isEmpty()
                ? aggregation
                : new Aggregation(
                        aggregation.keys(),
                        aggregation.measures().stream()
                                .map(measure -> inlineAmounts(measure, projections))
                                .toList());
    }

    private static Measure inlineAmounts(Measure measure, List<Map<ColumnReference, Expression>> projections) {
        List<Expression> arguments = new ArrayList<>(measure.arguments());
        for (Map<ColumnReference, Expression> amounts : projections) {
            arguments.replaceAll(argument -> QueryNodes.substituteColumns(argument, amounts));
        }
        Measure inlined = new Measure(
                measure.function(),
                arguments,
                measure.isDistinct(),
                measure.filter(),
                measure.orderBy(),
                measure.type());
        return measure.type().equals(DataType.NUMERIC) && splitSum(inlined) != null ? inlined : measure;
    }

    /** Returns the measures of {@code aggregation} that are worth splitting. {@code graph} produces its input. */
    static Map<Measure, SplitSum> splitSums(Aggregation aggregation, JoinGraph graph, PlanContext context) {
        Map<Measure, SplitSum> sums = new HashMap<>();
        for (Measure measure : aggregation.measures()) {
            Optional.ofNullable(splitSum(measure)).ifPresent(sum -> sums.put(measure, sum));
        }
        double rowCount =
                graph.getInputs().stream().mapToDouble(Subplan::rowCount).max().orElse(0);
        return sums.isEmpty() || context.estimateGroups(aggregation.keys(), rowCount) * MIN_ROWS_PER_GROUP > rowCount
                ? Map.of()
                : sums;
    }

    /** Returns null if {@code measure} has another form. */
    private static @Nullable SplitSum splitSum(Measure measure) {
        if ((measure.function() != AggregateFunction.SUM && measure.function() != AggregateFunction.AVG)
                || !measure.isDecomposable()
                || measure.hasFilter()
                || FunctionRegistry.isVolatile(measure.arguments().getFirst())) {
            return null;
        }
        Expression argument = measure.arguments().getFirst();
        boolean isAverage = measure.function() == AggregateFunction.AVG;
        if (!argument.type().equals(DataType.NUMERIC)) {
            return !isAverage
                            && argument instanceof Case(List<Case.Branch> branches, Expression otherwise, DataType _)
                            && branches.size() == 1
                            && measure.type().equals(DataType.BIGINT)
                            && isInvariantValue(branches.getFirst().result())
                            && isInvariantValue(otherwise)
                    ? new FlagSum(
                            createCount(branches.getFirst().condition()),
                            branches.getFirst().result(),
                            otherwise)
                    : null;
        }
        SplitSum sum = isAverage ? null : splitOffFallback(argument);
        PaddedNumeric padded = sum == null ? PaddedNumeric.fromExpression(argument) : null;
        if (padded == null) {
            return sum;
        }
        Expression hasValue = new Expression.Not(new Expression.IsNull(padded.value()));
        return new PaddedSum(
                createSum(padded.value(), Constant.TRUE),
                padded.hasFixedScale()
                        ? null
                        : new Measure(
                                AggregateFunction.MAX,
                                List.of(padded.scale()),
                                false,
                                hasValue,
                                List.of(),
                                DataType.INTEGER),
                isAverage ? Measure.fromCall(AggregateComputation.ofCount(padded.value())) : null);
    }

    private static @Nullable SplitSum splitOffFallback(Expression argument) {
        if (argument instanceof Coalesce(List<Expression> operands, DataType _)) {
            Expression amount = findAmount(operands.getFirst());
            return operands.size() == 2 && amount != null && isInvariantValue(operands.getLast())
                    ? new FallbackSum(
                            createSum(amount, Constant.TRUE),
                            Measure.fromCall(AggregateComputation.ofCount(amount)),
                            operands.getLast())
                    : null;
        }
        return argument instanceof Case choice ? splitCase(choice) : null;
    }

    private static @Nullable SplitSum splitCase(Case choice) {
        List<Expression> results = new ArrayList<>();
        choice.branches().forEach(branch -> results.add(branch.result()));
        results.add(choice.otherwise());
        Expression fallback = results.reversed().stream()
                .filter(SumSplitter::isInvariantValue)
                .findFirst()
                .orElse(null);
        List<Expression> amounts = new ArrayList<>();
        for (Expression result : results) {
            if (!result.equals(fallback)) {
                Expression amount = findAmount(result);
                if (amount == null
                        || (!amounts.isEmpty()
                                && amount.type().scale()
                                        != amounts.getFirst().type().scale())) {
                    return null;
                }
                amounts.add(amount);
            }
        }
        if (fallback == null || amounts.isEmpty()) {
            return null;
        }
        Expression hasAmount =
                choice.branches().size() == 1 && choice.otherwise().equals(fallback)
                        ? choice.branches().getFirst().condition()
                        : mapResults(choice, result -> result.equals(fallback) ? Constant.FALSE : Constant.TRUE);
        Measure amountCount = createCount(hasAmount);
        if (amounts.size() == 1 && countMaxDigits(amounts.getFirst()) <= MAX_SAFE_DIGIT_COUNT) {
            return new FallbackSum(createSum(amounts.getFirst(), hasAmount), amountCount, fallback);
        }
        DataType type = DataType.ofNumeric(
                DataType.UNSPECIFIED, amounts.getFirst().type().scale());
        Expression amount = mapResults(
                choice,
                result -> result.equals(fallback)
                        ? new Constant(null, type)
                        : new Cast(((Cast) result).operand(), type, false));
        return new FallbackSum(createSum(amount, Constant.TRUE), amountCount, fallback);
    }

    private static boolean isInvariantValue(Expression result) {
        return result instanceof Cast cast
                ? isInvariantValue(cast.operand())
                : !(result instanceof ColumnReference)
                        && Expressions.getChildren(result).isEmpty();
    }

    /** Returns the numeric with a fixed scale that {@code result} converts, or null. */
    private static @Nullable Expression findAmount(Expression result) {
        return result instanceof Cast cast && cast.operand().type().hasFixedScale() ? cast.operand() : null;
    }

    private static Case mapResults(Case choice, UnaryOperator<Expression> mapper) {
        Expression otherwise = mapper.apply(choice.otherwise());
        return new Case(
                choice.branches().stream()
                        .map(branch -> new Case.Branch(branch.condition(), mapper.apply(branch.result())))
                        .toList(),
                otherwise,
                otherwise.type());
    }

    private static Expression countOtherRows(Measure count, Function<Measure, Expression> results) {
        return FunctionRegistry.resolveOperator("-", results.apply(COUNT_ROWS), results.apply(count));
    }

    /** Returns the sum of {@code count} rows with {@code value}. Without rows it is NULL, and the value is not evaluated. */
    private static Expression repeatValue(Expression value, Expression count, DataType type) {
        return new Case(
                List.of(new Case.Branch(
                        new Comparison(ComparisonOperator.GREATER, count, new Constant(0L, DataType.BIGINT)),
                        FunctionRegistry.resolveOperator(
                                "*", new Cast(value, type, false), new Cast(count, type, false)))),
                new Constant(null, type),
                type);
    }

    /** Adds two sums, of which either may be NULL because it has no rows. */
    private static Expression addNullable(Expression left, Expression right) {
        return new Coalesce(List.of(FunctionRegistry.resolveOperator("+", left, right), left, right), left.type());
    }

    private static Measure createCount(Expression filter) {
        return new Measure(AggregateFunction.COUNT, List.of(), false, filter, List.of(), DataType.BIGINT);
    }

    private static Measure createSum(Expression amount, Expression filter) {
        return new Measure(
                AggregateFunction.SUM,
                List.of(amount),
                false,
                filter,
                List.of(),
                DataType.ofNumeric(DataType.UNSPECIFIED, amount.type().scale()));
    }

    /** Bounds the digits of {@code value}. The result exceeds {@link #MAX_SAFE_DIGIT_COUNT} if it could fail for a row of another branch. */
    private static long countMaxDigits(Expression value) {
        DataType type = value.type();
        boolean isNumeric = type.kind() == TypeKind.NUMERIC;
        return switch (value) {
            case Constant(BigDecimal number, DataType _) -> (long) number.precision() + Math.abs(number.scale());
            case ColumnReference _
            when isNumeric && type.precision() != DataType.UNSPECIFIED ->
                (long) type.precision() + Math.abs(type.scale());
            case ColumnReference _, Constant _, Expression.Parameter _
            when Integers.isInteger(type.kind()) -> INTEGER_DIGIT_COUNT;
            case Cast cast
            when isNumeric && type.precision() == DataType.UNSPECIFIED ->
                countMaxDigits(cast.operand()) + Math.max(type.scale(), 0);
            case Call call
            when isNumeric && ARITHMETIC_OPERATORS.contains(call.getName()) ->
                call.arguments().stream().mapToLong(SumSplitter::countMaxDigits).sum();
            default -> MAX_SAFE_DIGIT_COUNT + 1;
        };
    }
}
