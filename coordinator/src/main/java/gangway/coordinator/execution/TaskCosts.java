package gangway.coordinator.execution;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Table;
import gangway.control.health.CpuCosts;
import gangway.control.health.WorkerHealth;
import gangway.node.NodeTimer;
import gangway.plan.DistributedPlan;
import gangway.plan.Task;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.util.List;

/** Pairs the estimates of a read's scans with their measured CPU times, for the workers' {@link CpuCosts}. */
final class TaskCosts {
    private TaskCosts() {}

    /** Other stages are omitted, because their tasks' estimates do not follow the rows that they receive. */
    static void recordStages(DistributedPlan plan, List<QueryReport> reports, WorkerHealth health) {
        if (reports.size() < CpuCosts.MIN_TASK_COUNT || plan.findWrite() != null) {
            return;
        }
        Table<Integer, Integer, Task> tasksByStageAndWorker = HashBasedTable.create();
        plan.tasks().forEach(task -> tasksByStageAndWorker.put(task.stageId(), task.worker(), task));
        ListMultimap<Integer, CpuCosts.Sample> samplesByStage = ArrayListMultimap.create();
        for (QueryReport report : reports) {
            for (TaskReport finished : report.tasks()) {
                Task task = tasksByStageAndWorker.get(finished.stageId(), report.workerIndex());
                if (task != null && finished.scannedRowCount() > 0) {
                    samplesByStage.put(
                            task.stageId(),
                            new CpuCosts.Sample(task.worker(), task.estimatedCpuNanos(), finished.cpuNanos()));
                }
            }
        }
        Multimaps.asMap(samplesByStage)
                .values()
                .forEach(samples -> health.recordStage(samples, NodeTimer.readClockMillis()));
    }
}
