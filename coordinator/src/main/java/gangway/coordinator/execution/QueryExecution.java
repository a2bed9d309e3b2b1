package gangway.coordinator.execution;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Command;
import gangway.control.protocol.Outcome;
import gangway.control.query.FailureCause;
import gangway.control.query.ReplanPolicy;
import gangway.control.query.RetryPolicy;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.coordinator.cache.CachedResult;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.result.ResultSpool;
import gangway.coordinator.result.RetainedResults;
import gangway.node.NodeTimer;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Takes one statement from its submission through any number of attempts to its end. It passes the events of the ticket to
 * {@link RetryPolicy} and {@link ReplanPolicy}, and has its parts perform their decisions.
 *
 * <p>The state of all parts is confined to the {@link QueryEvents}, once the submitting thread has requested the ticket.
 */
final class QueryExecution {
    private static final SqlError TIMED_OUT =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to statement timeout");

    private final ExecutionServices services;
    private final Runnable onEnded;
    private final QueryEvents events;
    private final QueryHandle handle;
    private final QueryTicket ticket;
    private final StatementOwner owner;
    private final PlannedStatement statement;
    private final RetryPolicy retries;
    private final ReplanPolicy replans;
    private final AttemptRunner attempts;
    private final QueuedPlanReview planReview;
    private final long startNanos = System.nanoTime();

    private @Nullable Future<?> timeout;
    private @Nullable JoinedTicket joinedTicket;
    private long grantEpochId;

    QueryExecution(
            ExecutionServices services,
            long queryId,
            QuerySpecification specification,
            Executor executor,
            Runnable onEnded) {
        this.services = services;
        this.onEnded = onEnded;
        ControlPlane controlPlane = services.controlPlane();
        QueryRequest request = specification.request();
        events = new QueryEvents(services, executor, request, this::onEventFailed);
        handle = new QueryHandle(
                controlPlane, request.isDetached(), error -> events.enqueueEvent(() -> cancelQuery(error)));
        ticket = new QueryTicket(controlPlane, queryId, request);
        owner = StatementOwner.fromRequest(request, services);
        statement = new PlannedStatement(services, owner, specification, handle::setReadSet);
        retries = new RetryPolicy(
                request,
                () -> statement.getSpecification().isInputReplayable(),
                workerIndex -> controlPlane.getCatalog().getWorker(workerIndex));
        replans = new ReplanPolicy(request, retries, statement);
        planReview = new QueuedPlanReview(events, ticket, statement, replans);
        attempts = new AttemptRunner(services, events, statement, retries, handle, this::onAttemptEnded);
    }

    QueryHandle getHandle() {
        return handle;
    }

    boolean isRunning() {
        return ticket.holdsGrant();
    }

    long getTicketId() {
        return ticket.getTicketId();
    }

    /** Runs {@code event} on the calling thread, which serves the event queue. An exception ends the query. */
    void runEvent(Runnable event) {
        events.runEvent(event);
    }

    /** May be called from any thread. The result is empty if the query has ended or has no plan. */
    CompletableFuture<Optional<QueryProfile>> fetchProfile() {
        return CompletableFuture.completedFuture(this)
                .thenComposeAsync(QueryExecution::collectProfile, events.getExecutor());
    }

    /** Plans on the catalog replica, and returns the demand to submit. */
    Demand planDemand() {
        return statement.planDemand(replans.getConstraints());
    }

    void requestTicket(Demand demand) {
        QueryRequest request = statement.createRequest();
        statement.limitQueuedMemory();
        ticket.submitTicket(request, demand);
    }

    /** Starts the {@code statement_timeout} unless it runs. That of an adopted statement is known after its analysis. */
    void startTimeout() {
        long timeoutMillis = statement.getSpecification().timeoutMillis();
        if (timeoutMillis > 0) {
            events.enqueueEvent(() -> {
                if (timeout == null) {
                    timeout = events.scheduleEvent(timeoutMillis, () -> cancelQuery(TIMED_OUT));
                }
            });
        }
    }

    void onAccepted(long ticketId) {
        ticket.onAccepted(ticketId);
        handle.getTicketId().complete(ticketId);
    }

    void onQueued(QueryHandle.QueueNotice notice) {
        handle.publishNotice(notice);
    }

    void onPlanReviewDue() {
        planReview.onReviewDue();
    }

    void onPlanRequired() {
        long delayMillis = replans.takePlanDelayMillis();
        if (delayMillis > 0) {
            var _ = events.scheduleEvent(delayMillis, this::onPlanRequired);
        } else {
            events.enqueuePlanning(ticket.getTicketId(), this::updatePlan);
        }
    }

    void onGranted(Grant grant, Catalog committedCatalog, long epochId) {
        grantEpochId = epochId;
        ticket.onGranted();
        retries.onGranted(grant);
        attempts.onGranted();
        if (statement.getSpecification().isAnalyzed()) {
            useGrant(grant, committedCatalog, /* isPlanDiscarded= */ false);
        } else {
            analyzeForGrant(grant, committedCatalog);
        }
    }

    /** Takes the answer from a ticket that runs elsewhere. */
    void onJoined(long ticketId) {
        handle.getTicketId().complete(ticketId);
        statement.getSpecification().discardInput(null);
        if (owner.readsHandle()) {
            joinedTicket = JoinedTicket.start(
                    services,
                    events,
                    ticketId,
                    statement.getSpecification(),
                    this::publishJoinedAnswer,
                    error -> onJoinFailed(ticketId, error));
        } else {
            endQuery(null);
        }
    }

    void onTicketEnded(SqlError error) {
        performTicketAction(retries.onTicketEnded(error));
    }

    private void updatePlan() {
        if (ticket.holdsGrant()) {
            return;
        }
        switch (replans.planQueuedTicket(NodeTimer.readClockMillis())) {
            case ReplanPolicy.SendDemand(Demand demand) -> ticket.updatePlan(demand);
            case ReplanPolicy.FailPlan(SqlError error) -> ticket.failPlan(error);
            case ReplanPolicy.RepeatLater(long delayMillis) -> {
                var _ = events.scheduleEvent(delayMillis, this::onPlanRequired);
            }
        }
        startTimeout();
        statement.limitQueuedMemory();
    }

    /** Waits for memory, and then precedes the team's queued tickets. Later commits must not affect the statement. */
    private void analyzeForGrant(Grant grant, Catalog committedCatalog) {
        Runnable repetition = () -> analyzeForGrant(grant, committedCatalog);
        if (!statement.tryReserveForGrant()) {
            var _ = events.scheduleEvent(ReplanPolicy.MEMORY_RETRY_DELAY_MILLIS, repetition);
            return;
        }
        events.enqueuePlanning(Long.MIN_VALUE + ticket.getTicketId(), () -> {
            try {
                statement.analyzeAgain(committedCatalog);
                startTimeout();
                events.enqueueEvent(() -> useGrant(grant, committedCatalog, /* isPlanDiscarded= */ true));
            } catch (SqlException exception) {
                performStartAction(grant, replans.onAnalysisFailed(exception.getError()), repetition);
            }
        });
    }

    private void useGrant(Grant grant, Catalog committedCatalog, boolean isPlanDiscarded) {
        try {
            switch (statement.prepareForGrant(grant, committedCatalog, replans.getConstraints(), isPlanDiscarded)) {
                case PlannedStatement.RunLocally(QuerySpecification.LocalWork work) -> runLocalWork(grant, work);
                case PlannedStatement.ReturnGrant(Demand demand) -> {
                    var _ = updateDeletedTable(grant);
                    releaseUnusedGrant(grant, retries.returnUnusedGrant(demand));
                }
                case PlannedStatement.RunPlan run -> {
                    if (updateDeletedTable(grant)) {
                        Demand demand = statement.getPlans().getDemand(replans.getConstraints());
                        releaseUnusedGrant(grant, retries.returnUnusedGrant(demand));
                    } else if (!tryPublishCachedResult(grant, committedCatalog, run)) {
                        attempts.startAttempt(grant, run, replans);
                    }
                }
            }
        } catch (SqlException exception) {
            ReplanPolicy.StartAction action = replans.onStartFailed(exception.getError(), statement.usesWorkers());
            if (exception.getState() == SqlState.IO_ERROR) {
                statement.discardSchemaChange();
            }
            performStartAction(grant, action, () -> useGrant(grant, committedCatalog, isPlanDiscarded));
        }
    }

    long getWrittenTableId() {
        return statement.getWrittenTableId();
    }

    private boolean updateDeletedTable(Grant grant) {
        return ticket.updateDeletedTable(grant, statement.getDeletedTableId());
    }

    private void performStartAction(Grant grant, ReplanPolicy.StartAction action, Runnable repetition) {
        switch (action) {
            case ReplanPolicy.RepeatLater(long delayMillis) -> {
                var _ = events.scheduleEvent(delayMillis, repetition);
            }
            case ReplanPolicy.ReleaseGrant(Outcome outcome) -> releaseUnusedGrant(grant, outcome);
        }
    }

    private void runLocalWork(Grant grant, QuerySpecification.LocalWork work) {
        QuerySpecification specification = statement.getSpecification();
        ResultSpool spool =
                work.runIntoSpool(() -> specification.createSpool(services.spoolSpace(), grant.hasSpacePriority()));
        // A schema change has no files. Its changes are those of the statement's transaction.
        WriteResult write =
                specification.request().isWrite() ? new WriteResult(0, List.of(), List.of(grant.grantIndex())) : null;
        publishSuccess(grant, List.of(), spool, null, write, /* isCacheHit= */ false);
    }

    private boolean tryPublishCachedResult(Grant grant, Catalog committedCatalog, PlannedStatement.RunPlan run) {
        CachedRead read = statement.findCachedRead();
        CachedResult result = read == null ? null : read.findResult(committedCatalog, grantEpochId);
        if (result == null) {
            return false;
        }
        handle.setReadSet(new ReadSet(run.baseVersion(), run.plan().tables()));
        ResultSpool spool = statement.getSpecification().createSpool(services.spoolSpace(), grant.hasSpacePriority());
        // The cache holds the same pages, so those that can't be spilled need no further memory.
        var _ = spool.appendPages(result.pages(), result.rowCount());
        publishSuccess(grant, List.of(), spool, null, null, /* isCacheHit= */ true);
        return true;
    }

    private void onAttemptEnded(AttemptRunner.EndedAttempt ended) {
        Grant grant = ended.attempt().getGrant();
        ResultSpool spool = ended.attempt().getSpool();
        List<Integer> unconfirmedWorkers = ended.unconfirmedWorkers();
        RetryPolicy.Action action = retries.onAttemptEnded(ended.failure());
        if (!(action instanceof RetryPolicy.Succeed) && !retries.isResultPublished()) {
            spool.close();
        }
        switch (action) {
            case RetryPolicy.Succeed() -> {
                TicketLog.logStages(grant, ended.statistics());
                publishSuccess(
                        grant, unconfirmedWorkers, spool, ended.statistics(), ended.write(), /* isCacheHit= */ false);
            }
            case RetryPolicy.Fail(SqlError error) ->
                releaseGrant(grant, unconfirmedWorkers, ended.statistics(), new Outcome.Failed(error));
            case RetryPolicy.Requeue(FailureCause cause) ->
                releaseGrant(grant, unconfirmedWorkers, ended.statistics(), prepareRetry(ended, cause));
            case RetryPolicy.TicketAction ticketAction -> performTicketAction(ticketAction);
        }
    }

    private Outcome prepareRetry(AttemptRunner.EndedAttempt ended, FailureCause cause) {
        Attempt attempt = ended.attempt();
        Grant grant = attempt.getGrant();
        attempts.onAttemptRequeued(ended, cause);
        TicketLog.logRetry(grant, cause.error());
        if (cause instanceof FailureCause.NodeLoss) {
            owner.onNodeLost();
        }
        ReplanPolicy.findWaiverDelayMillis(grant, cause).ifPresent(delayMillis -> {
            var _ = events.scheduleEvent(delayMillis, () -> ticket.waiveSpacePriority(grant));
        });
        return replans.planRetry(
                grant, cause, attempt.getCatalog(), PlannedStatement.getWrittenTableId(attempt.getPlan()));
    }

    /** Ends every statement that succeeds under its own grant. {@code statistics} is null if no worker ran it. */
    private void publishSuccess(
            Grant grant,
            List<Integer> unconfirmedWorkers,
            ResultSpool spool,
            @Nullable QueryStatistics statistics,
            @Nullable WriteResult write,
            boolean isCacheHit) {
        spool.removeListeners();
        retainResult(grant.ticketId(), grant.attempt(), spool);
        releaseGrant(
                grant,
                unconfirmedWorkers,
                statistics,
                new Outcome.Succeeded(
                        write == null ? null : write.rowCount(),
                        isCacheHit,
                        write == null ? spool.getRowCount() : null));
        handle.publishSuccess(
                spool, statistics, write == null ? null : owner.acceptWrite(statement.getSpecification(), write));
        endQuery(null);
    }

    private void publishJoinedAnswer(Ticket finished, ResultSpool answer) {
        retainResult(finished.ticketId(), finished.attempt(), answer);
        handle.markJoined();
        handle.publishSuccess(answer, null, null);
        endQuery(null);
    }

    /** A read whose result is lost runs again. Without a request id, the joined ticket was the statement's own. */
    private void onJoinFailed(long ticketId, SqlError error) {
        QuerySpecification specification = statement.getSpecification();
        if (error.state() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE) {
            onTicketEnded(error);
        } else if (specification.retainsResult()) {
            services.controlPlane().sendCommand(new Command.ForgetResult(specification.request(), ticketId));
            requestTicket(planDemand());
        } else {
            onTicketEnded(new SqlError(SqlState.SERIALIZATION_FAILURE, error.message()));
        }
    }

    /** Must precede the release, because a client may ask for the result as soon as the ticket has succeeded. */
    private void retainResult(long ticketId, int attemptNumber, ResultSpool spool) {
        QuerySpecification specification = statement.getSpecification();
        if (specification.retainsResult() && !specification.request().isWrite()) {
            services.retainedResults()
                    .retainResult(new RetainedResults.Key(ticketId, attemptNumber), specification.columns(), spool);
        }
    }

    private void onEventFailed(Throwable exception) {
        if (!(exception instanceof SqlException)) {
            TicketLog.logInternalError(ticket.getTicketId(), exception);
        }
        cancelQuery(SqlError.fromThrowable(exception));
    }

    /** Ends the query with {@code error}. A running attempt first collects its workers' confirmations. */
    private void cancelQuery(SqlError error) {
        if (joinedTicket != null) {
            joinedTicket.onCancelled(error);
        }
        performTicketAction(retries.onCancelled(error));
    }

    private void performTicketAction(RetryPolicy.TicketAction action) {
        switch (action) {
            case RetryPolicy.StopAttempt(FailureCause cause) -> attempts.stopAttempt(cause);
            case RetryPolicy.SubmitTicket() -> requestTicket(planDemand());
            case RetryPolicy.EndTicket(SqlError error) -> {
                ticket.endTicket(error);
                failQuery(error);
            }
        }
    }

    private void releaseUnusedGrant(Grant grant, Outcome outcome) {
        releaseGrant(grant, List.of(), null, outcome);
    }

    private void releaseGrant(
            Grant grant, List<Integer> unconfirmedWorkers, @Nullable QueryStatistics statistics, Outcome outcome) {
        ticket.releaseGrant(grant, unconfirmedWorkers, statistics == null ? 0 : statistics.getCpuMillis(), outcome);
        statement.releaseMemory();
        if (outcome instanceof Outcome.Failed(SqlError error)) {
            failQuery(error);
        }
    }

    private void failQuery(SqlError error) {
        if (!events.isEnded()) {
            statement.getSpecification().discardInput(error);
            handle.publishFailure(error);
            endQuery(error);
        }
    }

    private void endQuery(@Nullable SqlError error) {
        if (ticket.getTicketId() != 0) {
            TicketLog.logEnd(
                    ticket.getTicketId(),
                    statement.getSpecification().request(),
                    Duration.ofNanos(System.nanoTime() - startNanos),
                    attempts.getRunTime(),
                    error);
        }
        events.markEnded();
        statement.releaseMemory();
        attempts.close();
        if (timeout != null) {
            timeout.cancel(false);
        }
        if (joinedTicket != null) {
            joinedTicket.stopWaiting();
        }
        onEnded.run();
    }

    private CompletableFuture<Optional<QueryProfile>> collectProfile() {
        QueryProfile profile = events.isEnded() || !statement.usesWorkers()
                ? null
                : statement.getPlans().createProfile(statement.getCatalog(), List.of());
        return profile == null
                ? CompletableFuture.completedFuture(Optional.empty())
                : attempts.fetchProgress(profile).thenApply(Optional::of);
    }
}
