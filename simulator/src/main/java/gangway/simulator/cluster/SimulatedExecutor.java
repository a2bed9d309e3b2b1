package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamSettings;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.Outcome;
import gangway.control.query.AttemptTracker;
import gangway.control.query.DiscardBudget;
import gangway.control.query.FailureCause;
import gangway.control.query.ReplanPolicy;
import gangway.control.query.RetryPolicy;
import gangway.control.query.StallPolicy;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.plan.Split;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the attempts of a {@link SimulatedCoordinator}'s model queries, from their grants to their releases. */
final class SimulatedExecutor {
    private static final long SUSPICION_DURATION_MILLIS = 3_000;

    private final SimulatedCoordinator coordinator;
    private final Simulation simulation;
    private final Map<Long, SimulatedQuery> queriesByGrantIndex = new LinkedHashMap<>();

    /** The model of the workers' health: a worker that an attempt has lost is suspected for a fixed time. */
    private final Map<Integer, Long> suspicionEndMillisByWorker = new HashMap<>();

    private DiscardBudget discardBudget = new DiscardBudget();

    SimulatedExecutor(SimulatedCoordinator coordinator) {
        this.coordinator = coordinator;
        simulation = coordinator.simulation;
    }

    boolean isUnavailable(int workerIndex) {
        return !coordinator.getController().getCatalog().getWorker(workerIndex).isAlive()
                || coordinator.readClockMillis() < suspicionEndMillisByWorker.getOrDefault(workerIndex, Long.MIN_VALUE);
    }

    void onCrash() {
        queriesByGrantIndex.clear();
        suspicionEndMillisByWorker.clear();
        discardBudget = new DiscardBudget();
    }

    void onTick() {
        List.copyOf(queriesByGrantIndex.keySet())
                .forEach(grantIndex -> notifyAttempt(grantIndex, this::advanceAttempt));
    }

    void onMessage(TaskMessage message) {
        switch (message) {
            case TaskMessage.KeepAlive(long grantIndex, int workerIndex) ->
                notifyAttempt(grantIndex, attempt -> attempt.tracker.onKeepAlive(workerIndex));
            case TaskMessage.Finished(long grantIndex, int workerIndex) ->
                notifyAttempt(grantIndex, attempt -> attempt.tracker.onWorkerFinished(workerIndex, Integer.MAX_VALUE));
            case TaskMessage.Report report ->
                notifyAttempt(report.grantIndex(), attempt -> {
                    if (attempt.tracker.onReport(
                            report.workerIndex(), report.splitIndex(), report.isConfirmation(), report.failure())) {
                        attempt.splitReports.add(report);
                    }
                });
            default -> throw new IllegalStateException("a coordinator received the worker's message " + message);
        }
    }

    /** In the model, a worker that this coordinator cannot reach gets the verdict <em>unreachable</em> at a random time. */
    private void advanceAttempt(SimulatedAttempt attempt) {
        attempt.onTick();
        for (int workerIndex : attempt.tracker.listUnconfirmedWorkers()) {
            if (!coordinator.canReach(simulation.network.getNode(
                            attempt.catalog.getWorker(workerIndex).getAddress()))
                    && simulation.loop.drawBoolean(0.05)) {
                attempt.tracker.onLinkBroken(workerIndex, () -> {
                    boolean isAllowed = discardBudget.tryDiscard(attempt.startMillis, coordinator.readClockMillis());
                    simulation.incrementCounter(isAllowed ? Counter.DISCARDED_ATTEMPTS : Counter.REFUSED_DISCARDS);
                    return isAllowed;
                });
            }
        }
    }

    void startAttempt(SimulatedQuery query, CoordinatorEffect.TicketGranted granted) {
        Grant grant = granted.grant();
        if (query.attempt != null) {
            throw new PromiseViolation(
                    "P4", "ticket %s was granted while its attempt still runs".formatted(grant.ticketId()));
        }
        query.retries.onGranted(grant);
        simulation.storageChecker.checkFreshness(granted.catalog(), query.minRowCount);
        QueryModel.Plan plan;
        try {
            plan = query.createPlan(granted.catalog());
        } catch (SqlException exception) {
            // A model statement needs no memory, so it never waits for it.
            var release = (ReplanPolicy.ReleaseGrant)
                    query.replans.onStartFailed(exception.getError(), /* usesWorkers= */ true);
            coordinator.releaseGrant(query, grant, List.of(), release.outcome());
            return;
        }
        Demand demand = plan.toDemand(query.replans.getConstraints());
        if (!plan.vector().equals(grant.vector())) {
            coordinator.releaseGrant(query, grant, List.of(), query.retries.returnUnusedGrant(demand));
            return;
        }
        if (grant.vector().getWorkerCount() == 0) {
            query.splits = null;
        }
        query.attempt = new SimulatedAttempt(
                granted, query.model, plan, coordinator::sendMessage, coordinator.readClockMillis());
        if (simulation.scenario.changesLayout() && query.model.isWrite()) {
            query.attempt.modelRows(simulation.rowModel, query.pass);
        }
        queriesByGrantIndex.put(grant.grantIndex(), query);
        query.retries.onAttemptStarted(grant);
        if (query.model.isWrite()) {
            query.stalls.onAttemptStarted();
            scheduleStallCheck(query, query.attempt);
        }
        if (demand.allowsMinimalVector()) {
            TeamSettings settings = granted.catalog().getTeamSettings(grant.team());
            coordinator.scheduleTask(
                    ReplanPolicy.getMinimalVectorTimeoutMillis(settings),
                    () -> abandonAttempt(grant, query.replans::onMinimalVectorTimeout));
        }
        startNextSplit(query, query.attempt);
    }

    /** In the model, the disk of a worker is stalled while its process does not run. */
    private void scheduleStallCheck(SimulatedQuery query, SimulatedAttempt attempt) {
        coordinator.scheduleTask(
                StallPolicy.CHECK_INTERVAL_MILLIS,
                () -> abandonAttempt(attempt.grant, () -> {
                    boolean isStalled = attempt.tracker.listUnconfirmedWorkers().stream()
                            .map(workerIndex -> coordinator
                                    .getController()
                                    .getCatalog()
                                    .getWorker(workerIndex)
                                    .getAddress())
                            .anyMatch(address ->
                                    !simulation.network.getNode(address).isRunning());
                    scheduleStallCheck(query, attempt);
                    return query.stalls.onCheck(isStalled ? StallPolicy.Stall.REPLICA : null);
                }));
    }

    /** Asks {@code policy} if the attempt of {@code grant} still runs, and fails it with any cause that results. */
    private void abandonAttempt(Grant grant, Supplier<@Nullable FailureCause> policy) {
        notifyAttempt(grant.grantIndex(), attempt -> {
            FailureCause cause = policy.get();
            if (cause != null) {
                simulation.incrementCounter(Counter.ABANDONED_ATTEMPTS);
                attempt.tracker.fail(cause);
            }
        });
    }

    private void startNextSplit(SimulatedQuery query, SimulatedAttempt attempt) {
        Split split = query.splits == null ? null : query.splits.findNextSplit();
        long bucketCount = query.splits == null ? Split.BUCKET_COUNT : split == null ? 0 : split.countBuckets();
        attempt.sendStarts(
                split, query.model.durationMillis() * bucketCount / Split.BUCKET_COUNT, coordinator.readClockMillis());
    }

    void notifyAttempts(Consumer<AttemptTracker> event) {
        List.copyOf(queriesByGrantIndex.keySet())
                .forEach(grantIndex -> notifyAttempt(grantIndex, attempt -> event.accept(attempt.tracker)));
    }

    void notifyAttempt(long grantIndex, Consumer<SimulatedAttempt> event) {
        SimulatedQuery query = queriesByGrantIndex.get(grantIndex);
        if (query == null) {
            return;
        }
        SimulatedAttempt attempt = requireNonNull(query.attempt);
        event.accept(attempt);
        switch (attempt.tracker.getState()) {
            case RUNNING -> {}
            case SPLIT_FINISHED -> {
                var output = new SimulatedQuery.SplitOutput(
                        attempt.grant.vector().getWorkerCount(), List.copyOf(attempt.splitReports));
                requireNonNull(query.splits)
                        .addOutput(output, coordinator.readClockMillis() - attempt.splitStartMillis);
                query.retries.onSplitFinished();
                startNextSplit(query, attempt);
            }
            case ENDED -> finishAttempt(query, attempt);
        }
    }

    private void finishAttempt(SimulatedQuery query, SimulatedAttempt attempt) {
        queriesByGrantIndex.remove(attempt.grant.grantIndex());
        query.attempt = null;
        List<Integer> unconfirmedWorkers = attempt.tracker.listUnconfirmedWorkers();
        FailureCause failure = attempt.tracker.getFailure();
        if (failure instanceof FailureCause.NodeLoss loss) {
            loss.suspectedWorkers()
                    .forEach(worker -> suspicionEndMillisByWorker.put(
                            worker, coordinator.readClockMillis() + SUSPICION_DURATION_MILLIS));
        } else if (failure == null && query.model.isWrite() && query.pass == null) {
            failure = findConflict(attempt);
        }
        switch (query.retries.onAttemptEnded(failure)) {
            case RetryPolicy.TicketAction action -> coordinator.performTicketAction(query, action);
            case RetryPolicy.Fail(SqlError error) ->
                coordinator.releaseGrant(query, attempt.grant, unconfirmedWorkers, new Outcome.Failed(error));
            case RetryPolicy.Requeue(FailureCause cause) -> {
                query.onAttemptLost(cause, coordinator.readClockMillis() - attempt.startMillis);
                Outcome outcome =
                        query.replans.planRetry(attempt.grant, cause, attempt.catalog, query.getWrittenTableId());
                coordinator.releaseGrant(query, attempt.grant, unconfirmedWorkers, outcome);
            }
            case RetryPolicy.Succeed() -> {
                coordinator.releaseGrant(query, attempt.grant, unconfirmedWorkers, new Outcome.Succeeded(null));
                if (query.splits != null) {
                    simulation.incrementCounter(Counter.SPLIT_QUERIES);
                    query.checkOutputs(query.splits.listOutputs());
                } else if (query.pass != null) {
                    coordinator.getLayouts().onPassSucceeded(query, attempt.createChange());
                } else if (query.model.isWrite()) {
                    // The delay is the rest of the transaction.
                    coordinator.scheduleTask(simulation.loop.drawDuration(3_000), () -> commitWrite(attempt));
                }
            }
        }
    }

    /** Tries the write on the catalog replica, as the real coordinator does before it releases the grant. */
    private @Nullable FailureCause findConflict(SimulatedAttempt attempt) {
        try {
            var _ = coordinator.getController().getCatalog().applyChanges(List.of(attempt.createChange()));
            return null;
        } catch (SqlException exception) {
            simulation.incrementCounter(Counter.EARLY_CONFLICTS);
            return FailureCause.fromCommitError(exception.getError());
        }
    }

    private void commitWrite(SimulatedAttempt attempt) {
        CatalogChange.AppendWrite change = attempt.createChange();

        simulation.storageChecker.onCommitRequested(attempt.grant, change);
        coordinator.commitChanges(
                List.of(change),
                List.of(change.writeId()),
                error -> simulation.storageChecker.onCommitAnswered(change.writeId(), error));
    }
}
