package gangway.coordinator.execution;

import gangway.expression.EvaluationContext;
import gangway.plan.DistributedPlan;
import gangway.plan.node.WriteRules;
import gangway.planner.BoundQuery;
import gangway.planner.ExecutionTarget;

/** Plans a SQL statement. Unlike those of {@code COPY} and compaction, its plans have an {@code EXPLAIN} text. */
public record StatementPlanner(BoundQuery query) implements WritePlanner {
    @Override
    public DistributedPlan apply(ExecutionTarget target) {
        return query.planDistributed(target);
    }

    @Override
    public WriteRules getWriteRules() {
        return query.getWriteRules();
    }

    @Override
    public EvaluationContext getContext() {
        return query.getContext();
    }
}
