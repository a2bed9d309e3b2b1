package gangway.coordinator.execution;

import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.rpc.query.QueryProgress;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.util.ArrayList;
import java.util.List;

/**
 * The plan and the progress of a ticket.
 *
 * @param planLines the output of {@code EXPLAIN}; empty for {@code COPY}, batched inserts and compaction
 */
public record QueryProfile(
        List<String> planLines, ResourceVector vector, List<StageProgress> stages, List<Long> scannedTableIds) {
    /** The sums over a stage's tasks, of which it has one on each of its workers. */
    public record StageProgress(
            int stageId,
            int phase,
            int taskCount,
            int runningTaskCount,
            int finishedTaskCount,
            long scannedRowCount,
            long outputRowCount,
            long outputBytes,
            long spilledBytes,
            long cpuNanos,
            long longestTaskNanos) {
        private StageProgress addTask(TaskReport task, boolean isFinished) {
            return new StageProgress(
                    stageId,
                    phase,
                    taskCount,
                    runningTaskCount + (isFinished ? 0 : 1),
                    finishedTaskCount + (isFinished ? 1 : 0),
                    scannedRowCount + task.scannedRowCount(),
                    outputRowCount + task.outputRowCount(),
                    outputBytes + task.outputBytes(),
                    spilledBytes + task.spilledBytes(),
                    cpuNanos + task.cpuNanos(),
                    Math.max(longestTaskNanos, task.elapsedNanos()));
        }
    }

    /** Returns the profile of a plan that has not started. */
    static QueryProfile fromPlan(DistributedPlan plan, List<String> planLines) {
        return new QueryProfile(
                planLines,
                plan.vector(),
                plan.stages().stream()
                        .map(stage -> new StageProgress(
                                stage.id(), stage.phase(), stage.workers().length, 0, 0, 0, 0, 0, 0, 0, 0))
                        .toList(),
                plan.listScannedTableIds());
    }

    QueryProfile addProgress(QueryProgress progress) {
        List<StageProgress> sums = new ArrayList<>(stages);
        for (TaskReport task : progress.runningTasks()) {
            sums.set(task.stageId(), sums.get(task.stageId()).addTask(task, /* isFinished= */ false));
        }
        for (TaskReport task : progress.finishedTasks()) {
            sums.set(task.stageId(), sums.get(task.stageId()).addTask(task, /* isFinished= */ true));
        }
        return new QueryProfile(planLines, vector, sums, scannedTableIds);
    }

    QueryProfile addReports(List<QueryReport> reports) {
        return addProgress(new QueryProgress(
                List.of(),
                reports.stream().flatMap(report -> report.tasks().stream()).toList()));
    }
}
