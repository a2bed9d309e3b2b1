package gangway.planner.physical;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.DataType;
import gangway.expression.ComparisonOperator;
import gangway.expression.Expression;
import gangway.expression.Expression.ColumnReference;
import gangway.expression.Expression.Comparison;
import gangway.expression.Expression.Constant;
import gangway.expression.WindowFunction;
import gangway.plan.node.PlanNode;
import gangway.plan.node.SortKey;
import gangway.plan.node.WindowCall;
import gangway.planner.cost.Cardinality;
import gangway.planner.cost.Costs;
import gangway.sql.algebra.Predicates;
import gangway.sql.algebra.QueryNode;
import gangway.sql.algebra.QueryNode.Window;
import gangway.sql.algebra.QueryNodes;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Plans a window together with those directly below it. */
final class WindowPlanner {
    /** Each exchange copies the results of all earlier windows, so beyond this many one task does less work than all. */
    private static final int MAX_EXCHANGE_COUNT = 6;

    private static final double MAX_GATHERED_ROW_COUNT = 1e6;

    /** If a task has more partitions for each row, a rank limit costs more than the rows that it drops. */
    private static final double MAX_LIMITED_PARTITION_FRACTION = 0.4;

    private WindowPlanner() {}

    /** A window whose column indexes are positions in the input of the lowest one. */
    record BoundWindow(List<Integer> partitionColumns, List<SortKey> orderBy, List<WindowCall> calls) {}

    /** Returns a plan of at least {@code fields} of {@code top}. It may omit rows that fail one of {@code conjuncts}. */
    static PlannedRel planWindows(RelPlanner planner, Window top, BitSet fields, List<Expression> conjuncts) {
        List<Window> windows = new ArrayList<>(List.of(top));
        BitSet usedIds = QueryNodes.getUsedIds(top);
        while (windows.getFirst().input() instanceof Window window
                && !usedIds.intersects(QueryNodes.getColumnIds(QueryNodes.getDefinedColumns(window)))) {
            windows.addFirst(window);
            usedIds.or(QueryNodes.getUsedIds(window));
        }
        QueryNode input = windows.getFirst().input();
        List<ColumnReference> retained = QueryNodes.getOutputColumns(input).stream()
                .filter(column -> fields.get(column.index()))
                .distinct()
                .toList();
        OperandList operands = new OperandList(retained);
        List<BoundWindow> boundWindows =
                windows.stream().map(window -> bindWindow(window, operands)).toList();
        List<ColumnReference> results = windows.stream()
                .flatMap(window -> QueryNodes.getDefinedColumns(window).stream())
                .toList();

        Subplan plan = planner.planExpressions(input, operands.getExpressions());
        Subplan joined = WindowTotalsPlanner.planIfCheaper(planner, input, plan, boundWindows);
        if (joined != null) {
            return PlannedRel.of(joined, retained, results);
        }
        if (windows.size() == 1) {
            plan = addRankLimit(plan, boundWindows.getFirst(), results, conjuncts);
        }
        if (boundWindows.stream().map(BoundWindow::partitionColumns).distinct().count() > MAX_EXCHANGE_COUNT
                && plan.rowCount() <= MAX_GATHERED_ROW_COUNT) {
            plan = plan.gatherRows();
        }
        for (BoundWindow window : boundWindows) {
            Subplan parallel = RangeWindowPlanner.planIfFaster(plan, window, operands.getExpressions());
            plan = parallel != null ? parallel : plan.addWindow(window.partitionColumns, window.orderBy, window.calls);
        }
        return PlannedRel.of(plan, retained, results);
    }

    private static BoundWindow bindWindow(Window window, OperandList operands) {
        return new BoundWindow(
                operands.addOperands(window.partitionBy().stream().distinct().toList()),
                operands.addSortKeys(window.orderBy()),
                window.functions().stream()
                        .map(call -> operands.addWindowCall(call.value()))
                        .toList());
    }

    /** Drops rows before the exchange and the sort if a conjunct limits a rank, and no call depends on later rows. */
    private static Subplan addRankLimit(
            Subplan input, BoundWindow window, List<ColumnReference> results, List<Expression> conjuncts) {
        SortKey key = Iterables.find(
                window.orderBy, candidate -> !window.partitionColumns.contains(candidate.column()), null);
        if (key == null || !window.calls.stream().allMatch(WindowPlanner::isRank)) {
            return input;
        }
        for (int index = 0; index < results.size(); index++) {
            for (Expression conjunct : conjuncts) {
                Expression limit = findLimit(conjunct, results.get(index));
                if (limit != null) {
                    boolean isDense =
                            ((WindowCall.Builtin) window.calls.get(index)).function() == WindowFunction.DENSE_RANK;
                    return addNode(
                            input, new PlanNode.RankLimit(input.node(), window.partitionColumns, key, isDense, limit));
                }
            }
        }
        return input;
    }

    private static Subplan addNode(Subplan input, PlanNode.RankLimit node) {
        PlanContext context = input.context();
        List<ColumnReference> keys = Lists.transform(node.partitionColumns(), input.columns()::get);
        double partitionCount = context.estimateGroups(keys, input.rowCount());
        double tieCount = input.rowCount()
                / partitionCount
                / context.estimateValues(input.columns().get(node.key().column()))
                        .distinctCount();
        double keptRowCount = context.foldConstants(node.limit()) instanceof Constant(Long limit, DataType _)
                ? partitionCount
                        * (limit + tieCount)
                        * (input.locality().keepsGroupsTogether(keys)
                                        || !input.locality()
                                                .selectSpreadKey(keys)
                                                .isEmpty()
                                ? 1
                                : input.locality().taskCount())
                : input.rowCount();
        // The estimate for several or computed keys is only an upper bound.
        if (keys.size() == 1
                && context.estimateValues(keys.getFirst()).hasStatistics()
                && !Costs.isHotKey(
                        context.estimateValues(keys.getFirst()).estimateLargestShare(true),
                        input.locality().taskCount())
                && (input.locality().keepsGroupsTogether(keys)
                                ? partitionCount
                                : Cardinality.estimatePartialGroups(
                                        partitionCount,
                                        input.rowCount(),
                                        input.locality().taskCount()))
                        > MAX_LIMITED_PARTITION_FRACTION * input.rowCount()) {
            return input;
        }
        return input.forbidReplication()
                .addNode(
                        node,
                        input.columns(),
                        Math.min(input.rowCount(), keptRowCount),
                        Costs.estimateAggregation(input.rowCount(), partitionCount, 2));
    }

    private static boolean isRank(WindowCall call) {
        return call instanceof WindowCall.Builtin builtin
                && EnumSet.of(WindowFunction.ROW_NUMBER, WindowFunction.RANK, WindowFunction.DENSE_RANK)
                        .contains(builtin.function());
    }

    /** Returns an expression that is NULL or at least {@code rank} wherever {@code condition} holds, or null. */
    private static @Nullable Expression findLimit(Expression condition, Expression rank) {
        if (condition instanceof Expression.Or(List<Expression> operands) && operands.size() == 2) {
            Expression limit = findLimit(operands.getLast(), rank);
            return limit != null && operands.getFirst().equals(new Expression.IsNull(limit)) ? limit : null;
        }
        if (!(condition instanceof Comparison(ComparisonOperator operator, Expression left, Expression right))) {
            return null;
        }
        if (right.equals(rank) && !left.equals(rank)) {
            return findLimit(new Comparison(operator.swapOperands(), right, left), rank);
        }
        boolean isUpperBound = operator == ComparisonOperator.EQUAL
                || operator == ComparisonOperator.LESS
                || operator == ComparisonOperator.LESS_OR_EQUAL;
        return isUpperBound && left.equals(rank) && Predicates.isInvariant(right) ? right : null;
    }
}
