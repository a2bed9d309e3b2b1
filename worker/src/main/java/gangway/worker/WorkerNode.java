package gangway.worker;

import com.google.common.base.Stopwatch;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.query.SilenceDetector;
import gangway.control.worker.WorkerController;
import gangway.node.ClusterVersionFile;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.node.PlannedStop;
import gangway.node.RegistrationMonitor;
import gangway.node.spool.SpoolSpace;
import gangway.objectstore.ObjectStores;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.managers.ManagerDirectory;
import gangway.rpc.query.LinkMonitor;
import gangway.storage.DiskSpace;
import gangway.storage.SegmentStore;
import gangway.transport.NodeAddress;
import gangway.worker.exchange.SendWindow;
import gangway.worker.health.SpeedMeter;
import gangway.worker.query.AuditLog;
import gangway.worker.query.QueryRegistry;
import gangway.worker.query.ThreadAccounting;
import gangway.worker.replica.ReplicaMaintenance;
import gangway.worker.replica.SegmentLimit;
import gangway.worker.replica.SegmentTransfer;
import gangway.worker.scheduler.CpuScheduler;
import gangway.worker.task.DimensionCache;
import gangway.worker.task.MemoryPool;
import gangway.worker.task.TaskServices;
import gangway.worker.task.WorkerActivity;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running worker. It registers with the managers in the background. */
public final class WorkerNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerNode.class);

    /** The time in which all coordinators learn of a planned stop. A worker that gets no queries need not wait for it. */
    private static final Duration STOP_NOTICE_PERIOD = Duration.ofSeconds(1);

    private final Duration stopTimeout;
    private final NodeTimer timer = new NodeTimer("worker-timer");
    /** Has its own thread, so that a slow disk delays no heartbeat. */
    private final NodeTimer positionTimer = new NodeTimer("position-writer");

    private final Runnable storePosition;
    private final Runnable storeInventory;
    private final RpcEndpoint endpoint;
    private final SegmentStore store;
    private final SegmentTransfer transfer;
    private final ReplicaMaintenance maintenance;
    private final ThreadAccounting threads;
    private final SpoolSpace spoolSpace;
    private final MemoryPool memoryPool;
    private final QueryRegistry queries;
    private final RegistrationMonitor registrationMonitor;
    private final WorkerWarmUp warmUp;
    private final Runnable reportSpace;
    private final WorkerActivity activity = new WorkerActivity(System::nanoTime);

    private WorkerNode(NodeConfig config, WorkerOptions options, CpuScheduler scheduler, Consumer<String> onFatalError)
            throws IOException {
        stopTimeout = options.stopTimeout();
        Path directory = config.dataDirectory();
        MembershipFile membership = new MembershipFile(directory.resolve("membership"), config.name());
        spoolSpace = SpoolSpace.create(directory.resolve("spill"), MemoryPool.getExchangeBytes(options.memoryBytes()));
        Path segmentDirectory = directory.resolve("segments");
        membership.quarantineUnownedSegments(segmentDirectory);
        store = SegmentStore.openWithLog(segmentDirectory);
        threads = new ThreadAccounting(
                options.writesAuditLog() ? new AuditLog(directory.resolve("reservations.jsonl")) : null);
        endpoint = RpcEndpoint.bind(config);
        QuarantineDirectories.answerErasureRequests(endpoint, directory);
        ManagerDirectory managers = new ManagerDirectory(config, endpoint, membership.getClusterId());
        transfer = new SegmentTransfer(
                endpoint,
                store,
                new SegmentLimit(store, config.name(), Runtime.getRuntime().maxMemory()));
        maintenance = new ReplicaMaintenance(
                endpoint, store, transfer, this::requestReconciliation, this::mayReadTable, this::hasQueries);

        InventoryFile inventory = new InventoryFile(directory.resolve("inventory"));
        WorkerIdentity identity = new WorkerIdentity(
                        config.name(),
                        new SecureRandom().nextLong(),
                        endpoint.getLocalAddress().toString(),
                        config.advertisedHost(),
                        options.threadCapacity(),
                        options.coreCount())
                .withIntactBootId(inventory.findIntactBootId(store.listSegments(), store::verifySegment))
                .withRack(options.rack());
        PositionFile positionFile = new PositionFile(directory.resolve("position"));
        WorkerController controller = new WorkerController(
                identity,
                membership.getClusterId(),
                managers.formatAddresses(),
                positionFile.readPosition(membership.getClusterId()),
                store::getMaxWriteId);
        managers.addListener(controller::setManagerAddresses);
        ClusterVersionFile versionFile = new ClusterVersionFile(directory);
        storePosition = () -> {
            versionFile.activateVersion(controller.getClusterVersion());
            positionFile.storePosition(membership.getClusterId(), controller.getPosition());
        };
        long cacheBytes = options.memoryBytes() / DimensionCache.MEMORY_DIVISOR;
        memoryPool = new MemoryPool(options.memoryBytes() - cacheBytes, options.threadCapacity());
        SendWindow sendWindow = SendWindow.create(endpoint, timer, options.coreCount());
        TaskServices services = new TaskServices(
                scheduler,
                activity,
                memoryPool,
                new DimensionCache(cacheBytes),
                spoolSpace,
                sendWindow,
                store,
                transfer,
                maintenance,
                new ObjectStores(config.profileSettings().get()),
                options.resultCacheBytes());
        CompletableFuture<Integer> registration = new CompletableFuture<>();
        registrationMonitor = RegistrationMonitor.start(managers::getAddresses, registration);
        LinkMonitor links = new LinkMonitor(endpoint, managers::getAddresses, /* isWorker= */ true);
        warmUp = new WorkerWarmUp(config, options, endpoint, scheduler, this::getStartCount);
        queries = new QueryRegistry(
                endpoint,
                managers,
                links,
                new SpeedMeter(timer, scheduler, links),
                controller,
                services,
                threads,
                warmUp::isUnfinished,
                new QueryRegistry.MembershipListener() {
                    @Override
                    public void onRegistered(int workerIndex, long clusterId) {
                        try {
                            membership.storeClusterId(clusterId);
                            registration.complete(workerIndex);
                            LOG.info("Registered with worker index {} as {}", workerIndex, config.name());
                        } catch (IOException exception) {
                            onFatalError.accept("could not store the cluster id: " + exception);
                        }
                    }

                    @Override
                    public void onRefused(String reason) {
                        onFatalError.accept(reason);
                    }
                });
        storeInventory = () ->
                inventory.storeInventory(identity.bootId(), store.listSegments(), queries.getMinUncommittedWriteId());
        reportSpace = () -> {
            DiskSpace disk = store.getDiskSpace();
            var report = new ManagerMessage.DiskReport(
                    config.name(), identity.bootId(), disk.getTotalBytes(), disk.getFreeBytes());
            // The size of a missing directory is 0.
            if (report.totalBytes() > 0) {
                managers.getAddresses().forEach(manager -> endpoint.send(manager, report));
            }
            var shortages = transfer.getLimit().listShortages();
            if (!shortages.isEmpty()) {
                managers.getAddresses()
                        .forEach(manager -> endpoint.send(
                                manager,
                                new ManagerMessage.SpaceShortage(
                                        config.name(),
                                        identity.bootId(),
                                        shortages,
                                        transfer.getLimit().isNearlyReached(),
                                        transfer.getLimit().measureUsage())));
            }
        };
    }

    /** Starts a worker. {@code onFatalError} receives the reason if it can't be a member of the cluster. */
    public static WorkerNode start(
            NodeConfig config, WorkerOptions options, CpuScheduler scheduler, Consumer<String> onFatalError)
            throws IOException {
        WorkerNode node = new WorkerNode(config, options, scheduler, onFatalError);
        PeerConnector connector = new PeerConnector(node.endpoint);
        node.endpoint.start();
        node.timer.schedulePeriodic(PeerConnector.CONNECT_INTERVAL, connector::openConnections);
        node.timer.schedulePeriodic(Duration.ofMillis(Timeouts.TICK_INTERVAL_MILLIS), node.queries::onControlTick);
        node.timer.schedulePeriodic(
                Duration.ofMillis(Timeouts.TICK_INTERVAL_MILLIS),
                () -> scheduler.onTick(/* isMemoryScarce= */ node.memoryPool.isHalfFull()));
        node.timer.schedulePeriodic(SilenceDetector.TICK_INTERVAL, node.queries::onKeepAliveTick);
        node.timer.schedulePeriodic(Duration.ofSeconds(1), node.spoolSpace::updateDiskQuota);
        node.timer.schedulePeriodic(
                WorkerActivity.LOG_INTERVAL,
                () -> node.activity.logTotals(config.name(), node.endpoint::getSentCounts));
        node.positionTimer.schedulePeriodic(
                Duration.ofMillis(Timeouts.HEARTBEAT_INTERVAL_MILLIS / 4), node.storePosition);
        node.positionTimer.schedulePeriodic(Duration.ofSeconds(1), node.reportSpace);
        return node;
    }

    public NodeAddress getAddress() {
        return endpoint.getLocalAddress();
    }

    /** Lets the running queries and the open writes finish first, for at most {@code --stop-timeout}. */
    @Override
    public void close() throws IOException {
        queries.announceStop();
        warmUp.close();
        Stopwatch stopwatch = Stopwatch.createStarted();
        waitUntilIdle(stopTimeout);
        // Asks for the writes that began during the first wait.
        queries.announceStop();
        waitUntilIdle(stopTimeout.minus(stopwatch.elapsed()));
        registrationMonitor.close();
        timer.close();
        endpoint.close();
        queries.failAllQueries();
        positionTimer.close();
        storePosition.run();
        maintenance.close();
        transfer.close();
        storeInventory.run();
        store.close();
        threads.close();
    }

    private void waitUntilIdle(Duration timeout) {
        if (timeout.isPositive()) {
            PlannedStop.waitUntil(() -> queries.isIdle(STOP_NOTICE_PERIOD) && !queries.hasOpenWrite(), timeout);
        }
    }

    private void requestReconciliation(long tableId) {
        queries.requestReconciliation(tableId);
    }

    private long getStartCount() {
        return queries.getStartCount();
    }

    private boolean hasQueries() {
        return !queries.isIdle(Duration.ZERO);
    }

    private boolean mayReadTable(long grantIndex, long tableId) {
        return queries.mayReadTable(grantIndex, tableId);
    }

    MemoryPool getMemoryPool() {
        return memoryPool;
    }
}
