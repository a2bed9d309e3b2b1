package gangway.planner.physical;

import com.google.common.math.LongMath;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNode.Limit;
import gangway.plan.node.PlanNode.Sort;
import gangway.plan.node.PlanNode.TopN;
import gangway.plan.node.SortKey;
import gangway.planner.cost.Costs;
import java.util.List;

/** Plans {@code ORDER BY}, {@code OFFSET} and {@code LIMIT}. Each task discards what it can before the gather. */
final class SortPlanner {
    /** A top-N holds its rows in memory, so a larger limit uses a sort, which can spill. */
    private static final int MAX_TOP_N_ROW_COUNT = 100_000;

    private SortPlanner() {}

    /** Sorts by {@code keys}, which may be empty, and keeps {@code rowCount} rows after the first {@code offset}. */
    static Subplan planSort(Subplan input, List<SortKey> keys, long offset, long rowCount) {
        return planSort(List.of(input), keys, offset, rowCount);
    }

    /** Like the other overload, for the concatenation of {@code inputs}. */
    static Subplan planSort(List<Subplan> inputs, List<SortKey> keys, long offset, long rowCount) {
        if (keys.isEmpty() && offset == 0 && rowCount == Limit.UNLIMITED) {
            return UnionPlanner.planUnion(inputs);
        }
        long neededRowCount = LongMath.saturatedAdd(offset, rowCount);
        Subplan plan = UnionPlanner.planUnion(inputs.stream()
                .map(input -> input.locality().isPartitioned() && neededRowCount != Limit.UNLIMITED
                        ? TopNBound.restrictIfCheaper(keepFirstRows(input, keys, neededRowCount), keys, neededRowCount)
                        : input)
                .map(Subplan::gatherRows)
                .toList());
        if (!keys.isEmpty() && neededRowCount > MAX_TOP_N_ROW_COUNT) {
            PlanNode sort = new Sort(plan.node(), keys, offset);
            return plan.addNode(
                    rowCount == Limit.UNLIMITED ? sort : new Limit(sort, 0, rowCount),
                    plan.columns(),
                    Math.min(plan.rowCount() - offset, (double) rowCount),
                    Costs.estimateSort(plan.rowCount(), plan.rowCount()));
        }
        plan = keepFirstRows(plan, keys, neededRowCount);
        return offset == 0
                ? plan
                : plan.addNode(new Limit(plan.node(), offset, rowCount), plan.columns(), plan.rowCount() - offset, 0);
    }

    private static Subplan keepFirstRows(Subplan input, List<SortKey> keys, long rowCount) {
        double keptRowCount =
                Math.min(input.rowCount(), (double) rowCount * input.locality().taskCount());
        boolean isSorted = !keys.isEmpty();
        if (isSorted && rowCount <= MAX_TOP_N_ROW_COUNT) {
            // Comparing a string with the threshold row costs about as much as hashing it.
            double textWork = input.context()
                    .estimateTextHashing(
                            List.of(input.columns().get(keys.getFirst().column())), input.rowCount());
            return input.addNode(
                    new TopN(input.node(), keys, (int) rowCount),
                    input.columns(),
                    keptRowCount,
                    textWork + Costs.estimateSort(input.rowCount(), keptRowCount));
        }
        PlanNode node = isSorted ? new Sort(input.node(), keys) : input.node();
        double work = isSorted ? Costs.estimateSort(input.rowCount(), input.rowCount()) : 0;
        return input.addNode(
                rowCount == Limit.UNLIMITED ? node : new Limit(node, 0, rowCount), input.columns(), keptRowCount, work);
    }
}
