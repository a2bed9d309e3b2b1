package gangway.engine;

import gangway.columnar.LargeValues;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.engine.context.BatchSink;
import gangway.engine.context.DriverContext;
import gangway.engine.context.TaskContext;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.OperatorClock;
import gangway.engine.pipeline.StepSequence;
import gangway.expression.Checkpoints;
import gangway.plan.OperatorStatistics;
import gangway.plan.Partitioning;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.List;

/**
 * One execution of a plan tree, by any number of drivers. Thread-safe.
 *
 * <p>No work is assigned to a particular driver. One driver is enough, and more may join at any time, so a host can add
 * drivers only to a task that turns out to be long and only while cores are idle.
 */
public final class TaskExecution implements AutoCloseable {
    private final TaskResources resources;
    private final TaskMeters meters;
    private final StepSequence steps;

    /**
     * Prepares the task without calling {@code context}.
     *
     * @param root a tree without parameters. For a {@code TableWrite}, the sink receives the node's input rows.
     * @param materializedResults shared by all tasks of the query on this worker
     */
    public TaskExecution(
            PlanNode root, Partitioning output, TaskContext context, MaterializedResults materializedResults) {
        resources = new TaskResources(context);
        meters = new TaskMeters(root);
        steps = new StepSequence(StepPlanner.planSteps(root, output, context, resources, materializedResults, meters));
    }

    /**
     * Works on the task in the calling thread. A normal return means that the whole task has succeeded: every row has
     * been written to some driver's sink, and no sink or reader is used again. If one driver throws, the others throw
     * the same exception at their next checkpoint; the host must wake those that are blocked in a reader or sink.
     */
    public void runDriver(DriverContext context, BatchSink sink) {
        try {
            resources.addDriver();
            Driver driver = new Driver(context, sink, resources, steps, new OperatorClock(context));
            LargeValues.runWithReserver(
                    byteCount -> resources.createReservation().resize(byteCount),
                    () -> Checkpoints.runWithContext(context, () -> steps.runSteps(driver)));
        } catch (RuntimeException | Error cause) {
            RuntimeException failure = cause instanceof RuntimeException exception
                    ? exception
                    : new SqlException(SqlError.fromThrowable(cause), cause);
            steps.recordFailure(failure);
            throw failure;
        }
    }

    /** Returns the measurements so far of each plan node, in the order of {@link PlanNodes#findNodes}. */
    public List<OperatorStatistics> getOperatorStatistics() {
        return meters.getStatistics();
    }

    public long getSpilledBytes() {
        return resources.getSpilledBytes();
    }

    /** Releases the task's memory and deletes its spill files. Call it when no driver is running. */
    @Override
    public void close() {
        resources.close();
    }
}
