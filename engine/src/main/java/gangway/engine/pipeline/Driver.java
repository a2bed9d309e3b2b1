package gangway.engine.pipeline;

import gangway.engine.context.BatchSink;
import gangway.engine.context.DriverContext;
import gangway.engine.memory.TaskResources;

/** One thread of a task, as its operators see it. */
public record Driver(
        DriverContext context, BatchSink sink, TaskResources resources, StepSequence steps, OperatorClock clock) {
    public Driver withContext(DriverContext newContext) {
        return new Driver(newContext, sink, resources, steps, clock);
    }

    /** Offers the core to other drivers, and throws if the task is canceled or another of its drivers has failed. */
    public void checkpoint() {
        steps.throwIfFailed();
        context.checkpoint();
    }
}
