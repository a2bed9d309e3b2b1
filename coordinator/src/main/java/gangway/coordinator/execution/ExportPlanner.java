package gangway.coordinator.execution;

import gangway.plan.DistributedPlan;
import gangway.plan.external.ExportTarget;
import gangway.planner.BoundQuery;
import gangway.planner.ExecutionTarget;
import gangway.planner.ExternalPlans;
import java.util.function.Function;

/** Plans a query whose rows go to object storage. It is no {@link StatementPlanner}, so its result is never cached. */
public record ExportPlanner(BoundQuery query, ExportTarget export)
        implements Function<ExecutionTarget, DistributedPlan> {
    @Override
    public DistributedPlan apply(ExecutionTarget target) {
        return ExternalPlans.planExport(query, export, target);
    }
}
