package gangway.coordinator.monitoring;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.TeamUsage;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.monitoring.ClusterOverview.WorkerLoad;
import gangway.coordinator.system.NodeStatus;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Tags;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One reply to {@code GET /metrics}. The counters live in the managers' state, so each scrape has its own registry, and
 * the series of a dropped team end with it.
 */
public final class PrometheusScrape {
    public static final String CONTENT_TYPE = "text/plain; version=0.0.4; charset=utf-8";

    private static final double MILLIS_PER_SECOND = 1000;

    private final PrometheusMeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

    private PrometheusScrape() {}

    /** Returns this coordinator's metrics and, unless {@code monitor} is null, the cluster's. Blocks. */
    public static String formatMetrics(QueryService queries, @Nullable SharedRead<ClusterOverview> monitor) {
        PrometheusScrape scrape = new PrometheusScrape();
        try {
            scrape.addCoordinator(queries);
            if (monitor != null) {
                scrape.addGauge(
                        "managers.reachable",
                        "1 if the managers answered this scrape",
                        Tags.empty(),
                        scrape.tryAddCluster(monitor) ? 1 : 0);
            }
            return scrape.registry.scrape();
        } finally {
            scrape.registry.close();
        }
    }

    private void addCoordinator(QueryService queries) {
        addGauge("coordinator.queries", "Queued and running statements", Tags.empty(), queries.getQueryCount());
        addGauge(
                "coordinator.spooled.bytes",
                "Memory and disk space of results",
                Tags.empty(),
                queries.getSpooledBytes());
        addGauge(
                "coordinator.result.cache.bytes",
                "Memory of cached results",
                Tags.empty(),
                queries.getResultCache().getUsedBytes());
        long backupMicros = queries.getControlPlane().getCatalog().external().lastBackupMicros();
        if (backupMicros != 0) {
            addGauge(
                    "backup.age.seconds",
                    "Time since the start of the last complete backup",
                    Tags.empty(),
                    Math.max(0, System.currentTimeMillis() / 1e3 - backupMicros / 1e6));
        }
        new JvmMemoryMetrics().bindTo(registry);
        new ProcessorMetrics().bindTo(registry);
        new FileDescriptorMetrics().bindTo(registry);
        new UptimeMetrics().bindTo(registry);
    }

    private boolean tryAddCluster(SharedRead<ClusterOverview> monitor) {
        ClusterOverview overview;
        try {
            overview = monitor.getFreshValue();
        } catch (SqlException exception) {
            if (exception.getState() == SqlState.CANNOT_CONNECT_NOW) {
                return false;
            }
            throw exception;
        }
        for (ReadResult.TeamActivity team : overview.teams()) {
            addTeam(team);
        }
        addNodes(overview.nodes(), "manager", "live", "dead", "joining");
        addNodes(overview.nodes(), "coordinator", "live", "dead");
        addNodes(overview.nodes(), "worker", "live", "dead", "joining", "draining", "drained");

        List<WorkerLoad> workers = overview.workers();
        addSum("workers.capacity.threads", "Thread capacity of live workers", workers, WorkerLoad::threadCapacity);
        addSum("workers.reserved.threads", "Threads that grants hold", workers, WorkerLoad::reservedThreads);
        addSum("workers.running.threads", "Reserved threads that are in use", workers, WorkerLoad::runningThreads);
        addSum(
                "workers.memory.bytes",
                "Query memory beyond the guaranteed shares",
                workers,
                WorkerLoad::reservedMemoryBytes);
        addSum("workers.spill.bytes", "Size of the spill files", workers, WorkerLoad::temporaryFileBytes);
        addSum("workers.violations", "Starts that a worker's ledger refused", workers, WorkerLoad::violationCount);
        addSum(
                "workers.unresponsive",
                "Workers that are missing from the sums",
                workers,
                worker -> worker.hasReplied() ? 0 : 1);

        List<TableHealth> tables = overview.tables();
        addSum("shards", "Shards of all tables", tables, TableHealth::shardCount);
        addSum(
                "shards.degraded",
                "Readable shards with an unreadable replica",
                tables,
                TableHealth::degradedShardCount);
        addSum("shards.unavailable", "Shards without a readable replica", tables, TableHealth::unavailableShardCount);
        addSum(
                "shards.lacking.rack.diversity",
                "Shards whose readable replicas are in too few racks",
                tables,
                TableHealth::lowDiversityShardCount);
        addSum("tables.bytes", "Size of one copy of all tables", tables, TableHealth::byteCount);
        return true;
    }

    private void addTeam(ReadResult.TeamActivity activity) {
        Tags tags = Tags.of("team", activity.getName());
        ReadResult.TeamStatus status = activity.status();
        addGauge("team.queued.tickets", "Tickets that wait", tags, status.queuedCount());
        addGauge("team.running.tickets", "Tickets that hold a grant", tags, status.runningCount());
        addGauge("team.reserved.threads", "Reserved threads on all workers", tags, activity.reservedThreads());
        addGauge(
                "team.thread.limit",
                "The limit on each worker",
                tags,
                status.team().settings().threadLimit());
        addGauge("team.paused", "1 if the team is paused", tags, status.team().isPaused() ? 1 : 0);
        addGauge(
                "team.longest.wait.seconds",
                "Age of the first queued ticket",
                tags,
                activity.longestWaitMillis() / MILLIS_PER_SECOND);

        ReadResult.AuditUsage history = activity.queryHistory();
        addGauge("team.query.history.bytes", "Stored query history", tags, history.storedBytes());
        addGauge(
                "team.query.history.pending.bytes",
                "Query history that is not yet stored",
                tags,
                history.pendingBytes());
        if (history.limitBytes() != null) {
            addGauge(
                    "team.query.history.limit.bytes",
                    "The limit of the stored query history",
                    tags,
                    history.limitBytes());
        }

        TeamUsage usage = activity.usage();
        Map.of("succeeded", usage.succeededCount(), "failed", usage.failedCount(), "cancelled", usage.cancelledCount())
                .forEach((state, count) ->
                        addCounter("team.finished.tickets", "Finished tickets", tags.and("state", state), count));
        addCounter("team.cpu.seconds", "CPU time on workers", tags, usage.cpuMillis() / MILLIS_PER_SECOND);
        addCounter(
                "team.reserved.thread.seconds",
                "Threads times duration of ended grants",
                tags,
                usage.reservedThreadMillis() / MILLIS_PER_SECOND);
        addCounter(
                "team.wait.seconds", "Time from submission to admission", tags, usage.waitMillis() / MILLIS_PER_SECOND);
        long admittedCount = 0;
        for (int index = 0; index < usage.waitBucketCounts().size(); index++) {
            admittedCount += usage.waitBucketCounts().get(index);
            String bound = index < TeamUsage.WAIT_BOUNDS_MILLIS.size()
                    ? Double.toString(TeamUsage.WAIT_BOUNDS_MILLIS.get(index) / MILLIS_PER_SECOND)
                    : "+Inf";
            addCounter("team.admissions", "Tickets admitted within le seconds", tags.and("le", bound), admittedCount);
        }
    }

    private void addNodes(List<NodeStatus> nodes, String role, String... states) {
        for (String state : states) {
            addGauge(
                    "nodes",
                    "Nodes by role and state",
                    Tags.of("role", role, "state", state),
                    nodes.stream()
                            .filter(node ->
                                    node.role().equals(role) && node.state().equals(state))
                            .count());
        }
    }

    private <T> void addSum(String name, String description, List<T> elements, ToLongFunction<T> extractor) {
        addGauge(
                name,
                description,
                Tags.empty(),
                elements.stream().mapToLong(extractor).sum());
    }

    private void addGauge(String name, String description, Tags tags, Number value) {
        Gauge.builder("gangway." + name, () -> value)
                .description(description)
                .tags(tags)
                .register(registry);
    }

    private void addCounter(String name, String description, Tags tags, Number value) {
        // Micrometer holds the state object weakly, so it must be one that outlives the scrape.
        FunctionCounter.builder("gangway." + name, registry, _ -> value.doubleValue())
                .description(description)
                .tags(tags)
                .register(registry);
    }
}
