package gangway.coordinator.monitoring;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.system.CheckedCatalog;
import gangway.coordinator.system.NodeStatus;
import gangway.plan.ResourceVector;
import gangway.rpc.query.WorkerStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Builds a {@link ClusterOverview} from the managers, the catalog replica and the workers. Thread-safe. */
public final class ClusterMonitor {
    /** A later reply is used by the next overview, so that one paused worker can't delay the console. */
    private static final Duration WORKER_TIMEOUT = Duration.ofMillis(300);

    private static final Duration MAX_STATUS_AGE = Duration.ofSeconds(5);
    private static final WorkerStatus NO_STATUS = new WorkerStatus(List.of(), 0, 0, 0, 0, 0);

    private final QueryService queries;
    private final ControlPlane controlPlane;
    private final Cache<Integer, WorkerStatus> statusesByWorker =
            CacheBuilder.newBuilder().expireAfterWrite(MAX_STATUS_AGE).build();

    public ClusterMonitor(QueryService queries) {
        this.queries = queries;
        controlPlane = queries.getControlPlane();
    }

    /** Blocks until the managers answer. */
    public ClusterOverview readOverview() {
        var teams = controlPlane.readState(new ReadRequest.ListTeamActivities(), ReadResult.TeamActivities.class);
        var reservations =
                controlPlane.readState(new ReadRequest.ListTeamReservations(), ReadResult.TeamReservations.class);
        CompletableFuture<CheckedCatalog> checkedCatalog = CheckedCatalog.readCatalog(controlPlane);
        List<NodeStatus> nodes = NodeStatus.listNodes(
                queries,
                Blocking.awaitFuture(
                        controlPlane.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class)));
        long timeMillis = System.currentTimeMillis();
        Catalog catalog = controlPlane.getCatalog();
        List<Worker> workers = catalog.workers().stream()
                .filter(worker -> worker.membership() != Worker.Membership.DROPPED)
                .toList();
        pollWorkers(workers);

        Map<String, ClusterOverview.TeamThreads> threadsByTeam = new TreeMap<>();
        Blocking.awaitFuture(reservations)
                .vectorsByTeam()
                .forEach((team, vector) -> threadsByTeam.put(team, createRow(team, vector, workers)));
        List<ClusterOverview.WorkerLoad> loads = new ArrayList<>();
        for (Worker worker : workers) {
            int columnIndex = loads.size();
            WorkerStatus reply = worker.isAlive() ? statusesByWorker.getIfPresent(worker.index()) : null;
            WorkerStatus status = Objects.requireNonNullElse(reply, NO_STATUS);
            int reservedThreads = threadsByTeam.values().stream()
                    .mapToInt(row -> row.reserved().get(columnIndex))
                    .sum();
            int runningThreads = 0;
            for (WorkerStatus.TeamThreads threads : status.teams()) {
                if (threads.runningThreads() > 0) {
                    threadsByTeam
                            .computeIfAbsent(threads.team(), team -> createRow(team, ResourceVector.EMPTY, workers))
                            .running()
                            .set(columnIndex, threads.runningThreads());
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
                TableHealth.listTables(Blocking.awaitFuture(checkedCatalog)));
    }

    /** Returns a row without running threads. */
    private static ClusterOverview.TeamThreads createRow(String team, ResourceVector reserved, List<Worker> workers) {
        int[] reservedThreads = workers.stream()
                .mapToInt(worker -> reserved.getThreads(worker.index()))
                .toArray();
        return new ClusterOverview.TeamThreads(
                team, Ints.asList(reservedThreads), Ints.asList(new int[workers.size()]));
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
