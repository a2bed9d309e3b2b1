package gangway.tests.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.CatalogChunk;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerMessage;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** Coordinators and workers in the test's process that speak the manager protocol and run no queries. */
final class SyntheticNodes implements AutoCloseable {
    private static final int THREAD_CAPACITY = 256;

    private final ScheduledExecutorService timer = Executors.newScheduledThreadPool(2);
    private final List<RpcEndpoint> endpoints = new ArrayList<>();
    private final Map<SyntheticCoordinator.ChunkId, CatalogChunk> sharedChunks = new ConcurrentHashMap<>();
    private final List<String> managers;
    private final int workerCount;
    private volatile String unreachableManager;

    /** Starts the heartbeats of {@code workerCount} workers, which share one connection to each manager. */
    SyntheticNodes(List<String> managers, int workerCount) throws IOException {
        this.managers = managers;
        this.workerCount = workerCount;
        RpcEndpoint endpoint = bindEndpoint();
        endpoint.onMessage(WorkerMessage.class, (_, _) -> {});
        endpoint.start();
        for (int index = 0; index < workerCount; index++) {
            var identity = new WorkerIdentity(
                    "worker-" + index,
                    index + 1,
                    endpoint.getLocalAddress().toString(),
                    "host-" + index,
                    THREAD_CAPACITY,
                    1);
            var heartbeat = new ManagerMessage.Heartbeat(identity, 0, Long.MAX_VALUE, false, null);
            var _ = timer.scheduleAtFixedRate(
                    () -> managers.stream()
                            .filter(manager -> !manager.equals(unreachableManager))
                            .forEach(manager -> endpoint.send(NodeAddress.parse(manager), heartbeat)),
                    Timeouts.HEARTBEAT_INTERVAL_MILLIS * index / workerCount,
                    Timeouts.HEARTBEAT_INTERVAL_MILLIS,
                    MILLISECONDS);
        }
    }

    /** Drops all further heartbeats of the initial workers to the manager at {@code index}. */
    void cutWorkerLinks(int index) {
        unreachableManager = managers.get(index);
    }

    /** Starts a worker that has its own connections, and takes part in repairs and comparisons of files. */
    SyntheticWorker startStorageWorker(String name) throws IOException {
        SyntheticWorker worker = new SyntheticWorker(bindEndpoint(), name, THREAD_CAPACITY, managers);
        var _ = timer.scheduleAtFixedRate(worker::onTick, 0, Timeouts.TICK_INTERVAL_MILLIS, MILLISECONDS);
        return worker;
    }

    SyntheticCoordinator startCoordinator() throws IOException {
        SyntheticCoordinator coordinator = new SyntheticCoordinator(bindEndpoint(), managers, sharedChunks);
        var _ = timer.scheduleAtFixedRate(coordinator::onTick, 0, Timeouts.TICK_INTERVAL_MILLIS, MILLISECONDS);
        return coordinator;
    }

    /** Starts a coordinator, and waits until it knows all workers. */
    SyntheticCoordinator addCoordinator() throws IOException {
        SyntheticCoordinator coordinator = startCoordinator();
        waitUntilAsserted(() -> assertThat(coordinator.countWorkers()).isEqualTo(workerCount));
        return coordinator;
    }

    private RpcEndpoint bindEndpoint() throws IOException {
        endpoints.add(RpcEndpoint.bind(NodeConfig.createLocal("synthetic", Path.of("unused"), List.of(), 0)));
        return endpoints.getLast();
    }

    @Override
    public void close() {
        timer.close();
        endpoints.forEach(RpcEndpoint::close);
    }
}
