package gangway.coordinator.execution;

import gangway.expression.EvaluationContext;
import gangway.plan.DistributedPlan;
import gangway.plan.node.WriteRules;
import gangway.planner.ExecutionTarget;
import java.util.function.Function;

/** Plans a statement that may be a write with {@link WriteRules}. */
public interface WritePlanner extends Function<ExecutionTarget, DistributedPlan> {
    WriteRules getWriteRules();

    /** Returns the context that reserves the values of sequences for the statement's workers. */
    EvaluationContext getContext();
}
