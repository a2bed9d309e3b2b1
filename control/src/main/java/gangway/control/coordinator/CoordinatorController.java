package gangway.control.coordinator;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.EncodedSizes;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Outcome;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerLoad;
import gangway.control.protocol.WorkerMessage;
import gangway.control.ticket.Demand;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.QueueStatus;
import gangway.control.ticket.RequestRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's side of the control protocol. The host plans and runs queries; this class decides everything that
 * concerns the managers. No call times out because of them: commands wait until there is a leader. A commit
 * or confirmed command fails if the lease expires first.
 *
 * <p>Not thread-safe. Each method returns the effects that the host must perform, in order. {@code nowMillis} is any
 * monotonic clock. Query ids and request ids come from {@link #allocateId}.
 */
public final class CoordinatorController {
    private static final int OBJECT_COUNTER_BITS = 32;

    /** The time for the host to send the acknowledgement of a large event, before applying that event blocks it. */
    private static final long LARGE_EVENT_DELAY_MILLIS = Timeouts.TICK_INTERVAL_MILLIS;

    private record DeferredEvent(Event event, long applyAtMillis) {}

    private record DeferredBatch(String sender, CoordinatorMessage.EventBatch batch) {}

    private final long bootId;
    private final List<CoordinatorEffect> effects = new ArrayList<>();
    private final ManagerChannel channel;
    private final QueryTracker queries;
    private final RequestTracker requests;

    /** The grants received since the latest round of worker heartbeats. Most end before they need one. */
    private final List<Grant> recentGrants = new ArrayList<>();

    private final List<Grant> longRunningGrants = new ArrayList<>();
    private Catalog catalog = Catalog.INITIAL;
    /** The catalog version as of the latest event. A download may have loaded a newer one. */
    private long eventCatalogVersion;
    /** The registration under which the catalog was loaded. */
    private int catalogCoordinatorId;

    /** The event of a large commit that is acknowledged but not yet applied. */
    private @Nullable DeferredEvent largeEvent;
    /** The batches that arrived after {@link #largeEvent}. The channel has not received them, so they are unacknowledged. */
    private final Queue<DeferredBatch> deferredBatches = new ArrayDeque<>();

    private @Nullable CatalogDownload download;
    private final AtomicLong lastId = new AtomicLong();
    private int clusterVersion;
    private long lastObjectNumber;
    private long nextWorkerHeartbeatAtMillis = Long.MIN_VALUE;

    public CoordinatorController(CoordinatorIdentity identity, List<String> managerAddresses) {
        bootId = identity.bootId();
        channel = new ManagerChannel(identity, managerAddresses, effects::add);
        queries = new QueryTracker(channel, effects::add);
        requests = new RequestTracker(bootId, channel, effects::add);
    }

    /** Returns a new query id or request id. Unlike the other methods, it is thread-safe. */
    public long allocateId() {
        return lastId.incrementAndGet();
    }

    /** Returns an id for a new table or view that is unique in the cluster. The coordinator must be registered. */
    public long allocateObjectId() {
        checkState(getCoordinatorId() != 0, "the coordinator is not registered");
        return ((long) getCoordinatorId() << OBJECT_COUNTER_BITS) + ++lastObjectNumber;
    }

    /** Returns the id of this boot, which is unique in the cluster and counts from 1; 0 until registered. */
    public int getCoordinatorId() {
        return channel.getCoordinatorId();
    }

    /** Returns the catalog replica, which may lag; see {@link #synchronizeCatalog}. */
    public Catalog getCatalog() {
        return catalog;
    }

    public int getQueryCount() {
        return queries.getQueryCount();
    }

    public long getMaxCommitBytes() {
        return channel.getMaxCommitBytes();
    }

    /** Replaces the addresses that the constructor was given by those that a manager has reported. */
    public List<CoordinatorEffect> setManagerAddresses(List<String> addresses) {
        channel.setManagerAddresses(addresses);
        return drainEffects();
    }

    public List<ManagerStatus> listManagers(long nowMillis) {
        return channel.listManagers(nowMillis);
    }

    /** Requests a ticket. {@code TicketAccepted}, {@code TicketJoined} or {@code QueryEnded} follows. */
    public List<CoordinatorEffect> submitQuery(long queryId, QueryRequest request, Demand demand) {
        queries.submitQuery(queryId, request, demand);
        return drainEffects();
    }

    /** Answers {@code PlanRequired}. A grant may still carry the vector of any earlier plan of the query. */
    public List<CoordinatorEffect> updatePlan(long queryId, Demand demand) {
        queries.updatePlan(queryId, demand);
        return drainEffects();
    }

    /** Offers a better demand for a queued ticket. Its grant may still be for an earlier one. */
    public List<CoordinatorEffect> improvePlan(long queryId, Demand demand) {
        queries.improvePlan(queryId, demand);
        return drainEffects();
    }

    /** Shares {@code loads} with the other coordinators. {@code LoadsUpdated} and {@code PlanReviewDue} may follow. */
    public List<CoordinatorEffect> reportLoads(List<WorkerLoad> loads) {
        if (!loads.isEmpty() || queries.getQueryCount() > 0) {
            channel.sendToLeader(new ManagerMessage.LoadReport(getCoordinatorId(), loads));
        }
        return drainEffects();
    }

    /**
     * Answers {@code PlanRequired} with an error. After SQLSTATE 58030, a shard without a readable replica, {@code
     * PlanRequired} repeats until the plan timeout. After any other, {@code QueryEnded} follows at once.
     */
    public List<CoordinatorEffect> failPlan(long queryId, SqlError error) {
        queries.failPlan(queryId, error);
        return drainEffects();
    }

    /**
     * Ends an attempt. After a write has succeeded, the host must commit or abort its write id, {@code grantIndex}.
     *
     * @param unconfirmedWorkers the workers that were sent a start message and have not confirmed the grant
     */
    public List<CoordinatorEffect> releaseGrant(
            long queryId, Grant grant, List<Integer> unconfirmedWorkers, long cpuMillis, Outcome outcome) {
        queries.releaseGrant(
                queryId,
                grant.ticketId(),
                new Command.ReleaseGrant(grant.grantIndex(), unconfirmedWorkers, cpuMillis, outcome));
        return drainEffects();
    }

    /**
     * Ends a query in any state; no further effect names it. If it holds a grant, all of its workers are fenced, so
     * {@link #releaseGrant} is cheaper for an attempt whose workers can still confirm.
     */
    public List<CoordinatorEffect> cancelQuery(long queryId, SqlError error) {
        queries.cancelQuery(queryId, error);
        return drainEffects();
    }

    /** Ends a ticket of any coordinator, unless it has finished. {@code RequestCompleted} follows. */
    public List<CoordinatorEffect> cancelTicket(long requestId, long ticketId, SqlError error) {
        return sendConfirmedCommand(requestId, new Command.EndTicket(ticketId, error));
    }

    /** Sends a client's command that has no reply. {@code RequestCompleted} follows, with an error unless it has been applied. */
    public List<CoordinatorEffect> sendConfirmedCommand(long requestId, Command command) {
        requests.sendConfirmedCommand(requestId, command);
        return drainEffects();
    }

    /**
     * Commits {@code changes} atomically and exactly once. {@code RequestCompleted} follows; if a change lowers a team's
     * limit, only when the team's reservations are within it. A commit that fails also aborts {@code writeIds}.
     *
     * @param writeIds the write id of every succeeded write of the transaction, including those that wrote no row
     */
    public List<CoordinatorEffect> commitTransaction(long requestId, List<CatalogChange> changes, List<Long> writeIds) {
        return commitTransaction(requestId, changes, writeIds, null);
    }

    /** Commits a transaction unless one of the ids of {@code request} has been committed. */
    public List<CoordinatorEffect> commitTransaction(
            long requestId, List<CatalogChange> changes, List<Long> writeIds, @Nullable RequestRecord request) {
        requests.startCommit(
                new Command.CommitTransaction(requestId, List.copyOf(changes), List.copyOf(writeIds), request));
        return drainEffects();
    }

    /** Fails the commit or confirmed command {@code requestId} with {@code error} if it has not been sent. */
    public List<CoordinatorEffect> withdrawCommit(long requestId, SqlError error) {
        requests.withdrawCommit(requestId, error);
        return drainEffects();
    }

    /** Sends a command that has no reply and concerns no query of this coordinator. An expiry of the lease may drop it. */
    public List<CoordinatorEffect> sendCommand(Command command) {
        channel.sendCommand(command);
        return drainEffects();
    }

    /** Rolls back succeeded writes. Their tickets end with {@code error}. */
    public List<CoordinatorEffect> abortWrites(List<Long> writeIds, SqlError error) {
        channel.sendCommand(new Command.AbortWrites(List.copyOf(writeIds), error));
        return drainEffects();
    }

    /** {@code RequestCompleted} follows when the replica includes every commit that preceded this call. */
    public List<CoordinatorEffect> synchronizeCatalog(long requestId) {
        requests.sendRequest(requestId, new Command.Barrier(requestId));
        return drainEffects();
    }

    /** Sends a report, also under a later lease. {@code RequestCompleted} follows when the managers have applied it. */
    public List<CoordinatorEffect> sendConfirmedReport(long requestId, Command.ReportActivity report) {
        requests.sendWithBarrier(requestId, report);
        return drainEffects();
    }

    /**
     * Keeps the files of the current catalog version until {@link #releaseSnapshot} or {@code SnapshotsLost}. {@code
     * RequestCompleted} follows, when the replica is exactly that version.
     */
    public List<CoordinatorEffect> pinSnapshot(long requestId) {
        return pinSnapshot(requestId, 0);
    }

    /** Like the other overload; see {@link Command.PinSnapshot#writtenTableId}. */
    public List<CoordinatorEffect> pinSnapshot(long requestId, long writtenTableId) {
        requests.sendRequest(requestId, new Command.PinSnapshot(requestId, writtenTableId));
        return drainEffects();
    }

    public List<CoordinatorEffect> releaseSnapshot(long requestId) {
        channel.sendCommand(new Command.ReleaseSnapshot(requestId));
        return drainEffects();
    }

    /** Reads the replicated state linearizably. {@code ReadCompleted} follows. */
    public List<CoordinatorEffect> readState(long requestId, ReadRequest request) {
        requests.startRead(requestId, request);
        return drainEffects();
    }

    public List<CoordinatorEffect> onMessage(String sender, CoordinatorMessage message, long nowMillis) {
        switch (message) {
            case CoordinatorMessage.EventBatch batch -> onEventBatch(sender, batch, nowMillis);

            case CoordinatorMessage.CatalogReply reply -> onCatalogReply(reply, nowMillis);
            case CoordinatorMessage.RenewalReply reply -> {
                channel.onRenewalReply(sender, reply, nowMillis);
                requests.onCommitPermitted(reply.permittedCommitId(), nowMillis);
                if (reply.health() != null) {
                    effects.add(new CoordinatorEffect.HealthUpdated(reply.health()));
                }
            }
            case CoordinatorMessage.HealthChange change ->
                effects.add(new CoordinatorEffect.HealthUpdated(change.health()));
            case CoordinatorMessage.LoadReply reply -> {
                effects.add(new CoordinatorEffect.LoadsUpdated(reply.loads()));
                reply.positions().forEach(position -> queries.onPosition(position, nowMillis));
            }
            case CoordinatorMessage.ReadReply reply -> requests.onReadReply(reply);
            case CoordinatorMessage.RegistrationRefusal refusal -> {
                if (refusal.bootId() == bootId) {
                    effects.add(new CoordinatorEffect.RegistrationRefused(refusal.reason()));
                }
            }
        }
        return drainEffects();
    }

    /** Returns the epoch of the latest events. Unlike a catalog version, it does not recur after a forced recovery. */
    public long getEpochId() {
        return channel.getEpochId();
    }

    /** Returns a cluster version that is at least that of every event so far, or 0. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    public long getClusterId() {
        return channel.getClusterId();
    }

    public List<CoordinatorEffect> onTick(long nowMillis) {
        applyLargeEvent(nowMillis);
        channel.onTick(nowMillis);
        queries.onTick(nowMillis, catalog);
        requests.onTick(nowMillis);
        if (download != null) {
            download.onTick(nowMillis);
        }
        if (nowMillis >= nextWorkerHeartbeatAtMillis) {
            nextWorkerHeartbeatAtMillis = nowMillis + Timeouts.HEARTBEAT_INTERVAL_MILLIS;
            sendWorkerHeartbeats();
        }
        return drainEffects();
    }

    private void onEventBatch(String sender, CoordinatorMessage.EventBatch batch, long nowMillis) {
        if (largeEvent != null) {
            deferredBatches.add(new DeferredBatch(sender, batch));
            return;
        }
        if (batch.bootId() != bootId || batch.coordinatorId() < getCoordinatorId()) {
            return;
        }
        clusterVersion = Math.max(clusterVersion, batch.clusterVersion());
        if (batch.coordinatorId() > getCoordinatorId() && getCoordinatorId() != 0) {
            download = null;
            effects.add(new CoordinatorEffect.SnapshotsLost());
            channel.resetChannel();
            queries.onChannelReset();
            requests.onChannelReset();
        }
        Iterator<Event> events = channel.receiveBatch(sender, batch, nowMillis).iterator();
        while (events.hasNext()) {
            Event event = events.next();
            // A large event ends its batch. Decoding and applying it can together take longer than a lease.
            if (!events.hasNext() && download == null && isLargeCommit(event)) {
                largeEvent = new DeferredEvent(event, nowMillis + LARGE_EVENT_DELAY_MILLIS);
                channel.sendRenewal(nowMillis);
            } else {
                onEvent(event, nowMillis);
            }
        }
    }

    private static boolean isLargeCommit(Event event) {
        return event instanceof Event.CatalogChanged changed
                && EncodedSizes.estimateChanges(changed.changes()) > CommandBatch.MAX_SMALL_COMMIT_BYTES;
    }

    private void applyLargeEvent(long nowMillis) {
        if (largeEvent != null && nowMillis >= largeEvent.applyAtMillis()) {
            Event event = largeEvent.event();
            largeEvent = null;
            onEvent(event, nowMillis);
        }
        while (largeEvent == null && !deferredBatches.isEmpty()) {
            DeferredBatch deferred = deferredBatches.remove();
            onEventBatch(deferred.sender(), deferred.batch(), nowMillis);
        }
    }

    private void onCatalogReply(CoordinatorMessage.CatalogReply reply, long nowMillis) {
        Catalog loaded = download == null ? null : download.receiveChunk(reply, nowMillis);
        if (loaded != null) {
            List<Event> events = requireNonNull(download).deferredEvents;
            download = null;
            catalogCoordinatorId = getCoordinatorId();
            updateCatalog(loaded);
            events.forEach(event -> onEvent(event, nowMillis));
        }
    }

    private void onEvent(Event event, long nowMillis) {
        if (event instanceof Event.LeaseStarted started
                && (catalogCoordinatorId != getCoordinatorId() || catalog.version() < started.catalogVersion())) {
            download = new CatalogDownload(channel, bootId, started.catalogVersion(), nowMillis);
        }
        if (download != null) {
            download.deferredEvents.add(event);
            return;
        }
        switch (event) {
            case Event.LeaseStarted started -> {
                eventCatalogVersion = started.catalogVersion();
                channel.releaseCommands();
                queries.onLeaseStarted(started.returnedTicketIds(), catalog.workers());
                requests.onLeaseStarted();
            }
            case Event.LeaseExpired() -> {
                effects.add(new CoordinatorEffect.SnapshotsLost());
                List<Command> refusedCommands = clusterVersion >= 2 ? channel.removeRefusedCommands() : List.of();
                queries.onLeaseExpired();
                requests.onLeaseExpired(refusedCommands);
            }
            case Event.CatalogChanged changed -> {
                if (++eventCatalogVersion > catalog.version()) {
                    effects.add(new CoordinatorEffect.ChangesCommitted(changed.changes()));
                    updateCatalog(catalog.applyChanges(changed.changes()));
                }
            }
            case Event.TicketAccepted(long queryId, long ticketId) -> queries.onAccepted(queryId, ticketId);
            case Event.TicketJoined(long queryId, long ticketId) -> queries.onJoined(queryId, ticketId);
            case Event.TicketRefused(long queryId, SqlError error) -> queries.onRefused(queryId, error);
            case Event.TicketQueued(long ticketId, QueueStatus status, Forecast forecast) ->
                queries.onQueued(ticketId, status, forecast, nowMillis);
            case Event.TicketGranted(Grant grant) -> {
                recentGrants.add(grant);
                queries.onGranted(grant, catalog);
            }
            case Event.DrainStarted() -> effects.add(new CoordinatorEffect.DrainStarted());
            case Event.TicketsErased erasure -> effects.add(new CoordinatorEffect.TicketsErased(erasure));
            case Event.PlanRequired(long ticketId) -> queries.onPlanRequired(ticketId);
            case Event.TicketAdopted(long ticketId, QueryRequest request) ->
                queries.onAdopted(allocateId(), ticketId, request);
            case Event.TicketRevoked(long ticketId, SqlError error) -> {
                effects.add(new CoordinatorEffect.TicketRevoked(ticketId));
                queries.onRevoked(ticketId, error);
            }
            case Event.RequestCompleted completed -> requests.onCompleted(completed, nowMillis);
        }
    }

    private void updateCatalog(Catalog newCatalog) {
        List<Integer> lostWorkers = newCatalog.findLostWorkers(catalog);
        catalog = newCatalog;
        effects.add(new CoordinatorEffect.CatalogUpdated(newCatalog));
        lostWorkers.forEach(workerIndex -> effects.add(new CoordinatorEffect.WorkerLost(workerIndex)));
    }

    private void sendWorkerHeartbeats() {
        longRunningGrants.removeIf(grant -> !queries.holdsGrant(grant));
        BitSet workers = new BitSet();
        for (Grant grant : longRunningGrants) {
            grant.vector().runs().forEach(run -> workers.set(run.firstWorker(), run.getEndWorker()));
        }
        var heartbeat = new WorkerMessage.CoordinatorHeartbeat(getCoordinatorId());
        workers.stream()
                .forEach(workerIndex -> effects.add(new CoordinatorEffect.SendToWorker(
                        catalog.getWorker(workerIndex).getAddress(), heartbeat)));
        longRunningGrants.addAll(recentGrants);
        recentGrants.clear();
    }

    private List<CoordinatorEffect> drainEffects() {
        List<CoordinatorEffect> drained = List.copyOf(effects);
        effects.clear();
        return drained;
    }
}
