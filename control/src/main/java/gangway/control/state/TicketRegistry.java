package gangway.control.state;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Lists;
import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.admission.AdmissionRequest;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.admission.QueueExplainer;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.StateSizes;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.control.catalog.Worker;
import gangway.control.protocol.Command;
import gangway.control.protocol.Event;
import gangway.control.protocol.Outcome;
import gangway.control.query.FailureCause;
import gangway.control.ticket.Grant;
import gangway.control.ticket.Priority;
import gangway.control.ticket.PriorityRules;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RunTime;
import gangway.control.ticket.TeamUsage;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The life cycle of tickets: submission, grant, retry and end. {@link TicketOwnership} has the changes of owner. */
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
            RequestRegistry.Snapshot requests,
            AuditRegistry.@Nullable Snapshot audit) {
        /** A snapshot without {@code audit} equals one with an empty query history. */
        public Snapshot {
            audit = requireNonNullElse(audit, AuditRegistry.Snapshot.EMPTY);
        }
    }

    /** The tickets of connections that the current entry has created. */
    final List<Long> newTicketIds = new ArrayList<>();

    final TicketHistory history;
    final UsageLedger usage;
    final RequestRegistry requests;
    final AuditRegistry audit;
    final OpenWrites writes;
    final TicketDeadlines deadlines;
    final TicketPlans plans;

    private final ApplyContext context;
    private final AdmissionScheduler scheduler;
    private final CoordinatorRegistry coordinators;
    private final TicketMemory memory = new TicketMemory(QueryRequest::estimateBytes);
    private final TicketMemory memoryOfRuleVersionZero = new TicketMemory(TicketMemory::countCharacters);

    /** Its limit is what {@link StateMemory} leaves to the unfinished tickets. */
    private final TicketMemory measuredMemory = new TicketMemory(StateSizes::measureValue);

    /** In ticket order. */
    private final Map<Long, LiveTicket> ticketsById = new LinkedHashMap<>();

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
        writes = new OpenWrites(context);
        deadlines = new TicketDeadlines(context, coordinators);
        plans = new TicketPlans(coordinators, deadlines);
        Snapshot saved = snapshot.tickets();
        lastTicketId = saved.lastTicketId();
        lastAdmissionIndex = saved.lastAdmissionIndex();
        history = new TicketHistory(saved.history());
        requests = new RequestRegistry(context, history, saved.requests());
        usage = new UsageLedger(saved.usageByTeam());
        audit = new AuditRegistry(context, coordinators, requireNonNull(saved.audit()));
        Map<Long, AdmissionRequest> requests = scheduler.restoreSnapshot(
                snapshot.scheduler(),
                Lists.transform(saved.liveTickets(), LiveTicket.Snapshot::admission),
                saved.liveTickets().stream()
                        .collect(toMap(
                                ticket -> ticket.admission().ticketId(),
                                ticket -> ticket.request().userName())));
        for (LiveTicket.Snapshot savedTicket : saved.liveTickets()) {
            LiveTicket ticket = new LiveTicket(
                    savedTicket,
                    requireNonNull(requests.get(savedTicket.admission().ticketId())));
            addTicket(ticket);
            deadlines.setDeadline(ticket, ticket.deadlineMillis);
            writes.setWriteId(ticket, ticket.writeId);
        }
    }

    /** Returns whether the submission has created a ticket. */
    boolean submitTicket(CoordinatorRecord coordinator, Command.SubmitTicket submit, Catalog catalog) {
        QueryRequest request = submit.request();
        int coordinatorId = coordinator.getCoordinatorId();
        Long existingTicketId = requests.findTicketToJoin(request);
        if (existingTicketId != null) {
            coordinators.sendEvent(coordinatorId, new Event.TicketJoined(submit.queryId(), existingTicketId));
            return false;
        }
        Priority priority = PriorityRules.selectPriority(catalog, request);
        SqlError error = findRefusal(request, priority, catalog);
        if (error != null) {
            coordinators.sendEvent(coordinatorId, new Event.TicketRefused(submit.queryId(), error));
            return false;
        }
        LiveTicket ticket = new LiveTicket(
                request,
                scheduler.enqueueTicket(++lastTicketId, request.team(), request.userName(), priority),
                context.wallTimeMillis);
        ticket.setOwner(coordinator);
        addTicket(ticket);
        audit.onTicketCreated(coordinator, request, catalog);
        if (!request.isDetached()) {
            ticket.clientCoordinatorId = coordinatorId;
            newTicketIds.add(ticket.getTicketId());
        }
        coordinators.sendEvent(coordinatorId, new Event.TicketAccepted(submit.queryId(), ticket.getTicketId()));
        plans.setPlan(ticket, submit.demand());
        return true;
    }

    void updatePlan(int coordinatorId, Command.UpdatePlan update) {
        LiveTicket ticket = ticketsById.get(update.ticketId());
        if (ticket != null && ticket.ownerId == coordinatorId && ticket.admission.isQueued()) {
            if (update.isOptional()) {
                plans.improvePlan(ticket, update.demand());
            } else {
                plans.setPlan(ticket, update.demand());
            }
        }
    }

    void setDeletedTable(int coordinatorId, long ticketId, long tableId) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null && ticket.ownerId == coordinatorId) {
            ticket.request = ticket.request.withDeletedTableId(tableId);
        }
    }

    void setPriority(long ticketId, Priority priority) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null && ticket.admission.isQueued()) {
            ticket.admission.setPriority(priority);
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
        deadlines.setDeadline(ticket, 0);
        switch (release.outcome()) {
            case Outcome.Succeeded succeeded -> {
                ticket.writtenRowCount = succeeded.writtenRowCount();
                if (ticket.writeId == 0) {
                    ticket.isCacheHit = succeeded.isCacheHit();
                    ticket.resultRowCount = succeeded.resultRowCount();
                    finishTicket(ticket, TicketState.SUCCEEDED, null);
                }
            }
            case Outcome.Failed(SqlError error) -> finishTicket(ticket, getFinalState(error), error);
            case Outcome.Retry retry -> {
                if (tryRequeueTicket(ticket, MAX_GRANT_COUNT, retry.cause())) {
                    if (FailureCause.isLackOfSpace(retry.cause())) {
                        ticket.admission.setNeedsSpacePriority(true);
                    }
                    plans.setPlan(ticket, retry.demand());
                }
            }
        }
    }

    void addCpuTime(long ticketId, long cpuMillis) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null) {
            ticket.cpuMillis += cpuMillis;
            usage.addCpuTime(ticket.request.team(), cpuMillis);
            audit.addUsage(ticket.request, cpuMillis, 0);
            return;
        }
        Ticket finished = history.findTicket(ticketId);
        if (finished != null) {
            history.replaceTicket(finished.withCpuMillis(finished.cpuMillis() + cpuMillis));
            usage.addCpuTime(finished.team(), cpuMillis);
            if (context.clusterVersion >= 2) {
                requests.addCpuTime(finished.team(), ticketId, cpuMillis);
            }
        }
    }

    void endTicket(long ticketId, SqlError error) {
        LiveTicket ticket = ticketsById.get(ticketId);
        if (ticket != null) {
            revokeTicket(ticket, getFinalState(error), error);
        }
    }

    /** Closes those of the intents that are open: as committed if {@code error} is null, otherwise as aborted. */
    void closeWrites(List<Long> writeIds, @Nullable SqlError error) {
        for (long writeId : writeIds) {
            LiveTicket ticket = writes.findCommittableTicket(writeId);
            if (ticket != null) {
                finishTicket(ticket, error == null ? TicketState.SUCCEEDED : getFinalState(error), error);
            }
        }
    }

    void enforceDeadlines(Catalog catalog) {
        deadlines.enforceDeadlines(catalog, (ticket, error) -> revokeTicket(ticket, TicketState.FAILED, error));
    }

    void revalidatePlans(List<Worker> workers) {
        plans.revalidatePlans(workers, ticketsById.values());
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
                        new Event.TicketQueued(ticket.getTicketId(), explainer.explainRequest(ticket.admission), null));
            }
        }
        newTicketIds.clear();
    }

    long getMeasuredBytes() {
        return measuredMemory.getTotalBytes();
    }

    void setMaxMeasuredBytes(long byteCount) {
        measuredMemory.setMaxBytes(byteCount);
    }

    boolean hasTickets(String teamName) {
        return !listTickets(ticket -> ticket.request.team().equals(teamName)).isEmpty();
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
                requests.createSnapshot(),
                audit.createSnapshot());
    }

    private @Nullable SqlError findRefusal(QueryRequest request, Priority priority, Catalog catalog) {
        Team team = catalog.teams().get(request.team());
        if (team == null) {
            return TicketErrors.createUnknownTeam(request.team());
        }
        int queuedCount = scheduler.getTeamStatus(team.name()).queuedCount();
        if (queuedCount >= team.settings().maxQueuedCount()) {
            return TicketErrors.createQueueFull(team);
        }
        QueueReserve reserve = QueueReserve.fromSettings(team.settings());
        int userQueuedCount = scheduler.countFairRequests(team.name(), request.userName());
        if (userQueuedCount >= reserve.ticketCountPerUser()
                && (queuedCount >= team.settings().maxQueuedCount() - reserve.ticketCount()
                        || !memory.canAddRequest(request, QueueReserve.BYTE_COUNT))) {
            return TicketErrors.createQueueReserved(team, request.userName(), userQueuedCount, reserve);
        }
        if (!(context.ruleVersion > 0 ? memory : memoryOfRuleVersionZero).canAddRequest(request, 0)) {
            return TicketErrors.createMemoryFull(team, TicketMemory.MAX_BYTES);
        }
        if (!measuredMemory.canAddRequest(request, 0)) {
            return TicketErrors.createMemoryFull(team, measuredMemory.getMaxBytes());
        }
        SqlError error = audit.findRefusal(request);
        return error != null ? error : PriorityRules.findRefusal(catalog, request.userName(), team.name(), priority);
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
        recordWait(ticket);
        ticket.grantedAtClusterMillis = context.clusterTimeMillis;
        ticket.runTime = new RunTime(ticket.runTime.endedMillis(), context.wallTimeMillis);
        deadlines.setRunDeadline(ticket);
        if (ticket.request.isWrite()) {
            writes.setWriteId(ticket, grantIndex);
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
                blocked == null ? 0 : computeWaitMillis(getTicket(blocked)),
                ticket.admission.computeCpuRank());
        coordinators.sendEvent(ticket.ownerId, new Event.TicketGranted(grant));
    }

    private void recordWait(LiveTicket ticket) {
        if (context.ruleVersion >= 5) {
            ticket.waitMillis = Math.max(0, computeWaitMillis(ticket) - ticket.runTime.endedMillis());
        }
    }

    long computeWaitMillis(LiveTicket ticket) {
        // The clock of a new leader can be behind that of the last one.
        return Math.max(0, context.wallTimeMillis - ticket.submittedAtMillis);
    }

    /** Queues a ticket whose grant has ended, or fails it with {@code cause} if it has no attempt left. */
    boolean tryRequeueTicket(LiveTicket ticket, int maxAttemptCount, SqlError cause) {
        if (ticket.attempt >= maxAttemptCount) {
            revokeTicket(ticket, TicketState.FAILED, cause);
            return false;
        }
        writes.closeIntent(ticket, /* isCommitted= */ false);
        scheduler.requeueRequest(ticket.admission);
        return true;
    }

    /** Ends a grant that no worker has confirmed. */
    void revokeGrant(LiveTicket ticket) {
        recordGrantEnd(ticket, 0);
        for (ResourceVector.Run run : ticket.admission.requireVector().runs()) {
            IntStream.range(run.firstWorker(), run.getEndWorker()).forEach(this::raiseFence);
        }
        scheduler.withdrawRequest(ticket.admission);
        deadlines.setDeadline(ticket, 0);
    }

    private void recordGrantEnd(LiveTicket ticket, long cpuMillis) {
        long durationMillis = context.clusterTimeMillis - ticket.grantedAtClusterMillis;
        ticket.runTime = new RunTime(ticket.runTime.getTotalMillis(context.wallTimeMillis), 0);
        long reservedThreadMillis =
                durationMillis * ticket.admission.requireVector().getTotalThreads();
        usage.recordGrantEnd(ticket.request.team(), cpuMillis, reservedThreadMillis);
        audit.addUsage(ticket.request, cpuMillis, reservedThreadMillis);
    }

    void revokeTicket(LiveTicket ticket, TicketState state, SqlError error) {
        if (ticket.admission.getGrantIndex() != 0) {
            revokeGrant(ticket);
        }
        coordinators.sendEvent(ticket.ownerId, new Event.TicketRevoked(ticket.getTicketId(), error));
        finishTicket(ticket, state, error);
    }

    void finishTicket(LiveTicket ticket, TicketState state, @Nullable SqlError error) {
        if (ticket.admission.isQueued() || ticket.admission.isUnattended()) {
            recordWait(ticket);
        }
        scheduler.withdrawRequest(ticket.admission);
        deadlines.setDeadline(ticket, 0);
        writes.closeIntent(ticket, state == TicketState.SUCCEEDED);
        ticketsById.remove(ticket.getTicketId());
        memory.removeRequest(ticket.request);
        measuredMemory.removeRequest(ticket.request);
        memoryOfRuleVersionZero.removeRequest(ticket.request);
        usage.recordFinish(ticket.request.team(), state);
        Ticket finished = ticket.describeFinished(
                state,
                context.wallTimeMillis,
                error != null && context.ruleVersion > 0 ? LiveTicket.truncateError(error) : error);
        history.addTicket(finished);
        requests.onTicketFinished(finished, ticket.request);
        audit.onTicketFinished(ticket.request, finished, ticket.resultRowCount);
    }

    private void addTicket(LiveTicket ticket) {
        ticketsById.put(ticket.getTicketId(), ticket);
        memory.addRequest(ticket.request);
        measuredMemory.addRequest(ticket.request);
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

    List<LiveTicket> listTickets(Predicate<LiveTicket> filter) {
        return ticketsById.values().stream().filter(filter).toList();
    }

    public static TicketState getFinalState(SqlError error) {
        return error.state() == SqlState.QUERY_CANCELED ? TicketState.CANCELLED : TicketState.FAILED;
    }
}
