package gangway.planner.physical;

import static gangway.expression.function.FunctionRegistry.resolveOperator;
import static gangway.planner.physical.RangeBuckets.createNumber;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.expression.function.SpecialForms;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.plan.node.WindowFrame.Bound;
import gangway.plan.node.WindowFrame.BoundKind;
import gangway.planner.cost.Costs;
import gangway.planner.physical.WindowPlanner.BoundWindow;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans a window with one very large partition on many tasks. {@link RangeBuckets} divides each partition, the window is computed in each
 * bucket, and the totals of the earlier buckets or the {@link BucketEdges} then correct its results. See journal/parallel-windows.md.
 */
final class RangeWindowPlanner {
    /** A smaller partition takes one core under 250 ms, which does not justify more work on a busy cluster. */
    private static final double MIN_ROW_COUNT = 1_000_000;

    /** One task sorts fewer rows for each of its cores in less time than the further stages take. */
    private static final double MIN_ROWS_PER_CORE = 200_000;

    /** The plan does about twice the work, so the largest partition must have the rows of this many tasks. */
    private static final double MIN_TASKS_PER_PARTITION = 6;

    /** Buckets reach their tasks by a hash, so each task needs several for an even load. */
    private static final int BUCKETS_PER_TASK = 8;

    private static final int EXTRA_STAGE_COUNT = 7;
    private static final int EXTRA_WIDE_STAGE_COUNT = 5;
    private static final int MAX_BUCKET_COUNT = 4096;
    private static final double MIN_KEY_VALUE_COUNT = 16;

    /** One task computes the rows near the ends of a partition's buckets again. */
    private static final double MAX_EDGE_FRACTION = 0.1;

    private static final Bound START = new Bound(BoundKind.UNBOUNDED_PRECEDING, null);
    private static final WindowFrame EARLIER_ROWS = createFrame(new Bound(BoundKind.PRECEDING, createNumber(1)));
    static final WindowFrame ALL_ROWS = createFrame(new Bound(BoundKind.UNBOUNDED_FOLLOWING, null));
    private static final Total ROW_COUNT =
            new Total(AggregateFunction.COUNT, List.of(), AggregateCall.NO_FILTER, AggregateFunction.SUM);

    /** An aggregate of each bucket, over columns of the stored rows, and the function that combines those of several buckets. */
    private record Total(
            AggregateFunction function, List<Integer> argumentColumns, int filterColumn, AggregateFunction combiner) {}

    /** A total, combined over the buckets in {@code frame}. */
    private record Carry(Total total, WindowFrame frame) {}

    private final BoundWindow window;
    private final List<Expression> operands;
    private final PlanContext context;

    /** The types of the stored rows: the input, the bucket, and the results of {@link #bucketCalls}. */
    private final List<DataType> storedTypes;

    private final List<WindowCall> bucketCalls = new ArrayList<>();
    private final List<Carry> carries = new ArrayList<>();
    private final BucketEdges edges;

    private RangeWindowPlanner(Subplan input, BoundWindow window, List<Expression> operands) {
        this.window = window;
        this.operands = operands;
        context = input.context();
        edges = new BucketEdges(context, operands);
        storedTypes = new ArrayList<>(Lists.transform(input.columns(), Expression::type));
        storedTypes.add(DataType.BIGINT);
    }

    /**
     * Returns the columns of {@code input} followed by the results of {@code window}, or null if one task for each partition is better.
     *
     * @param operands the expression of each column that {@code window} reads
     */
    static @Nullable Subplan planIfFaster(Subplan input, BoundWindow window, List<Expression> operands) {
        if (window.orderBy().isEmpty()) {
            return null;
        }
        PlanContext context = input.context();
        List<ColumnReference> keys = Lists.transform(window.partitionColumns(), input.columns()::get);
        ColumnReference sortKey =
                input.columns().get(window.orderBy().getFirst().column());
        double largestShare = RangeBuckets.estimateLargestShare(input, keys);
        int taskCount = Math.max(input.locality().taskCount(), input.estimateShuffleWidth());
        double largestRowCount = largestShare * input.rowCount();
        if (input.locality().keepsGroupsTogether(keys)
                || Costs.estimateSort(largestRowCount, largestRowCount)
                        < Costs.estimateExtraStages(EXTRA_STAGE_COUNT, EXTRA_WIDE_STAGE_COUNT * taskCount)
                || largestShare * taskCount < MIN_TASKS_PER_PARTITION
                || largestRowCount < Math.max(MIN_ROW_COUNT, MIN_ROWS_PER_CORE * context.getCoreCount())
                || !RangeBuckets.isSupported(sortKey.type())
                || context.estimateValues(sortKey).distinctCount() < MIN_KEY_VALUE_COUNT) {
            return null;
        }
        RangeWindowPlanner planner = new RangeWindowPlanner(input, window, operands);
        List<Expression> results = new ArrayList<>();
        for (WindowCall call : window.calls()) {
            Expression result = planner.deriveResult(call);
            if (result == null) {
                return null;
            }
            results.add(castValue(result, call.resultType()));
        }
        int bucketCount = Math.min(MAX_BUCKET_COUNT, BUCKETS_PER_TASK * taskCount);
        return planner.edges.estimateRowCount(bucketCount) > MAX_EDGE_FRACTION * largestRowCount
                ? null
                : planner.planStages(input, results, bucketCount);
    }

    /** {@code results} refer to the stored columns by their positions, and to carry i by the index -1 - i. */
    private Subplan planStages(Subplan input, List<Expression> results, int bucketCount) {
        int inputWidth = input.columns().size();
        List<Integer> groupColumns = new ArrayList<>(window.partitionColumns());
        groupColumns.add(inputWidth);
        int rowNumberColumn = -1;
        int rowCountColumn = -1;
        if (!edges.isEmpty()) {
            rowNumberColumn = addPosition(WindowFunction.ROW_NUMBER).index();
            rowCountColumn = addBucketCall(new WindowCall.Aggregated(RangeBuckets.COUNT_ROWS, ALL_ROWS))
                    .index();
        }
        Subplan buckets = RangeBuckets.appendBuckets(
                input, window.partitionColumns(), window.orderBy().getFirst(), bucketCount);
        buckets = buckets.repartitionRows(Lists.transform(groupColumns, buckets.columns()::get));
        Supplier<Subplan> scans = context.getSharedQueries()
                .storeRows(
                        bucketCalls.isEmpty()
                                ? buckets
                                : buckets.addWindow(groupColumns, window.orderBy(), bucketCalls));
        Subplan rows = edges.isEmpty()
                ? scans.get()
                : edges.correctRows(scans, groupColumns, rowNumberColumn, rowCountColumn, bucketCount);
        Subplan joined = carries.isEmpty() ? rows : joinCarries(rows, scans.get(), groupColumns);
        List<Expression> outputs = new ArrayList<>(joined.columns().subList(0, inputWidth));
        for (Expression result : results) {
            outputs.add(Predicates.substituteColumns(
                    result, index -> joined.columns().get(index < 0 ? storedTypes.size() - 1 - index : index)));
        }
        return joined.addProjection(outputs);
    }

    private Subplan joinCarries(Subplan rows, Subplan storedRows, List<Integer> groupColumns) {
        Subplan carried = planCarries(storedRows, groupColumns);
        return WindowTotalsPlanner.joinTotals(
                rows, groupColumns, carried.repartitionRows(carried.columns().subList(0, groupColumns.size())));
    }

    /** Returns a row for each bucket of each partition: its {@code groupColumns}, and the carries. */
    private Subplan planCarries(Subplan rows, List<Integer> groupColumns) {
        List<Total> totals = carries.stream().map(Carry::total).distinct().toList();
        List<Measure> measures = new ArrayList<>();
        for (Total total : totals) {
            measures.add(new Measure(
                    total.function,
                    List.copyOf(Lists.transform(total.argumentColumns, rows.columns()::get)),
                    false,
                    total.filterColumn == AggregateCall.NO_FILTER
                            ? Constant.TRUE
                            : rows.columns().get(total.filterColumn),
                    List.of(),
                    getType(total)));
        }
        Subplan sums = AggregatePlanner.aggregateRows(
                rows, new Aggregation(List.copyOf(Lists.transform(groupColumns, rows.columns()::get)), measures));
        List<WindowCall> calls = new ArrayList<>();
        for (Carry carry : carries) {
            AggregateCall call = new AggregateCall(
                    carry.total.combiner,
                    List.of(groupColumns.size() + totals.indexOf(carry.total)),
                    List.of(getType(carry.total)),
                    getResultType(carry.total.combiner, getType(carry.total)));
            calls.add(new WindowCall.Aggregated(call, carry.frame));
        }
        int bucketColumn = groupColumns.size() - 1;
        Subplan combined = sums.addWindow(
                IntStream.range(0, bucketColumn).boxed().toList(),
                List.of(new SortKey(bucketColumn, false, false)),
                calls);
        List<Expression> outputs = new ArrayList<>(combined.columns().subList(0, groupColumns.size()));
        for (int index = 0; index < carries.size(); index++) {
            outputs.add(castValue(
                    combined.columns().get(sums.columns().size() + index), getType(carries.get(index).total)));
        }
        return combined.addProjection(outputs);
    }

    /** Returns null if the result does not follow from results within the bucket, carries and edges. */
    private @Nullable Expression deriveResult(WindowCall call) {
        if (edges.tryAddCall(call, () -> addBucketCall(call).index())) {
            return addBucketCall(call);
        }
        if (call instanceof WindowCall.Aggregated aggregated) {
            return deriveAggregate(aggregated.call(), call.frame());
        }
        WindowCall.Builtin builtin = (WindowCall.Builtin) call;
        return switch (builtin.function()) {
            case ROW_NUMBER, RANK -> derivePosition(builtin.function());
            case DENSE_RANK -> {
                ColumnReference rank = addBucketCall(call);
                yield addEarlier(
                        rank,
                        new Total(
                                AggregateFunction.MAX,
                                List.of(rank.index()),
                                AggregateCall.NO_FILTER,
                                AggregateFunction.SUM));
            }
            case PERCENT_RANK ->
                divideCounts(
                        resolveOperator("-", derivePosition(WindowFunction.RANK), createNumber(1)),
                        raiseToOne(resolveOperator("-", addCarry(ROW_COUNT, ALL_ROWS), createNumber(1))));
            case CUME_DIST ->
                divideCounts(
                        addEarlier(
                                addBucketCall(new WindowCall.Aggregated(RangeBuckets.COUNT_ROWS, WindowFrame.DEFAULT)),
                                ROW_COUNT),
                        addCarry(ROW_COUNT, ALL_ROWS));
            case NTILE -> deriveTile(operands.get(builtin.argumentColumns().getFirst()));
            case LAG,
                    LEAD,
                    FIRST_VALUE,
                    LAST_VALUE,
                    NTH_VALUE,
                    LAG_IGNORE_NULLS,
                    LEAD_IGNORE_NULLS,
                    FIRST_VALUE_IGNORE_NULLS,
                    LAST_VALUE_IGNORE_NULLS,
                    NTH_VALUE_IGNORE_NULLS -> null;
        };
    }

    private Expression derivePosition(WindowFunction function) {
        return addEarlier(addPosition(function), ROW_COUNT);
    }

    private ColumnReference addPosition(WindowFunction function) {
        return addBucketCall(new WindowCall.Builtin(function, List.of(), WindowFrame.DEFAULT, DataType.BIGINT));
    }

    /** The first {@code rowCount % tileCount} tiles have one more row than the others. */
    private @Nullable Expression deriveTile(Expression argument) {
        if (!Predicates.isInvariant(argument)
                || !(context.pinValue(argument) instanceof Long tileCount)
                || tileCount <= 0) {
            return null;
        }
        Expression index = resolveOperator("-", derivePosition(WindowFunction.ROW_NUMBER), createNumber(1));
        Expression rowCount = addCarry(ROW_COUNT, ALL_ROWS);
        Expression smallSize = resolveOperator("/", rowCount, createNumber(tileCount));
        Expression largeSize = resolveOperator("+", smallSize, createNumber(1));
        Expression largeCount = resolveOperator("%", rowCount, createNumber(tileCount));
        Expression tileIndex = new Case(
                List.of(new Case.Branch(
                        resolveOperator("<", index, resolveOperator("*", largeCount, largeSize)),
                        resolveOperator("/", index, largeSize))),
                resolveOperator("/", resolveOperator("-", index, largeCount), raiseToOne(smallSize)),
                DataType.BIGINT);
        return resolveOperator("+", tileIndex, createNumber(1));
    }

    /** A sum of floats is excluded, because its rounding would depend on the buckets. */
    private @Nullable Expression deriveAggregate(AggregateCall call, WindowFrame frame) {
        if (call.function() == AggregateFunction.AVG && call.resultType().kind() == TypeKind.NUMERIC) {
            return deriveAverage(call, frame);
        }
        boolean isExact = switch (call.function()) {
            case COUNT -> true;
            case SUM ->
                EnumSet.of(TypeKind.BIGINT, TypeKind.NUMERIC)
                        .contains(call.resultType().kind());
            case MIN, MAX -> call.resultType().areEqualValuesIdentical() && RangeBuckets.isSupported(call.resultType());
            default -> false;
        };
        if (!isExact || !frame.start().equals(START) || frame.exclusion() != WindowFrame.Exclusion.NO_OTHERS) {
            return null;
        }
        Total total = new Total(
                call.function(),
                call.argumentColumns(),
                call.filterColumn(),
                call.function() == AggregateFunction.COUNT ? AggregateFunction.SUM : call.function());
        return switch (frame.end().kind()) {
            case UNBOUNDED_FOLLOWING -> addCarry(total, ALL_ROWS);
            case CURRENT_ROW -> addEarlier(addBucketCall(new WindowCall.Aggregated(call, frame)), total);
            default -> null;
        };
    }

    /** The sum is NULL wherever the count is 0. */
    private @Nullable Expression deriveAverage(AggregateCall average, WindowFrame frame) {
        DataType sumType =
                getResultType(AggregateFunction.SUM, average.argumentTypes().getFirst());
        Expression sum = deriveAggregate(replaceFunction(average, AggregateFunction.SUM, sumType), frame);
        Expression count = deriveAggregate(replaceFunction(average, AggregateFunction.COUNT, DataType.BIGINT), frame);
        return sum == null || count == null
                ? null
                : resolveOperator(
                        "/", castValue(sum, DataType.NUMERIC), castValue(raiseToOne(count), DataType.NUMERIC));
    }

    private static AggregateCall replaceFunction(AggregateCall call, AggregateFunction function, DataType resultType) {
        return new AggregateCall(
                function,
                call.argumentColumns(),
                call.argumentTypes(),
                false,
                call.filterColumn(),
                List.of(),
                resultType);
    }

    /** Combines {@code value}, a result within the bucket, with {@code total} of the earlier buckets. Either may be NULL. */
    private Expression addEarlier(Expression value, Total total) {
        Expression earlier = addCarry(total, EARLIER_ROWS);
        if (total.combiner != AggregateFunction.SUM) {
            return FunctionRegistry.resolveFunction(
                    total.combiner == AggregateFunction.MIN ? "least" : "greatest", List.of(earlier, value));
        }
        return total.function == AggregateFunction.SUM
                ? SpecialForms.createCoalesce(List.of(resolveOperator("+", earlier, value), earlier, value))
                : resolveOperator("+", SpecialForms.createCoalesce(List.of(earlier, createNumber(0))), value);
    }

    private ColumnReference addBucketCall(WindowCall call) {
        if (!bucketCalls.contains(call)) {
            bucketCalls.add(call);
            storedTypes.add(call.resultType());
        }
        return new ColumnReference(
                storedTypes.size() - bucketCalls.size() + bucketCalls.indexOf(call), call.resultType());
    }

    private ColumnReference addCarry(Total total, WindowFrame frame) {
        Carry carry = new Carry(total, frame);
        if (!carries.contains(carry)) {
            carries.add(carry);
        }
        return new ColumnReference(-1 - carries.indexOf(carry), getType(total));
    }

    private DataType getType(Total total) {
        return total.function == AggregateFunction.COUNT
                ? DataType.BIGINT
                : getResultType(total.function, storedTypes.get(total.argumentColumns.getFirst()));
    }

    static DataType getResultType(AggregateFunction function, DataType argumentType) {
        return function == AggregateFunction.SUM
                ? FunctionRegistry.resolveAggregate("sum", List.of(new ColumnReference(0, argumentType)))
                        .type()
                : argumentType;
    }

    private static Expression divideCounts(Expression dividend, Expression divisor) {
        return resolveOperator("/", castValue(dividend, DataType.DOUBLE), castValue(divisor, DataType.DOUBLE));
    }

    private static Expression raiseToOne(Expression count) {
        return FunctionRegistry.resolveFunction("greatest", List.of(count, createNumber(1)));
    }

    private static Expression castValue(Expression value, DataType type) {
        return value.type().equals(type) ? value : new Expression.Cast(value, type, true);
    }

    private static WindowFrame createFrame(Bound end) {
        return new WindowFrame(WindowFrame.Mode.ROWS, START, end, WindowFrame.Exclusion.NO_OTHERS);
    }
}
