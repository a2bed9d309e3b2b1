package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.MoreExecutors;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Worker;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.Command;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.WorkerLoad;
import gangway.control.query.SilenceDetector;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.QueueStatus;
import gangway.control.ticket.Ticket;
import gangway.coordinator.audit.AuditReporter;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.cluster.TicketHandover;
import gangway.coordinator.cluster.WorkerDirectory;
import gangway.coordinator.result.ResultTransfer;
import gangway.coordinator.result.RetainedResults;
import gangway.coordinator.result.TicketResult;
import gangway.coordinator.security.Identity;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.QueryReport;
import gangway.rpc.query.SequenceValues;
import gangway.rpc.query.WorkerStatus;
import gangway.rpc.stream.StreamMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Runs the statements of one coordinator under tickets, and routes messages and timer ticks to them. Thread-safe. */
public final class QueryService implements AutoCloseable {
    /** A query's event queue. */
    private static final class Mailbox {
        final Executor events = MoreExecutors.newSequentialExecutor(Thread::startVirtualThread);
        volatile @Nullable QueryExecution execution;
    }

    private static final int MAX_UNCOUNTED_SQL_LENGTH = 4096;

    /** Counts long statements until their tickets are acknowledged. */
    private final SharedResource submissionMemory = createStatementMemory();

    private final ExecutionServices services;
    private final CompletableFuture<@Nullable Void> drainStart = new CompletableFuture<>();
    private final Map<Long, Mailbox> mailboxesByQueryId = new ConcurrentHashMap<>();
    private final Map<Long, Attempt> attempts = new ConcurrentHashMap<>();
    private final AtomicLong submissionCount = new AtomicLong();
    private final NodeTimer timer = new NodeTimer("coordinator-timer");
    private final TextEraser eraser;
    private final AuditReporter auditReporter;
    private volatile @Nullable DetachedAnalyzer detachedAnalyzer;

    /** Registers the message handlers with {@code endpoint}, which the caller starts afterwards. */
    public QueryService(
            NodeConfig config, RpcEndpoint endpoint, ResultCache.Options cacheOptions, boolean recordsHistory)
            throws IOException {
        SpoolSpace spoolSpace = SpoolSpace.create(
                config.dataDirectory().resolve("spool"), Runtime.getRuntime().maxMemory() / 8);
        ControlPlane controlPlane = new ControlPlane(config, endpoint, this::routeEffect);

        RetainedResults retainedResults =
                new RetainedResults(spoolSpace, Runtime.getRuntime().maxMemory() / 16);
        WorkerDirectory workers = new WorkerDirectory(endpoint, config, controlPlane);
        QueryProfiles profiles = new QueryProfiles(
                endpoint,
                () -> mailboxesByQueryId.values().stream().flatMap(mailbox -> Stream.ofNullable(mailbox.execution)));
        services = new ExecutionServices(
                endpoint,
                controlPlane,
                workers,
                new TicketHandover(endpoint, controlPlane, workers),
                retainedResults,
                new ResultTransfer(endpoint, controlPlane, retainedResults, spoolSpace, config.credentials() == null),
                new ResultCache(cacheOptions, endpoint, controlPlane),
                profiles,
                new CpuTimeHistory(),
                spoolSpace,
                timer,
                (request, catalog) -> TeamCarriers.callForTeam(
                        request::team, () -> requireNonNull(detachedAnalyzer).analyzeRequest(request, catalog)),
                new PlanningQueue(Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 2, 8)),
                createStatementMemory(),
                ConcurrentHashMap.newKeySet(),
                attempts,
                config.credentials() == null);

        auditReporter = new AuditReporter(controlPlane, recordsHistory);
        eraser = new TextEraser(endpoint);
        eraser.addListener(erasure -> retainedResults.eraseResults(erasure::includesTicket));
        eraser.addListener(_ -> services.resultCache().removeAllResults());
        eraser.addListener(erasure -> profiles.eraseProfiles(erasure::includesTicket));

        endpoint.onMessage(CoordinatorMessage.class, controlPlane::onMessage);
        endpoint.onMessage(
                QueryReport.class,
                (_, report) -> routeToAttempt(report.grantIndex(), attempt -> attempt.onReport(report)));
        endpoint.onMessage(
                StreamMessage.class,
                (_, message) ->
                        routeToAttempt(message.streamId().grantIndex(), attempt -> attempt.onStreamMessage(message)));
        endpoint.onBlockingRequest(SequenceValues.SequenceRequest.class, (_, request) -> {
            Attempt attempt = services.attempts().get(request.grantIndex());
            if (attempt == null) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE, "the attempt that requests sequence values has ended");
            }
            return new SequenceValues(attempt.getSequenceContext()
                    .reserveSequenceValues(request.tableId(), request.sequenceId(), request.count()));
        });
        endpoint.onMessage(KeepAlive.class, (_, keepAlive) -> {
            for (long grantIndex : keepAlive.grantIndexes()) {
                routeToAttempt(grantIndex, attempt -> attempt.onKeepAlive(keepAlive));
            }
            for (long grantIndex : keepAlive.delayedGrantIndexes()) {
                routeToAttempt(grantIndex, attempt -> attempt.onDelayed(keepAlive.workerIndex()));
            }
        });
        endpoint.onMessage(
                KeepAlive.Finished.class,
                (_, finished) -> finished.splitIndexesByGrant()
                        .forEach((grantIndex, splitIndex) -> routeToAttempt(
                                grantIndex, attempt -> attempt.onWorkerFinished(finished.workerIndex(), splitIndex))));

        endpoint.onConnectionLost(address -> notifyAttempts(attempt -> attempt.onConnectionLost(address)));
    }

    /**
     * Starts to register with the managers; see {@link ControlPlane#getRegistration}.
     *
     * @param analyzer prepares a detached request, submitted here or adopted. It may block and throw {@link SqlException}.
     */
    public void start(DetachedAnalyzer analyzer) {
        detachedAnalyzer = analyzer;
        services.controlPlane().start();
        timer.schedulePeriodic(AuditReporter.FLUSH_INTERVAL, auditReporter::flushReports);
        timer.schedulePeriodic(SilenceDetector.TICK_INTERVAL, () -> {
            services.workers().onTick();
            List<WorkerLoad> loads = services.workers().getHealth().pollOwnLoads(NodeTimer.readClockMillis());
            services.controlPlane().enqueueStep(controller -> controller.reportLoads(loads));
            attempts.values().forEach(Attempt::onTick);
            services.retainedResults().dropExpiredResults();
            services.resultCache().runMaintenance();
            services.spoolSpace().updateDiskQuota();
            services.cpuTimes().removeDroppedTeams(services.controlPlane().getCatalog());
        });
    }

    public ControlPlane getControlPlane() {
        return services.controlPlane();
    }

    public NodeTimer getTimer() {
        return timer;
    }

    public TextEraser getEraser() {
        return eraser;
    }

    public AuditReporter getAuditReporter() {
        return auditReporter;
    }

    public CpuTimeHistory getCpuTimes() {
        return services.cpuTimes();
    }

    public ResultCache getResultCache() {
        return services.resultCache();
    }

    public QueryProfiles getProfiles() {
        return services.profiles();
    }

    /** Plans on the calling thread and requests a ticket. Throws {@link SqlException} if there is no plan. */
    public QueryHandle submitQuery(QuerySpecification specification) {
        Mailbox mailbox = new Mailbox();
        long queryId = services.controlPlane().allocateQueryId();
        QueryExecution execution = createExecution(queryId, specification, mailbox);
        Demand demand = execution.planDemand();
        TableSnapshot tableSnapshot = specification.transaction().tableSnapshot();
        // A snapshot cannot write the new layout, so its wait would end in a conflict.
        CompletableFuture<?> pause =
                specification.transaction().snapshot() != null || (tableSnapshot != null && tableSnapshot.isOpenWrite())
                        ? null
                        : services.controlPlane()
                                .getWritePauses()
                                .findPauseOfWrite(
                                        execution.getWrittenTableId(),
                                        specification.transaction().changes());
        if (pause != null) {
            Blocking.awaitFuture(pause);
            demand = execution.planDemand();
        }

        mailboxesByQueryId.put(queryId, mailbox);
        submissionCount.incrementAndGet();
        execution.requestTicket(demand);
        execution.startTimeout();
        return execution.getHandle();
    }

    /** Analyzes and plans a detached request on the calling thread. The future has the id of its committed ticket. */
    public CompletableFuture<Long> submitDetached(QueryRequest request) {
        return submitRequest(request, _ -> {});
    }

    /** Like {@link #submitDetached}, but runs the read again if it would join {@code ticketId}, whose result is lost. */
    public CompletableFuture<Long> repeatDetached(QueryRequest request, long ticketId) {
        return submitRequest(
                request, analyzed -> services.controlPlane().sendCommand(new Command.ForgetResult(analyzed, ticketId)));
    }

    private CompletableFuture<Long> submitRequest(QueryRequest request, Consumer<QueryRequest> onAnalyzed) {
        SharedResource.Account account = submissionMemory.openAccount(new ResourceOwner(request.team(), _ -> {}));
        try {
            if (request.sql().length() > MAX_UNCOUNTED_SQL_LENGTH) {
                account.reserve((long) QuerySpecification.HEAP_BYTES_PER_SQL_CHARACTER
                        * request.sql().length());
            }
            QuerySpecification specification = services.detachedAnalyzer().analyzeRequest(request, null);
            onAnalyzed.accept(specification.request());
            CompletableFuture<Long> ticketId = submitQuery(specification).getTicketId();
            var _ = ticketId.whenComplete((_, _) -> account.close());
            return ticketId;
        } catch (RuntimeException | Error failure) {
            account.close();
            throw failure;
        }
    }

    /** Completes when the coordinator starts to drain. */
    public CompletableFuture<@Nullable Void> getDrainStart() {
        return drainStart;
    }

    /** Returns whether a statement holds a grant. */
    public boolean hasRunningQueries() {
        return mailboxesByQueryId.values().stream()
                .flatMap(mailbox -> Stream.ofNullable(mailbox.execution))
                .anyMatch(QueryExecution::isRunning);
    }

    /** Copies the retained results to other coordinators, for at most {@code timeout}. Blocks. */
    public void handOverResults(Duration timeout) {
        services.resultTransfer().handOverResults(timeout);
    }

    /** Opens the retained result of a succeeded ticket of any coordinator. Blocks; returns null if it is gone or {@code reader} may not read it. */
    public @Nullable TicketResult openResult(Ticket ticket, Identity reader) {
        return services.resultTransfer().openResult(ticket, reader);
    }

    /** Like {@link #openResult}, but throws 42501 to such a reader, and 57P03 if a live coordinator that may have the result stays unreachable. */
    public @Nullable TicketResult awaitResult(Ticket ticket, Identity reader) {
        return services.resultTransfer().awaitResult(ticket, reader);
    }

    /** Asks a worker for its own counters. The future fails if the worker does not answer within 2 s. */
    public CompletableFuture<WorkerStatus> fetchWorkerStatus(Worker worker) {
        return services.workers().fetchStatus(worker);
    }

    public WorkerDirectory getWorkers() {
        return services.workers();
    }

    public long getSubmissionCount() {
        return submissionCount.get();
    }

    /** Returns the number of this coordinator's queued and running statements. */
    public int getQueryCount() {
        return mailboxesByQueryId.size();
    }

    /** Returns the memory and disk space that results occupy. */
    public long getSpooledBytes() {
        return services.spoolSpace().memory().getReservedBytes()
                + services.spoolSpace().disk().getReservedBytes();
    }

    /** Stops renewing the lease. The managers then hand the queued detached tickets to another coordinator. */
    @Override
    public void close() {
        services.controlPlane().stop();
        timer.close();
    }

    private static SharedResource createStatementMemory() {
        return new SharedResource(new SharedResource.Limits(
                "memory for HTTP statements",
                SqlState.OUT_OF_MEMORY,
                Runtime.getRuntime().maxMemory() / 8,
                Runtime.getRuntime().maxMemory() / 10,
                "An administrator can increase the coordinator's heap."));
    }

    private QueryExecution createExecution(long queryId, QuerySpecification specification, Mailbox mailbox) {
        QueryExecution execution = new QueryExecution(
                services, queryId, specification, mailbox.events, () -> mailboxesByQueryId.remove(queryId));
        mailbox.execution = execution;

        return execution;
    }

    private void routeEffect(CoordinatorEffect effect) {
        switch (effect) {
            case CoordinatorEffect.TicketAccepted(long queryId, long ticketId) ->
                routeToQuery(queryId, query -> query.onAccepted(ticketId));
            case CoordinatorEffect.TicketQueued(long queryId, long ticketId, QueueStatus status, Forecast forecast) ->
                routeToQuery(queryId, query -> query.onQueued(new QueryHandle.QueueNotice(ticketId, status, forecast)));
            case CoordinatorEffect.TicketJoined(long queryId, long ticketId) ->
                routeToQuery(queryId, query -> query.onJoined(ticketId));
            case CoordinatorEffect.PlanRequired(long queryId) -> routeToQuery(queryId, QueryExecution::onPlanRequired);
            case CoordinatorEffect.TicketGranted(long queryId, Grant grant, Catalog catalog) -> {
                long epochId = services.controlPlane().getEpochId();
                routeToQuery(queryId, query -> query.onGranted(grant, catalog, epochId));
            }
            case CoordinatorEffect.QueryEnded(long queryId, SqlError error) ->
                routeToQuery(queryId, query -> query.onTicketEnded(error));
            case CoordinatorEffect.TicketAdopted adopted ->
                adoptTicket(adopted.queryId(), adopted.ticketId(), adopted.request());
            case CoordinatorEffect.CatalogUpdated(Catalog catalog) ->
                services.workers().getHealth().updateWorkers(catalog.workers(), NodeTimer.readClockMillis());
            case CoordinatorEffect.DrainStarted() -> drainStart.complete(null);
            case CoordinatorEffect.TicketsErased(Event.TicketsErased erasure) -> eraser.onTicketsErased(erasure);
            case CoordinatorEffect.HealthUpdated(ClusterHealth health) ->
                services.workers().getHealth().setClusterHealth(health, NodeTimer.readClockMillis());
            case CoordinatorEffect.LoadsUpdated(List<WorkerLoad> loads) ->
                services.workers().getHealth().addSharedLoads(loads, NodeTimer.readClockMillis());
            case CoordinatorEffect.PlanReviewDue(long queryId) ->
                routeToQuery(queryId, QueryExecution::onPlanReviewDue);
            case CoordinatorEffect.WorkerLost(int workerIndex) ->
                notifyAttempts(attempt -> attempt.onWorkerLost(workerIndex));
            default -> throw new IllegalArgumentException("effect does not concern a query: " + effect);
        }
    }

    private void adoptTicket(long queryId, long ticketId, QueryRequest request) {
        Mailbox mailbox = new Mailbox();
        QuerySpecification specification = request.needsSession()
                ? QuerySpecification.createPlaceholder(request)
                : QuerySpecification.createUnanalyzed(request, /* timeoutMillis= */ 0);
        mailboxesByQueryId.put(queryId, mailbox);
        mailbox.events.execute(
                () -> createExecution(queryId, specification, mailbox).onAccepted(ticketId));
    }

    private void routeToQuery(long queryId, Consumer<QueryExecution> event) {
        Mailbox mailbox = mailboxesByQueryId.get(queryId);
        if (mailbox != null) {
            mailbox.events.execute(() -> {
                QueryExecution execution = mailbox.execution;
                if (execution != null) {
                    execution.runEvent(() -> event.accept(execution));
                }
            });
        }
    }

    private void routeToAttempt(long grantIndex, Consumer<Attempt> event) {
        Attempt attempt = attempts.get(grantIndex);
        if (attempt != null) {
            event.accept(attempt);
        }
    }

    /** Notifies the attempts that are running now, from another thread, because the caller may hold a lock. */
    private void notifyAttempts(Consumer<Attempt> event) {
        List<Attempt> running = List.copyOf(attempts.values());
        Thread.startVirtualThread(() -> running.forEach(event));
    }
}
