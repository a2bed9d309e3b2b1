package gangway.planner;

import static java.util.Objects.requireNonNull;

import gangway.plan.DistributedPlan;
import gangway.plan.Partitioning;
import gangway.plan.Stage;
import gangway.plan.Task;
import gangway.planner.cost.Costs;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One core of a {@link CloseModel}. Teams get equal CPU time, and each runs its oldest query first. A task takes its estimate. */
final class ModelWorker {
    private static final double TASK_START_NANOS = 700_000;

    /** The part of a consumer's work that precedes the end of its input. */
    private static final double STREAMED_FRACTION = 0.8;

    private static final class StageRun {
        final List<StageRun> inputs = new ArrayList<>();
        boolean isBroadcast;
        int taskCount;
        int finishedCount;

        /** Returns the part of each task's work that the finished producers allow. */
        double getAllowedFraction() {
            double fraction = 1;
            for (StageRun input : inputs) {
                if (input.finishedCount < input.taskCount) {
                    fraction = Math.min(
                            fraction,
                            input.isBroadcast ? 0 : STREAMED_FRACTION * input.finishedCount / input.taskCount);
                }
            }
            return fraction;
        }
    }

    private static final class TaskRun {
        final StageRun stage;
        final long totalNanos;
        long doneNanos;

        TaskRun(StageRun stage, long totalNanos) {
            this.stage = stage;
            this.totalNanos = totalNanos;
        }

        long getAllowedNanos() {
            return (long) (stage.getAllowedFraction() * (double) totalNanos) - doneNanos;
        }
    }

    /** The unfinished tasks of one query on this worker. */
    private record Part(int team, long submittedAtMillis, List<TaskRun> tasks, Runnable onFinished) {
        @Nullable
        TaskRun findRunnableTask() {
            for (TaskRun task : tasks) {
                if (task.getAllowedNanos() > 0) {
                    return task;
                }
            }
            return null;
        }
    }

    private final double slowdown;
    private final List<Part> parts = new ArrayList<>();
    private final Map<Integer, Long> virtualNanosByTeam = new HashMap<>();
    private long virtualNanos;

    ModelWorker(double slowdown) {
        this.slowdown = slowdown;
    }

    /** {@code onReport} gets the index of each worker when that has finished its tasks. */
    static void startPlan(
            DistributedPlan plan, int team, long submittedAtMillis, List<ModelWorker> workers, IntConsumer onReport) {
        List<StageRun> stages =
                Stream.generate(StageRun::new).limit(plan.stages().size()).toList();
        for (Stage stage : plan.stages()) {
            StageRun run = stages.get(stage.id());
            run.taskCount = stage.workers().length;
            run.isBroadcast = stage.getOutput() instanceof Partitioning.Broadcast;
            if (stage.consumerStageId() != Stage.COORDINATOR && !stage.isMaterialized()) {
                stages.get(stage.consumerStageId()).inputs.add(run);
            }
        }
        Map<Integer, List<TaskRun>> tasksByWorker = new HashMap<>();
        for (Task task : plan.tasks()) {
            tasksByWorker
                    .computeIfAbsent(task.worker(), _ -> new ArrayList<>())
                    .add(new TaskRun(stages.get(task.stageId()), (long) TASK_START_NANOS + task.estimatedCpuNanos()));
        }
        tasksByWorker.forEach((index, tasks) -> {
            ModelWorker worker = workers.get(index);
            worker.parts.add(new Part(team, submittedAtMillis, tasks, () -> onReport.accept(index)));
            worker.virtualNanosByTeam.merge(team, worker.virtualNanos, Math::max);
        });
    }

    double getSlowdown() {
        return slowdown;
    }

    long estimateBacklogNanos() {
        double cpuNanos = 0;
        for (Part part : parts) {
            if (part.findRunnableTask() != null) {
                cpuNanos += Math.min(Costs.MAX_COMBINED_WORK, (double) part.tasks().stream()
                        .mapToLong(task -> task.totalNanos - task.doneNanos)
                        .sum());
            }
        }
        return (long) (slowdown * cpuNanos);
    }

    void advanceTime(long durationMillis) {
        long cpuNanos = (long) (1e6 * (double) durationMillis / slowdown);
        for (Part part = selectPart(); part != null && cpuNanos > 0; part = selectPart()) {
            TaskRun task = requireNonNull(part.findRunnableTask());
            long sliceNanos = Math.min(cpuNanos, task.getAllowedNanos());
            cpuNanos -= sliceNanos;
            task.doneNanos += sliceNanos;
            virtualNanos = getVirtualNanos(part);
            virtualNanosByTeam.merge(part.team(), sliceNanos, Long::sum);
            if (task.doneNanos == task.totalNanos) {
                task.stage.finishedCount++;
                part.tasks().remove(task);
                if (part.tasks().isEmpty()) {
                    parts.removeIf(other -> other.tasks().isEmpty());
                    part.onFinished().run();
                }
            }
        }
    }

    private @Nullable Part selectPart() {
        Part next = null;
        for (Part part : parts) {
            boolean precedes = next == null
                    || (part.team() == next.team()
                            ? part.submittedAtMillis() < next.submittedAtMillis()
                            : getVirtualNanos(part) < getVirtualNanos(next));
            if (precedes && part.findRunnableTask() != null) {
                next = part;
            }
        }
        return next;
    }

    private long getVirtualNanos(Part part) {
        return virtualNanosByTeam.getOrDefault(part.team(), 0L);
    }
}
