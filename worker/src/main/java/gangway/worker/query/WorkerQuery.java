package gangway.worker.query;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.health.StallTolerance;
import gangway.control.query.DelayTracker;
import gangway.control.query.FailureCause;
import gangway.control.ticket.WorkerGrant;
import gangway.engine.MaterializedResults;
import gangway.engine.context.Quota;
import gangway.node.quota.ResourceOwner;
import gangway.node.spool.SpoolSpace;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.HistoryScan;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.QueryMessage.StartQuery;
import gangway.rpc.query.QueryProgress;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.SequenceValues;
import gangway.rpc.query.SharedPlan;
import gangway.rpc.query.TaskAssignment;
import gangway.rpc.query.TaskReport;
import gangway.rpc.stream.StreamId;
import gangway.rpc.stream.StreamLink;
import gangway.rpc.stream.StreamMessage;
import gangway.rpc.stream.StreamMessage.StreamData;
import gangway.storage.SegmentId;
import gangway.storage.UnreadableSegmentException;
import gangway.transport.NodeAddress;
import gangway.worker.exchange.QueryExchanges;
import gangway.worker.exchange.SendWindow;
import gangway.worker.replica.UnwritableSegmentException;
import gangway.worker.scheduler.CpuAccount;
import gangway.worker.scheduler.CpuScheduler;
import gangway.worker.task.DriverThread;
import gangway.worker.task.MemoryPool;
import gangway.worker.task.QueryContext;
import gangway.worker.task.TaskRunner;
import gangway.worker.task.TaskServices;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One split of a grant on this worker: it runs the tasks phase by phase inside the grant's permits. Thread-safe. */
final class WorkerQuery implements QueryContext, StreamLink {
    private static final Logger LOG = LoggerFactory.getLogger(WorkerQuery.class);
    private static final int MAX_UNCOUNTED_PLAN_BYTES = 64 << 10;
    private static final long HEAP_BYTES_PER_PLAN_BYTE = 6;

    private final StartQuery start;
    private final WorkerGrant grant;
    private final NodeAddress coordinator;
    private final RpcEndpoint endpoint;
    private final LinkMonitor links;
    private final TaskServices services;
    private final ThreadAccounting threads;
    private final Runnable onExited;
    private final Supplier<SharedPlan> plan;
    private final AtomicBoolean isPlanCounted = new AtomicBoolean();
    private final Supplier<Set<Long>> scannedTableIds =
            Suppliers.memoize(() -> getPlan().findScannedTableIds());
    private final QueryExchanges exchanges;
    private final SendWindow.Flow flow;
    private final MaterializedResults materializedResults = new MaterializedResults();
    private final CpuAccount cpuAccount;
    private final GrantPermits permits;
    private final MemoryPool.QueryMemory memory;
    private final SpoolSpace.Accounts space;
    private final PeerWatcher peers;
    private final DelayTracker cpuDelayTracker;
    private final DelayTracker linkDelayTracker;
    private final long startNanos = System.nanoTime();
    private final List<DriverThread> drivers = new ArrayList<>();
    private final List<TaskRunner> runningTasks = new ArrayList<>();
    private final List<TaskReport> taskReports = new ArrayList<>();
    private int currentPhase = Integer.MIN_VALUE;
    private volatile boolean hasExited;
    private volatile @Nullable FailureCause failure;
    private volatile @Nullable StreamData resultTail;

    WorkerQuery(
            StartQuery start,
            NodeAddress coordinator,
            RpcEndpoint endpoint,
            LinkMonitor links,
            TaskServices services,
            ThreadAccounting threads,
            Runnable onExited) {
        this.start = start;
        this.coordinator = coordinator;
        this.endpoint = endpoint;
        this.links = links;
        this.services = services;
        this.threads = threads;
        this.onExited = onExited;
        grant = start.grant();
        int parallelism =
                Math.clamp(grant.threadCount(), 1, services.scheduler().getCoreCount());
        cpuDelayTracker = new DelayTracker(parallelism);
        linkDelayTracker = new DelayTracker(parallelism);
        plan = Suppliers.memoize(() -> SharedPlan.CODEC.decode(start.encodedPlan()));
        cpuAccount = services.scheduler()
                .openAccount(
                        grant,
                        start.estimatedCpuNanos(),
                        start.workerCount(),
                        start.sumTaskCpuNanos(),
                        start.writesRows());
        permits = new GrantPermits(grant, start.tasks(), threads);
        ResourceOwner owner = new ResourceOwner(
                grant.team(), grant.hasSpacePriority(), error -> fail(new FailureCause.SpaceShortage(error)));
        memory = services.memoryPool().openQuery(owner, grant.threadCount());
        space = services.spoolSpace().openAccounts(owner);
        flow = services.sendWindow().openFlow(grant, start.followsNodeLoss());
        exchanges = new QueryExchanges(
                grant.grantIndex(),
                start.splitIndex(),
                grant.workerIndex(),
                start.tasks(),
                space,
                services.spoolSpace().memory().openAccount(owner),
                this);
        peers = new PeerWatcher(start, coordinator, endpoint, links, exchanges, this::fail);
    }

    /** Starts the first phase. {@code onExited} runs when the last driver has finished. */
    synchronized void start() {
        checkState(startNextPhase(), "grant %s has no task", grant.grantIndex());
    }

    /** Discards the late messages of an earlier split. */
    void onStreamMessage(StreamMessage message) {
        if (message.streamId().splitIndex() == start.splitIndex()) {
            exchanges.receiveMessage(message, this::failWithException);
        }
    }

    PeerWatcher getPeers() {
        return peers;
    }

    /** Returns whether this worker asks the coordinator for another attempt. See {@link DelayTracker}. */
    boolean checkDelay(boolean hasDegradedCpu, boolean hasLowRate) {
        CpuScheduler scheduler = services.scheduler();
        long toleranceTicks = StallTolerance.getProcessTicks(links.getWorkerCount());
        boolean isDelayedByCpu = cpuDelayTracker.advanceTick(
                hasDegradedCpu ? scheduler.findServiceNanosIfRunnable(cpuAccount) : OptionalLong.empty(),
                toleranceTicks);
        boolean isDelayedByLink = linkDelayTracker.advanceTick(
                hasLowRate && flow.hasWaitingMessages()
                        ? OptionalLong.of(scheduler.getServiceNanos(cpuAccount))
                        : OptionalLong.empty(),
                toleranceTicks);
        return isDelayedByCpu || isDelayedByLink;
    }

    @Override
    public CompletableFuture<long[]> requestSequenceValues(long tableId, int sequenceId, int count) {
        // The end of the query, or of the connection, ends the wait.
        return endpoint.request(
                        coordinator,
                        new SequenceValues.SequenceRequest(getGrant().grantIndex(), tableId, sequenceId, count),
                        SequenceValues.class,
                        Duration.ofDays(1))
                .thenApply(SequenceValues::values);
    }

    NodeAddress getCoordinator() {
        return coordinator;
    }

    /** Makes every driver throw at its next checkpoint or wait. Only the first failure counts. */
    synchronized void fail(FailureCause cause) {
        if (failure == null) {
            failure = cause;
            cpuAccount.closeAccount();
            flow.close();
            drivers.forEach(DriverThread::wakeForFailure);
        }
    }

    QueryProgress getProgress() {
        List<TaskRunner> running;
        List<TaskReport> finished;
        synchronized (this) {
            running = List.copyOf(runningTasks);
            finished = List.copyOf(taskReports);
        }
        return new QueryProgress(running.stream().map(TaskRunner::createReport).toList(), finished);
    }

    int getSplitIndex() {
        return start.splitIndex();
    }

    boolean hasExited() {
        return hasExited;
    }

    /** Frees the query's buffers and reports. No driver exists. A confirmation may follow the report of a split. */
    void sendReport(boolean isConfirmation) {
        flow.close();
        exchanges.close();
        materializedResults.close();
        memory.close();
        space.close();
        QueryReport report;
        synchronized (this) {
            report = new QueryReport(
                    grant.grantIndex(),
                    grant.workerIndex(),
                    start.splitIndex(),
                    isConfirmation,
                    failure,
                    permits.getPeakCount(),
                    taskReports,
                    resultTail,
                    System.nanoTime() - startNanos,
                    Math.max(
                            services.scheduler().estimateBacklogNanos(),
                            services.sendWindow().estimateBacklogNanos()),
                    services.scheduler().getSlowdown());
        }
        endpoint.send(coordinator, report);
    }

    @Override
    public WorkerGrant getGrant() {
        return grant;
    }

    boolean scansTable(long tableId) {
        // A later split may read other tables.
        return !start.isLastSplit()
                || scannedTableIds.get().contains(tableId)
                || start.tasks().stream()
                        .flatMap(task -> task.scans().stream())
                        .anyMatch(scan ->
                                scan.history() instanceof HistoryScan.PastRead past && past.tableId() == tableId);
    }

    @Override
    public SharedPlan getPlan() {
        return plan.get();
    }

    @Override
    public NodeAddress getAddress(int workerIndex) {
        return requireNonNull(start.peerAddresses().get(workerIndex));
    }

    @Override
    public MemoryPool.QueryMemory getMemoryQuota() {
        return memory;
    }

    @Override
    public Duration getSilenceTimeout() {
        return peers.getSilenceTimeout();
    }

    @Override
    public Set<Integer> findBrokenLinks(Set<Integer> workerIndexes, Duration minTimeout) {
        for (int workerIndex : workerIndexes) {
            if (workerIndex != grant.workerIndex()) {
                links.watchLink(workerIndex, getAddress(workerIndex));
            }
        }
        return Sets.intersection(links.findSilentLinks(minTimeout), workerIndexes);
    }

    @Override
    public MaterializedResults getMaterializedResults() {
        return materializedResults;
    }

    @Override
    public Quota getDiskQuota() {
        return new QueryDisk(space.disk());
    }

    @Override
    public void failWithException(Throwable exception) {
        switch (exception) {
            case CompletionException wrapper -> failWithException(requireNonNull(wrapper.getCause()));
            // Compiled code raises the SIGBUS of a truncated mapping some time after the access, in any method.
            case Throwable _
            when Throwables.getRootCause(exception) instanceof InternalError fault -> {
                LOG.warn("A memory access failed", fault);
                checkScannedSegments();
                failOnLocalDisk(
                        SqlState.IO_ERROR, new IOException("cannot read a mapped segment: " + fault.getMessage()));
            }
            case SqlException error -> fail(FailureCause.fromError(error.getError()));
            case UnwritableSegmentException _ -> failOnLocalDisk(SqlState.DISK_FULL, exception);
            case UnreadableSegmentException unreadable -> {
                services.maintenance().checkSegment(unreadable.getSegmentId());
                failOnLocalDisk(SqlState.IO_ERROR, exception);
            }
            default -> {
                LOG.atError()
                        .addKeyValue("ticket_id", grant.ticketId())
                        .setCause(exception)
                        .log("Internal error");
                fail(FailureCause.fromThrowable(exception));
            }
        }
    }

    @Override
    public void throwIfFailed() {
        FailureCause cause = failure;
        if (cause != null) {
            throw new SqlException(cause.error());
        }
    }

    @Override
    public synchronized void startDriver(TaskRunner task) {
        DriverThread driver =
                new DriverThread(this, task, cpuAccount, permits, services.activity(), self -> runDriver(task, self));
        drivers.add(driver);
        driver.start();
    }

    private boolean startNextPhase() {
        int nextPhase = Integer.MAX_VALUE;
        for (TaskAssignment task : start.tasks()) {
            if (task.phase() > currentPhase) {
                nextPhase = Math.min(nextPhase, task.phase());
            }
        }
        currentPhase = nextPhase;
        for (TaskAssignment task : start.tasks()) {
            if (task.phase() == currentPhase) {
                TaskRunner runner = new TaskRunner(this, task, exchanges, services);
                runningTasks.add(runner);
                startDriver(runner);
            }
        }
        return !drivers.isEmpty();
    }

    private void runDriver(TaskRunner task, DriverThread driver) {
        try {
            if (start.encodedPlan().length > MAX_UNCOUNTED_PLAN_BYTES && isPlanCounted.compareAndSet(false, true)) {
                memory.reserve(HEAP_BYTES_PER_PLAN_BYTE * start.encodedPlan().length);
            }
            task.runDriver(driver, report -> addTaskReport(task, report));
        } catch (RuntimeException | Error exception) {
            failWithException(exception);
        }
        permits.releasePermit();
        threads.addCpuTime(grant, driver.getCpuNanos());
        if (removeDriver(driver)) {
            cpuAccount.closeAccount();
            hasExited = true;
            onExited.run();
        }
    }

    private synchronized void addTaskReport(TaskRunner task, TaskReport report) {
        runningTasks.remove(task);
        taskReports.add(report);
    }

    /** Returns whether the query has ended. */
    private synchronized boolean removeDriver(DriverThread driver) {
        drivers.remove(driver);
        return drivers.isEmpty() && (failure != null || !startNextPhase());
    }

    /** Fails with an error of this worker's disk, so that the next attempt uses other replicas. */
    private void failOnLocalDisk(SqlState state, Throwable cause) {
        String message = "the worker at %s %s".formatted(endpoint.getLocalAddress(), cause.getMessage());
        fail(new FailureCause.DiskFault(new SqlError(state, message), grant.workerIndex()));
    }

    private void checkScannedSegments() {
        for (TaskAssignment task : start.tasks()) {
            List<PlanNode.TableScan> nodes =
                    PlanNodes.findNodes(getPlan().stageRoots().get(task.stageId()), PlanNode.TableScan.class);
            for (TaskAssignment.ShardScan scan : task.scans()) {
                long tableId = scan.getStoredTableId(Iterables.find(nodes, node -> node.scanId() == scan.scanId())
                        .tableId());
                for (int index = 0; index < scan.shards().length; index++) {
                    for (long writeId : scan.writeIds().get(index)) {
                        services.maintenance().checkSegment(new SegmentId(tableId, scan.shards()[index], writeId));
                    }
                }
            }
        }
    }

    @Override
    public boolean watchBacklog(int nodeIndex, Runnable listener) {
        return nodeIndex != grant.workerIndex()
                && endpoint.watchBacklog(start.peerAddresses().getOrDefault(nodeIndex, coordinator), listener);
    }

    /** Returns null for a worker whose streams the coordinator relays. */
    private @Nullable NodeAddress findDirectAddress(int nodeIndex) {
        return nodeIndex == StreamId.COORDINATOR
                ? coordinator
                : start.peerAddresses().get(nodeIndex);
    }

    /** Traffic within a host crosses no link. */
    @Override
    public boolean isPaced(int nodeIndex) {
        NodeAddress address = findDirectAddress(nodeIndex);
        return address != null
                && !address.host().equals(endpoint.getLocalAddress().host());
    }

    @Override
    public void scheduleSend(int nodeIndex, long byteCount, Runnable send) {
        flow.scheduleSend(requireNonNull(findDirectAddress(nodeIndex)), byteCount, () -> {
            try {
                send.run();
            } catch (RuntimeException exception) {
                failWithException(exception);
            }
        });
    }

    @Override
    public void sendMessage(int nodeIndex, StreamMessage message) {
        if (nodeIndex == grant.workerIndex()) {
            onStreamMessage(message);
        } else if (nodeIndex != StreamId.COORDINATOR) {
            endpoint.send(start.peerAddresses().getOrDefault(nodeIndex, coordinator), message);
        } else if (message instanceof StreamData data && data.endMarker() != null) {
            resultTail = data;
        } else {
            endpoint.send(coordinator, message);
        }
    }
}
