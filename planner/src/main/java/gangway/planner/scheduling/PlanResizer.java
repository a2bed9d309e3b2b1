package gangway.planner.scheduling;

import gangway.plan.DistributedPlan;

/** Fits a scheduled plan into fewer threads on the same workers. */
public final class PlanResizer {
    private PlanResizer() {}

    /** Returns the most tasks that one worker has in one phase. */
    public static int countMinThreads(DistributedPlan plan) {
        return groupTasks(plan).countMinThreads();
    }

    /**
     * Returns a plan that needs at most {@code maxThreadCount} threads per worker. Below {@link #countMinThreads} the
     * tasks of a phase take turns on those threads.
     */
    public static DistributedPlan limitThreads(DistributedPlan plan, int maxThreadCount) {
        if (plan.vector().getMaxThreads() <= maxThreadCount) {
            return plan;
        }
        return new DistributedPlan(
                plan.stages(),
                groupTasks(plan).limitThreads(maxThreadCount).getTasks(),
                plan.vector().limitThreads(maxThreadCount),
                plan.tables(),
                plan.skippedShards(),
                plan.writtenShardsByWorker(),
                plan.estimatedCpuNanos());
    }

    private static PhasedTasks groupTasks(DistributedPlan plan) {
        return new PhasedTasks(
                plan.tasks(), stageId -> plan.stages().get(stageId).phase());
    }
}
