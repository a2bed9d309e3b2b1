package gangway.planner;

import gangway.plan.catalog.DataLayout;
import gangway.planner.scheduling.StageScheduler;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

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

    StageScheduler createScheduler() {
        return new StageScheduler(layout, threadLimit, avoidedWorkers, ThreadLocalRandom.current());
    }
}
