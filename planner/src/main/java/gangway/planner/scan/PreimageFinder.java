package gangway.planner.scan;

import com.google.common.collect.ImmutableRangeSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.SqlException;
import gangway.columnar.TypeKind;
import gangway.expression.ComparisonOperator;
import gangway.expression.EvaluationContext;
import gangway.expression.Expression;
import gangway.expression.Expression.And;
import gangway.expression.Expression.Call;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.Expression.InList;
import gangway.expression.Expression.Or;
import gangway.expression.Expressions;
import gangway.expression.evaluation.Evaluator;
import gangway.expression.evaluation.MemoKeys;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.RowFailures;
import gangway.expression.value.DateTimes;
import gangway.expression.value.TimeZones;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Finds the {@link Preimage} of folded conditions on one date or timestamp column. */
final class PreimageFinder {
    private static final int MAX_DISJUNCT_COUNT = 64;
    private static final int MAX_TESTED_DAY_COUNT = 800;

    private final ColumnReference column;
    private final EvaluationContext context;
    private final long unitsPerDay;

    PreimageFinder(ColumnReference column, EvaluationContext context) {
        this.column = column;
        this.context = context;
        unitsPerDay = column.type().kind() == TypeKind.DATE ? 1 : DateTimes.MICROS_PER_DAY;
    }

    /** Returns null if {@code condition}, which may use other columns too, is not known to restrict the column. */
    @Nullable
    Preimage findPreimage(Expression condition) {
        return switch (condition) {
            case And(List<Expression> operands) -> {
                List<Preimage> preimages = findPreimages(operands);
                Preimage start = new Preimage(ImmutableRangeSet.of(Range.all()), preimages.size() == operands.size());
                yield preimages.isEmpty() ? null : preimages.stream().reduce(start, Preimage::intersect);
            }
            case Or(List<Expression> operands)
            when operands.size() <= MAX_DISJUNCT_COUNT -> {
                List<Preimage> preimages = findPreimages(operands);
                yield preimages.size() < operands.size()
                        ? null
                        : preimages.stream().reduce(Preimage::unite).orElse(null);
            }
            case InList(Expression operand, List<Expression> members) ->
                findPreimage(new Or(
                        Lists.transform(members, member -> new Comparison(ComparisonOperator.EQUAL, operand, member))));
            case Comparison(ComparisonOperator operator, Expression left, Constant(Object bound, DataType _))
            when bound != null -> solveComparison(left, operator, bound);
            case Call call
            when call.getName().equals("~~")
                    && call.arguments().getLast() instanceof Constant(String pattern, DataType _) ->
                solveComparison(call.arguments().getFirst(), ComparisonOperator.EQUAL, pattern);
            default -> null;
        };
    }

    /**
     * Tests each day of the bounded ranges of {@code candidates}, and returns them without the days that fail. Returns null
     * if there are too many, or if {@code condition} depends on more than the day.
     */
    @Nullable
    Preimage testDays(Expression condition, ImmutableRangeSet<Long> candidates) {
        List<Range<Long>> bounded = candidates.asRanges().stream()
                .filter(range -> range.hasLowerBound() && range.hasUpperBound())
                .toList();
        if (bounded.isEmpty() || !isFunctionOfColumn(condition)) {
            return null;
        }
        Expression function = MemoKeys.findDateFunction(removeFalseDisjuncts(condition, bounded), column);
        long margin = hasLocalDays() ? 1 : 0;
        long[] days = bounded.stream()
                .flatMapToLong(range -> LongStream.rangeClosed(
                        Math.floorDiv(range.lowerEndpoint(), unitsPerDay) - margin,
                        Math.floorDiv(range.upperEndpoint() - 1, unitsPerDay) + margin))
                .limit(MAX_TESTED_DAY_COUNT + 1L)
                .toArray();
        LongVector results = function == null || days.length > MAX_TESTED_DAY_COUNT
                ? null
                : evaluateIfPossible(() -> (LongVector) Evaluator.compile(function, context)
                        .evaluate(new Batch(days.length, new LongVector(days, null))));
        if (results == null) {
            return null;
        }
        RangeSet<Long> accepted = TreeRangeSet.create(candidates);
        accepted.removeAll(bounded);
        boolean isExact = accepted.isEmpty() && margin == 0;
        for (int index = 0; index < days.length; index++) {
            if (!results.isNull(index) && results.values()[index] != 0) {
                accepted.add(Range.closedOpen(
                        (days[index] - margin) * unitsPerDay, (days[index] + 1 + margin) * unitsPerDay));
            }
        }
        return new Preimage(ImmutableRangeSet.copyOf(accepted), isExact);
    }

    /** Removes the disjuncts of {@code condition} that accept no value of {@code ranges}. */
    private Expression removeFalseDisjuncts(Expression condition, List<Range<Long>> ranges) {
        if (!(condition instanceof Or(List<Expression> operands)) || operands.size() > MAX_DISJUNCT_COUNT) {
            return condition;
        }
        List<Expression> remaining = operands.stream()
                .filter(operand -> {
                    Preimage preimage = findPreimage(operand);
                    return preimage == null || ranges.stream().anyMatch(preimage.values()::intersects);
                })
                .toList();
        return remaining.isEmpty() ? condition : new Or(remaining);
    }

    private List<Preimage> findPreimages(List<Expression> conditions) {
        return conditions.stream()
                .map(this::findPreimage)
                .filter(Objects::nonNull)
                .toList();
    }

    private @Nullable Preimage solveComparison(Expression left, ComparisonOperator operator, Object bound) {
        if (!isFunctionOfColumn(left)) {
            return null;
        }
        if (bound instanceof String text) {
            ImmutableRangeSet<Long> years = YearTexts.solveComparison(left, operator, text, unitsPerDay);
            return years == null ? null : new Preimage(years, false).addMargin(hasLocalDays() ? unitsPerDay : 0);
        }
        ImmutableRangeSet<Long> values = evaluateIfPossible(() -> {
            MonotonicFunction function = MonotonicFunction.fromExpression(left, unitsPerDay, context);
            return function == null ? null : function.solveComparison(operator, bound);
        });
        if (values == null) {
            return null;
        }
        // Local time repeats or skips up to a day when an offset changes, and a function may convert in both
        // directions.
        return mayCrossOffsetChange(left)
                ? new Preimage(values, false).addMargin(2 * unitsPerDay)
                : new Preimage(values, true);
    }

    private boolean isFunctionOfColumn(Expression expression) {
        BitSet columns = Expressions.getColumnIndexes(expression);
        return columns.cardinality() == 1 && columns.get(column.index()) && !FunctionRegistry.isVolatile(expression);
    }

    /** Returns whether the column's dates differ from those in UTC. */
    private boolean hasLocalDays() {
        return column.type().kind() == TypeKind.TIMESTAMPTZ && !getZone().equals(ZoneOffset.UTC);
    }

    private boolean mayCrossOffsetChange(Expression function) {
        boolean usesRegion = unitsPerDay > 1 && !(getZone() instanceof ZoneOffset);
        return Expressions.containsNode(
                function,
                node -> (usesRegion && node.type().kind() == TypeKind.TIMESTAMPTZ)
                        || (node instanceof Call call
                                && (call.getName().equals("timezone")
                                        || call.signature().equals("date_trunc(text,timestamptz,text)"))));
    }

    private ZoneId getZone() {
        return TimeZones.parseSetting(context.getSession().timeZone());
    }

    /** Returns null if a function fails for a value, which the table need not contain. */
    private static <T> @Nullable T evaluateIfPossible(Supplier<@Nullable T> evaluation) {
        try {
            return evaluation.get();
        } catch (SqlException exception) {
            RowFailures.rethrowQueryFailure(exception);
            return null;
        }
    }
}
