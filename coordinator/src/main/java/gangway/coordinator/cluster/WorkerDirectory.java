package gangway.coordinator.cluster;

import com.google.common.collect.Lists;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.FileId;
import gangway.control.catalog.Worker;
import gangway.control.health.LinkTracker;
import gangway.control.health.WorkerHealth;
import gangway.control.query.FailureCause;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.planner.cost.Costs;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.ConnectPeers;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.LongRequests;
import gangway.rpc.query.VerifyFiles;
import gangway.rpc.query.WarmUpScript;
import gangway.rpc.query.WorkerStatus;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The addresses of workers, and the I/O behind their {@link WorkerHealth}. Thread-safe. */
public final class WorkerDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerDirectory.class);
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    private final RpcEndpoint endpoint;
    private final Supplier<Catalog> catalog;
    private final LinkMonitor links;
    private final Map<String, NodeAddress> parsedAddresses = new ConcurrentHashMap<>();
    private final WorkerHealth health = new WorkerHealth(WarmUpScript.IS_ENABLED);
    private final boolean usesTls;

    /** Confined to the timer. */
    private final ConnectionSchedule connectionSchedule = new ConnectionSchedule();

    public WorkerDirectory(RpcEndpoint endpoint, NodeConfig config, ControlPlane controlPlane) {
        this.endpoint = endpoint;
        catalog = controlPlane::getCatalog;
        links = new LinkMonitor(endpoint, controlPlane::getManagerAddresses, /* isWorker= */ false);
        usesTls = config.credentials() != null;
    }

    public NodeAddress getAddress(Worker worker) {
        return parsedAddresses.computeIfAbsent(worker.getAddress(), NodeAddress::parse);
    }

    public CompletableFuture<WorkerStatus> fetchStatus(Worker worker) {
        return endpoint.request(getAddress(worker), new WorkerStatus.Request(), WorkerStatus.class, STATUS_TIMEOUT);
    }

    /** Returns whether any live worker answers within {@link #STATUS_TIMEOUT}. Blocks until the first one does. */
    public boolean isAnyWorkerReachable() {
        CompletableFuture<Boolean> isReachable = new CompletableFuture<>();
        CompletableFuture<?>[] probes = catalog.get().workers().stream()
                .filter(Worker::isAlive)
                .map(worker -> fetchStatus(worker).thenRun(() -> isReachable.complete(true)))
                .toArray(CompletableFuture<?>[]::new);
        var _ = CompletableFuture.allOf(probes).whenComplete((_, _) -> isReachable.complete(false));
        return Blocking.awaitFuture(isReachable);
    }

    /** Completes with those of {@code files} that the worker finds missing or damaged, or with none if it does not answer. */
    public CompletableFuture<List<FileId>> findLostFiles(int workerIndex, List<FileId> files) {
        Worker worker = catalog.get().getWorker(workerIndex);
        if (!worker.isAlive() || findBrokenLinks(LinkTracker.MAX_TIMEOUT).contains(workerIndex)) {
            return CompletableFuture.completedFuture(List.of());
        }
        return LongRequests.sendRequest(
                        endpoint,
                        getAddress(worker),
                        new VerifyFiles(files),
                        VerifyFiles.LostFiles.class,
                        STATUS_TIMEOUT)
                .thenApply(VerifyFiles.LostFiles::files)
                .exceptionally(failure -> {
                    LOG.warn("Could not verify the files of a commit on {}: {}", worker.getName(), failure.toString());
                    return List.of();
                });
    }

    /** Returns whether all workers connect to each other in advance. */
    public boolean hasFullMesh() {
        return usesTls && catalog.get().getLiveWorkers().length <= Costs.MAX_FULL_MESH_WORKER_COUNT;
    }

    public WorkerHealth getHealth() {
        return health;
    }

    public void recordFailure(FailureCause cause) {
        health.recordFailure(cause, NodeTimer.readClockMillis()).forEach(this::watchLink);
    }

    public void watchLink(int workerIndex) {
        links.watchLink(workerIndex, getAddress(catalog.get().getWorker(workerIndex)));
    }

    public Set<Integer> findBrokenLinks(Duration minTimeout) {
        return links.findBrokenLinks(minTimeout);
    }

    public void onTick() {
        if (usesTls || WarmUpScript.IS_ENABLED) {
            connectNewWorkers();
        }
        // A worker that has returned at another address gets a new link.
        links.findBrokenLinks(Duration.ZERO).forEach(this::watchLink);
        links.sendReport(health.updateEvidence(
                links.advanceTick(),
                links.findSlowLinks(),
                catalog.get().workers().size(),
                NodeTimer.readClockMillis()));
        health.setBrokenLinks(links.findBrokenLinks(LinkTracker.MAX_TIMEOUT));
    }

    /** Connects to the next workers that have registered, offers them a warm-up, and with TLS has each connect to the earlier ones. */
    private void connectNewWorkers() {
        for (ConnectionSchedule.Turn turn :
                connectionSchedule.advanceTick(catalog.get().workers())) {
            NodeAddress address = getAddress(turn.worker());
            endpoint.send(
                    address, new ConnectPeers(usesTls ? Lists.transform(turn.peers(), this::getAddress) : List.of()));
            if (WarmUpScript.IS_ENABLED) {
                endpoint.send(address, new WarmUpScript.Offer());
            }
        }
    }
}
