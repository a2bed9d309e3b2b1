package gangway.planner.scheduling;

import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Stage;
import gangway.plan.Task;
import java.util.List;

/** Fits a scheduled plan into fewer threads on the same workers. */
public final class PlanResizer {
    private PlanResizer() {}

    /** Returns the most tasks that one worker has in one phase. */
    public static int countMinThreads(DistributedPlan plan) {
        return groupTasks(plan.tasks(), plan.stages()).countMinThreads();
    }

    /** Returns the estimated bytes that one worker stores if every stage of {@code plan} has a phase of its own. */
    public static double estimateSerializedBytes(DistributedPlan plan) {
        double byteCount = 0;
        for (Stage stage : plan.stages()) {
            if (stage.consumerStageId() >= 0) {
                int receiverCount = stage.getOutput() instanceof Partitioning.Broadcast
                        ? 1
                        : plan.stages().get(stage.consumerStageId()).workers().length;
                byteCount += stage.estimatedOutputBytes() / receiverCount;
            }
        }
        return byteCount;
    }

    /**
     * Returns a plan that needs at most {@code maxThreadCount} threads per worker. Below {@link #countMinThreads} it is
     * <em>serialized</em>: its stages run one after another, and all their output is stored.
     */
    public static DistributedPlan limitThreads(DistributedPlan plan, int maxThreadCount) {
        if (plan.vector().getMaxThreads() <= maxThreadCount) {
            return plan;
        }
        List<Stage> stages = maxThreadCount < countMinThreads(plan) ? serializeStages(plan.stages()) : plan.stages();
        return new DistributedPlan(
                stages,
                groupTasks(plan.tasks(), stages).limitThreads(maxThreadCount).getTasks(),
                plan.vector().limitThreads(maxThreadCount),
                plan.tables(),
                plan.skippedShards(),
                plan.writtenShardsByWorker(),
                plan.estimatedCpuNanos());
    }

    /** A stage precedes the stages that read it, so its id is a valid phase. */
    private static List<Stage> serializeStages(List<Stage> stages) {
        return stages.stream().map(stage -> stage.withPhase(stage.id())).toList();
    }

    private static PhasedTasks groupTasks(List<Task> tasks, List<Stage> stages) {
        return new PhasedTasks(tasks, stageId -> stages.get(stageId).phase());
    }
}
