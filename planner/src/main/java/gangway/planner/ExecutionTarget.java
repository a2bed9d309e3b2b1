package gangway.planner;

import gangway.plan.catalog.DataLayout;
import java.util.Set;

/**
 * The cluster on which one attempt of a statement is to run.
 *
 * @param threadLimit the most threads that the plan may need on one worker
 * @param avoidedWorkers workers that get a task only for a shard that has no other readable replica
 */
public record ExecutionTarget(DataLayout layout, int threadLimit, Set<Integer> avoidedWorkers) {
    public ExecutionTarget(DataLayout layout, int threadLimit) {
        this(layout, threadLimit, Set.of());
    }
}
