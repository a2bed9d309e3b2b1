package gangway.worker.query;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.WorkerMessage;
import gangway.control.protocol.WorkerSet;
import gangway.control.query.FailureCause;
import gangway.control.ticket.WorkerGrant;
import gangway.control.worker.WorkerController;
import gangway.control.worker.WorkerEffect;
import gangway.node.NodeTimer;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.managers.ManagerDirectory;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.QueryMessage.CancelQuery;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryProgress;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.WorkerStatus;
import gangway.rpc.stream.StreamMessage;
import gangway.transport.NodeAddress;
import gangway.worker.health.LinkRateMeter;
import gangway.worker.health.SpeedMeter;
import gangway.worker.replica.DiskStallDetector;
import gangway.worker.task.TaskServices;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Routes messages to the worker's queries, and performs the effects of its {@link WorkerController}. Thread-safe. */
public final class QueryRegistry {
    private static final Logger LOG = LoggerFactory.getLogger(QueryRegistry.class);
    private static final FailureCause CANCELED =
            FailureCause.fromError(new SqlError(SqlState.QUERY_CANCELED, "the coordinator canceled the query"));

    /** Receives the managers' answer to the registration. */
    public interface MembershipListener {
        void onRegistered(int workerIndex, long clusterId);

        void onRefused(String reason);
    }

    private final RpcEndpoint endpoint;
    private final ManagerDirectory managers;
    private final LinkMonitor links;
    private final SpeedMeter speedMeter;
    private final LinkRateMeter linkRateMeter;
    private final WorkerController controller;
    private final TaskServices services;
    private final ThreadAccounting threads;
    private final BooleanSupplier isWarmingUp;
    private final MembershipListener membershipListener;
    private final Map<Long, WorkerQuery> queriesByGrantIndex = new ConcurrentHashMap<>();

    /** The split whose report each grant has yet to send. An answer that it has finished must not overtake that report. */
    private final Map<Long, Integer> unreportedSplitsByGrant = new ConcurrentHashMap<>();

    private final EarlyMessages earlyMessages = new EarlyMessages();
    private final Set<Long> startedGrantIndexes = new HashSet<>();
    private final AtomicLong startCount = new AtomicLong();
    private volatile int ownWorkerIndex = -1;
    private volatile long lastActivityMillis = Long.MIN_VALUE;
    private volatile boolean isStopping;
    private volatile boolean isDiskStalled;
    private volatile Map<Integer, String> brokenLinks = Map.of();

    /** Confined to the timer. */
    private long tickCount;

    /** Registers the message handlers with {@code endpoint}. */
    public QueryRegistry(
            RpcEndpoint endpoint,
            ManagerDirectory managers,
            LinkMonitor links,
            SpeedMeter speedMeter,
            WorkerController controller,
            TaskServices services,
            ThreadAccounting threads,
            BooleanSupplier isWarmingUp,
            MembershipListener membershipListener) {
        this.isWarmingUp = isWarmingUp;
        this.endpoint = endpoint;
        this.managers = managers;
        this.links = links;
        this.speedMeter = speedMeter;
        linkRateMeter = new LinkRateMeter(
                services.sendWindow(), controller, links, services.scheduler().getCoreCount());
        this.controller = controller;
        this.services = services;
        this.threads = threads;
        this.membershipListener = membershipListener;
        endpoint.onMessage(
                WorkerMessage.class,
                (_, message) -> runStep(() -> controller.onMessage(message, NodeTimer.readClockMillis())));
        endpoint.onMessage(StartQuery.class, this::startQuery);
        endpoint.onMessage(CancelQuery.class, this::cancelQuery);
        endpoint.onMessage(StreamMessage.class, (_, message) -> routeStreamMessage(message));
        endpoint.onMessage(KeepAlive.class, this::routeKeepAlive);
        endpoint.onMessage(KeepAlive.Finished.class, (_, finished) -> routeFinishedGrants(finished));
        endpoint.onBlockingRequest(QueryProgress.ProgressRequest.class, (_, request) -> {
            WorkerQuery query = queriesByGrantIndex.get(request.grantIndex());
            return query == null ? QueryProgress.EMPTY : query.getProgress();
        });
        endpoint.onRequest(WorkerStatus.Request.class, (_, _) -> CompletableFuture.completedFuture(getStatus()));
        endpoint.onConnectionLost(address ->
                queriesByGrantIndex.values().forEach(query -> query.getPeers().onConnectionLost(address)));
    }

    public void onControlTick() {
        runStep(() -> controller.onTick(NodeTimer.readClockMillis()));
    }

    /** Sends one keep-alive to each node that waits for a long-running query here. */
    public void onKeepAliveTick() {
        tickCount++;
        brokenLinks = links.advanceTick();
        controller.setHeardWorkers(links.findHeardWorkers());
        boolean isBusy = !isIdle(SpeedMeter.IDLE_DELAY);
        boolean hasLowRate = ownWorkerIndex >= 0 && linkRateMeter.onTick(ownWorkerIndex, isBusy);
        Map<NodeAddress, KeepAlive> keepAlives = new HashMap<>();
        BitSet watchedPeers = new BitSet();
        for (WorkerQuery query : queriesByGrantIndex.values()) {
            WorkerGrant grant = query.getGrant();
            Function<NodeAddress, KeepAlive> keepAliveFactory =
                    _ -> new KeepAlive(grant.workerIndex(), new ArrayList<>(), new HashMap<>(), new ArrayList<>());
            if (query.checkDelay(speedMeter.hasDegradedCpu(), hasLowRate)) {
                keepAlives
                        .computeIfAbsent(query.getCoordinator(), keepAliveFactory)
                        .delayedGrantIndexes()
                        .add(grant.grantIndex());
            }
            for (NodeAddress peer : query.getPeers().advanceTick(tickCount, watchedPeers)) {
                KeepAlive keepAlive = keepAlives.computeIfAbsent(peer, keepAliveFactory);
                keepAlive.grantIndexes().add(grant.grantIndex());
                if (!query.getPeers().listBrokenPeers().isEmpty()) {
                    keepAlive
                            .brokenPeersByGrant()
                            .put(grant.grantIndex(), query.getPeers().listBrokenPeers());
                }
            }
        }
        keepAlives.forEach(endpoint::send);
        runStep(this::dropExpiredMessages);
        if (ownWorkerIndex >= 0) {
            speedMeter.onTick(ownWorkerIndex, isBusy);
        }
        boolean wasDiskStalled = isDiskStalled;
        isDiskStalled = services.transfer().getStallDetector().isStalled();
        if (isDiskStalled && !wasDiskStalled) {
            LOG.warn(
                    "The disk has completed no sync for {} s; writes omit this worker where they can",
                    DiskStallDetector.STALL_THRESHOLD.toSeconds());
        }
        sendHealthReport();
    }

    /** Asks the coordinators, through the managers, to plan without this worker. It still runs what they send. */
    public void announceStop() {
        isStopping = true;
        runStep(() -> controller.startStop(NodeTimer.readClockMillis()));
        sendHealthReport();
    }

    /** Returns whether no query runs, and none has ended within {@code period}, so that its last pages have arrived. */
    public boolean isIdle(Duration period) {
        return queriesByGrantIndex.isEmpty() && lastActivityMillis < NodeTimer.readClockMillis() - period.toMillis();
    }

    /** See {@link WorkerController#getMinUncommittedWriteId}. */
    public synchronized long getMinUncommittedWriteId() {
        return controller.getMinUncommittedWriteId();
    }

    /** See {@link WorkerController#hasOpenWrite}. */
    public synchronized boolean hasOpenWrite() {
        return controller.hasOpenWrite(NodeTimer.readClockMillis());
    }

    public long getStartCount() {
        return startCount.get();
    }

    public synchronized void requestReconciliation(long tableId) {
        controller.requestReconciliation(tableId);
    }

    /** See {@link gangway.control.worker.GrantReads}. */
    public boolean mayReadTable(long grantIndex, long tableId) {
        WorkerQuery query = queriesByGrantIndex.get(grantIndex);
        return query == null ? !isFinished(grantIndex) : query.scansTable(tableId);
    }

    public void failAllQueries() {
        FailureCause failure = new FailureCause.NodeLoss("a worker is shutting down", List.of());
        queriesByGrantIndex.values().forEach(query -> query.fail(failure));
    }

    private void startQuery(NodeAddress coordinator, StartQuery start) {
        WorkerGrant grant = start.grant();
        WorkerQuery query =
                new WorkerQuery(start, coordinator, endpoint, links, services, threads, () -> onExited(start));
        startCount.incrementAndGet();
        lastActivityMillis = NodeTimer.readClockMillis();
        runStep(() -> {
            WorkerQuery previous = queriesByGrantIndex.get(grant.grantIndex());
            if (previous == null || (previous.hasExited() && previous.getSplitIndex() < start.splitIndex())) {
                // The early messages precede the registration, after which newer ones are delivered without this lock.
                earlyMessages.removeMessages(grant.grantIndex()).forEach(query::onStreamMessage);
                unreportedSplitsByGrant.put(grant.grantIndex(), start.splitIndex());
                queriesByGrantIndex.put(grant.grantIndex(), query);
            }
            return controller.requestStart(grant, start.splitIndex(), NodeTimer.readClockMillis());
        });
    }

    private void cancelQuery(NodeAddress coordinator, CancelQuery cancel) {
        AtomicBoolean isKnown = new AtomicBoolean();
        runStep(() -> {
            isKnown.set(queriesByGrantIndex.containsKey(cancel.grantIndex()));
            earlyMessages.removeMessages(cancel.grantIndex());
            return controller.cancelGrant(cancel.grantIndex());
        });
        if (!isKnown.get()) {
            endpoint.send(
                    coordinator,
                    new QueryReport(
                            cancel.grantIndex(), cancel.workerIndex(), 0, true, CANCELED, 0, List.of(), null, 0, 0, 1));
        }
    }

    private void onExited(StartQuery start) {
        lastActivityMillis = NodeTimer.readClockMillis();
        long grantIndex = start.grant().grantIndex();
        runStep(() ->
                start.isLastSplit() ? controller.onGrantExited(grantIndex) : controller.onSplitExited(grantIndex));
    }

    private void sendReport(WorkerQuery query, boolean isConfirmation) {
        try {
            query.sendReport(isConfirmation);
        } finally {
            unreportedSplitsByGrant.remove(query.getGrant().grantIndex(), query.getSplitIndex());
        }
    }

    private void sendHealthReport() {
        if (ownWorkerIndex >= 0) {
            links.sendReport(new ManagerMessage.HealthReport(
                    ownWorkerIndex,
                    brokenLinks,
                    Set.of(),
                    isStopping,
                    isDiskStalled,
                    ClusterVersion.isActive(2) && isWarmingUp.getAsBoolean()));
        }
    }

    private void routeStreamMessage(StreamMessage message) {
        WorkerQuery query = queriesByGrantIndex.get(message.streamId().grantIndex());
        if (query == null || query.getSplitIndex() < message.streamId().splitIndex()) {
            query = findQueryOrRetainMessage(message);
        }
        if (query != null) {
            query.onStreamMessage(message);
        }
    }

    private synchronized @Nullable WorkerQuery findQueryOrRetainMessage(StreamMessage message) {
        long grantIndex = message.streamId().grantIndex();
        WorkerQuery query = queriesByGrantIndex.get(grantIndex);
        if (query == null
                ? !controller.isFinished(grantIndex)
                : query.getSplitIndex() < message.streamId().splitIndex()) {
            earlyMessages.addMessage(message, NodeTimer.readClockMillis());
        }
        return query;
    }

    /** A grant whose early messages are dropped gets a tombstone, so that a late start fails at once. */
    private List<WorkerEffect> dropExpiredMessages() {
        List<WorkerEffect> effects = new ArrayList<>();
        for (long grantIndex : earlyMessages.removeExpiredGrants(controller::isFinished, NodeTimer.readClockMillis())) {
            effects.addAll(controller.cancelGrant(grantIndex));
        }
        return effects;
    }

    private void routeKeepAlive(NodeAddress sender, KeepAlive keepAlive) {
        Map<Long, Integer> finishedSplits = new HashMap<>();
        for (long grantIndex : keepAlive.grantIndexes()) {
            WorkerQuery query = queriesByGrantIndex.get(grantIndex);
            if (query != null) {
                query.getPeers().onKeepAlive(keepAlive.workerIndex());
            }
            if ((query == null ? isFinished(grantIndex) : query.hasExited())
                    && !unreportedSplitsByGrant.containsKey(grantIndex)) {
                finishedSplits.put(grantIndex, query == null ? Integer.MAX_VALUE : query.getSplitIndex());
            }
        }
        if (!finishedSplits.isEmpty()) {
            endpoint.send(sender, new KeepAlive.Finished(ownWorkerIndex, finishedSplits));
        }
    }

    private void routeFinishedGrants(KeepAlive.Finished finished) {
        finished.splitIndexesByGrant().forEach((grantIndex, splitIndex) -> {
            WorkerQuery query = queriesByGrantIndex.get(grantIndex);
            if (query != null) {
                query.getPeers().onPeerFinished(finished.workerIndex(), splitIndex);
            }
        });
    }

    private synchronized boolean isFinished(long grantIndex) {
        return controller.isFinished(grantIndex);
    }

    private synchronized WorkerStatus getStatus() {
        return new WorkerStatus(
                threads.listTeams(),
                queriesByGrantIndex.size(),
                controller.getTombstoneCount(),
                controller.getViolationCount(),
                services.memoryPool().getBorrowedBytes()
                        + services.spoolSpace().memory().getReservedBytes(),
                services.spoolSpace().disk().getReservedBytes());
    }

    /** Calls the controller under the lock, and performs the effects that need a system call after releasing it. */
    private void runStep(Supplier<List<WorkerEffect>> step) {
        List<Runnable> deferredActions = new ArrayList<>();
        synchronized (this) {
            for (WorkerEffect effect : step.get()) {
                performEffect(effect, deferredActions);
            }
        }
        deferredActions.forEach(Runnable::run);
    }

    private void performEffect(WorkerEffect effect, List<Runnable> deferredActions) {
        switch (effect) {
            case WorkerEffect.Send send ->
                deferredActions.add(() -> managers.sendMessage(send.address(), send.message()));
            case WorkerEffect.Registered(int workerIndex, long clusterId) -> {
                ownWorkerIndex = workerIndex;
                endpoint.setClusterId(clusterId);
                membershipListener.onRegistered(workerIndex, clusterId);
            }
            case WorkerEffect.RegistrationRefused(String reason) -> membershipListener.onRefused(reason);
            case WorkerEffect.StartGrant(WorkerGrant grant) -> {
                startedGrantIndexes.add(grant.grantIndex());
                threads.recordReservation(grant);
                deferredActions.add(getQuery(grant.grantIndex())::start);
            }
            case WorkerEffect.StartSplit(long grantIndex) -> deferredActions.add(getQuery(grantIndex)::start);
            case WorkerEffect.ReportSplit(long grantIndex) -> {
                WorkerQuery query = getQuery(grantIndex);
                deferredActions.add(() -> sendReport(query, /* isConfirmation= */ false));
            }
            case WorkerEffect.RejectGrant(long grantIndex, SqlError error) ->
                getQuery(grantIndex).fail(FailureCause.fromError(error));
            case WorkerEffect.StopGrant(long grantIndex, SqlError error) ->
                getQuery(grantIndex).fail(FailureCause.fromError(error));
            case WorkerEffect.ConfirmGrant(long grantIndex) -> {
                WorkerQuery query = queriesByGrantIndex.remove(grantIndex);
                if (query != null) {
                    if (startedGrantIndexes.remove(grantIndex)) {
                        threads.recordRelease(query.getGrant());
                    }
                    deferredActions.add(() -> sendReport(query, /* isConfirmation= */ true));
                }
            }
            case WorkerEffect.CheckConnections() -> deferredActions.add(() -> endpoint.pingConnections(_ -> true));
            case WorkerEffect.CheckPeerConnections(List<String> addresses) ->
                deferredActions.add(() -> endpoint.pingConnections(peer -> addresses.contains(peer.toString())));
            case WorkerEffect.AbortHandshakes(WorkerSet deadWorkers) ->
                deferredActions.add(() -> links.abortHandshakes(deadWorkers));
            case WorkerEffect.RunSpeedTest(boolean isDegraded) ->
                deferredActions.add(() -> speedMeter.startTest(ownWorkerIndex, isDegraded));
            case WorkerEffect.ReconcileStorage(StorageManifest manifest) ->
                services.maintenance()
                        .startReconciliation(
                                manifest,
                                result -> runStep(
                                        () -> controller.onStorageReconciled(result, NodeTimer.readClockMillis())));
        }
    }

    private WorkerQuery getQuery(long grantIndex) {
        return requireNonNull(queriesByGrantIndex.get(grantIndex));
    }
}
