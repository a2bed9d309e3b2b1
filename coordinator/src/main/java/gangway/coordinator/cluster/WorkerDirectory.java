package gangway.coordinator.cluster;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.health.WorkerHealth;
import gangway.control.query.FailureCause;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.NodeTimer;
import gangway.rpc.query.WorkerStatus;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** The addresses of workers, and the I/O behind their {@link WorkerHealth}. Thread-safe. */
public final class WorkerDirectory {
    private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(2);

    private final RpcEndpoint endpoint;
    private final Supplier<Catalog> catalog;
    private final LinkMonitor links;
    private final Map<String, NodeAddress> parsedAddresses = new ConcurrentHashMap<>();
    private final WorkerHealth health = new WorkerHealth();

    public WorkerDirectory(RpcEndpoint endpoint, List<NodeAddress> managers, Supplier<Catalog> catalog) {
        this.endpoint = endpoint;
        this.catalog = catalog;
        links = new LinkMonitor(endpoint, managers);
    }

    public NodeAddress getAddress(Worker worker) {
        return parsedAddresses.computeIfAbsent(worker.getAddress(), NodeAddress::parse);
    }

    public CompletableFuture<WorkerStatus> fetchStatus(Worker worker) {
        return endpoint.request(getAddress(worker), new WorkerStatus.Request(), WorkerStatus.class, STATUS_TIMEOUT);
    }

    public WorkerHealth getHealth() {
        return health;
    }

    public void recordFailure(FailureCause cause) {
        health.recordFailure(cause, NodeTimer.readClockMillis()).forEach(this::checkLink);
    }

    public void checkLink(int workerIndex) {
        links.checkLink(workerIndex, getAddress(catalog.get().getWorker(workerIndex)));
    }

    public boolean isLinkBroken(int workerIndex) {
        return links.isBroken(workerIndex);
    }

    public void onTick() {
        links.sendReport(health.updateEvidence(
                links.findUnreachableWorkers(), catalog.get().workers(), NodeTimer.readClockMillis()));
    }
}
