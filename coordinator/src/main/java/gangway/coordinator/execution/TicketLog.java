package gangway.coordinator.execution;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import gangway.columnar.SqlError;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.TaskReport;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;
import org.slf4j.spi.LoggingEventBuilder;

/** Logs what happens to tickets. Every event has the field {@code ticket_id}. */
final class TicketLog {
    private static final Logger LOG = LoggerFactory.getLogger(TicketLog.class);
    private static final Duration SLOW_RUN_TIME = Duration.ofSeconds(1);

    /**
     * The SQLSTATE classes whose messages describe nodes, limits and conflicts. Any other may quote a value, which could never be
     * erased from a log.
     */
    private static final ImmutableSet<String> OPERATIONAL_ERROR_CLASSES =
            ImmutableSet.of("08", "40", "53", "57", "58", "XX");

    private record WorkerTask(QueryReport report, TaskReport task) {}

    private TicketLog() {}

    static void logRetry(Grant grant, SqlError error) {
        LoggingEventBuilder event = startEvent(Level.INFO, grant.ticketId())
                .addKeyValue("team", grant.team())
                .addKeyValue("attempt", grant.attempt());
        addOutcome(event, error).log("Attempt failed");
    }

    static void logSplit(Grant grant, double finishedFraction) {
        startEvent(Level.INFO, grant.ticketId())
                .addKeyValue("attempt", grant.attempt())
                .addKeyValue("finished_percent", Math.round(100 * finishedFraction))
                .log("Split finished");
    }

    /** Logs a failed or slow query at level INFO and any other at DEBUG. {@code runTime} is that of the last attempt. */
    static void logEnd(
            long ticketId, QueryRequest request, Duration elapsedTime, Duration runTime, @Nullable SqlError error) {
        Level level = error != null || runTime.compareTo(SLOW_RUN_TIME) >= 0 ? Level.INFO : Level.DEBUG;
        LoggingEventBuilder event = startEvent(level, ticketId)
                .addKeyValue("team", request.team())
                .addKeyValue("user", request.userName())
                .addKeyValue("elapsed_ms", elapsedTime.toMillis())
                .addKeyValue("run_ms", runTime.toMillis());
        addOutcome(event, error).log("Query ended");
    }

    /** Logs each stage of a successful attempt at level DEBUG. */
    static void logStages(Grant grant, QueryStatistics statistics) {
        if (!LOG.isDebugEnabled()) {
            return;
        }
        ListMultimap<Integer, WorkerTask> tasksByStage =
                MultimapBuilder.treeKeys().arrayListValues().build();
        for (QueryReport report : statistics.reports()) {
            report.tasks().forEach(task -> tasksByStage.put(task.stageId(), new WorkerTask(report, task)));
        }
        tasksByStage.asMap().forEach((stageId, tasks) -> {
            WorkerTask last =
                    Collections.max(tasks, comparingLong(task -> task.task().elapsedNanos()));
            startEvent(Level.DEBUG, grant.ticketId())
                    .addKeyValue("stage", stageId)
                    .addKeyValue("tasks", tasks.size())
                    .addKeyValue("cpu_us", sumTasks(tasks, TaskReport::cpuNanos) / 1000)
                    .addKeyValue("scanned_rows", sumTasks(tasks, TaskReport::scannedRowCount))
                    .addKeyValue("output_rows", sumTasks(tasks, TaskReport::outputRowCount))
                    .addKeyValue("output_bytes", sumTasks(tasks, TaskReport::outputBytes))
                    .addKeyValue("spilled_bytes", sumTasks(tasks, TaskReport::spilledBytes))
                    .addKeyValue(
                            "max_cpu_us",
                            tasks.stream()
                                            .mapToLong(task -> task.task().cpuNanos())
                                            .max()
                                            .orElseThrow()
                                    / 1000)
                    .addKeyValue(
                            "last_worker",
                            statistics.catalog().getWorkerName(last.report().workerIndex()))
                    .addKeyValue("last_cpu_us", last.task().cpuNanos() / 1000)
                    .addKeyValue("last_elapsed_us", last.task().elapsedNanos() / 1000)
                    .addKeyValue(
                            "worker_elapsed_us",
                            tasks.stream()
                                            .mapToLong(task -> task.report().elapsedNanos())
                                            .max()
                                            .orElseThrow()
                                    / 1000)
                    .log("Stage finished");
        });
    }

    static void logInternalError(long ticketId, Throwable cause) {
        startEvent(Level.ERROR, ticketId).setCause(cause).log("Internal error");
    }

    private static long sumTasks(Collection<WorkerTask> tasks, ToLongFunction<TaskReport> counter) {
        return tasks.stream().map(WorkerTask::task).mapToLong(counter).sum();
    }

    private static LoggingEventBuilder startEvent(Level level, long ticketId) {
        return LOG.atLevel(level).addKeyValue("ticket_id", ticketId);
    }

    private static LoggingEventBuilder addOutcome(LoggingEventBuilder event, @Nullable SqlError error) {
        event = event.addKeyValue(
                "sqlstate", error == null ? "00000" : error.state().getCode());
        return error != null
                        && OPERATIONAL_ERROR_CLASSES.contains(
                                error.state().getCode().substring(0, 2))
                ? event.addKeyValue("error", error.message())
                : event;
    }
}
