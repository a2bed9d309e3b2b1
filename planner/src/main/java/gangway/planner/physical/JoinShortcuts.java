package gangway.planner.physical;

import com.google.common.collect.Lists;
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import gangway.planner.cost.Costs;

/** The part of a join's estimated cost that the engine avoids, for inputs of certain forms. */
final class JoinShortcuts {
    /** A table of up to this size fits in the cache of a worker with little memory. */
    private static final double MAX_CACHED_BYTES = 2 << 20;

    private static final double MIN_UNIQUE_FRACTION = 0.9;

    private JoinShortcuts() {}

    static double estimateSavedCost(JoinTree probe, JoinTree build, JoinCondition condition, JoinStrategy strategy) {
        int taskCount = strategy.locality().taskCount();
        double taskWork = 0;
        if (build.operator() instanceof JoinTree.Input(Subplan plan) && isCached(plan, condition, strategy)) {
            taskWork = Costs.estimateHashJoin(0, plan.rowCount(), plan.getRowBytes());
        } else if (probe.operator() instanceof JoinTree.Input(Subplan plan)
                && isGroupedByBuildRow(plan, build, condition, strategy)) {
            taskWork = Costs.estimateHashJoin(0, plan.rowCount() / taskCount, 0);
        }
        return Costs.weighWork(taskCount * taskWork, 1.0 / taskCount);
    }

    /** Returns whether {@code build} is a whole small replicated table, whose hash table the workers keep. */
    private static boolean isCached(Subplan build, JoinCondition condition, JoinStrategy strategy) {
        return build.locality().isReplicated()
                && strategy.buildMovement() == JoinStrategy.Movement.NONE
                && condition.allowsReplicatedBuild()
                && !condition.keys().isEmpty()
                && build.node() instanceof PlanNode.Project(PlanNode.TableScan scan, var _)
                && (long) build.rowCount() == build.context().getRowCount(scan.tableId())
                && build.rowCount() * build.getRowBytes() <= MAX_CACHED_BYTES;
    }

    /** Returns whether {@code probe} is grouped by the keys of unique build rows, so that its groups need no table. */
    private static boolean isGroupedByBuildRow(
            Subplan probe, JoinTree build, JoinCondition condition, JoinStrategy strategy) {
        return (probe.node() instanceof PlanNode.Project project ? project.input() : probe.node())
                        instanceof PlanNode.Aggregate groups
                && groups.step() == PlanNode.Aggregate.Step.SINGLE
                && groups.groupColumns().size() == condition.keys().size()
                && strategy.probeMovement() == JoinStrategy.Movement.NONE
                && (condition.type() == JoinType.INNER || condition.type() == JoinType.RIGHT)
                && condition.residual().isEmpty()
                && probe.context().estimateGroups(Lists.transform(condition.keys(), KeyPair::build), build.rowCount())
                        > MIN_UNIQUE_FRACTION * build.rowCount();
    }
}
