package gangway.planner.physical;

import com.google.common.math.LongMath;
import gangway.plan.node.JoinType;
import gangway.plan.node.SortKey;
import gangway.planner.cost.Costs;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Supplier;

/**
 * Spares a large top-N the gather of every task's first rows. Each task stores those, and sends the sort keys of every s-th one. A sample
 * stands for s rows that do not sort after it, so no row after sample number n / s is among the first n. That holds for any distribution of
 * the rows, and fewer than s further rows of each task pass, apart from ties. See journal/shuffled-bytes.md.
 */
final class TopNBound {
    /** The gather must cost this many times as much as the bound, since the row count is an estimate. */
    private static final double MIN_COST_RATIO = 3;

    /** A plan with stored rows cannot be split, which a long query needs more than a small saving. */
    private static final double MIN_SAVED_WORK_FRACTION = 0.05;

    private TopNBound() {}

    /** Returns {@code candidates}, which are partitioned, possibly without rows that are not among the first {@code rowCount}. */
    static Subplan restrictIfCheaper(Subplan candidates, List<SortKey> keys, long rowCount) {
        SortOrder order = SortOrder.fromLeadingKeys(candidates, keys);
        if (order.keys().isEmpty()) {
            return candidates;
        }
        PlanContext context = candidates.context();
        int taskCount = candidates.locality().taskCount();
        double rowBytes = candidates.getRowBytes();
        double keyBytes = context.estimateRowBytes(order.selectColumns(candidates));
        // Minimizes the bytes of the samples and of the surplus rows.
        long interval = Math.max(1, Math.round(Math.sqrt(2 * candidates.rowCount() / taskCount * keyBytes / rowBytes)));
        double keptRowCount = (double) rowCount + (double) (taskCount * interval) / 2;
        double transferWork = context.estimateRemoteTransfer(candidates.rowCount() - keptRowCount, rowBytes);
        double addedWork = Costs.estimateExtraStages(3, 2 * taskCount)
                + 2 * Costs.estimateCopy(candidates.rowCount(), rowBytes)
                + Costs.estimateSort(candidates.rowCount(), 0);
        if (transferWork + Costs.weighWork(transferWork, 1) < MIN_COST_RATIO * addedWork
                || 2 * transferWork < MIN_SAVED_WORK_FRACTION * (context.sumFinishedWork() + candidates.work())) {
            return candidates;
        }
        Supplier<Subplan> scans = context.getSharedQueries().storeRows(candidates);
        long sampleCount = LongMath.divide(rowCount, interval, RoundingMode.CEILING);
        Subplan stored = scans.get();
        Subplan samples =
                stored.addProjection(order.selectColumns(stored)).sampleRows(order.renumberKeys(), interval, interval);
        Subplan bound = SortPlanner.planSort(samples.gatherRows(), order.renumberKeys(), sampleCount - 1, 1)
                .broadcastRows();
        // With too few samples there is no bound, and the anti join keeps every row.
        Subplan rows = scans.get();
        return rows.addFilteringJoin(
                JoinType.ANTI,
                bound,
                List.of(),
                order.createIsAfter(order.selectColumns(rows), bound.columns()),
                keptRowCount,
                Costs.estimateNestedLoop(rows.rowCount(), 1, 0));
    }
}
