package gangway.planner.scheduling;

import com.google.common.primitives.Ints;
import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Stage;
import gangway.plan.Task;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** Fits a scheduled plan into fewer threads on the same workers. */
public final class PlanResizer {
    private PlanResizer() {}

    /** Returns the most tasks that one worker has in one phase. */
    public static int countMinThreads(DistributedPlan plan) {
        return Ints.max(sumByPhaseAndWorker(plan.stages(), plan.tasks(), getWorkerBound(plan), _ -> 1));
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
                scaleTasks(stages, plan.tasks(), getWorkerBound(plan), maxThreadCount),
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

    /** Each task keeps one thread. The further threads of a worker's tasks in one phase are scaled down together. */
    private static List<Task> scaleTasks(List<Stage> stages, List<Task> tasks, int workerBound, int maxThreadCount) {
        int[] taskCounts = sumByPhaseAndWorker(stages, tasks, workerBound, _ -> 1);
        int[] extraThreads = sumByPhaseAndWorker(stages, tasks, workerBound, task -> task.threadCount() - 1);
        List<Task> scaledTasks = new ArrayList<>(tasks.size());
        for (Task task : tasks) {
            int index = computeIndex(stages, task, workerBound);
            int availableThreads = maxThreadCount - taskCounts[index];
            scaledTasks.add(
                    extraThreads[index] <= availableThreads
                            ? task
                            : new Task(
                                    task.stageId(),
                                    task.worker(),
                                    1 + (task.threadCount() - 1) * availableThreads / extraThreads[index],
                                    task.scans()));
        }
        return scaledTasks;
    }

    private static int[] sumByPhaseAndWorker(
            List<Stage> stages, List<Task> tasks, int workerBound, ToIntFunction<Task> term) {
        int phaseCount = 1 + stages.stream().mapToInt(Stage::phase).max().orElseThrow();
        int[] sums = new int[phaseCount * workerBound];
        tasks.forEach(task -> sums[computeIndex(stages, task, workerBound)] += term.applyAsInt(task));
        return sums;
    }

    private static int computeIndex(List<Stage> stages, Task task, int workerBound) {
        return stages.get(task.stageId()).phase() * workerBound + task.worker();
    }

    private static int getWorkerBound(DistributedPlan plan) {
        return plan.vector().runs().getLast().getEndWorker();
    }
}
