package gangway.control.state;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.control.admission.AdmissionRequest;
import gangway.control.admission.AdmissionScheduler;
import gangway.control.audit.Actor;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.Admission;
import gangway.control.protocol.Command;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.Event;
import gangway.control.protocol.LiveGrants;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.LostWrites;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.StateLimits;
import gangway.control.ticket.Priority;
import gangway.control.ticket.PriorityRules;
import gangway.control.ticket.QueryRequest;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Applies the replicated log. Its output is the events in the coordinators' outboxes, which are replicated too, so
 * every manager can deliver them. Not thread-safe.
 */
public final class ClusterStateMachine {
    private static final long MIN_CLOCK_STEP_MILLIS = 1_000;

    private static final ClusterSnapshot INITIAL_SNAPSHOT = new ClusterSnapshot(
            0,
            0,
            0,
            Catalog.INITIAL,
            List.of(),
            new CoordinatorRegistry.Snapshot(0, List.of()),
            new AdmissionScheduler.Snapshot(Map.of(), 0, 0, Map.of(), 0, Map.of()),
            new TicketRegistry.Snapshot(
                    0,
                    0,
                    List.of(),
                    new TicketHistory.Snapshot(0, List.of(), List.of()),
                    Map.of(),
                    RequestRegistry.Snapshot.EMPTY,
                    null),
            List.of(),
            List.of(),
            List.of(),
            AdmissionPass.Snapshot.EMPTY,
            null,
            Map.of(),
            ClusterVersion.FIRST,
            0,
            null);

    /** While a deadline is pending, cluster time is logged this often, so that a restart loses little of it. */
    private static final long TIME_CHECKPOINT_INTERVAL_MILLIS = 10_000;

    private final ApplyContext context = new ApplyContext();
    private final AdmissionScheduler scheduler = new AdmissionScheduler();
    private final CoordinatorRegistry coordinators;
    private final WorkerRegistry workers;
    private final TicketRegistry tickets;
    private final TicketOwnership ownership;
    private final ReplicatedCatalog catalogs;
    private final StateMemory memory;
    private final CommitProcessor commits;
    private final AdmissionPass admissionPass;
    private final SnapshotPins pins;
    private final LogHistory history;

    private final List<LostWrites> lostWrites;
    private long clusterId;
    private long erasureCount;
    private long stateHash;
    private Map<Integer, AbsentManager> absentManagers;

    public ClusterStateMachine() {
        this(INITIAL_SNAPSHOT);
    }

    public ClusterStateMachine(ClusterSnapshot snapshot) {
        clusterId = snapshot.clusterId();
        stateHash = snapshot.stateHash();
        context.clusterVersion = snapshot.clusterVersion();
        context.stateIndex = snapshot.stateIndex();
        context.clusterTimeMillis = snapshot.clusterTimeMillis();
        lostWrites = snapshot.lostWrites();
        absentManagers = snapshot.absentManagers();
        history = new LogHistory(context, snapshot.history());
        pins = new SnapshotPins(snapshot.pins());
        coordinators = new CoordinatorRegistry(snapshot.coordinators());
        scheduler.setTeams(snapshot.catalog().teams());
        workers = new WorkerRegistry(context, scheduler, snapshot);
        tickets = new TicketRegistry(context, scheduler, coordinators, snapshot);
        tickets.revalidatePlans(snapshot.catalog().workers());
        ownership = new TicketOwnership(context, tickets, coordinators);
        catalogs = new ReplicatedCatalog(context, scheduler, coordinators, tickets, snapshot.catalog());
        memory = new StateMemory(
                catalogs, tickets, Objects.requireNonNullElse(snapshot.stateLimits(), StateLimits.NONE));
        commits = new CommitProcessor(scheduler, ownership, catalogs, memory, pins, snapshot.deferredReplies());
        admissionPass = new AdmissionPass(context, scheduler, tickets, snapshot.admissionPass());
    }

    /** Moves work on immutable values out of {@link #applyEntry}. */
    public void setBackgroundExecutor(Executor executor) {
        tickets.history.setCompressionExecutor(executor);
    }

    /** Applies a committed entry, and returns the coordinators that got events. */
    public List<CoordinatorRecord> applyEntry(LogEntry entry) {
        return applyEntry(entry, null);
    }

    /** Unless {@code admissions} is null, those decisions of the leader replace the pass that ends the entry. */
    public List<CoordinatorRecord> applyEntry(LogEntry entry, @Nullable List<Admission> admissions) {
        if (clusterId == 0) {
            clusterId = entry.wallTimeMillis();
        }
        context.ruleVersion = entry.ruleVersion();
        Catalog previousCatalog = getCatalog();
        memory.limitTransientParts();
        admissionPass.completePreviousPass(entry, getCatalog());
        if (entry.clusterVersion() > context.clusterVersion) {
            // Only a new or stopped cluster gets its version from an entry. Replayed outboxes depend on each manager's
            // snapshot.
            coordinators.listLeaseHolders().forEach(this::expireLease);
            coordinators.removeAllCoordinators();
            raiseClusterVersion(entry.clusterVersion());
            var _ = coordinators.hasher.finishEntry();
        }
        applyClockStep(entry);
        history.enterEpoch(entry.epochId(), listOpenWriteIds());
        context.clusterTimeMillis = Math.max(context.clusterTimeMillis, entry.clusterTimeMillis());
        context.wallTimeMillis = entry.wallTimeMillis();
        coordinators.removeObsoleteCoordinators(context.clusterTimeMillis);
        for (LogRecord logRecord : entry.records()) {
            context.stateIndex++;
            applyRecord(logRecord);
        }
        context.stateIndex++;
        catalogs.limitWriteHistories();
        tickets.enforceDeadlines(getCatalog());
        commits.sendDeferredReplies();
        if (admissions == null) {
            admissionPass.runPass(entry, getCatalog());
        } else {
            admissionPass.replayPass(admissions, getCatalog());
        }
        history.recordWrites(listOpenWriteIds());
        long outcomeHash = hashOutcome(previousCatalog);
        // The snapshots of release 0.5.0 have no hash, so its entries yield none either.
        stateHash = entry.clusterVersion() == 0 ? 0 : outcomeHash;
        return coordinators.drainNotifiedCoordinators();
    }

    private long hashOutcome(Catalog previousCatalog) {
        StateHasher hasher = coordinators.hasher;
        hasher.addValue(context.stateIndex);
        hasher.addValue(context.clusterVersion);
        hasher.addValue(tickets.listTickets().size());
        hasher.addValue(getGrantCount());
        hasher.addValue(pins.listPins().size());
        hasher.addCatalogChange(previousCatalog, getCatalog());
        return hasher.finishEntry();
    }

    /** Returns the {@link LogEntry#previousStateHash} of the next entry. */
    public long getStateHash() {
        return stateHash;
    }

    public int getClusterVersion() {
        return context.clusterVersion;
    }

    /** Returns false for a new cluster, and if the latest entry is of a release that had no cluster versions. */
    public boolean hasLoggedClusterVersion() {
        // A forced recovery removes the hash too.
        return stateHash != 0 || (!lostWrites.isEmpty() && getLastAdmissions() != null);
    }

    /** Moves the times of unfinished tickets with the leader's wall clock, so that their durations exclude its steps. */
    private void applyClockStep(LogEntry entry) {
        long stepMillis = (entry.wallTimeMillis() - context.wallTimeMillis)
                - (entry.clusterTimeMillis() - context.clusterTimeMillis);
        // Cluster time stops between two leaders, so a later wall time of a new epoch may be correct.
        boolean isStep = stepMillis <= -MIN_CLOCK_STEP_MILLIS
                || (stepMillis >= MIN_CLOCK_STEP_MILLIS
                        && entry.epochId() == history.getPosition().epochId());
        if (isStep && entry.epochId() != 0) {
            tickets.listTickets().forEach(ticket -> ticket.shiftWallTimes(stepMillis));
        }
    }

    /** Returns the wall time of the first entry, which distinguishes clusters; 0 before it. */
    public long getClusterId() {
        return clusterId;
    }

    /** Returns the {@link LogEntry#previousAdmissions} of the next entry. */
    public @Nullable List<Admission> getLastAdmissions() {
        return admissionPass.getLastAdmissions();
    }

    /** Counts the erasures that this object has applied. After each, the host must discard all earlier entries and snapshots. */
    public long getErasureCount() {
        return erasureCount;
    }

    public long getStateIndex() {
        return context.stateIndex;
    }

    public long getClusterTimeMillis() {
        return context.clusterTimeMillis;
    }

    /** Returns the cluster time at which an entry without records is due, or {@code Long.MAX_VALUE}. */
    public long getNextEntryAtMillis() {
        long dueMillis = Math.min(tickets.deadlines.getNextDeadlineMillis(), scheduler.getNextPassAtMillis());
        return dueMillis == Long.MAX_VALUE
                ? dueMillis
                : Math.min(dueMillis, context.clusterTimeMillis + TIME_CHECKPOINT_INTERVAL_MILLIS);
    }

    /** Returns whether a release could admit a ticket or complete a request. */
    public boolean isAwaitingReleases() {
        return scheduler.hasQueuedRequests() || commits.hasDeferredReplies();
    }

    /** Returns whether a ticket for {@code request} would join queued ones: its team's, or under the fair order its user's. */
    public boolean hasTicketsAhead(QueryRequest request) {
        return getCatalog().teams().containsKey(request.team())
                && scheduler.hasQueuedRequests(
                        request.team(), request.userName(), PriorityRules.selectPriority(getCatalog(), request));
    }

    /** Returns whether even an urgent request of the user of the open statement with {@code statementKey} would join a queue. */
    public boolean hasTicketsAhead(long statementKey) {
        Actor actor = tickets.audit.findActor(statementKey);
        return actor != null
                && getCatalog().teams().containsKey(actor.team())
                && scheduler.hasQueuedRequests(actor.team(), actor.userName(), Priority.URGENT);
    }

    /** Returns the scheduler for forecasts, which must not change its replicated fields. */
    public AdmissionScheduler getScheduler() {
        return scheduler;
    }

    /** Returns the request of an unfinished ticket, or null. */
    public @Nullable AdmissionRequest findAdmissionRequest(long ticketId) {
        LiveTicket ticket = tickets.findTicket(ticketId);
        return ticket == null ? null : ticket.admission;
    }

    /** Returns the id of the coordinator that owns an unfinished ticket, or 0. */
    public int getOwnerId(long ticketId) {
        LiveTicket ticket = tickets.findTicket(ticketId);
        return ticket == null ? 0 : ticket.ownerId;
    }

    public int getGrantCount() {
        return scheduler.getLedger().getGrantCount();
    }

    public Catalog getCatalog() {
        return catalogs.getCatalog();
    }

    public long getAuditLimitBytes() {
        return tickets.audit.space.getLimitBytes();
    }

    public StateMemory getMemory() {
        return memory;
    }

    public long getMaxAuditBytesOfTeam() {
        return tickets.audit.space.getMaxByteCount();
    }

    public LogHistory getHistory() {
        return history;
    }

    public CoordinatorRegistry getCoordinators() {
        return coordinators;
    }

    public @Nullable Worker findWorker(String name) {
        return workers.findWorker(name, getCatalog());
    }

    public long getFence(int workerIndex) {
        return scheduler.getLedger().getFence(workerIndex);
    }

    public LiveGrants listLiveGrants(int workerIndex) {
        return new LiveGrants(context.stateIndex, scheduler.getLedger().listGrantIndexes(workerIndex));
    }

    public List<Long> listOpenWriteIds() {
        return tickets.writes.listWriteIds();
    }

    public List<LostWrites> listLostWrites() {
        return lostWrites;
    }

    /** Returns writes that were aborted after {@code stateIndex}; not all of them if that is long ago. */
    public List<Long> listAbortedWriteIds(long stateIndex) {
        return tickets.writes.listAbortedWriteIds(stateIndex);
    }

    public Map<Integer, AbsentManager> getAbsentManagers() {
        return absentManagers;
    }

    public List<Long> listSnapshotIndexes() {
        return Lists.transform(pins.listPins(), SnapshotPins.Pin::stateIndex);
    }

    public Set<Long> listSnapshotVersions() {
        return Set.copyOf(Lists.transform(pins.listPins(), SnapshotPins.Pin::catalogVersion));
    }

    /** Returns up to {@code maxCount} changes that remove write history which no snapshot or open write needs. */
    public List<CatalogChange> planHistoryReleases(int maxCount) {
        return catalogs.planHistoryReleases(maxCount, pins.getOldestCatalogVersion());
    }

    public ReadResult readState(ReadRequest request) {
        return prepareRead(request).get();
    }

    /** Captures what {@code request} reads. Any thread may then compute the result. */
    public Supplier<ReadResult> prepareRead(ReadRequest request) {
        if (request instanceof ReadRequest.GetGeneration) {
            return Suppliers.ofInstance(new ReadResult.Generation(clusterId, LostWrites.getRecoveryIndex(lostWrites)));
        }
        return new StateReader(getCatalog(), scheduler, tickets, coordinators, pins).prepareRead(request);
    }

    public ClusterSnapshot createSnapshot() {
        List<Long> fences = getCatalog().workers().stream()
                .map(worker -> getFence(worker.index()))
                .toList();
        return new ClusterSnapshot(
                clusterId,
                context.stateIndex,
                context.clusterTimeMillis,
                getCatalog(),
                fences,
                coordinators.createSnapshot(),
                scheduler.createSnapshot(),
                tickets.createSnapshot(),
                commits.listDeferredReplies(),
                lostWrites,
                pins.listPins(),
                admissionPass.createSnapshot(),
                history.createSnapshot(),
                absentManagers,
                context.clusterVersion,
                stateHash,
                memory.getLimits().equals(StateLimits.NONE) ? null : memory.getLimits());
    }

    /**
     * Returns the state from which forced recovery starts. It has no coordinators, because one that is still running may
     * have received events that this state lacks. It registers again.
     */
    public ClusterSnapshot createRecoverySnapshot(long wallTimeMillis) {
        long firstLostWriteId = listOpenWriteIds().stream().findFirst().orElse(context.stateIndex + 1);
        coordinators.listLeaseHolders().forEach(this::expireLease);
        return createSnapshot()
                .skipLostHistory(
                        Math.min(firstLostWriteId, history.findFirstLostWriteId(getCatalog())), wallTimeMillis);
    }

    private void applyRecord(LogRecord logRecord) {
        switch (logRecord) {
            case CommandBatch batch -> {
                CoordinatorRecord coordinator = coordinators.findByBootId(batch.bootId());
                if (coordinator != null && coordinator.getCoordinatorId() == batch.coordinatorId()) {
                    for (Command command :
                            coordinator.receiveBatch(batch, /* requiresLease= */ context.clusterVersion >= 2)) {
                        // A finalization removes its own coordinator if that has no lease.
                        if (coordinators.findById(batch.coordinatorId()) != null) {
                            applyCommand(coordinator, command);
                        }
                    }
                }
            }
            case LogRecord.RegisterCoordinator(CoordinatorIdentity identity) -> registerCoordinator(identity);
            case LogRecord.ExpireLease(int coordinatorId, long leaseIndex) -> {
                CoordinatorRecord coordinator = coordinators.findById(coordinatorId);
                if (coordinator != null && coordinator.getLeaseIndex() == leaseIndex) {
                    expireLease(coordinator);
                }
            }
            case LogRecord.ReportLostHistory report -> history.checkReport(report);
            case LogRecord.SetAbsentManagers change -> absentManagers = change.managersByMember();
            case LogRecord.SetAuditLimit(long limitBytes) -> tickets.audit.space.setLimitBytes(limitBytes);
            case LogRecord.SetStateLimits(StateLimits limits) -> memory.setLimits(limits);
            case LogRecord.RegisterWorker(WorkerIdentity identity) -> registerWorker(identity);
            case LogRecord.ChangeCatalog(List<CatalogChange> changes) -> catalogs.applyChanges(changes);
        }
    }

    private void applyCommand(CoordinatorRecord coordinator, Command command) {
        int coordinatorId = coordinator.getCoordinatorId();
        switch (command) {
            case Command.SubmitTicket submit -> {
                boolean isCreated = coordinator.hasLease() && tickets.submitTicket(coordinator, submit, getCatalog());
                if (isCreated && coordinator.isDraining() && submit.request().isDetached()) {
                    ownership.handOverTickets(coordinatorId);
                }
            }
            case Command.UpdatePlan update -> tickets.updatePlan(coordinatorId, update);
            case Command.ReleaseGrant release -> tickets.releaseGrant(release);
            case Command.EndOrphanedRead(long ticketId, SqlError error) -> ownership.endOrphanedRead(ticketId, error);
            case Command.WaiveSpacePriority(long ticketId) -> tickets.waiveSpacePriority(ticketId);
            case Command.SetPriority(long ticketId, Priority priority) -> tickets.setPriority(ticketId, priority);
            case Command.SetDeletedTable(long ticketId, long tableId) ->
                tickets.setDeletedTable(coordinatorId, ticketId, tableId);
            case Command.AddCpuTime(long ticketId, long cpuMillis) -> tickets.addCpuTime(ticketId, cpuMillis);
            case Command.EndTicket(long ticketId, SqlError error) -> tickets.endTicket(ticketId, error);
            case Command.CommitTransaction commit -> commits.commitTransaction(coordinatorId, commit);
            case Command.AbortWrites(List<Long> writeIds, SqlError error) -> tickets.closeWrites(writeIds, error);
            case Command.Barrier(long requestId) ->
                coordinators.sendReply(coordinatorId, requestId, context.stateIndex, null);
            case Command.PinSnapshot(long requestId, long writtenTableId) ->
                pinSnapshot(coordinator, requestId, writtenTableId);
            case Command.ReleaseSnapshot(long requestId) -> pins.removePin(coordinatorId, requestId);
            case Command.ForgetResult forget -> tickets.requests.forgetResult(forget.request(), forget.ticketId());
            case Command.DrainCoordinator(String name) -> drainCoordinator(name);
            case Command.EraseTickets(List<Long> ticketIds) -> {
                new TicketEraser(context, tickets, coordinators).eraseTickets(ticketIds);
                erasureCount++;
            }
            case Command.ResumeLease() -> {
                if (coordinator.getIdentity().supportedVersions().contains(context.clusterVersion)) {
                    startLease(coordinator);
                }
            }
            case Command.FinalizeUpgrade(int clusterVersion) -> {
                if (isSupportedByAllNodes(clusterVersion)) {
                    if (context.clusterVersion < 2 && clusterVersion >= 2) {
                        // These expect their commands to be applied without a lease. They register again.
                        coordinators.removeCoordinators(candidate -> !candidate.hasLease());
                    }
                    raiseClusterVersion(clusterVersion);
                }
            }
            case Command.ReportActivity report -> {
                report.statements()
                        .forEach(statement -> tickets.audit.applyReport(coordinator, statement, getCatalog()));
                tickets.audit.addLogins(coordinator, report.logins(), getCatalog());
            }
        }
    }

    /** A dead worker counts, because it must be able to return with its replicas. */
    private boolean isSupportedByAllNodes(int clusterVersion) {
        return coordinators.listLeaseHolders().stream()
                        .allMatch(holder ->
                                holder.getIdentity().supportedVersions().contains(clusterVersion))
                && getCatalog().workers().stream()
                        .allMatch(worker -> worker.membership() == Worker.Membership.DROPPED
                                || worker.identity().supportedVersions().contains(clusterVersion));
    }

    private void raiseClusterVersion(int clusterVersion) {
        boolean leavesFirstVersion =
                context.clusterVersion == ClusterVersion.FIRST && clusterVersion > ClusterVersion.FIRST;
        context.clusterVersion = Math.max(context.clusterVersion, clusterVersion);
        if (leavesFirstVersion) {
            scheduler.resetPolicyState(context.clusterTimeMillis);
            tickets.revalidatePlans(getCatalog().workers());
        }
    }

    private void registerCoordinator(CoordinatorIdentity identity) {
        if (coordinators.findByBootId(identity.bootId()) != null
                || !identity.supportedVersions().contains(context.clusterVersion)) {
            return;
        }
        // Two processes can't listen on one address, so an earlier boot there has exited.
        for (CoordinatorRecord holder : coordinators.listLeaseHolders()) {
            if (holder.getIdentity().address().equals(identity.address())) {
                expireLease(holder);
            }
        }
        startLease(coordinators.registerCoordinator(identity));
    }

    private void startLease(CoordinatorRecord coordinator) {
        coordinator.startLease(context.stateIndex);
        ownership.startLease(coordinator, getCatalog());
    }

    private void drainCoordinator(String name) {
        for (CoordinatorRecord holder : coordinators.listLeaseHolders()) {
            if (holder.getIdentity().name().equals(name)) {
                holder.startDrain();
                coordinators.sendEvent(holder.getCoordinatorId(), new Event.DrainStarted());
                ownership.handOverTickets(holder.getCoordinatorId());
            }
        }
    }

    private void expireLease(CoordinatorRecord coordinator) {
        coordinator.expireLease(context.clusterTimeMillis);
        coordinators.sendEvent(coordinator.getCoordinatorId(), new Event.LeaseExpired());
        ownership.revokeLease(coordinator.getCoordinatorId());
        pins.removePins(coordinator.getCoordinatorId());
        tickets.audit.onLeaseExpired(coordinator.getCoordinatorId());
    }

    private void registerWorker(WorkerIdentity identity) {
        // The leader may have proposed the registration before it applied a finalization.
        if (!identity.supportedVersions().contains(context.clusterVersion)) {
            return;
        }
        Worker previous = findWorker(identity.name());
        Worker worker = workers.registerWorker(identity, getCatalog());
        if (worker == null) {
            return;
        }
        if (previous != null) {
            tickets.deadlines.restartPlanTimeouts(previous.registrationIndex());
        }
        catalogs.applyChanges(List.of(new CatalogChange.RegisterWorker(worker)));
    }

    private void pinSnapshot(CoordinatorRecord coordinator, long requestId, long writtenTableId) {
        int coordinatorId = coordinator.getCoordinatorId();
        if (coordinator.hasLease()) {
            pins.addPin(new SnapshotPins.Pin(
                    coordinatorId, requestId, context.stateIndex, getCatalog().version(), writtenTableId));
        }
        coordinators.sendReply(
                coordinatorId,
                requestId,
                context.stateIndex,
                coordinator.hasLease() ? null : Command.PinSnapshot.LEASE_EXPIRED);
    }
}
