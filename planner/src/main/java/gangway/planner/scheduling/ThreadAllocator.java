package gangway.planner.scheduling;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.plan.Partitioning;
import gangway.plan.ResourceVector;
import gangway.plan.Stage;
import gangway.plan.Task;
import gangway.plan.catalog.DataLayout;
import gangway.planner.cost.Costs;
import java.util.ArrayList;
import java.util.List;

/** Groups stages into phases, and gives each task as many threads as its work justifies and the limit allows. */
final class ThreadAllocator {
    /**
     * An exchange that delivers at most this much to each task is buffered, so that its consumer runs in a later phase
     * and reuses the producer's threads.
     */
    private static final double MAX_BUFFERED_BYTES = 1 << 20;

    /** A smaller error of the estimate leaves the vector as it is, so that it does not vary with the noise of measurements. */
    private static final double MIN_THREAD_WORK_FACTOR = 4;

    private final List<StageDraft> stages;
    private final DataLayout layout;
    private final int threadLimit;

    /** Creates an allocator for {@code stages}, which are in order of their ids. */
    ThreadAllocator(List<StageDraft> stages, DataLayout layout, int threadLimit) {
        if (threadLimit < 1) {
            throw new SqlException(
                    SqlState.CONFIGURATION_LIMIT_EXCEEDED,
                    "query requires 1 thread on each of its workers, but thread_limit is " + threadLimit,
                    "Increase thread_limit with ALTER TEAM.");
        }
        this.stages = stages;
        this.layout = layout;
        this.threadLimit = threadLimit;
    }

    record Allocation(List<Task> tasks, ResourceVector vector) {}

    /** Sets the phase of each stage, and returns the tasks in order of stage id. Their work is multiplied by {@code workFactor}. */
    Allocation allocateThreads(double workFactor) {
        // A task keeps at least half of its threads, because its literals may be less selective than the measured ones.
        double threadWorkFactor = workFactor <= 1 / MIN_THREAD_WORK_FACTOR
                ? 1 / MIN_THREAD_WORK_FACTOR
                : workFactor >= MIN_THREAD_WORK_FACTOR ? workFactor : 1;
        List<List<StageDraft>> phases = groupIntoPhases();
        for (int phase = 0; phase < phases.size(); phase++) {
            for (StageDraft stage : phases.get(phase)) {
                stage.phase = phase;
            }
        }
        List<Task> preferredTasks = new ArrayList<>();
        for (StageDraft stage : stages) {
            double[] workByTask = stage.divideWork(layout);
            for (int taskIndex = 0; taskIndex < stage.workers.length; taskIndex++) {
                preferredTasks.add(new Task(
                        stage.id,
                        stage.workers[taskIndex],
                        stage.isSerial
                                ? 1
                                : Costs.chooseThreadCount(
                                        threadWorkFactor * workByTask[taskIndex],
                                        layout.getCoreCount(stage.workers[taskIndex])),
                        stage.scansByTask.get(taskIndex),
                        (long) (workFactor * workByTask[taskIndex])));
            }
        }
        PhasedTasks tasks =
                new PhasedTasks(preferredTasks, stageId -> stages.get(stageId).phase).limitThreads(_ -> threadLimit);
        return new Allocation(tasks.getTasks(), tasks.computeVector());
    }

    /**
     * Puts each stage into the latest phase that its exchange allows and that has fewer than {@code threadLimit} stages,
     * so that every task can have a thread.
     */
    private List<List<StageDraft>> groupIntoPhases() {
        List<List<StageDraft>> phasesFromLast = new ArrayList<>();
        int[] depths = new int[stages.size()];
        for (StageDraft stage : stages.reversed()) {
            int depth =
                    stage.consumerId == Stage.COORDINATOR ? 0 : depths[stage.consumerId] + (isBuffered(stage) ? 1 : 0);
            for (StageDraft reader : stage.readers) {
                depth = Math.max(depth, depths[reader.id] + 1);
            }
            while (depth < phasesFromLast.size() && phasesFromLast.get(depth).size() >= threadLimit) {
                depth++;
            }
            if (depth == phasesFromLast.size()) {
                phasesFromLast.add(new ArrayList<>());
            }
            phasesFromLast.get(depth).add(stage);
            depths[stage.id] = depth;
        }
        return phasesFromLast.reversed();
    }

    private boolean isBuffered(StageDraft stage) {
        int receiverCount = stage.template.output() instanceof Partitioning.Broadcast
                ? 1
                : stages.get(stage.consumerId).workers.length;
        return stage.template.rowCount() * stage.template.rowBytes() / receiverCount <= MAX_BUFFERED_BYTES;
    }
}
