package gangway.control.state;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.admission.AdmissionRequest;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.admission.QueueExplainer;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Command;
import gangway.control.protocol.Event;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.Timeouts;
import gangway.control.query.FailureCause;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RunTime;
import gangway.control.ticket.TeamUsage;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The life cycle of tickets: submission, plans, grants, retries, write intents, deadlines and changes of owner. */
public final class TicketRegistry {
    /** The limit of consecutive attempts that finish no split. */
    public static final int MAX_ATTEMPT_COUNT = 8;

    /** The limit of all attempts of a ticket, which bounds the wait of later tickets. */
    public static final int MAX_GRANT_COUNT = 64;

    /** The replicated fields. */
    public record Snapshot(
            long lastTicketId,
            long lastAdmissionIndex,
            List<LiveTicket.Snapshot> liveTickets,
            TicketHistory.Snapshot history,
            Map<String, TeamUsage> usageByTeam,
            RequestRegistry.Snapshot requests) {}

    /** The tickets of connections that the current entry has created. */
    final List<Long> newTicketIds = new ArrayList<>();

    final TicketHistory history;
    final UsageLedger usage;
    final AbortedWrites abortedWrites = new AbortedWrites();
    final RequestRegistry requests;

    private final ApplyContext context;
    private final AdmissionScheduler scheduler;
    private final CoordinatorRegistry coordinators;
    private final TicketMemory memory = new TicketMemory(QueryRequest::estimateBytes);
    private final TicketMemory memoryOfRuleVersionZero = new TicketMemory(TicketMemory::countCharacters);

    /** In ticket order. */
    private final Map<Long, LiveTicket> ticketsById = new LinkedHashMap<>();

    private final Map<Long, LiveTicket> ticketsByWriteId = new TreeMap<>();
    private final NavigableSet<LiveTicket> ticketsByDeadline =
            new TreeSet<>(Comparator.<LiveTicket>comparingLong(ticket -> ticket.deadlineMillis)
                    .thenComparingLong(LiveTicket::getTicketId));

    private final BitSet liveWorkers = new BitSet();
    private int maxVectorThreads;
    private long lastTicketId;
    private long lastAdmissionIndex;

    TicketRegistry(
            ApplyContext context,
            AdmissionScheduler scheduler,
            CoordinatorRegistry coordinators,
            ClusterSnapshot snapshot) {
        this.context = context;
        this.scheduler = scheduler;
        this.coordinators = coordinators;
        Snapshot saved = snapshot.tickets();
        lastTicketId = saved.lastTicketId();
        lastAdmissionIndex = saved.lastAdmissionIndex();
        history = new TicketHistory(saved.history());
        requests = new RequestRegistry(context, history, saved.requests());
        usage = new UsageLedger(saved.usageByTeam());
        Map<Long, AdmissionRequest> requests = scheduler.restoreSnapshot(
                snapshot.scheduler(), Lists.transform(saved.liveTickets(), LiveTicket.Snapshot::admission));
        for (LiveTicket.Snapshot savedTicket : saved.liveTickets()) {
            LiveTicket ticket = new LiveTicket(
                    savedTicket,
                    requireNonNull(requests.get(savedTicket.admission().ticketId())));
            addTicket(ticket);
            setDeadline(ticket, ticket.deadlineMillis);
            setWriteId(ticket, ticket.writeId);
        }
    }

    void submitTicket(CoordinatorRecord coordinator, Command.SubmitTicket submit, Catalog catalog) {
        QueryRequest request = submit.request();
        int coordinatorId = coordinator.getCoordinatorId();
        Long existingTicketId = requests.findTicketToJoin(request);
        if (existingTicketId != null) {
            coordinators.sendEvent(coordinatorId, new Event.TicketJoined(submit.queryId(), existingTicketId));
            return;
        }
        SqlError error = findRefusal(request, catalog);
        if (error != null) {
            coordinators.sendEvent(coordinatorId, new Event.TicketRefused(submit.queryId(), error));
            return;
        }
        LiveTicket ticket = new LiveTicket(
                request, scheduler.enqueueTicket(++lastTicketId, request.team()), context.wallTimeMillis);
        ticket.setOwner(coordinator);
        addTicket(ticket);
        if (!request.isDetached()) {
            ticket.clientCoordinatorId = coordinatorId;
            newTicketIds.add(ticket.getTicketId());
        }
        coordinators.sendEvent(coordinatorId, new Event.TicketAccepted(submit.queryId(), ticket.getTicketId()));
        setPlan(ticket, submit.demand());
        if (coordinator.isDraining() && request.isDetached()) {
            handOverTickets(coordinatorId);
        }
    }

    /** Gives the queued tickets that need no connection of a draining coordinator to others, if any is not draining. */
    void handOverTickets(int coordinatorId) {
        if (coordinators.listAdopters().getFirst().isDraining()) {
            return;
        }
        for (LiveTicket ticket : listTickets(candidate -> candidate.ownerId == coordinatorId)) {
            if (ticket.admission.isQueued() && ticket.clientCoordinatorId != coordinatorId) {
                coordinators.sendEvent(
                        coordinatorId, new Event.TicketRevoked(ticket.getTicketId(), TicketErrors.TICKET_HANDED_OVER));
                ticket.ownerId = 0;
            }
        }
        assignOrphans();
    }

    void updatePlan(int coordinatorId, Command.UpdatePlan update) {
        LiveTicket ticket = ticketsById.get(update.ticketId());
        if (ticket != null && ticket.ownerId == coordinatorId && ticket.admission.isQueued()) {
            setPlan(ticket, update.demand());
        }
    }

    void setDeletedTable(int coordinatorId, long ticketId, long tableId) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null && ticket.ownerId == coordinatorId) {
            ticket.request = ticket.request.withDeletedTableId(tableId);
        }
    }

    void waiveSpacePriority(long ticketId) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null && ticket.admission.isQueued()) {
            ticket.admission.setNeedsSpacePriority(false);
        }
    }

    /** A release names a grant, so that the late release of a revoked attempt can't end the ticket's next one. */
    void releaseGrant(Command.ReleaseGrant release) {
        AdmissionRequest holder = scheduler.getLedger().findGrantHolder(release.grantIndex());
        if (holder == null) {
            return;
        }
        LiveTicket ticket = getTicket(holder);
        ticket.cpuMillis += release.cpuMillis();
        recordGrantEnd(ticket, release.cpuMillis());
        release.unconfirmedWorkers().forEach(this::raiseFence);
        scheduler.withdrawRequest(holder);
        setDeadline(ticket, 0);
        switch (release.outcome()) {
            case Outcome.Succeeded succeeded -> {
                ticket.writtenRowCount = succeeded.writtenRowCount();
                if (ticket.writeId == 0) {
                    finishTicket(ticket, TicketState.SUCCEEDED, null);
                }
            }
            case Outcome.Failed(SqlError error) -> finishTicket(ticket, getFinalState(error), error);
            case Outcome.Retry retry -> {
                if (tryRequeueTicket(ticket, MAX_GRANT_COUNT, retry.cause())) {
                    if (FailureCause.isLackOfSpace(retry.cause())) {
                        ticket.admission.setNeedsSpacePriority(true);
                    }
                    setPlan(ticket, retry.demand());
                }
            }
        }
    }

    void addCpuTime(long ticketId, long cpuMillis) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null) {
            ticket.cpuMillis += cpuMillis;
            usage.addCpuTime(ticket.request.team(), cpuMillis);
            return;
        }
        Ticket finished = history.findTicket(ticketId);
        if (finished != null) {
            history.replaceTicket(finished.withCpuMillis(finished.cpuMillis() + cpuMillis));
            usage.addCpuTime(finished.team(), cpuMillis);
        }
    }

    void endTicket(long ticketId, SqlError error) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null) {
            revokeTicket(ticket, getFinalState(error), error);
        }
    }

    void endOrphanedRead(long ticketId, SqlError error) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null && !ticket.request.isDetached()) {
            CoordinatorRecord clientCoordinator = coordinators.findById(ticket.clientCoordinatorId);
            if (clientCoordinator == null || !clientCoordinator.hasLease()) {
                endTicket(ticketId, error);
            }
        }
    }

    /** Returns whether the write has released its grant with success, and its intent is still open. */
    boolean canCommitWrite(long writeId) {
        LiveTicket ticket = ticketsByWriteId.get(writeId);
        return ticket != null && ticket.admission.getGrantIndex() == 0;
    }

    /** Runs the detached statements of a conflicting commit again. Their owner has forgotten them, so it adopts them. */
    void requeueDetachedWrites(List<Long> writeIds, SqlError conflict) {
        for (long writeId : writeIds) {
            LiveTicket ticket = ticketsByWriteId.get(writeId);
            if (ticket != null
                    && ticket.request.isDetached()
                    && canCommitWrite(writeId)
                    && tryRequeueTicket(ticket, MAX_GRANT_COUNT, conflict)) {
                transferTicket(ticket, requireNonNull(coordinators.findById(ticket.ownerId)));
                coordinators.sendEvent(ticket.ownerId, new Event.TicketAdopted(ticket.getTicketId(), ticket.request));
            }
        }
    }

    /** Closes those of the intents that are open: as committed if {@code error} is null, otherwise as aborted. */
    void closeWrites(List<Long> writeIds, @Nullable SqlError error) {
        for (long writeId : writeIds) {
            LiveTicket ticket = ticketsByWriteId.get(writeId);
            if (ticket != null && canCommitWrite(writeId)) {
                finishTicket(ticket, error == null ? TicketState.SUCCEEDED : getFinalState(error), error);
            }
        }
    }

    /** Revokes the grants and intents of an expired lease, and gives its surviving tickets to other coordinators. */
    void revokeLease(int coordinatorId) {
        for (LiveTicket ticket : listTickets(candidate -> candidate.ownerId == coordinatorId)) {
            boolean hasClient = ticket.clientCoordinatorId == coordinatorId;
            ticket.ownerId = 0;
            if (ticket.admission.isQueued() && hasClient && ticket.request.isWrite()) {
                finishTicket(ticket, TicketState.CANCELLED, TicketErrors.LEASE_EXPIRED);
            } else if (ticket.admission.isQueued()) {
                setDeadline(ticket, 0);
            } else if (hasClient
                    && context.ruleVersion > 0
                    && !ticket.request.isWrite()
                    && !ticket.request.needsSession()
                    && ticket.request.requestId() != null) {
                // Its coordinator ends a granted query at the expiry, so only a repeat can read the result.
                ticket.clientCoordinatorId = 0;
                requeueLostAttempt(ticket, TicketErrors.LEASE_EXPIRED);
            } else if (hasClient) {
                revokeTicket(ticket, TicketState.FAILED, TicketErrors.LEASE_EXPIRED);
            } else {
                requeueLostAttempt(ticket, TicketErrors.LEASE_EXPIRED);
            }
        }
        assignOrphans();
    }

    /**
     * Returns the tickets of its client connections to a coordinator whose lease has just started. An adopter's attempt
     * is revoked, because only this coordinator notices a client's cancellation or disconnect.
     */
    void startLease(CoordinatorRecord coordinator, Catalog catalog) {
        List<Long> returnedTicketIds = new ArrayList<>();
        for (LiveTicket ticket :
                listTickets(candidate -> candidate.clientCoordinatorId == coordinator.getCoordinatorId())) {
            if (!ticket.admission.isQueued()) {
                requeueLostAttempt(ticket, TicketErrors.TICKET_RETURNED);
            }
            if (ticket.admission.isQueued()) {
                coordinators.sendEvent(
                        ticket.ownerId, new Event.TicketRevoked(ticket.getTicketId(), TicketErrors.TICKET_RETURNED));
                transferTicket(ticket, coordinator);
                returnedTicketIds.add(ticket.getTicketId());
            } else {
                ticket.clientCoordinatorId = 0;
            }
        }
        coordinators.sendEvent(
                coordinator.getCoordinatorId(), new Event.LeaseStarted(catalog.version(), returnedTicketIds));
        assignOrphans();
    }

    /** Requests a new plan for each queued ticket whose vector a lost worker or a lowered limit has made invalid. */
    void revalidatePlans(List<Worker> workers) {
        maxVectorThreads = Worker.getMaxVectorThreads(workers);
        workers.forEach(worker -> liveWorkers.set(worker.index(), worker.isAlive()));
        for (LiveTicket ticket : ticketsById.values()) {
            ResourceVector vector = ticket.admission.getVector();
            if (ticket.admission.isQueued() && vector != null && !isValid(ticket, vector)) {
                setPlan(ticket, null);
            }
        }
    }

    void enforceDeadlines(Catalog catalog) {
        while (getNextDeadlineMillis() <= context.clusterTimeMillis) {
            LiveTicket ticket = ticketsByDeadline.first();
            if (ticket.admission.isQueued()
                    && (context.ruleVersion > 0 || (ticket.request.isDetached() && isClusterStarting(catalog)))) {
                startPlanTimeout(ticket);
            } else {
                revokeTicket(ticket, TicketState.FAILED, explainTimeout(ticket));
            }
        }
    }

    /**
     * Restarts the plan timeouts of detached tickets when a worker starts after their coordinator, since others may follow.
     * {@code lastRegistrationIndex} is that of its previous boot, so a worker that keeps restarting counts once.
     */
    void restartPlanTimeouts(long lastRegistrationIndex) {
        for (LiveTicket ticket : List.copyOf(ticketsByDeadline)) {
            if (ticket.admission.isQueued()
                    && ticket.request.isDetached()
                    && requireNonNull(coordinators.findById(ticket.ownerId)).getLeaseIndex() > lastRegistrationIndex) {
                startPlanTimeout(ticket);
            }
        }
    }

    long getNextDeadlineMillis() {
        return ticketsByDeadline.isEmpty() ? Long.MAX_VALUE : ticketsByDeadline.first().deadlineMillis;
    }

    /** Carries out a decision of the {@link AdmissionPass}. */
    void admitTicket(AdmissionRequest request, Catalog catalog) {

        if (request.isUnattended()) {
            finishTicket(getTicket(request), TicketState.FAILED, TicketErrors.LEASE_EXPIRED);
        } else {
            context.stateIndex = request.getGrantIndex();
            getTicket(request).grantCatalogVersion = catalog.version();
            issueGrant(getTicket(request));
        }
    }

    void sendQueueNotices(Catalog catalog) {
        QueueExplainer explainer = scheduler.createExplainer(catalog);
        for (long ticketId : newTicketIds) {
            LiveTicket ticket = ticketsById.get(ticketId);
            if (ticket != null && ticket.admission.isQueued()) {
                coordinators.sendEvent(
                        ticket.ownerId,
                        new Event.TicketQueued(ticket.getTicketId(), explainer.explainRequest(ticket.admission)));
            }
        }
        newTicketIds.clear();
    }

    boolean hasTickets(String teamName) {
        return !listTickets(ticket -> ticket.request.team().equals(teamName)).isEmpty();
    }

    /** Returns the oldest catalog version that another open write read to change rows of a table, or {@code Long.MAX_VALUE}. */
    long getOldestReadVersion(long tableId, Set<Long> ignoredWriteIds) {
        return ticketsByWriteId.values().stream()
                .filter(ticket ->
                        ticket.request.deletedTableId() == tableId && !ignoredWriteIds.contains(ticket.writeId))
                .mapToLong(ticket -> ticket.grantCatalogVersion)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    /** Returns {@link #getOldestReadVersion} for all tables that have an open write. */
    Map<Long, Long> getOldestReadVersionsByTableId() {
        Map<Long, Long> versionsByTableId = new HashMap<>();
        for (LiveTicket ticket : ticketsByWriteId.values()) {
            versionsByTableId.merge(ticket.request.deletedTableId(), ticket.grantCatalogVersion, Math::min);
        }
        return versionsByTableId;
    }

    List<Long> listOpenWriteIds() {
        return List.copyOf(ticketsByWriteId.keySet());
    }

    /** Returns a view of the unfinished tickets, in ticket order. */
    Collection<LiveTicket> listTickets() {
        return ticketsById.values();
    }

    @Nullable
    LiveTicket findTicket(long ticketId) {
        return ticketsById.get(ticketId);
    }

    LiveTicket getTicket(AdmissionRequest request) {
        return requireNonNull(ticketsById.get(request.getTicketId()));
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                lastTicketId,
                lastAdmissionIndex,
                ticketsById.values().stream().map(LiveTicket::createSnapshot).toList(),
                history.createSnapshot(),
                usage.createSnapshot(),
                requests.createSnapshot());
    }

    private @Nullable SqlError findRefusal(QueryRequest request, Catalog catalog) {
        Team team = catalog.teams().get(request.team());
        if (team == null) {
            return TicketErrors.createUnknownTeam(request.team());
        }
        if (scheduler.getTeamStatus(team.name()).queuedCount()
                >= team.settings().maxQueuedCount()) {
            return TicketErrors.createQueueFull(team);
        }
        if (!(context.ruleVersion > 0 ? memory : memoryOfRuleVersionZero).canAddRequest(request)) {
            return TicketErrors.createMemoryFull(team);
        }
        return null;
    }

    private void issueGrant(LiveTicket ticket) {
        long grantIndex = ticket.admission.getGrantIndex();
        ResourceVector vector = ticket.admission.requireVector();
        TeamSettings settings = ticket.admission.getTeamSettings();
        if (ticket.attempt++ == 0) {
            ticket.admissionIndex = ++lastAdmissionIndex;
            ticket.admittedAtMillis = context.wallTimeMillis;
            usage.recordAdmission(ticket.request.team(), computeWaitMillis(ticket));
        }
        ticket.grantedAtClusterMillis = context.clusterTimeMillis;
        ticket.runTime = new RunTime(ticket.runTime.endedMillis(), context.wallTimeMillis);
        setDeadline(ticket, context.clusterTimeMillis + settings.maxRunTimeMillis());
        if (ticket.request.isWrite()) {
            setWriteId(ticket, grantIndex);
        }
        AdmissionRequest blocked = scheduler.findFirstShortRequest(ticket.request.team());
        Grant grant = new Grant(
                grantIndex,
                ticket.getTicketId(),
                ticket.attempt,
                ticket.ownerId,
                ticket.request.team(),
                settings.threadLimit(),
                settings.weight(),
                vector,
                scheduler.getLedger().getFences(vector),
                ticket.admission.needsSpacePriority(),
                computeWaitMillis(ticket),
                blocked == null ? 0 : computeWaitMillis(getTicket(blocked)));
        coordinators.sendEvent(ticket.ownerId, new Event.TicketGranted(grant));
    }

    long computeWaitMillis(LiveTicket ticket) {
        // The clock of a new leader can be behind that of the last one.
        return Math.max(0, context.wallTimeMillis - ticket.submittedAtMillis);
    }

    private SqlError explainTimeout(LiveTicket ticket) {
        if (ticket.admission.isQueued()) {
            return Timeouts.PLAN_TIMEOUT_ERROR;
        }
        return TicketErrors.createRunTimeout(ticket.request.team());
    }

    private void setPlan(LiveTicket ticket, @Nullable Demand demand) {
        if (demand != null && isValid(ticket, demand.vector())) {
            ticket.admission.setDemand(demand);
            setDeadline(ticket, 0);
            return;
        }
        if (ticket.admission.isUnattended()) {
            // No coordinator can plan it, so it waits only for the tickets ahead of it.
            ticket.admission.setDemand(Demand.fromVector(ResourceVector.EMPTY));
            return;
        }
        ticket.admission.setDemand(null);
        if (ticket.deadlineMillis == 0) {
            startPlanTimeout(ticket);
        }
        coordinators.sendEvent(ticket.ownerId, new Event.PlanRequired(ticket.getTicketId()));
    }

    private boolean isValid(LiveTicket ticket, ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            if (run.threadCount()
                            > Math.min(
                                    maxVectorThreads,
                                    ticket.admission.getTeamSettings().threadLimit())
                    || liveWorkers.nextClearBit(run.firstWorker()) < run.getEndWorker()) {
                return false;
            }
        }
        return true;
    }

    private void assignOrphans() {
        List<CoordinatorRecord> adopters = coordinators.listAdopters();

        int orphanCount = 0;
        for (LiveTicket ticket : listTickets(candidate -> candidate.ownerId == 0)) {
            if (!ticket.request.isDetached() && ticket.request.requestId() == null) {
                // Only the lost coordinator's client could read the result, and that coordinator may still return.
                ticket.admission.setUnattended(true);
                if (ticket.admission.getVector() == null) {
                    setPlan(ticket, null);
                }
            } else if (adopters.isEmpty()) {
                ticket.admission.setDemand(null);
            } else {
                transferTicket(ticket, adopters.get(orphanCount++ % adopters.size()));
                coordinators.sendEvent(ticket.ownerId, new Event.TicketAdopted(ticket.getTicketId(), ticket.request));
            }
        }
    }

    private void transferTicket(LiveTicket ticket, CoordinatorRecord owner) {
        ticket.setOwner(owner);
        ticket.admission.setUnattended(false);
        ticket.admission.setDemand(null);
        startPlanTimeout(ticket);
    }

    /** From rule version 1, attempts that ended for other reasons, such as conflicts, count only as grants. */
    private void requeueLostAttempt(LiveTicket ticket, SqlError cause) {
        revokeGrant(ticket);
        boolean allowsAllGrants = context.ruleVersion > 0 && ++ticket.lostAttemptCount < MAX_ATTEMPT_COUNT;
        tryRequeueTicket(ticket, allowsAllGrants ? MAX_GRANT_COUNT : MAX_ATTEMPT_COUNT, cause);
    }

    /** Queues a ticket whose grant has ended, or fails it with {@code cause} if it has no attempt left. */
    private boolean tryRequeueTicket(LiveTicket ticket, int maxAttemptCount, SqlError cause) {
        if (ticket.attempt >= maxAttemptCount) {
            revokeTicket(ticket, TicketState.FAILED, cause);
            return false;
        }
        closeIntent(ticket, /* isCommitted= */ false);
        scheduler.requeueRequest(ticket.admission);
        return true;
    }

    /** Ends a grant that no worker has confirmed. */
    private void revokeGrant(LiveTicket ticket) {
        recordGrantEnd(ticket, 0);
        for (ResourceVector.Run run : ticket.admission.requireVector().runs()) {
            IntStream.range(run.firstWorker(), run.getEndWorker()).forEach(this::raiseFence);
        }
        scheduler.withdrawRequest(ticket.admission);
        setDeadline(ticket, 0);
    }

    private void recordGrantEnd(LiveTicket ticket, long cpuMillis) {
        long durationMillis = context.clusterTimeMillis - ticket.grantedAtClusterMillis;
        ticket.runTime = new RunTime(ticket.runTime.getTotalMillis(context.wallTimeMillis), 0);
        usage.recordGrantEnd(
                ticket.request.team(),
                cpuMillis,
                durationMillis * ticket.admission.requireVector().getTotalThreads());
    }

    private void revokeTicket(LiveTicket ticket, TicketState state, SqlError error) {
        if (ticket.admission.getGrantIndex() != 0) {
            revokeGrant(ticket);
        }
        coordinators.sendEvent(ticket.ownerId, new Event.TicketRevoked(ticket.getTicketId(), error));
        finishTicket(ticket, state, error);
    }

    private void finishTicket(LiveTicket ticket, TicketState state, @Nullable SqlError error) {
        scheduler.withdrawRequest(ticket.admission);
        setDeadline(ticket, 0);
        closeIntent(ticket, state == TicketState.SUCCEEDED);
        ticketsById.remove(ticket.getTicketId());
        memory.removeRequest(ticket.request);
        memoryOfRuleVersionZero.removeRequest(ticket.request);
        usage.recordFinish(ticket.request.team(), state);
        Ticket finished = ticket.describeFinished(
                state,
                context.wallTimeMillis,
                error != null && context.ruleVersion > 0 ? LiveTicket.truncateError(error) : error);
        history.addTicket(finished);
        requests.onTicketFinished(finished, ticket.request);
    }

    private void addTicket(LiveTicket ticket) {
        ticketsById.put(ticket.getTicketId(), ticket);
        memory.addRequest(ticket.request);
        memoryOfRuleVersionZero.addRequest(ticket.request);
        requests.onTicketAdded(ticket.getTicketId(), ticket.request);
    }

    private void raiseFence(int workerIndex) {
        scheduler.getLedger().raiseFence(workerIndex, context.stateIndex);
    }

    /** While most workers are down, a missing replica says nothing about the statement, and no other ticket could run. */
    public static boolean isClusterStarting(Catalog catalog) {
        return 2L * catalog.getLiveWorkers().length
                < catalog.workers().stream().filter(Worker::isActive).count();
    }

    /** From rule version 1, only the ticket's owner times a plan out, since it can tell a missing replica from a backlog. */
    private void startPlanTimeout(LiveTicket ticket) {
        setDeadline(ticket, context.ruleVersion > 0 ? 0 : context.clusterTimeMillis + Timeouts.PLAN_TIMEOUT_MILLIS);
    }

    private void setDeadline(LiveTicket ticket, long deadlineMillis) {
        if (ticket.deadlineMillis != 0) {
            ticketsByDeadline.remove(ticket);
        }
        ticket.deadlineMillis = deadlineMillis;
        if (deadlineMillis != 0) {
            ticketsByDeadline.add(ticket);
        }
    }

    private void closeIntent(LiveTicket ticket, boolean isCommitted) {
        if (ticket.writeId != 0 && !isCommitted) {
            abortedWrites.addWrite(ticket.writeId, context.stateIndex);
        }
        setWriteId(ticket, 0);
    }

    private void setWriteId(LiveTicket ticket, long writeId) {
        ticketsByWriteId.remove(ticket.writeId);
        ticket.writeId = writeId;
        if (writeId != 0) {
            ticketsByWriteId.put(writeId, ticket);
        }
    }

    private List<LiveTicket> listTickets(Predicate<LiveTicket> filter) {
        return ticketsById.values().stream().filter(filter).toList();
    }

    private static TicketState getFinalState(SqlError error) {
        return error.state() == SqlState.QUERY_CANCELED ? TicketState.CANCELLED : TicketState.FAILED;
    }
}
