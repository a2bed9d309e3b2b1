package gangway.coordinator.execution;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import gangway.control.catalog.Catalog;
import gangway.plan.DistributedPlan;
import gangway.plan.OperatorStatistics;
import gangway.plan.PlanNotes;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The measurements of a successful attempt, for {@code EXPLAIN ANALYZE}. */
public record QueryStatistics(
        DistributedPlan plan,
        Catalog catalog,
        List<QueryReport> reports,
        Supplier<ListMultimap<Integer, TaskReport>> tasksByStage)
        implements PlanNotes {
    private static final double NANOS_PER_MILLI = 1e6;

    public QueryStatistics(DistributedPlan plan, Catalog catalog, List<QueryReport> reports) {
        this(
                plan,
                catalog,
                reports,
                Suppliers.memoize(() -> Multimaps.index(
                        Iterables.concat(Lists.transform(reports, QueryReport::tasks)), TaskReport::stageId)));
    }

    /** Returns lines on the rows, time, spill and skew of a stage. Skew is the greatest task's CPU time over the mean. */
    @Override
    public List<String> describeStage(int stageId) {
        List<TaskReport> tasks = listTasks(stageId);
        LongSummaryStatistics cpuNanos =
                tasks.stream().mapToLong(TaskReport::cpuNanos).summaryStatistics();
        return List.of(
                "Rows: scanned=%s output=%s, bytes: output=%s spilled=%s"
                        .formatted(
                                tasks.stream()
                                        .mapToLong(TaskReport::scannedRowCount)
                                        .sum(),
                                tasks.stream()
                                        .mapToLong(TaskReport::outputRowCount)
                                        .sum(),
                                tasks.stream()
                                        .mapToLong(TaskReport::outputBytes)
                                        .sum(),
                                tasks.stream()
                                        .mapToLong(TaskReport::spilledBytes)
                                        .sum()),
                String.format(
                        Locale.ROOT,
                        "Time: elapsed=%.3f ms cpu=%.3f ms skew=%.2f, drivers=%d",
                        tasks.stream().mapToLong(TaskReport::elapsedNanos).max().orElse(0) / NANOS_PER_MILLI,
                        cpuNanos.getSum() / NANOS_PER_MILLI,
                        cpuNanos.getMax() / Math.max(1, cpuNanos.getAverage()),
                        tasks.stream().mapToInt(TaskReport::driverCount).sum()));
    }

    @Override
    public String describeOperator(int stageId, int nodeIndex) {
        OperatorStatistics operator = getOperatorStatistics(stageId, nodeIndex);
        return String.format(
                Locale.ROOT,
                "  (actual rows=%d time=%.3f ms)",
                operator.rowCount(),
                operator.runningNanos() / NANOS_PER_MILLI);
    }

    /** Returns the sum over all tasks. {@code nodeIndex} counts the nodes of the stage, parents first. */
    public OperatorStatistics getOperatorStatistics(int stageId, int nodeIndex) {
        return listTasks(stageId).stream()
                .filter(task -> nodeIndex < task.operators().size())
                .map(task -> task.operators().get(nodeIndex))
                .reduce(OperatorStatistics.NONE, OperatorStatistics::add);
    }

    private List<TaskReport> listTasks(int stageId) {
        return tasksByStage.get().get(stageId);
    }

    /** Returns a line that compares the resource vector with the real peak of drivers. */
    public String describeThreads() {
        return "Threads: reserved=%s peak=%s, per worker: reserved=%s peak=%s"
                .formatted(
                        plan.vector().getTotalThreads(),
                        reports.stream().mapToInt(QueryReport::peakThreadCount).sum(),
                        plan.vector().getMaxThreads(),
                        reports.stream()
                                .mapToInt(QueryReport::peakThreadCount)
                                .max()
                                .orElse(0));
    }

    long getCpuMillis() {
        return Math.round(getCpuNanos() / NANOS_PER_MILLI);
    }

    long getCpuNanos() {
        long cpuNanos = 0;
        for (QueryReport report : reports) {
            for (TaskReport task : report.tasks()) {
                cpuNanos += task.cpuNanos();
            }
        }
        return cpuNanos;
    }

    /** Returns the longest CPU time of a task, or elapsed time of a task that sleeps. */
    long getMaxTaskWorkMillis() {
        return TimeUnit.NANOSECONDS.toMillis(reports.stream()
                .flatMap(report -> report.tasks().stream())
                .mapToLong(
                        task -> plan.stages().get(task.stageId()).isSleeping() ? task.elapsedNanos() : task.cpuNanos())
                .max()
                .orElse(0));
    }
}
