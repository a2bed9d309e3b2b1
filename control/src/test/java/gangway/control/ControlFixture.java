package gangway.control;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.coordinator.CoordinatorController;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerMessage;
import gangway.control.ticket.Demand;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** One manager and its coordinators, connected without delay or loss.  */
final class ControlFixture {
    static final long ATTEMPT_CPU_MILLIS = 25;

    static final SqlError CANCELLED = new SqlError(SqlState.QUERY_CANCELED, "cancelled");
    static final SqlError WORKER_LOST = new SqlError(SqlState.SERIALIZATION_FAILURE, "worker lost");
    private static final String MANAGER_ADDRESS = "manager";

    final ManagerController manager = new ManagerController("manager-0", _ -> {}, Runnable::run);
    /** The workers that only send heartbeats. */
    final List<WorkerIdentity> workers = new ArrayList<>();

    final List<WorkerMessage> workerMessages = new ArrayList<>();
    final Map<String, StorageWorker> storageWorkers = new LinkedHashMap<>();
    int entryCount;
    final List<LogEntry> log = new ArrayList<>();
    Predicate<CoordinatorMessage> isDropped = _ -> false;

    private final Map<String, Coordinator> coordinators = new LinkedHashMap<>();
    long wallClockOffsetMillis;
    private long nowMillis;

    /** Creates workers with a core for each thread, so that no awaited commit is deferred. */
    ControlFixture(int workerCount, int threadCapacity) {
        this(workerCount, threadCapacity, /* coreCount= */ threadCapacity);
    }

    ControlFixture(int workerCount, int threadCapacity, int coreCount) {
        this(workerCount, threadCapacity, coreCount, /* isAtNewestVersion= */ false);
    }

    private ControlFixture(int workerCount, int threadCapacity, int coreCount, boolean isAtNewestVersion) {
        if (isAtNewestVersion) {
            ClusterVersion.activate(ClusterVersion.SUPPORTED.newest());
            manager.foundAtNewestVersion();
        }
        manager.onLeadershipGained(1, nowMillis);
        for (int index = 0; index < workerCount; index++) {
            workers.add(
                    new WorkerIdentity("worker-" + index, index, "worker-" + index, "host", threadCapacity, coreCount));
        }
        advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
    }

    /** Creates a cluster at the newest cluster version. The constructors create one at the oldest. */
    static ControlFixture createAtNewestVersion(int workerCount, int threadCapacity) {
        return new ControlFixture(workerCount, threadCapacity, threadCapacity, /* isAtNewestVersion= */ true);
    }

    static QueryRequest createRequest(String team, String requestId, boolean isWrite, boolean isDetached) {
        return QueryRequest.createSessionless(team, "ana", "", requestId, "SELECT 1", isDetached)
                .withWrite(isWrite);
    }

    static TeamOptions createLimit(int threadLimit) {
        return new TeamOptions(threadLimit, null, null, null, null, null);
    }

    Coordinator startCoordinator(String name) {
        Coordinator coordinator = new Coordinator(name);
        coordinators.put(name, coordinator);
        advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
        return coordinator;
    }

    void advanceTime(long durationMillis) {
        for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
            nowMillis += Timeouts.TICK_INTERVAL_MILLIS;
            workerMessages.clear();
            workers.forEach(worker -> sendToManager(
                    worker.address(), new ManagerMessage.Heartbeat(worker, 0, Long.MAX_VALUE, false, null)));
            coordinators
                    .values()
                    .forEach(coordinator -> coordinator.performEffects(coordinator.controller.onTick(nowMillis)));
            storageWorkers.values().forEach(StorageWorker::onTick);
            manager.onTick(nowMillis);
            commitEntries();
        }
    }

    /** Advances the clock in one step, like a pause of all nodes. */
    void skipTime(long durationMillis) {
        nowMillis += durationMillis;
    }

    Ticket getTicket(long ticketId) {
        return ((ReadResult.Tickets) manager.getState().readState(new ReadRequest.GetTicket(ticketId)))
                .tickets()
                .getFirst();
    }

    TicketState getState(long ticketId) {
        return getTicket(ticketId).state();
    }

    long getNowMillis() {
        return nowMillis;
    }

    void sendToManager(String sender, ManagerMessage message) {
        deliverMessages(manager.onMessage(sender, message, nowMillis));
        commitEntries();
    }

    private void commitEntries() {
        for (LogEntry entry = manager.pollEntry(nowMillis, nowMillis + wallClockOffsetMillis);
                entry != null;
                entry = manager.pollEntry(nowMillis, nowMillis + wallClockOffsetMillis)) {
            entryCount++;
            log.add(entry);
            deliverMessages(manager.applyEntry(entry, nowMillis));
        }
    }

    private void deliverMessages(List<OutboundMessage> messages) {
        for (OutboundMessage outbound : messages) {
            String address = outbound.address();
            switch (outbound.message()) {
                case WorkerMessage message -> {
                    workerMessages.add(message);
                    StorageWorker worker = storageWorkers.get(address);
                    if (worker != null) {
                        worker.onMessage(message);
                    }
                }
                case CoordinatorMessage message -> {
                    Coordinator coordinator = coordinators.get(address);
                    if (coordinator.canReceive && !isDropped.test(message)) {
                        coordinator.performEffects(
                                coordinator.controller.onMessage(MANAGER_ADDRESS, message, nowMillis));
                    }
                }
                default -> throw new AssertionError(outbound);
            }
        }
    }

    /** A coordinator that records its effects. */
    final class Coordinator {
        final CoordinatorController controller;
        boolean canSend = true;
        boolean canReceive = true;
        Predicate<ManagerMessage> isOutboundDropped = _ -> false;

        private final String name;
        private final List<CoordinatorEffect> effects = new ArrayList<>();

        private Coordinator(String name) {
            this.name = name;
            controller =
                    new CoordinatorController(new CoordinatorIdentity(name, nowMillis, name), List.of(MANAGER_ADDRESS));
        }

        void setConnected(boolean isConnected) {
            canSend = isConnected;
            canReceive = isConnected;
        }

        void createTeam(String team, TeamOptions options) {
            commitChange(new CatalogChange.CreateTeam(team, options, false));
        }

        /** Returns the request id. */
        long commitChange(CatalogChange change) {
            long requestId = controller.allocateId();
            performEffects(controller.commitTransaction(requestId, List.of(change), List.of()));
            return requestId;
        }

        /** Submits a read of a connected client, and returns its ticket id. */
        long submitRead(String team, int... threadsByWorker) {
            return submitTicket(createRequest(team, null, false, false), threadsByWorker);
        }

        long submitTicket(QueryRequest request, int... threadsByWorker) {
            submitQuery(request, threadsByWorker);
            return getLast(CoordinatorEffect.TicketAccepted.class).ticketId();
        }

        void submitQuery(QueryRequest request, int... threadsByWorker) {
            performEffects(controller.submitQuery(
                    controller.allocateId(), request, Demand.fromVector(ResourceVector.of(threadsByWorker))));
        }

        void releaseTicket(long ticketId) {
            releaseTicket(ticketId, List.of(), new Outcome.Succeeded(null));
        }

        void releaseTicket(long ticketId, List<Integer> unconfirmedWorkers, Outcome outcome) {
            var granted = Iterables.find(
                    Iterables.filter(effects.reversed(), CoordinatorEffect.TicketGranted.class),
                    effect -> effect.grant().ticketId() == ticketId);
            performEffects(controller.releaseGrant(
                    granted.queryId(), granted.grant(), unconfirmedWorkers, ATTEMPT_CPU_MILLIS, outcome));
        }

        /** Answers every outstanding request for a plan. */
        void updatePlans(int... threadsByWorker) {
            List<CoordinatorEffect.PlanRequired> requests = listEffects(CoordinatorEffect.PlanRequired.class);
            effects.removeAll(requests);
            requests.forEach(request -> performEffects(
                    controller.updatePlan(request.queryId(), Demand.fromVector(ResourceVector.of(threadsByWorker)))));
        }

        /** Answers every outstanding request for a plan with a missing replica. */
        void failPlans() {
            List<CoordinatorEffect.PlanRequired> requests = listEffects(CoordinatorEffect.PlanRequired.class);
            effects.removeAll(requests);
            requests.forEach(request -> performEffects(
                    controller.failPlan(request.queryId(), new SqlError(SqlState.IO_ERROR, "no replica"))));
        }

        void failPlansFor(long durationMillis) {
            for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
                failPlans();
                advanceTime(Timeouts.TICK_INTERVAL_MILLIS);
            }
        }

        ReadResult readState(ReadRequest request) {
            performEffects(controller.readState(controller.allocateId(), request));
            return getLast(CoordinatorEffect.ReadCompleted.class).result();
        }

        <T extends CoordinatorEffect> List<T> listEffects(Class<T> type) {
            return ImmutableList.copyOf(Iterables.filter(effects, type));
        }

        <T extends CoordinatorEffect> T getLast(Class<T> type) {
            return Iterables.filter(effects.reversed(), type).iterator().next();
        }

        void performEffects(List<CoordinatorEffect> newEffects) {
            for (CoordinatorEffect effect : newEffects) {
                if (!(effect instanceof CoordinatorEffect.SendToManager send)) {
                    effects.add(effect);
                } else if (canSend && !isOutboundDropped.test(send.message())) {
                    sendToManager(name, send.message());
                }
            }
        }
    }
}
