package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.coordinator.CoordinatorController;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Hosts a {@link CoordinatorController}, and runs the attempts of model queries. */
final class SimulatedCoordinator extends SimulatedNode {
    private static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled by the client");
    private static final SqlError ATTEMPT_FAILED = new SqlError(SqlState.SERIALIZATION_FAILURE, "the attempt failed");
    private static final SqlError NO_REPLICA = new SqlError(SqlState.IO_ERROR, "no readable replica");
    private static final long WORKER_TIMEOUT_MILLIS = 1_500;
    private static final long CONFIRMATION_TIMEOUT_MILLIS = 100;

    private static final class Query {
        final QueryRequest request;
        final QueryModel model;
        /** The rows that had been confirmed to clients at the submission, which the query must see. */
        final long minRowCount;

        Query(QueryRequest request, long minRowCount) {
            this.request = request;
            this.minRowCount = minRowCount;
            model = QueryModel.parseSql(request.sql());
        }
    }

    private final Map<Long, Query> queriesById = new LinkedHashMap<>();
    private final Map<Long, SimulatedAttempt> attemptsByGrantIndex = new LinkedHashMap<>();
    private final Map<Long, SimulatedAttempt> commitsByRequestId = new HashMap<>();
    private final Map<Long, Long> ticketIdsByReadId = new HashMap<>();
    /** For each pending request, the committed catalog version at its start. */
    private final Map<Long, Long> minVersionsByRequestId = new HashMap<>();

    private final Deque<CoordinatorEffect> pendingEffects = new ArrayDeque<>();
    private @Nullable CoordinatorController controller;

    SimulatedCoordinator(Simulation simulation, String name) {
        super(simulation, name);
    }

    CoordinatorController getController() {
        return requireNonNull(controller);
    }

    boolean isIdle() {
        return queriesById.isEmpty()
                && minVersionsByRequestId.isEmpty()
                && ticketIdsByReadId.isEmpty()
                && getController().getQueryCount() == 0;
    }

    void submitQuery(QueryRequest request) {
        Query query = new Query(request, simulation.storageChecker.getConfirmedRowCount());
        QueryModel.Plan plan = query.model.createPlan(getController().getCatalog(), request.team());
        if (plan != null) {
            long queryId = getController().allocateId();
            queriesById.put(queryId, query);
            performEffects(getController().submitQuery(queryId, request, plan.vector()));
        }
    }

    /** Cancels a random query of this coordinator, as a client's disconnect does. */
    void cancelLocalQuery() {
        if (!queriesById.isEmpty()) {
            long queryId = loop.drawElement(List.copyOf(queriesById.keySet()));
            simulation.ticketChecker.onCancelRequested(requireNonNull(queriesById.get(queryId)).request);
            removeQuery(queryId);
            performEffects(getController().cancelQuery(queryId, CANCELLED));
        }
    }

    void cancelTicket(long ticketId) {
        performEffects(getController().cancelTicket(allocateRequestId(), ticketId, CANCELLED));
    }

    void readTicket(long ticketId) {
        long requestId = getController().allocateId();
        ticketIdsByReadId.put(requestId, ticketId);
        performEffects(getController().readState(requestId, new ReadRequest.GetTicket(ticketId)));
    }

    void commitChanges(List<CatalogChange> changes) {
        performEffects(getController().commitTransaction(allocateRequestId(), changes, List.of()));
    }

    @Override
    void onStart() {
        controller = new CoordinatorController(
                new CoordinatorIdentity(name, loop.random.nextLong(), name), simulation.listManagerAddresses());
    }

    @Override
    void onCrash() {
        simulation.ledgerChecker.onCoordinatorCrashed(getController().getCoordinatorId());
        queriesById.clear();
        attemptsByGrantIndex.clear();
        commitsByRequestId.clear();
        ticketIdsByReadId.clear();
        minVersionsByRequestId.clear();
    }

    @Override
    void onTick() {
        performEffects(getController().onTick(readClockMillis()));
    }

    @Override
    void onMessage(SimulatedNode sender, Object message) {
        if (!(message instanceof TaskMessage.Confirm confirm)) {
            performEffects(getController().onMessage(sender.name, (CoordinatorMessage) message, readClockMillis()));
            return;
        }
        SimulatedAttempt attempt = attemptsByGrantIndex.get(confirm.grantIndex());
        if (attempt != null && attempt.unconfirmedWorkers.remove(sender.name) != null) {
            if (!confirm.isSuccess()) {
                failAttempt(attempt);
            }
            if (attempt.unconfirmedWorkers.isEmpty()) {
                releaseAttempt(attempt);
            }
        }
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
            case CoordinatorEffect.CatalogUpdated _, CoordinatorEffect.TicketQueued _ -> {}
            case CoordinatorEffect.SnapshotsLost() -> {}
            case CoordinatorEffect.WorkerLost(int workerIndex) ->
                attemptsByGrantIndex.values().stream()
                        .filter(attempt -> attempt.unconfirmedWorkers.containsValue(workerIndex))
                        .forEach(this::failAttempt);
            case CoordinatorEffect.TicketAccepted(long queryId, long ticketId) -> acknowledgeTicket(queryId, ticketId);
            case CoordinatorEffect.TicketJoined(long queryId, long ticketId) -> {
                simulation.incrementCounter(Counter.JOINS);
                acknowledgeTicket(queryId, ticketId);
                removeQuery(queryId);
            }
            case CoordinatorEffect.TicketAdopted adopted -> {
                simulation.incrementCounter(Counter.ADOPTIONS);
                queriesById.put(adopted.queryId(), new Query(adopted.request(), 0));
            }
            case CoordinatorEffect.PlanRequired(long queryId) -> planQuery(queryId);
            case CoordinatorEffect.TicketGranted granted -> startAttempt(granted);
            case CoordinatorEffect.QueryEnded ended -> removeQuery(ended.queryId());
            case CoordinatorEffect.RequestCompleted completed -> {
                long minVersion = requireNonNull(minVersionsByRequestId.remove(completed.requestId()));
                if (getController().getCatalog().version() < minVersion && completed.error() == null) {
                    throw new PromiseViolation(
                            "P6", name + " completed a request without catalog version " + minVersion);
                }
                SimulatedAttempt write = commitsByRequestId.remove(completed.requestId());
                if (write != null) {
                    simulation.storageChecker.onCommitAnswered(write.grant.grantIndex(), completed.error());
                }
            }
            case CoordinatorEffect.ReadCompleted(long requestId, ReadResult result) ->
                simulation.ticketChecker.requireTicket(requireNonNull(ticketIdsByReadId.remove(requestId)), result);
        }
    }

    private void acknowledgeTicket(long queryId, long ticketId) {
        simulation.ticketChecker.onTicketAcknowledged(requireNonNull(queriesById.get(queryId)).request, ticketId);
    }

    /** Planning takes time, so its result may be obsolete when it is reported. */
    private void planQuery(long queryId) {
        Query query = queriesById.get(queryId);
        if (query != null) {
            QueryModel.Plan plan = query.model.createPlan(getController().getCatalog(), query.request.team());
            scheduleTask(
                    loop.drawDuration(100),
                    () -> performEffects(
                            plan == null
                                    ? getController().failPlan(queryId, NO_REPLICA)
                                    : getController().updatePlan(queryId, plan.vector())));
        }
    }

    private void startAttempt(CoordinatorEffect.TicketGranted granted) {
        Query query = requireNonNull(queriesById.get(granted.queryId()));
        Grant grant = granted.grant();
        simulation.storageChecker.checkFreshness(granted.catalog(), query.minRowCount);
        QueryModel.Plan plan = query.model.createPlan(granted.catalog(), grant.team());
        if (plan == null || !plan.vector().equals(grant.vector())) {
            performEffects(getController()
                    .releaseGrant(
                            granted.queryId(),
                            grant.grantIndex(),
                            List.of(),
                            0,
                            new Outcome.Retry(plan == null ? null : plan.vector(), ATTEMPT_FAILED)));
            return;
        }
        SimulatedAttempt attempt = new SimulatedAttempt(granted, query.model, plan);
        attemptsByGrantIndex.put(grant.grantIndex(), attempt);
        attempt.sendStarts(this::sendMessage);
        if (attempt.unconfirmedWorkers.isEmpty()) {
            scheduleTask(0, () -> releaseAttempt(attempt));
        } else {
            scheduleTask(query.model.durationMillis() + WORKER_TIMEOUT_MILLIS, () -> failAttempt(attempt));
        }
    }

    private void failAttempt(SimulatedAttempt attempt) {
        if (!attempt.hasFailed && attemptsByGrantIndex.containsKey(attempt.grant.grantIndex())) {
            attempt.hasFailed = true;
            sendCancels(attempt);
            scheduleTask(CONFIRMATION_TIMEOUT_MILLIS, () -> releaseAttempt(attempt));
        }
    }

    private void releaseAttempt(SimulatedAttempt attempt) {
        long grantIndex = attempt.grant.grantIndex();
        if (attemptsByGrantIndex.remove(grantIndex) == null) {
            return;
        }
        Outcome outcome = attempt.hasFailed ? new Outcome.Retry(null, ATTEMPT_FAILED) : new Outcome.Succeeded(null);
        performEffects(getController()
                .releaseGrant(
                        attempt.queryId, grantIndex, List.copyOf(attempt.unconfirmedWorkers.values()), 0, outcome));
        if (!attempt.hasFailed
                && requireNonNull(queriesById.remove(attempt.queryId)).model.isWrite()) {
            // The delay is the rest of the transaction.
            scheduleTask(loop.drawDuration(3_000), () -> commitWrite(attempt));
        }
    }

    private void commitWrite(SimulatedAttempt attempt) {
        CatalogChange.AppendWrite change = attempt.createChange();
        long requestId = allocateRequestId();
        commitsByRequestId.put(requestId, attempt);
        simulation.storageChecker.onCommitRequested(attempt.grant, change);
        performEffects(getController().commitTransaction(requestId, List.of(change), List.of(change.writeId())));
    }

    private void removeQuery(long queryId) {
        queriesById.remove(queryId);
        for (Iterator<SimulatedAttempt> attempts = attemptsByGrantIndex.values().iterator(); attempts.hasNext(); ) {
            SimulatedAttempt attempt = attempts.next();
            if (attempt.queryId == queryId) {
                attempts.remove();
                sendCancels(attempt);
            }
        }
    }

    private void sendCancels(SimulatedAttempt attempt) {
        attempt.unconfirmedWorkers
                .keySet()
                .forEach(address -> sendMessage(address, new TaskMessage.Cancel(attempt.grant.grantIndex())));
    }

    private void sendMessage(String address, Object message) {
        simulation.network.sendMessage(this, address, message);
    }

    private long allocateRequestId() {
        long requestId = getController().allocateId();
        minVersionsByRequestId.put(requestId, simulation.getCatalog().version());
        return requestId;
    }
}
