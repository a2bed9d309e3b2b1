package gangway.planner.scheduling;

import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import java.util.Arrays;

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
        return resizePlan(plan, plan.vector().limitThreads(maxThreadCount));
    }

    /** Like {@link #limitThreads(DistributedPlan, int)}, with a limit for each worker. {@code limits} includes all of the plan's. */
    public static DistributedPlan limitThreads(DistributedPlan plan, ResourceVector limits) {
        int[] threadsByWorker = new int[plan.vector().runs().getLast().getEndWorker()];
        Arrays.setAll(threadsByWorker, worker -> Math.min(plan.vector().getThreads(worker), limits.getThreads(worker)));
        return resizePlan(plan, ResourceVector.of(threadsByWorker));
    }

    private static DistributedPlan resizePlan(DistributedPlan plan, ResourceVector vector) {
        return new DistributedPlan(
                plan.stages(),
                groupTasks(plan).limitThreads(vector::getThreads).getTasks(),
                vector,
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
