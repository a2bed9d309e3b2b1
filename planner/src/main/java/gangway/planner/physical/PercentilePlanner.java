package gangway.planner.physical;

import static gangway.expression.function.FunctionRegistry.resolveOperator;
import static gangway.planner.physical.RangeBuckets.createNumber;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.planner.cost.ColumnEstimate;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans exact percentiles of a very large group, whose values rarely repeat, on many tasks. The counts of its {@link RangeBuckets}
 * tell which of them hold the requested ranks. In all others, the bucket's least value replaces each value. That changes no requested
 * rank, and the partial step then has few values to count. See journal/parallel-windows.md.
 */
final class PercentilePlanner {
    /** One task receives and selects among fewer values in about 300 ms. */
    private static final double MIN_VALUE_COUNT = 8_000_000;

    /** The plan does about four times the work, so the largest group must have the values of this many tasks. */
    private static final double MIN_TASKS_PER_GROUP = 12;

    /** Each set of values stores the rows twice. */
    private static final int MAX_SET_COUNT = 2;

    private static final int MAX_BUCKET_COUNT = 4096;

    /** Covers the ranks on both sides of an interpolation, and the rounding of a position. */
    private static final Constant RANK_MARGIN = new Constant(2.0, DataType.DOUBLE);

    /** The positions of the input's columns that some percentiles share. */
    private record ValueSet(int valueColumn, int filterColumn) {}

    private PercentilePlanner() {}

    /** Returns null if one task for each group is better. The inputs of {@code aggregation} are columns of {@code input}, or invariant. */
    static @Nullable Subplan planIfFaster(Subplan input, Aggregation aggregation) {
        if (input.rowCount() < MIN_VALUE_COUNT
                || aggregation.isDecomposable()
                || input.locality().keepsGroupsTogether(aggregation.keys())
                || !input.columns().containsAll(aggregation.keys())) {
            return null;
        }
        Map<ValueSet, List<Integer>> measuresBySet = new LinkedHashMap<>();
        for (int index = 0; index < aggregation.measures().size(); index++) {
            Measure measure = aggregation.measures().get(index);
            if (isLargePercentile(input, aggregation.keys(), measure)
                    && Predicates.isInvariant(measure.arguments().getLast())) {
                ValueSet set = new ValueSet(
                        input.getPosition(measure.arguments().getFirst()),
                        measure.hasFilter() ? input.getPosition(measure.filter()) : AggregateCall.NO_FILTER);
                measuresBySet.computeIfAbsent(set, _ -> new ArrayList<>()).add(index);
            }
        }
        if (measuresBySet.isEmpty() || measuresBySet.size() > MAX_SET_COUNT) {
            return null;
        }
        Subplan rows = input;
        for (Map.Entry<ValueSet, List<Integer>> entry : measuresBySet.entrySet()) {
            rows = appendCoarseValues(
                    rows,
                    input.getPositions(aggregation.keys()),
                    entry.getKey(),
                    Lists.transform(entry.getValue(), aggregation.measures()::get));
        }
        List<ColumnReference> columns = rows.columns();
        Aggregation moved = aggregation.mapInputs(
                operand -> input.columns().contains(operand) ? columns.get(input.getPosition(operand)) : operand);
        List<Measure> measures = new ArrayList<>(moved.measures());
        int coarseColumn = input.columns().size();
        for (List<Integer> indexes : measuresBySet.values()) {
            for (int index : indexes) {
                measures.set(index, replaceValue(measures.get(index), columns.get(coarseColumn)));
            }
            coarseColumn++;
        }
        return AggregatePlanner.aggregateRows(rows, new Aggregation(moved.keys(), measures));
    }

    private static boolean isLargePercentile(Subplan input, List<Expression> keys, Measure measure) {
        if ((measure.function() != AggregateFunction.PERCENTILE_CONT
                        && measure.function() != AggregateFunction.PERCENTILE_DISC)
                || !measure.arguments().getLast().type().equals(DataType.DOUBLE)
                || !(measure.arguments().getFirst() instanceof ColumnReference value)
                || (measure.hasFilter() && !(measure.filter() instanceof ColumnReference))
                || !RangeBuckets.isSupported(value.type())
                || !input.context().estimateValues(value).hasStatistics()) {
            return false;
        }
        double serialValueCount = RangeBuckets.estimateLargestShare(input, keys)
                * Math.min(input.rowCount(), new Aggregation(keys, List.of(measure)).estimatePartialRows(input));
        return serialValueCount >= MIN_VALUE_COUNT
                && serialValueCount
                        >= MIN_TASKS_PER_GROUP
                                * input.rowCount()
                                / input.locality().taskCount();
    }

    /** Appends a column that has the same values as {@code set} at the ranks of {@code percentiles}, and few others. */
    private static Subplan appendCoarseValues(
            Subplan input, List<Integer> keyColumns, ValueSet set, List<Measure> percentiles) {
        // Balances the counts, which each task sends for each bucket, with the values of the needed buckets.
        int bucketCount = (int) Math.min(
                MAX_BUCKET_COUNT, Math.sqrt(input.rowCount() / input.locality().taskCount()));
        int width = input.columns().size();
        List<Integer> groupColumns = new ArrayList<>(keyColumns);
        groupColumns.add(width);
        Supplier<Subplan> scans = input.context()
                .getSharedQueries()
                .storeRows(RangeBuckets.appendBuckets(
                        input, keyColumns, new SortKey(set.valueColumn, false, false), bucketCount));
        Subplan substitutes = planSubstitutes(scans.get(), groupColumns, set, percentiles)
                .withRowCount(bucketCount)
                .broadcastRows();
        Subplan joined = WindowTotalsPlanner.joinTotals(scans.get(), groupColumns, substitutes);
        ColumnReference value = joined.columns().get(set.valueColumn);
        List<Expression> outputs = new ArrayList<>(joined.columns().subList(0, width));
        outputs.add(new Expression.Coalesce(List.of(joined.columns().getLast(), value), value.type()));
        Subplan rows = joined.addProjection(outputs);
        double valueCount = bucketCount + Math.sqrt(input.rowCount());
        input.context()
                .updateEstimate(
                        rows.columns().getLast().index(),
                        _ -> ColumnEstimate.fromDistinctCount(valueCount, value.type()));
        return rows;
    }

    /** Returns the {@code groupColumns} and the least value of each bucket that has values, but no rank of {@code percentiles}. */
    private static Subplan planSubstitutes(
            Subplan rows, List<Integer> groupColumns, ValueSet set, List<Measure> percentiles) {
        List<Expression> value = List.of(rows.columns().get(set.valueColumn));
        Expression filter = set.filterColumn == AggregateCall.NO_FILTER
                ? Constant.TRUE
                : rows.columns().get(set.filterColumn);
        int leastColumn = groupColumns.size();
        int countColumn = leastColumn + 1;
        AggregateCall sum = new AggregateCall(
                AggregateFunction.SUM,
                List.of(countColumn),
                List.of(DataType.BIGINT),
                RangeWindowPlanner.getResultType(AggregateFunction.SUM, DataType.BIGINT));
        Subplan buckets = AggregatePlanner.aggregateRows(
                        rows,
                        new Aggregation(
                                List.copyOf(Lists.transform(groupColumns, rows.columns()::get)),
                                List.of(
                                        new Measure(
                                                AggregateFunction.MIN,
                                                value,
                                                false,
                                                filter,
                                                List.of(),
                                                value.getFirst().type()),
                                        new Measure(
                                                AggregateFunction.COUNT,
                                                value,
                                                false,
                                                filter,
                                                List.of(),
                                                DataType.BIGINT))))
                .addWindow(
                        IntStream.range(0, leastColumn - 1).boxed().toList(),
                        List.of(new SortKey(leastColumn - 1, false, false)),
                        List.of(
                                new WindowCall.Aggregated(sum, WindowFrame.DEFAULT),
                                new WindowCall.Aggregated(sum, RangeWindowPlanner.ALL_ROWS)));
        Expression count = buckets.columns().get(countColumn);
        Expression endRank = toDouble(buckets.columns().get(countColumn + 1));
        Expression startRank = resolveOperator("-", endRank, toDouble(count));
        Expression totalCount = toDouble(buckets.columns().getLast());
        List<Expression> conjuncts = new ArrayList<>(List.of(resolveOperator(">", count, createNumber(0))));
        for (Measure percentile : percentiles) {
            Expression rank =
                    resolveOperator("*", limitFraction(percentile.arguments().getLast()), totalCount);
            if (percentile.orderBy().getFirst().isDescending()) {
                rank = resolveOperator("-", totalCount, rank);
            }
            conjuncts.add(new Expression.Or(List.of(
                    resolveOperator(">", startRank, resolveOperator("+", rank, RANK_MARGIN)),
                    resolveOperator("<", endRank, resolveOperator("-", rank, RANK_MARGIN)))));
        }
        return buckets.addFilter(conjuncts).addProjection(buckets.columns().subList(0, countColumn));
    }

    /** An invalid fraction must fail in the percentile, and not by an overflow here. A NULL gives 0. */
    private static Expression limitFraction(Expression fraction) {
        Expression raised =
                FunctionRegistry.resolveFunction("greatest", List.of(fraction, new Constant(0.0, DataType.DOUBLE)));
        return FunctionRegistry.resolveFunction("least", List.of(raised, new Constant(1.0, DataType.DOUBLE)));
    }

    private static Expression toDouble(Expression count) {
        return new Expression.Cast(count, DataType.DOUBLE, true);
    }

    private static Measure replaceValue(Measure percentile, Expression value) {
        Measure.Ordering order = percentile.orderBy().getFirst();
        return new Measure(
                percentile.function(),
                List.of(value, percentile.arguments().getLast()),
                percentile.isDistinct(),
                percentile.filter(),
                List.of(new Measure.Ordering(value, order.isDescending(), order.isNullsFirst())),
                percentile.type());
    }
}
