package gangway.planner.scheduling;

import gangway.plan.DistributedPlan;
import java.util.List;

/**
 * A distributed plan with the estimates that {@code EXPLAIN} shows.
 *
 * @param stageRowCounts the estimated output of each stage, indexed by stage id
 */
public record Schedule(DistributedPlan plan, List<Double> stageRowCounts) {}
