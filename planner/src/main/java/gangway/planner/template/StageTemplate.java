package gangway.planner.template;

import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;

/**
 * A stage before workers are chosen.
 *
 * @param output has an empty worker map
 * @param hasFreeWidth whether all partitioned input comes from hash exchanges, so that any task count is correct
 * @param work the estimated work of all its tasks
 * @param rowCount the estimated number of output rows
 * @param rowBytes the estimated size of an output row
 */
public record StageTemplate(
        PlanNode root, Partitioning output, boolean hasFreeWidth, double work, double rowCount, double rowBytes) {}
