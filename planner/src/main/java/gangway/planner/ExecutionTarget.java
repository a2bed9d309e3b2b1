package gangway.planner;

import gangway.plan.catalog.DataLayout;
import gangway.planner.scheduling.StageScheduler;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.DoubleUnaryOperator;
import java.util.function.IntToDoubleFunction;

/**
 * The cluster on which one attempt of a statement is to run.
 *
 * @param threadLimit the most threads that the plan may need on one worker
 * @param avoidedWorkers workers that get a task only for a shard that has no other readable replica
 * @param delayNanosByWorker how long a task currently waits on a worker: infinity if it is unreachable, or NaN if that is unknown
 * @param plannedNanosByWorker the CPU time per core of earlier plans, which this one evens out, or NaN if it should not
 * @param allowsRemoteWriters whether another worker writes an {@code INSERT}'s shard whose replicas are all avoided
 * @param workFactorByEstimate maps the cost model's estimate for the plan, in nanoseconds, to the factor that corrects it
 */
public record ExecutionTarget(
        DataLayout layout,
        int threadLimit,
        Set<Integer> avoidedWorkers,
        IntToDoubleFunction delayNanosByWorker,
        IntToDoubleFunction plannedNanosByWorker,
        boolean allowsRemoteWriters,
        DoubleUnaryOperator workFactorByEstimate) {
    public ExecutionTarget(
            DataLayout layout, int threadLimit, Set<Integer> avoidedWorkers, IntToDoubleFunction delayNanosByWorker) {
        this(layout, threadLimit, avoidedWorkers, delayNanosByWorker, _ -> Double.NaN, false, _ -> 1);
    }

    public ExecutionTarget(DataLayout layout, int threadLimit) {
        this(layout, threadLimit, Set.of(), _ -> Double.NaN);
    }

    public ExecutionTarget withWorkFactor(DoubleUnaryOperator newFactorByEstimate) {
        return new ExecutionTarget(
                layout,
                threadLimit,
                avoidedWorkers,
                delayNanosByWorker,
                plannedNanosByWorker,
                allowsRemoteWriters,
                newFactorByEstimate);
    }

    /** Returns a target on whose reachable workers no task waits. */
    public ExecutionTarget ignoreBacklog() {
        return new ExecutionTarget(
                layout,
                threadLimit,
                avoidedWorkers,
                worker -> Double.isInfinite(delayNanosByWorker.applyAsDouble(worker)) ? Double.POSITIVE_INFINITY : 0,
                _ -> Double.NaN,
                allowsRemoteWriters,
                workFactorByEstimate);
    }

    StageScheduler createScheduler() {
        return new StageScheduler(
                layout,
                threadLimit,
                avoidedWorkers,
                delayNanosByWorker,
                plannedNanosByWorker,
                allowsRemoteWriters,
                workFactorByEstimate,
                ThreadLocalRandom.current());
    }
}
