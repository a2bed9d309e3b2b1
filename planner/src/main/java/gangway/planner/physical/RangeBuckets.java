package gangway.planner.physical;

import static gangway.expression.function.FunctionRegistry.resolveOperator;

import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.JoinInequality;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.planner.cost.Costs;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Divides the large partitions of some rows into buckets of similar size, which follow each other in the order of one key. A sample
 * decides which partitions are large, and gives the bounds.
 */
final class RangeBuckets {
    static final AggregateCall COUNT_ROWS =
            new AggregateCall(AggregateFunction.COUNT, List.of(), List.of(), DataType.BIGINT);

    private static final int SAMPLES_PER_BUCKET = 32;

    private RangeBuckets() {}

    /** Returns whether the engine can search the bounds of such values by an index. */
    static boolean isSupported(DataType type) {
        return switch (type.getRepresentation()) {
            case LONG, DOUBLE -> true;
            case NUMERIC -> type.hasFixedScale();
            case TEXT, OBJECT -> false;
        };
    }

    /** Appends a bigint to the rows of {@code input}, which is partitioned. Within each partition it ascends in the order of {@code key}, and peers share it. All partitions together have at most {@code bucketCount} more buckets than one for their values and one for their NULLs. */
    static Subplan appendBuckets(Subplan input, List<Integer> partitionColumns, SortKey key, int bucketCount) {
        Supplier<Subplan> scans = input.context().getSharedQueries().storeRows(input);
        Subplan ranges = planRanges(scans.get(), partitionColumns, key.column(), bucketCount)
                .broadcastRows();
        Subplan rows = scans.get();
        ColumnReference value = rows.columns().get(key.column());
        Expression isInRange = new Expression.And(List.of(
                new JoinInequality(
                                value,
                                ComparisonOperator.GREATER_OR_EQUAL,
                                ranges.columns().get(partitionColumns.size()),
                                false)
                        .toConjunct(),
                new JoinInequality(
                                value, ComparisonOperator.LESS, ranges.columns().get(partitionColumns.size() + 1), true)
                        .toConjunct()));
        List<ColumnReference> layout = new ArrayList<>(rows.columns());
        layout.addAll(ranges.columns());
        List<ColumnReference> columns = new ArrayList<>(rows.columns());
        columns.add(layout.getLast());
        Subplan joined = rows.addNode(
                new PlanNode.Join(
                        JoinType.LEFT,
                        rows.node(),
                        ranges.node(),
                        IntStream.range(0, partitionColumns.size())
                                .mapToObj(index -> new JoinKey(partitionColumns.get(index), index, true))
                                .toList(),
                        Subplan.toPositional(isInRange, layout),
                        columns.stream().map(layout::indexOf).toList()),
                columns,
                rows.rowCount(),
                Costs.estimateNestedLoop(rows.rowCount(), Math.log(bucketCount), 0));

        // The ranges have numbers from 1, and a value below the least sample is in none.
        Expression number = new Expression.Coalesce(List.of(layout.getLast(), createNumber(0)), DataType.BIGINT);
        Expression bucket = new Case(
                List.of(new Case.Branch(
                        new Expression.IsNull(value),
                        createNumber(key.isNullsFirst() ? -bucketCount - 1 : bucketCount + 1))),
                key.isDescending() ? FunctionRegistry.resolvePrefixOperator("-", number) : number,
                DataType.BIGINT);
        List<Expression> outputs = new ArrayList<>(rows.columns());
        outputs.add(bucket);
        return joined.addProjection(outputs);
    }

    /**
     * Returns adjacent ranges of each large partition in one task: the partition's keys, the inclusive start, the exclusive end, which
     * is NULL for the last, and the number. Equal starts give empty ranges.
     */
    private static Subplan planRanges(Subplan rows, List<Integer> partitionColumns, int keyColumn, int bucketCount) {
        List<ColumnReference> sampled = new ArrayList<>(Lists.transform(partitionColumns, rows.columns()::get));
        ColumnReference value = rows.columns().get(keyColumn);
        sampled.add(value);
        int width = sampled.size();
        List<Integer> keyPositions = IntStream.range(0, width - 1).boxed().toList();
        List<SortKey> ascending = List.of(new SortKey(width - 1, false, false));
        WindowCall rowNumber = createCall(WindowFunction.ROW_NUMBER, List.of(), DataType.BIGINT);
        long interval = Math.max(1, (long) (rows.rowCount() / bucketCount / SAMPLES_PER_BUCKET));
        Subplan samples = rows.addProjection(sampled)
                .addFilter(List.of(new Expression.Not(new Expression.IsNull(value))))
                .sampleRows(List.of(), interval, 1)
                .gatherRows()
                .addWindow(List.of(), List.of(), List.of(new WindowCall.Aggregated(COUNT_ROWS, WindowFrame.DEFAULT)))
                .addWindow(keyPositions, ascending, List.of(rowNumber));
        Expression samplesPerBucket = resolveOperator(
                "+", resolveOperator("/", samples.columns().get(width), createNumber(bucketCount)), createNumber(1));
        return samples.addFilter(List.of(resolveOperator(
                        "=", resolveOperator("%", samples.columns().getLast(), samplesPerBucket), createNumber(0))))
                .withRowCount(bucketCount)
                .addProjection(samples.columns().subList(0, width))
                .addWindow(
                        keyPositions,
                        ascending,
                        List.of(createCall(WindowFunction.LEAD, List.of(width - 1), value.type()), rowNumber));
    }

    /** Returns the share of the rows of {@code input} that its largest partition by {@code keys} has. */
    static double estimateLargestShare(Subplan input, List<? extends Expression> keys) {
        double largestShare = 1;
        for (Expression key : keys) {
            largestShare *= input.context().estimateValues(key).estimateLargestShare(true);
        }
        return largestShare;
    }

    private static WindowCall createCall(WindowFunction function, List<Integer> arguments, DataType type) {
        return new WindowCall.Builtin(function, arguments, WindowFrame.DEFAULT, type);
    }

    static Constant createNumber(long value) {
        return new Constant(value, DataType.BIGINT);
    }
}
