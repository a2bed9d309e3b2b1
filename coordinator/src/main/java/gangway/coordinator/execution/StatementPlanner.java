package gangway.coordinator.execution;

import gangway.plan.DistributedPlan;
import gangway.planner.BoundQuery;
import gangway.planner.ExecutionTarget;
import java.util.function.Function;

/** Plans a SQL statement. Unlike those of {@code COPY} and compaction, its plans have an {@code EXPLAIN} text. */
public record StatementPlanner(BoundQuery query) implements Function<ExecutionTarget, DistributedPlan> {
    @Override
    public DistributedPlan apply(ExecutionTarget target) {
        return query.planDistributed(target);
    }
}
