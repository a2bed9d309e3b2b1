package gangway.planner.physical;

import static gangway.expression.function.FunctionRegistry.resolveOperator;
import static gangway.planner.physical.RangeBuckets.createNumber;

import com.google.common.collect.Lists;
import gangway.columnar.TypeKind;
import gangway.expression.AggregateFunction;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.WindowFunction;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.plan.node.WindowFrame;
import gangway.sql.algebra.Predicates;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Corrects the window calls that read a bounded number of neighboring rows, after they were computed within each of the
 * {@link RangeBuckets}. Only the first and last rows of a bucket are wrong. One task for each partition computes those again, among
 * the rows that they read.
 */
final class BucketEdges {
    /** Keeps sums of offsets far from an overflow. */
    private static final long MAX_OFFSET = 1 << 30;

    private final PlanContext context;
    private final List<Expression> operands;
    private final Map<Integer, WindowCall> callsByColumn = new LinkedHashMap<>();
    private long precedingCount;
    private long followingCount;

    /** {@code operands} has the expression of each column that the calls read. */
    BucketEdges(PlanContext context, List<Expression> operands) {
        this.context = context;
        this.operands = operands;
    }

    boolean isEmpty() {
        return callsByColumn.isEmpty();
    }

    /** Returns false if {@code call} may read any row of the partition. Otherwise it asks for the stored column of its results. */
    boolean tryAddCall(WindowCall call, IntSupplier resultColumn) {
        Long start = null;
        Long end = null;
        if (call instanceof WindowCall.Builtin builtin
                && (builtin.function() == WindowFunction.LAG || builtin.function() == WindowFunction.LEAD)) {
            List<Integer> arguments = builtin.argumentColumns();
            start = pinOffset(
                    arguments.size() > 1 ? operands.get(arguments.get(1)) : createNumber(1),
                    /* isPreceding= */ builtin.function() == WindowFunction.LAG);
            end = start;
        } else if (dependsOnlyOnFrame(call)
                && call.frame().mode() == WindowFrame.Mode.ROWS
                && (call.frame().exclusion() == WindowFrame.Exclusion.NO_OTHERS
                        || call.frame().exclusion() == WindowFrame.Exclusion.CURRENT_ROW)) {
            start = pinBound(call.frame().start());
            end = pinBound(call.frame().end());
        }
        if (start == null || end == null) {
            return false;
        }
        precedingCount = Math.max(precedingCount, -Math.min(start, end));
        followingCount = Math.max(followingCount, Math.max(start, end));
        callsByColumn.put(resultColumn.getAsInt(), call);
        return true;
    }

    /** Returns how many rows of the large partitions are computed again. */
    double estimateRowCount(int bucketCount) {
        return 2.0 * bucketCount * (double) (precedingCount + followingCount);
    }

    /**
     * Returns the stored rows with right results, in the tasks of their buckets.
     *
     * @param groupColumns the partition's keys and then the bucket, by which the stored rows are partitioned
     * @param rowNumberColumn each row's number in its bucket, from the same sort as the results
     * @param rowCountColumn the rows of its bucket
     */
    Subplan correctRows(
            Supplier<Subplan> scans,
            List<Integer> groupColumns,
            int rowNumberColumn,
            int rowCountColumn,
            int bucketCount) {
        Subplan stored = scans.get();
        List<ColumnReference> columns = stored.columns();
        List<Integer> partitionColumns = groupColumns.subList(0, groupColumns.size() - 1);
        double partitionCount =
                context.estimateGroups(Lists.transform(partitionColumns, columns::get), stored.rowCount());
        long reach = precedingCount + followingCount;
        Subplan edges = stored.addFilter(
                        List.of(createIsNearEnd(stored, rowNumberColumn, rowCountColumn, reach, reach)))
                .withRowCount(Math.min(
                        stored.rowCount(), estimateRowCount(bucketCount) + 2 * partitionCount * (double) reach))
                .addWindow(
                        partitionColumns,
                        List.of(
                                new SortKey(groupColumns.getLast(), false, false),
                                new SortKey(rowNumberColumn, false, false)),
                        List.copyOf(callsByColumn.values()));
        List<ColumnReference> outputs = new ArrayList<>(columns);
        int resultPosition = columns.size();
        for (int column : callsByColumn.keySet()) {
            outputs.set(column, edges.columns().get(resultPosition++));
        }
        Subplan corrected = edges.addFilter(List.of(
                        createIsNearEnd(edges, rowNumberColumn, rowCountColumn, precedingCount, followingCount)))
                .withRowCount(edges.rowCount() / 2)
                .addProjection(outputs)
                .repartitionRows(Lists.transform(groupColumns, columns::get));
        Subplan rows = scans.get();
        Subplan interior = rows.addFilter(List.of(new Expression.Not(
                        createIsNearEnd(rows, rowNumberColumn, rowCountColumn, precedingCount, followingCount))))
                .withRowCount(rows.rowCount());
        return UnionPlanner.planUnion(List.of(interior, corrected)).withRowCount(rows.rowCount());
    }

    /** Returns whether a row is among the first {@code firstCount} or the last {@code lastCount} of its bucket. */
    private static Expression createIsNearEnd(
            Subplan rows, int rowNumberColumn, int rowCountColumn, long firstCount, long lastCount) {
        Expression rowNumber = rows.columns().get(rowNumberColumn);
        Expression laterRowCount = resolveOperator("-", rows.columns().get(rowCountColumn), rowNumber);
        return new Expression.Or(List.of(
                resolveOperator("<=", rowNumber, createNumber(firstCount)),
                resolveOperator("<", laterRowCount, createNumber(lastCount))));
    }

    /** The rounding of an aggregate of floats also depends on the frame's position in the bucket. */
    private static boolean dependsOnlyOnFrame(WindowCall call) {
        return switch (call) {
            case WindowCall.Aggregated aggregated ->
                call.resultType().getRepresentation() != TypeKind.Representation.DOUBLE
                        || aggregated.call().function() == AggregateFunction.MIN
                        || aggregated.call().function() == AggregateFunction.MAX;
            case WindowCall.Builtin builtin ->
                switch (builtin.function()) {
                    case FIRST_VALUE, LAST_VALUE, NTH_VALUE -> true;
                    case FIRST_VALUE_IGNORE_NULLS, LAST_VALUE_IGNORE_NULLS, NTH_VALUE_IGNORE_NULLS -> true;
                    default -> false;
                };
        };
    }

    /** Returns the bound's distance from the current row, or null if it has none. */
    private @Nullable Long pinBound(WindowFrame.Bound bound) {
        if (bound.kind() == WindowFrame.BoundKind.CURRENT_ROW) {
            return 0L;
        }
        return bound.offset() == null
                ? null
                : pinOffset(bound.offset(), bound.kind() == WindowFrame.BoundKind.PRECEDING);
    }

    private @Nullable Long pinOffset(Expression offset, boolean isPreceding) {
        if (Predicates.isInvariant(offset)
                && context.pinValue(offset) instanceof Long count
                && count >= 0
                && count <= MAX_OFFSET) {
            return isPreceding ? -count : count;
        }
        return null;
    }
}
