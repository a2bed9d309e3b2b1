package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.User;
import gangway.control.coordinator.CoordinatorController;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.layout.CopyPass;
import gangway.control.layout.LayoutRun;
import gangway.control.protocol.Command;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.query.FailureCause;
import gangway.control.query.ReplanPolicy;
import gangway.control.query.RetryPolicy;
import gangway.control.query.SilenceDetector;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Hosts a {@link CoordinatorController}, and submits and plans model queries. */
final class SimulatedCoordinator extends SimulatedNode {
    private static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled by the client");
    static final long TICKS_PER_ATTEMPT_TICK = SilenceDetector.TICK_INTERVAL.toMillis() / Timeouts.TICK_INTERVAL_MILLIS;

    private final Map<Long, SimulatedQuery> queriesById = new LinkedHashMap<>();
    private final SimulatedExecutor executor = new SimulatedExecutor(this);

    /** For each pending request, the committed catalog version at its start. */
    private final Map<Long, Long> minVersionsByRequestId = new HashMap<>();

    private final Deque<CoordinatorEffect> pendingEffects = new ArrayDeque<>();
    private final Map<Long, Consumer<@Nullable SqlError>> commitListenersByRequestId = new HashMap<>();
    private final Map<Long, Consumer<ReadResult>> readListenersByRequestId = new HashMap<>();
    private @Nullable SimulatedLayouts layouts;
    private @Nullable CoordinatorController controller;
    private long bootId;
    private long tickCount;
    private long leaderTerm;
    private long leaderChangedAtMillis;

    SimulatedCoordinator(Simulation simulation, String name) {
        super(simulation, name);
    }

    CoordinatorController getController() {
        return requireNonNull(controller);
    }

    boolean isIdle() {
        return queriesById.isEmpty()
                && minVersionsByRequestId.isEmpty()
                && readListenersByRequestId.isEmpty()
                && getController().getQueryCount() == 0;
    }

    void submitQuery(QueryRequest request) {
        submitTicket(new SimulatedQuery(
                getController().allocateId(), request, simulation.storageChecker.getConfirmedRowCount(), this));
    }

    SimulatedExecutor getExecutor() {
        return executor;
    }

    boolean hasNewLeader() {
        return readClockMillis() - leaderChangedAtMillis < Timeouts.NEW_LEADER_MILLIS;
    }

    /** Cancels a random query of this coordinator, as a client's disconnect does. */
    void cancelLocalQuery() {
        if (!queriesById.isEmpty()) {
            cancelQuery(loop.drawElement(List.copyOf(queriesById.values())));
        }
    }

    void cancelQuery(SimulatedQuery query) {
        simulation.ticketChecker.onCancelRequested(query.request);
        performTicketAction(query, query.retries.onCancelled(CANCELLED));
    }

    boolean hasQuery(SimulatedQuery query) {
        return queriesById.containsKey(query.queryId);
    }

    SimulatedLayouts getLayouts() {
        return requireNonNull(layouts);
    }

    SimulatedQuery submitPass(CopyPass pass) {
        // The mask makes the request unique.
        QueryModel model =
                new QueryModel(QueryModel.Kind.COPY, loop.random.nextInt(), 1, (int) loop.drawDuration(2_000));
        QueryRequest request = QueryRequest.createSessionless(
                        LayoutRun.TEAM, LayoutRun.TEAM, "", null, model.formatSql(), /* isDetached= */ false)
                .withWrite(true);
        SimulatedQuery query = new SimulatedQuery(getController().allocateId(), request, 0, this);
        query.pass = pass;
        submitTicket(query);
        return query;
    }

    void abortWrites(List<Long> writeIds, SqlError error) {
        performEffects(getController().abortWrites(writeIds, error));
    }

    void cancelTicket(long ticketId) {
        performEffects(getController().cancelTicket(allocateRequestId(), ticketId, CANCELLED));
    }

    void setPriority(long ticketId, Priority priority) {
        performEffects(
                getController().sendConfirmedCommand(allocateRequestId(), new Command.SetPriority(ticketId, priority)));
    }

    void drainCoordinator() {
        performEffects(getController().sendCommand(new Command.DrainCoordinator(name)));
    }

    void finalizeUpgrade() {
        performEffects(getController()
                .sendConfirmedCommand(
                        allocateRequestId(), new Command.FinalizeUpgrade(ClusterVersion.SUPPORTED.newest())));
    }

    void eraseTicket(long ticketId) {
        performEffects(
                getController().sendConfirmedCommand(allocateRequestId(), new Command.EraseTickets(List.of(ticketId))));
    }

    void readTicket(long ticketId) {
        readState(
                new ReadRequest.GetTicket(ticketId),
                result -> simulation.ticketChecker.requireTicket(ticketId, result));
    }

    void readState(ReadRequest request, Consumer<ReadResult> listener) {
        long requestId = getController().allocateId();
        readListenersByRequestId.put(requestId, listener);
        performEffects(getController().readState(requestId, request));
    }

    void commitChanges(List<CatalogChange> changes) {
        commitChanges(changes, List.of(), _ -> {});
    }

    /** Sends a commit for the {@link LateCommandChecker}, whose client may give up. */
    void createSchema() {
        String schema = simulation.lateCommandChecker.addCommit(bootId);
        long requestId = commitChanges(
                List.of(new CatalogChange.CreateSchema(schema, User.ADMINISTRATOR_NAME)),
                List.of(),
                error -> simulation.lateCommandChecker.onCommitAnswered(schema, error));
        scheduleTask(
                loop.drawDuration(10_000), () -> performEffects(getController().withdrawCommit(requestId, CANCELLED)));
    }

    /** Returns the request id. */
    long commitChanges(List<CatalogChange> changes, List<Long> writeIds, Consumer<@Nullable SqlError> listener) {
        long requestId = allocateRequestId();
        commitListenersByRequestId.put(requestId, listener);
        // A layout change is the only way in which the simulated table ends an epoch of its history.
        List<CatalogChange> timedChanges = simulation.scenario.changesLayout()
                ? ImmutableList.<CatalogChange>builder()
                        .add(new CatalogChange.ProposeCommitTime(readClockMillis() * 1000, 0))
                        .addAll(changes)
                        .build()
                : changes;
        performEffects(getController().commitTransaction(requestId, timedChanges, writeIds));
        return requestId;
    }

    @Override
    void onStart() {
        layouts = new SimulatedLayouts(this);
        leaderChangedAtMillis = readClockMillis();
        bootId = loop.random.nextLong();
        controller = new CoordinatorController(
                new CoordinatorIdentity(name, bootId, name), simulation.listManagerAddresses());
    }

    @Override
    void onCrash() {
        simulation.ledgerChecker.onCoordinatorCrashed(getController().getCoordinatorId());
        queriesById.clear();
        executor.onCrash();
        commitListenersByRequestId.clear();
        readListenersByRequestId.clear();
        minVersionsByRequestId.clear();
    }

    @Override
    void onTick() {
        performEffects(getController().onTick(readClockMillis()));
        if (++tickCount % TICKS_PER_ATTEMPT_TICK == 0) {
            executor.onTick();
            performEffects(getController().reportLoads(List.of()));
            getLayouts().onTick();
        }
    }

    @Override
    void onMessage(SimulatedNode sender, Object message) {
        if (message instanceof TaskMessage taskMessage) {
            executor.onMessage(taskMessage);
            return;
        }
        if (message instanceof CoordinatorMessage.EventBatch batch && batch.term() != leaderTerm) {
            leaderTerm = batch.term();
            leaderChangedAtMillis = readClockMillis();
        }
        performEffects(getController().onMessage(sender.name, (CoordinatorMessage) message, readClockMillis()));
    }

    /** Effects that cause further calls are performed first in, first out, as a real host's queues do. */
    private void performEffects(List<CoordinatorEffect> effects) {
        if (effects.isEmpty()) {
            return;
        }
        boolean isOutermost = pendingEffects.isEmpty();
        pendingEffects.addAll(effects);
        while (isOutermost && !pendingEffects.isEmpty()) {
            performEffect(pendingEffects.element());
            pendingEffects.remove();
        }
    }

    private void performEffect(CoordinatorEffect effect) {
        switch (effect) {
            case CoordinatorEffect.SendToManager send -> sendMessage(send.address(), send.message());
            case CoordinatorEffect.SendToWorker send -> sendMessage(send.address(), send.message());

            case CoordinatorEffect.RegistrationRefused(String reason) -> throw new IllegalStateException(reason);
            case CoordinatorEffect.SnapshotsLost _ -> getLayouts().onLeaseLost();
            case CoordinatorEffect.TicketRevoked _ -> {}
            case CoordinatorEffect.CatalogUpdated _,
                    CoordinatorEffect.ChangesCommitted _,
                    CoordinatorEffect.HealthUpdated _,
                    CoordinatorEffect.LoadsUpdated _,
                    CoordinatorEffect.DrainStarted _,
                    CoordinatorEffect.TicketsErased _,
                    CoordinatorEffect.TicketQueued _ -> {}
            case CoordinatorEffect.WorkerLost(int workerIndex) ->
                executor.notifyAttempts(tracker -> tracker.onWorkersLost(index -> index == workerIndex, "%s was lost"));
            case CoordinatorEffect.TicketAccepted(long queryId, long ticketId) -> acknowledgeTicket(queryId, ticketId);
            case CoordinatorEffect.TicketJoined(long queryId, long ticketId) -> {
                simulation.incrementCounter(Counter.JOINS);
                acknowledgeTicket(queryId, ticketId);
                queriesById.remove(queryId);
            }
            case CoordinatorEffect.TicketAdopted adopted -> {
                simulation.incrementCounter(Counter.ADOPTIONS);
                queriesById.put(adopted.queryId(), new SimulatedQuery(adopted.queryId(), adopted.request(), 0, this));
            }
            case CoordinatorEffect.PlanRequired(long queryId) -> planQuery(queryId);
            case CoordinatorEffect.PlanReviewDue(long queryId) -> reviewPlan(queryId);
            case CoordinatorEffect.TicketGranted granted ->
                executor.startAttempt(requireNonNull(queriesById.get(granted.queryId())), granted);
            case CoordinatorEffect.QueryEnded ended -> {
                SimulatedQuery query = queriesById.get(ended.queryId());
                if (query != null) {
                    performTicketAction(query, query.retries.onTicketEnded(ended.error()));
                }
            }
            case CoordinatorEffect.RequestCompleted completed -> {
                long minVersion = requireNonNull(minVersionsByRequestId.remove(completed.requestId()));
                if (getController().getCatalog().version() < minVersion && completed.error() == null) {
                    throw new PromiseViolation(
                            "P6", name + " completed a request without catalog version " + minVersion);
                }
                Consumer<@Nullable SqlError> listener = commitListenersByRequestId.remove(completed.requestId());
                if (listener != null) {
                    listener.accept(completed.error());
                }
            }
            case CoordinatorEffect.ReadCompleted(long requestId, ReadResult result) ->
                requireNonNull(readListenersByRequestId.remove(requestId)).accept(result);
        }
    }

    private void acknowledgeTicket(long queryId, long ticketId) {
        simulation.ticketChecker.onTicketAcknowledged(requireNonNull(queriesById.get(queryId)).request, ticketId);
    }

    private void planQuery(long queryId) {
        SimulatedQuery query = queriesById.get(queryId);
        if (query == null) {
            return;
        }
        long delayMillis = query.replans.takePlanDelayMillis();
        if (delayMillis > 0) {
            simulation.incrementCounter(Counter.DELAYED_PLANS);
            scheduleTask(delayMillis, () -> planQuery(queryId));
        } else if (query.attempt == null) {
            ReplanPolicy.PlanAction action = query.replans.planQueuedTicket(readClockMillis());
            // Planning takes time, so its result may be obsolete when it is reported.
            scheduleTask(loop.drawDuration(100), () -> performPlanAction(queryId, action));
        }
    }

    private void reviewPlan(long queryId) {
        SimulatedQuery query = queriesById.get(queryId);
        if (query == null || query.model.isWrite()) {
            return;
        }
        try {
            Demand demand = query.planDemand(query.replans.getConstraints());
            simulation.incrementCounter(Counter.PLAN_REVIEWS);
            scheduleTask(
                    loop.drawDuration(100), () -> performEffects(getController().improvePlan(queryId, demand)));
        } catch (SqlException _) {
            // The check at the grant handles a shard without a readable replica.
        }
    }

    private void performPlanAction(long queryId, ReplanPolicy.PlanAction action) {
        switch (action) {
            case ReplanPolicy.SendDemand(Demand demand) ->
                performEffects(getController().updatePlan(queryId, demand));
            case ReplanPolicy.FailPlan(SqlError error) ->
                performEffects(getController().failPlan(queryId, error));
            case ReplanPolicy.RepeatLater(long delayMillis) -> scheduleTask(delayMillis, () -> planQuery(queryId));
        }
    }

    private void submitTicket(SimulatedQuery query) {
        Demand demand;
        try {
            demand = query.planDemand(query.replans.getConstraints());
        } catch (SqlException _) {
            queriesById.remove(query.queryId);
            return;
        }
        queriesById.put(query.queryId, query);
        performEffects(getController().submitQuery(query.queryId, query.request, demand));
    }

    void performTicketAction(SimulatedQuery query, RetryPolicy.TicketAction action) {
        switch (action) {
            case RetryPolicy.StopAttempt(FailureCause cause) ->
                executor.notifyAttempt(
                        requireNonNull(query.attempt).grant.grantIndex(), attempt -> attempt.tracker.fail(cause));
            case RetryPolicy.SubmitTicket() -> submitTicket(query);
            case RetryPolicy.EndTicket(SqlError error) -> {
                queriesById.remove(query.queryId);
                performEffects(getController().cancelQuery(query.queryId, error));
            }
        }
    }

    void releaseGrant(SimulatedQuery query, Grant grant, List<Integer> unconfirmedWorkers, Outcome outcome) {
        if (!(outcome instanceof Outcome.Retry)) {
            queriesById.remove(query.queryId);
        }
        performEffects(getController().releaseGrant(query.queryId, grant, unconfirmedWorkers, 0, outcome));
    }

    void sendMessage(String address, Object message) {
        simulation.network.sendMessage(this, address, message);
    }

    private long allocateRequestId() {
        long requestId = getController().allocateId();
        minVersionsByRequestId.put(requestId, simulation.getCatalog().version());
        return requestId;
    }
}
