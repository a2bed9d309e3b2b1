package gangway.planner.physical;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.plan.node.WindowCall;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.QueryNode;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Plans windows that aggregate whole partitions, if those are few and large. The rows are stored where they are, and joined
 * with their totals, so that only the totals cross the network and no task receives a large share of the rows.
 */
final class WindowTotalsPlanner {
    /** An exchange of fewer rows costs less than the additional stages. */
    private static final double MIN_ROW_COUNT = 100_000;

    private static final double MIN_ROWS_PER_BROADCAST_TOTAL = 6;

    private WindowTotalsPlanner() {}

    /**
     * Returns the columns of {@code rows}, which is a plan of {@code input}, followed by the results of {@code windows}; or
     * null if they need a window operator.
     */
    static @Nullable Subplan planIfCheaper(
            RelPlanner planner, QueryNode input, Subplan rows, List<WindowPlanner.BoundWindow> windows) {
        SharedQueryPlanner sharedQueries = rows.context().getSharedQueries();
        if (rows.rowCount() < MIN_ROW_COUNT
                || !windows.stream().allMatch(window -> isSuitable(window, rows))
                || !sharedQueries.findEnclosingRecursions(input).isEmpty()) {
            return null;
        }
        QueryNode stored = sharedQueries.sharePlan(input, rows.columns(), rows);
        Subplan plan = sharedQueries.planReference((QueryNode.SharedScan) stored, planner);
        for (WindowPlanner.BoundWindow window : windows) {
            Subplan scan = sharedQueries.planReference((QueryNode.SharedScan) stored, planner);
            plan = joinTotals(
                    plan,
                    window.partitionColumns(),
                    computeTotals(scan, window).forbidReplication().broadcastRows());
        }
        return plan;
    }

    private static boolean isSuitable(WindowPlanner.BoundWindow window, Subplan rows) {
        List<ColumnReference> keys = Lists.transform(window.partitionColumns(), rows.columns()::get);
        return new PlanNode.Window(rows.node(), window.partitionColumns(), window.orderBy(), window.calls())
                        .aggregatesWholePartitions()
                && !rows.locality().keepsGroupsTogether(keys)
                && rows.context().estimateGroups(keys, rows.rowCount())
                                * rows.locality().taskCount()
                                * MIN_ROWS_PER_BROADCAST_TOTAL
                        <= rows.rowCount();
    }

    private static Subplan computeTotals(Subplan rows, WindowPlanner.BoundWindow window) {
        List<Expression> columns = List.copyOf(rows.columns());
        List<Measure> measures = window.calls().stream()
                .map(call -> ((WindowCall.Aggregated) call).call())
                .map(call -> new Measure(
                        call.function(),
                        call.argumentColumns().stream().map(columns::get).toList(),
                        false,
                        call.filterColumn() == AggregateCall.NO_FILTER
                                ? Expression.Constant.TRUE
                                : columns.get(call.filterColumn()),
                        List.of(),
                        call.resultType()))
                .toList();
        return AggregatePlanner.aggregateRows(
                rows,
                new Aggregation(
                        window.partitionColumns().stream().map(columns::get).toList(), measures));
    }

    /** Appends the columns of {@code totals} that follow its keys. Each row has exactly one match. */
    static Subplan joinTotals(Subplan rows, List<Integer> keyColumns, Subplan totals) {
        int rowWidth = rows.columns().size();
        List<JoinKey> keys = IntStream.range(0, keyColumns.size())
                .mapToObj(index -> new JoinKey(keyColumns.get(index), index, true))
                .toList();
        List<Integer> outputColumns = IntStream.range(
                        0, rowWidth + totals.columns().size())
                .filter(column -> column < rowWidth || column >= rowWidth + keys.size())
                .boxed()
                .toList();
        return rows.addNode(
                new PlanNode.Join(JoinType.LEFT, rows.node(), totals.node(), keys, null, outputColumns),
                ImmutableList.copyOf(Iterables.concat(rows.columns(), Iterables.skip(totals.columns(), keys.size()))),
                rows.rowCount(),
                totals.work() + Costs.estimateHashJoin(rows.rowCount(), totals.rowCount(), totals.getRowBytes()));
    }
}
