package gangway.planner.physical;

import gangway.columnar.DataType;
import gangway.expression.AggregateFunction;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.Case;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Constant;
import gangway.expression.WindowFunction;
import gangway.expression.function.FunctionRegistry;
import gangway.plan.node.JoinInequality;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.AggregateComputation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Divides rows into buckets of similar size, which follow each other in the order of one key. Their bounds come from a sample. */
final class RangeBuckets {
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

    /** Appends a bigint to the rows of {@code input}, which is partitioned. It ascends in the order of {@code key}, and peers share it. */
    static Subplan appendBuckets(Subplan input, SortKey key, int bucketCount) {
        Supplier<Subplan> scans = input.context().getSharedQueries().storeRows(input);
        Subplan ranges = planRanges(scans.get(), key.column(), bucketCount).broadcastRows();
        Subplan rows = scans.get();
        ColumnReference value = rows.columns().get(key.column());
        Expression isInRange = new Expression.And(List.of(
                new JoinInequality(
                                value,
                                ComparisonOperator.GREATER_OR_EQUAL,
                                ranges.columns().get(0),
                                false)
                        .toConjunct(),
                new JoinInequality(
                                value, ComparisonOperator.LESS, ranges.columns().get(1), true)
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
                        List.of(),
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

    /** Returns adjacent ranges in one task: the inclusive start, the exclusive end, which is NULL for the last, and the number. */
    private static Subplan planRanges(Subplan rows, int keyColumn, int bucketCount) {
        ColumnReference value = rows.columns().get(keyColumn);
        long interval = Math.max(1, (long) (rows.rowCount() / bucketCount / SAMPLES_PER_BUCKET));
        List<SortKey> ascending = List.of(new SortKey(0, false, false));
        Subplan samples = rows.addProjection(List.of(value))
                .addFilter(List.of(new Expression.Not(new Expression.IsNull(value))))
                .sampleRows(List.of(), interval, 1)
                .gatherRows()
                .addProjection(List.of(value, new Constant((long) bucketCount, DataType.INTEGER)))
                .addWindow(
                        List.of(), ascending, List.of(createCall(WindowFunction.NTILE, List.of(1), DataType.INTEGER)));
        Measure start = Measure.fromCall(AggregateComputation.of(AggregateFunction.MIN, value.type(), value));
        Subplan tiles = new Aggregation(List.of(samples.columns().getLast()), List.of(start))
                .addStep(samples, PlanNode.Aggregate.Step.SINGLE, bucketCount);
        // Tiles with equal starts give empty ranges.
        return tiles.addProjection(List.of(tiles.columns().getLast()))
                .addWindow(
                        List.of(),
                        ascending,
                        List.of(
                                createCall(WindowFunction.LEAD, List.of(0), value.type()),
                                createCall(WindowFunction.ROW_NUMBER, List.of(), DataType.BIGINT)));
    }

    private static WindowCall createCall(WindowFunction function, List<Integer> arguments, DataType type) {
        return new WindowCall.Builtin(function, arguments, WindowFrame.DEFAULT, type);
    }

    static Constant createNumber(long value) {
        return new Constant(value, DataType.BIGINT);
    }
}
