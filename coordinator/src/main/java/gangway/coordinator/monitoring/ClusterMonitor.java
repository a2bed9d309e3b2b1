package gangway.coordinator.monitoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.execution.Blocking;
import gangway.coordinator.execution.ControlPlane;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.system.ClusterReader;
import gangway.coordinator.system.NodeStatus;
import gangway.rpc.query.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Builds a {@link ClusterOverview} on demand, at most once per second however many clients ask. Thread-safe. */
public final class ClusterMonitor {
    private static final Duration REFRESH_INTERVAL = Duration.ofSeconds(1);
    private static final Duration MANAGER_TIMEOUT = Duration.ofSeconds(3);

    /** A later reply is used by the next overview, so that one paused worker can't delay the console. */
    private static final Duration WORKER_TIMEOUT = Duration.ofMillis(300);

    private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(5);
    private static final WorkerStatus NO_STATUS = new WorkerStatus(List.of(), 0, 0, 0, 0, 0);

    private final QueryService queries;
    private final ControlPlane controlPlane;
    private final Cache<Integer, WorkerStatus> statusesByWorker =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_STATUS_AGE).build();
    private @Nullable CompletableFuture<ClusterOverview> overview;
    private long refreshStartNanos;

    public ClusterMonitor(QueryService queries) {
        this.queries = queries;
        controlPlane = queries.getControlPlane();
    }

    /** Blocks, and fails with SQLSTATE 57P03 if the managers do not answer. */
    public ClusterOverview getOverview() {
        return ClusterReader.awaitReply(refreshIfStale(), MANAGER_TIMEOUT);
    }

    private synchronized CompletableFuture<ClusterOverview> refreshIfStale() {
        if (overview == null
                || (overview.isDone() && System.nanoTime() - refreshStartNanos >= REFRESH_INTERVAL.toNanos())) {
            refreshStartNanos = System.nanoTime();
            overview = CompletableFuture.supplyAsync(this::readOverview, Thread::startVirtualThread);
        }
        return overview;
    }

    private ClusterOverview readOverview() {
        var teams = controlPlane.readState(new ReadRequest.ListTeamActivities(), ReadResult.TeamActivities.class);
        List<NodeStatus> nodes = NodeStatus.listNodes(
                controlPlane,
                Blocking.awaitFuture(
                        controlPlane.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class)));
        long timeMillis = System.currentTimeMillis();
        Catalog catalog = controlPlane.getCatalog();
        List<Worker> workers = catalog.workers().stream()
                .filter(worker -> worker.membership() != Worker.Membership.DROPPED)
                .toList();
        pollWorkers(workers);

        List<ClusterOverview.WorkerLoad> loads = new ArrayList<>();
        Map<String, ClusterOverview.TeamThreads> threadsByTeam = new TreeMap<>();
        for (Worker worker : workers) {
            WorkerStatus reply = worker.isAlive() ? statusesByWorker.getIfPresent(worker.index()) : null;
            WorkerStatus status = Objects.requireNonNullElse(reply, NO_STATUS);
            int reservedThreads = 0;
            int runningThreads = 0;
            for (WorkerStatus.TeamThreads threads : status.teams()) {
                if (threads.reservedThreads() > 0) {
                    ClusterOverview.TeamThreads row = threadsByTeam.computeIfAbsent(
                            threads.team(),
                            team -> new ClusterOverview.TeamThreads(
                                    team, Ints.asList(new int[workers.size()]), Ints.asList(new int[workers.size()])));
                    row.reserved().set(loads.size(), threads.reservedThreads());
                    row.running().set(loads.size(), threads.runningThreads());
                    reservedThreads += threads.reservedThreads();
                    runningThreads += threads.runningThreads();
                }
            }
            loads.add(new ClusterOverview.WorkerLoad(
                    worker.index(),
                    worker.getName(),
                    worker.identity().host(),
                    worker.isAlive() ? worker.identity().threadCapacity() : 0,
                    reply != null,
                    reservedThreads,
                    runningThreads,
                    status.queryCount(),
                    status.reservedMemoryBytes(),
                    status.temporaryFileBytes(),
                    status.violationCount()));
        }
        return new ClusterOverview(
                timeMillis,
                Blocking.awaitFuture(teams).teams(),
                nodes,
                loads,
                List.copyOf(threadsByTeam.values()),
                catalog.tables().values().stream()
                        .map(table -> TableHealth.fromTable(table, catalog))
                        .toList());
    }

    private void pollWorkers(List<Worker> workers) {
        CompletableFuture<?>[] replies = workers.stream()
                .filter(Worker::isAlive)
                .map(worker -> queries.fetchWorkerStatus(worker)
                        .thenAccept(status -> statusesByWorker.put(worker.index(), status)))
                .toArray(CompletableFuture<?>[]::new);
        Blocking.awaitFuture(CompletableFuture.allOf(replies)
                .orTimeout(WORKER_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> null));
    }
}
