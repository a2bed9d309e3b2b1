package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import gangway.columnar.ErrorKind;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.StorageLimits;
import gangway.control.query.FailureCause;
import gangway.control.query.ReplanPolicy;
import gangway.control.query.RetryPolicy;
import gangway.control.query.StallPolicy;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.result.ResultSpool;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.security.Identity;
import gangway.plan.node.PlanNode;
import gangway.rpc.query.QueryReport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs a statement's attempts, one at a time, and keeps the finished splits of a long read between them. Confined to the
 * query's events, to which the {@link Attempt.Listener} methods defer.
 */
final class AttemptRunner implements Attempt.Listener {
    /**
     * An attempt that has ended. The receiver owns its spool.
     *
     * @param write the files of a write that ran to its end, or null
     * @param failure null if the attempt succeeded, and its write is not yet known to conflict
     */
    record EndedAttempt(
            Attempt attempt,
            List<Integer> unconfirmedWorkers,
            QueryStatistics statistics,
            @Nullable WriteResult write,
            @Nullable FailureCause failure) {}

    private record RunningAttempt(Attempt attempt, AttemptWatchdog watchdog) {}

    private final ExecutionServices services;
    private final QueryEvents events;
    private final PlannedStatement statement;
    private final RetryPolicy retries;
    private final StallPolicy stalls;
    private final QueryHandle handle;
    private final Consumer<EndedAttempt> onEnded;

    private @Nullable RunningAttempt running;

    /** Set once a long attempt has been lost, or from the start if the session asks for it. */
    private @Nullable SplitSequence splits;

    /** Set from the start of an attempt whose result may be cached. */
    private @Nullable CachingAttempt caching;

    private long grantNanos;
    private Duration runTime = Duration.ZERO;
    private boolean followsNodeLoss;

    AttemptRunner(
            ExecutionServices services,
            QueryEvents events,
            PlannedStatement statement,
            RetryPolicy retries,
            QueryHandle handle,
            Consumer<EndedAttempt> onEnded) {
        this.services = services;
        this.events = events;
        this.statement = statement;
        this.retries = retries;
        this.handle = handle;
        this.onEnded = onEnded;
        stalls = new StallPolicy(retries);
        splits = statement.getSpecification().startsWithSplits()
                ? new SplitSequence(SplitSequence.ASSUMED_LOST_MILLIS, SplitSequence.ASSUMED_LOST_MILLIS)
                : null;
    }

    /** Returns the time from the grant of the last attempt to its end. */
    Duration getRunTime() {
        return runTime;
    }

    void onGranted() {
        grantNanos = System.nanoTime();
    }

    void startAttempt(Grant grant, PlannedStatement.RunPlan run, ReplanPolicy replans) {
        QuerySpecification specification = statement.getSpecification();
        long readVersion = splits == null
                ? run.baseVersion()
                : splits.startAttempt(run.plan(), run.catalog(), run.baseVersion(), specification.authorization());
        handle.setReadSet(new ReadSet(readVersion, run.plan().tables()));
        ResultSpool spool = specification.createSpool(services.spoolSpace(), grant.hasSpacePriority());
        closeCaching();
        // Splits may read the version of an earlier grant.
        CachedRead cachedRead = splits == null ? statement.findCachedRead() : null;
        caching = cachedRead == null ? null : cachedRead.startAttempt();
        Attempt attempt = new Attempt(
                services, specification.request(), grant, followsNodeLoss, run.plan(), run.catalog(), spool, this);
        startNextRun(attempt);
        running = new RunningAttempt(attempt, new AttemptWatchdog(services, events, statement, attempt));
        retries.onAttemptStarted(grant);
        if (!specification.isCompaction()) {
            StorageLimitMonitor.watchAttempt(attempt, services);
        }
        running.watchdog().startTimers(stalls, replans);
    }

    /** Fails the running attempt. It ends once its workers have confirmed that, or are fenced. */
    void stopAttempt(FailureCause cause) {
        requireNonNull(running).attempt().fail(cause);
    }

    /** Prepares for the attempt that follows {@code lost}, which may be the first with splits. */
    void onAttemptRequeued(EndedAttempt lost, FailureCause cause) {
        followsNodeLoss = cause instanceof FailureCause.NodeLoss;
        long workMillis = lost.statistics().getMaxTaskWorkMillis();
        if (splits != null) {
            splits.onAttemptLost(cause);
        } else if (retries.recordLoss(cause, runTime.toMillis(), workMillis)) {
            splits = new SplitSequence(runTime.toMillis(), workMillis);
        }
    }

    /** Frees what was kept for further attempts. */
    void close() {
        InputBuffer input = statement.getSpecification().findInput();
        if (input != null) {
            input.closeSpool();
        }
        if (splits != null) {
            splits.close();
        }
        closeCaching();
    }

    /** Adds the counters of the running attempt, if there is one, to {@code profile}. */
    CompletableFuture<QueryProfile> fetchProgress(QueryProfile profile) {
        return running == null
                ? CompletableFuture.completedFuture(profile)
                : running.attempt().fetchProgress(profile);
    }

    @Override
    public void onLargeResult(Attempt source) {
        events.enqueueEvent(() -> {
            if (running != null && source.equals(running.attempt()) && retries.tryPublishResult()) {
                handle.publishSpool(source.getSpool());
            }
        });
    }

    @Override
    public void onSplitFinished(Attempt source) {
        events.enqueueEvent(() -> {
            if (splits == null) {
                // A verification of the result cache continues with the whole plan.
                startNextRun(source);
                return;
            }
            splits.onSplitFinished(source.getGrant());
            retries.onSplitFinished();
            if (retries.allowsBetterPlan() && hasBetterPlan(source)) {
                source.fail(new FailureCause.BetterPlan());
            } else {
                startNextRun(source);
            }
        });
    }

    @Override
    public void onAttemptEnded(Attempt source, Attempt.Result result) {
        events.enqueueEvent(() -> onEnded.accept(finishAttempt(source, result)));
    }

    private void startNextRun(Attempt attempt) {
        QuerySpecification specification = statement.getSpecification();
        InputBuffer input = specification.findInput();
        if (input != null) {
            input.enableSpool(services.spoolSpace(), attempt.getGrant().team());
        }
        SplitRun wholePlan = new SplitRun(
                attempt.getPlan(),
                attempt.getCatalog(),
                attempt.getSpool(),
                input == null ? null : input.openReader(),
                true);
        Supplier<ResultSpool> spoolFactory = () -> ResultSpool.createShared(
                services.spoolSpace(), attempt.getGrant().team());
        SplitRun next = wholePlan;
        if (splits != null) {
            next = splits.createNextRun(wholePlan, spoolFactory);
        } else if (caching != null) {
            next = caching.createNextRun(wholePlan, spoolFactory);
        }
        attempt.startRun(specification, next);
    }

    private void closeCaching() {
        if (caching != null) {
            caching.close();
            caching = null;
        }
    }

    private boolean hasBetterPlan(Attempt attempt) {
        QuerySpecification specification = statement.getSpecification();
        try {
            Catalog catalog = specification.createLayout(statement.getCatalog());
            return statement.getPlans().hasBetterPlan(attempt.getPlan(), catalog)
                    && requireNonNull(splits).canContinue(attempt.getPlan(), catalog)
                    && specification.authorization().checkStatement(catalog);
        } catch (SqlException _) {
            // A table has changed since the grant, which still pins the version that the query reads.
            return false;
        }
    }

    private EndedAttempt finishAttempt(Attempt attempt, Attempt.Result result) {
        if (running != null) {
            running.watchdog().stopTimers();
            running = null;
        }
        Grant grant = attempt.getGrant();
        runTime = Duration.ofNanos(System.nanoTime() - grantNanos);
        boolean isIncremental = caching != null && caching.isIncremental();
        if (services.profiles().shouldRetainProfile(runTime)) {
            retainProfile(grant.ticketId(), isIncremental ? List.of() : result.reports());
        }
        QueryStatistics statistics = new QueryStatistics(attempt.getPlan(), attempt.getCatalog(), result.reports());
        PlanNode.TableWrite writeNode = attempt.getPlan().findWrite();
        WriteResult write = null;
        FailureCause failure = result.failure();
        try {
            if (failure == null && splits == null && !isIncremental && statement.usesWorkers()) {
                statement.getPlans().recordCpuTime(statistics.getCpuNanos());
            }
            if (failure == null && caching != null) {
                failure = caching.storeResult();
            } else if (failure == null && writeNode != null) {
                write = WriteResult.fromReports(
                        statement.getSpecification(),
                        writeNode,
                        grant.grantIndex(),
                        handle.getReadSet().catalogVersion(),
                        result.reports());
                Catalog checkedCatalog = statement.getCatalog();
                failure = findConflict(write, checkedCatalog, result.reports());
                if (failure == null
                        && statement.getSpecification().transaction().tableSnapshot() != null) {
                    // Once that snapshot is released, the managers keep only the commits that follow the grant.
                    write = write.withReadVersion(checkedCatalog.version());
                }
            } else if (failure != null && writeNode != null) {
                failure = hideUnreadableKey(failure, writeNode.table().id(), attempt.getCatalog());
            }
        } catch (RuntimeException | Error exception) {
            // Until the RetryPolicy learns of the end, a cancellation would wait for this attempt for ever.
            failure = new FailureCause.StatementError(SqlError.fromThrowable(exception));
            TicketLog.logInternalError(grant.ticketId(), exception);
        }
        closeCaching();
        return new EndedAttempt(attempt, result.unconfirmedWorkers(), statistics, write, failure);
    }

    /** The detail of 23505 has the values of a key, which may come from stored rows. */
    private FailureCause hideUnreadableKey(FailureCause failure, long tableId, Catalog catalog) {
        SqlError error = failure.error();
        QueryRequest request = statement.getSpecification().request();
        Identity identity = new Identity(request.userName(), request.userId(), request.team(), request.isPrivileged());
        return error.state() != SqlState.UNIQUE_VIOLATION
                        || new AccessControl(identity, catalog, services.isLocalCluster()).canReadTable(tableId)
                ? failure
                : new FailureCause.StatementError(new SqlError(error.state(), error.message()));
    }

    private void retainProfile(long ticketId, List<QueryReport> reports) {
        try {
            QueryProfile profile = statement.getPlans().createProfile(statement.getCatalog(), reports);
            services.profiles().retainProfile(ticketId, requireNonNull(profile).addReports(reports));
        } catch (RuntimeException | Error exception) {
            // A plan that can't be formatted must not fail its query.
            TicketLog.logInternalError(ticketId, exception);
        }
    }

    /** Finds a write whose commit is already certain to fail, while it can still be repeated. */
    private @Nullable FailureCause findConflict(WriteResult write, Catalog base, List<QueryReport> reports) {
        TransactionView transaction = statement.getSpecification().transaction();
        if (transaction.snapshot() != null) {
            return null; // Another attempt would read the same version.
        }
        try {
            List<CatalogChange> changes = transaction.appendWrite(write);
            StorageLimits.checkChanges(base, changes, transaction.overlay().apply(base, changes));
            return null;
        } catch (SqlException exception) {
            if (transaction.tableSnapshot() != null && exception.getError().kind() == ErrorKind.WRITE_CONFLICT) {
                // Its statements have been answered, so they cannot run after the other commit.
                return new FailureCause.StatementError(exception.getError());
            }
            return FailureCause.fromCommitError(WriteResult.addDiskErrors(exception.getError(), reports));
        }
    }
}
