package gangway.coordinator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableList;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.InsertMerger;
import gangway.control.catalog.PlacementDeduplicator;
import gangway.control.catalog.RepairWarmUp;
import gangway.control.coordinator.CoordinatorController;
import gangway.control.coordinator.CoordinatorEffect;
import gangway.control.coordinator.ManagerStatus;
import gangway.control.protocol.Command;
import gangway.control.protocol.CoordinatorIdentity;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.Timeouts;
import gangway.control.ticket.RequestRecord;
import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.NodeTimer;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.managers.ManagerChange;
import gangway.rpc.managers.ManagerDirectory;
import gangway.rpc.query.WarmUpScript;
import gangway.transport.NodeAddress;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedTransferQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The catalog replica, commits and reads of the managers' state. It performs the I/O of a {@link CoordinatorController}.
 * Thread-safe.
 *
 * <p>Only platform threads take the controller's lock. A virtual thread that waited for it would next wait for a carrier,
 * behind thousands of others in a burst, and would delay the lease renewal.
 *
 * <p>A future waits for as long as the managers have no leader, completes on an I/O thread, and fails
 * only with {@link SqlException}. Cancelling it does not withdraw the request.
 */
public final class ControlPlane {
    /** Longer than an election takes. */
    private static final long LEADER_TIMEOUT_MILLIS = 3_000;

    private static final long RENEWAL_SUSPENSION_MILLIS = 2 * Timeouts.LEASE_DURATION_MILLIS;

    private final NodeTimer renewalTimer = new NodeTimer("coordinator-renewal");

    /** Its queue is lock-free, so that it does not wait for virtual threads there either. */
    private final ExecutorService controlThread = new ThreadPoolExecutor(
            1,
            1,
            0,
            TimeUnit.SECONDS,
            new LinkedTransferQueue<>(),
            Thread.ofPlatform().name("coordinator-control").daemon().factory(),
            new ThreadPoolExecutor.DiscardPolicy());

    private final WritePauses writePauses = new WritePauses(this::getCatalog);
    private final SequenceReserver sequences = new SequenceReserver(this);
    private final DroppedRelations droppedRelations = new DroppedRelations();
    private final String coordinatorName;
    private final RpcEndpoint endpoint;
    private final ManagerDirectory managers;
    private final CoordinatorController controller;
    private final Consumer<CoordinatorEffect> queryEffects;

    private final Map<Long, CompletableFuture<Catalog>> pendingRequests = new HashMap<>();
    private final Map<Long, CompletableFuture<ReadResult>> pendingReads = new HashMap<>();
    private final Map<Long, SnapshotPin> pinsByRequestId = new HashMap<>();
    private final CompletableFuture<Integer> registration = new CompletableFuture<>();
    private final Set<Long> openWriteTicketIds = ConcurrentHashMap.newKeySet();
    private final Stopwatch uptime = Stopwatch.createStarted();
    private final AtomicInteger pendingCommitCount = new AtomicInteger();
    private volatile Catalog catalog = Catalog.INITIAL;
    private volatile long leaderHeardAtMillis = NodeTimer.readClockMillis();
    private final AtomicLong leaderTerm = new AtomicLong();
    private volatile long leaderChangedAtMillis = NodeTimer.readClockMillis();
    private volatile long renewalsSuspendedUntilMillis = Long.MIN_VALUE;

    /** {@code queryEffects} receives the effects that concern queries, in order and under a lock, so it only enqueues. */
    public ControlPlane(NodeConfig config, RpcEndpoint endpoint, Consumer<CoordinatorEffect> queryEffects) {

        coordinatorName = config.name();
        this.endpoint = endpoint;
        this.queryEffects = queryEffects;
        managers = new ManagerDirectory(config, endpoint, /* clusterId= */ 0);
        controller = new CoordinatorController(
                new CoordinatorIdentity(
                        config.name(),
                        new SecureRandom().nextLong(),
                        endpoint.getLocalAddress().toString()),
                managers.formatAddresses());
        managers.addListener(addresses -> enqueueStep(target -> target.setManagerAddresses(addresses)));
    }

    /** Completes with the coordinator id of this boot, once the managers have registered it and sent the catalog. */
    public CompletableFuture<Integer> getRegistration() {
        return registration.copy();
    }

    /** Returns the catalog replica, which may lack recent commits of other coordinators. */
    public Catalog getCatalog() {
        return catalog;
    }

    public DroppedRelations getDroppedRelations() {
        return droppedRelations;
    }

    /** See {@link CoordinatorController#getEpochId}. The handler of an effect gets the epoch of that effect. */
    public synchronized long getEpochId() {
        return controller.getEpochId();
    }

    public String getCoordinatorName() {
        return coordinatorName;
    }

    public SequenceReserver getSequences() {
        return sequences;
    }

    public WritePauses getWritePauses() {
        return writePauses;
    }

    public boolean hasLeader() {
        return NodeTimer.readClockMillis() - leaderHeardAtMillis < LEADER_TIMEOUT_MILLIS;
    }

    /** Returns whether the leader may have yet to time out the workers that crashed before its election. */
    public boolean hasNewLeader() {
        return NodeTimer.readClockMillis() - leaderChangedAtMillis < Timeouts.NEW_LEADER_MILLIS;
    }

    /** Completes with a catalog that includes every commit that preceded this call. */
    public CompletableFuture<Catalog> synchronizeCatalog() {
        return sendRequest(pendingRequests, controller::synchronizeCatalog);
    }

    /** Commits atomically, and completes with a catalog that includes the commit. A failure aborts {@code writeIds}. */
    public CommandFuture commitTransaction(List<CatalogChange> changes, List<Long> writeIds) {
        return commitTransaction(changes, writeIds, null);
    }

    /** Commits likewise, and fails with SQLSTATE 23505 if one of the ids of {@code request} has been committed. */
    public CommandFuture commitTransaction(
            List<CatalogChange> changes, List<Long> writeIds, @Nullable RequestRecord request) {
        List<CatalogChange> committedChanges;
        try {
            committedChanges = ImmutableList.<CatalogChange>builder()
                    .add(proposeCommitTime())
                    .addAll(PlacementDeduplicator.removeRepeatedPlacements(InsertMerger.limitStatistics(changes)))
                    .build();
        } catch (RuntimeException | Error exception) {
            // The caller no longer owns writeIds, so nothing else would end their tickets.
            abortWrites(writeIds, SqlError.fromThrowable(exception));
            throw exception;
        }
        pendingCommitCount.incrementAndGet();
        CommandFuture commit =
                startCommand(requestId -> controller.commitTransaction(requestId, committedChanges, writeIds, request));
        var _ = commit.whenComplete((_, _) -> pendingCommitCount.decrementAndGet());
        return commit;
    }

    /** Commits {@code changes} that are harmless at any later time, so it repeats them under the next lease, and a caller may stop waiting. */
    public CompletableFuture<Catalog> commitUnderAnyLease(List<CatalogChange> changes) {
        return commitTransaction(changes, List.of())
                .exceptionallyCompose(failure -> SqlError.fromThrowable(failure).equals(Command.REFUSED_WITHOUT_LEASE)
                        ? synchronizeCatalog().thenCompose(_ -> commitUnderAnyLease(changes))
                        : CompletableFuture.failedFuture(failure));
    }

    private CatalogChange proposeCommitTime() {
        return new CatalogChange.ProposeCommitTime(
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()), uptime.elapsed(TimeUnit.MICROSECONDS));
    }

    /** Starts to pin the latest catalog version. The caller closes the pin, even if it never gets its catalog. See {@link Command.PinSnapshot}. */
    public SnapshotPin pinSnapshot(long writtenTableId) {
        long requestId = controller.allocateId();
        SnapshotPin pin = new SnapshotPin(this, requestId);
        enqueueStep(_ -> {
            pinsByRequestId.put(requestId, pin);
            pendingRequests.put(requestId, pin.catalog);
            return controller.pinSnapshot(requestId, writtenTableId);
        });
        return pin;
    }

    /** Returns the tickets of open transactions' writes. Transactions maintain the set, and an abort by the managers removes from it. */
    public Set<Long> getOpenWriteTicketIds() {
        return openWriteTicketIds;
    }

    /** Rolls back writes. Their tickets end with {@code error}. */
    public void abortWrites(List<Long> writeIds, SqlError error) {
        if (!writeIds.isEmpty()) {
            enqueueStep(_ -> controller.abortWrites(writeIds, error));
        }
    }

    /** Sends a command that has no reply. It is applied before any later request of this coordinator, unless the lease expires first. */
    public void sendCommand(Command command) {
        enqueueStep(_ -> controller.sendCommand(command));
    }

    /** Completes once the managers have applied {@code report}. It takes one log entry, and outlasts an expiry of the lease. */
    public CompletableFuture<Catalog> sendConfirmedReport(Command.ReportActivity report) {
        return sendRequest(pendingRequests, requestId -> controller.sendConfirmedReport(requestId, report));
    }

    /** Completes with the coordinators that hold a lease. */
    public CompletableFuture<List<ReadResult.CoordinatorStatus>> listLiveCoordinators() {
        return readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class)
                .thenApply(result -> result.coordinators().stream()
                        .filter(ReadResult.CoordinatorStatus::hasLease)
                        .toList());
    }

    /** Ends a ticket of any coordinator with {@code error}, unless it has finished. */
    public CommandFuture cancelTicket(long ticketId, SqlError error) {
        return startCommand(requestId -> controller.cancelTicket(requestId, ticketId, error));
    }

    /** Sends a client's command that has no reply, and completes with a catalog of a time after it was applied. */
    public CommandFuture sendConfirmedCommand(Command command) {
        return startCommand(requestId -> controller.sendConfirmedCommand(requestId, command));
    }

    private CommandFuture startCommand(LongFunction<List<CoordinatorEffect>> step) {
        long requestId = controller.allocateId();
        CommandFuture future =
                new CommandFuture(error -> enqueueStep(_ -> controller.withdrawCommit(requestId, error)));
        enqueueStep(_ -> {
            pendingRequests.put(requestId, future);
            return step.apply(requestId);
        });
        return future;
    }

    /** Reads the managers' state linearizably. */
    public <R extends ReadResult> CompletableFuture<R> readState(ReadRequest request, Class<R> resultType) {
        return sendRequest(pendingReads, requestId -> controller.readState(requestId, request))
                .thenApply(resultType::cast);
    }

    /** Returns a cluster-wide unique id for a new table or view. The coordinator must be registered. */
    public long allocateObjectId() {
        return callController(controller::allocateObjectId);
    }

    /** Returns the limit of a commit record's estimated size, which follows the smallest manager's heap. */
    public long getMaxCommitBytes() {
        return callController(controller::getMaxCommitBytes);
    }

    public List<NodeAddress> getManagerAddresses() {
        return managers.getAddresses();
    }

    /** Asks {@code manager} for the next step of a change. Unlike other futures, this one fails if the manager does not answer. */
    public CompletableFuture<ManagerChange.Reply> changeManager(
            NodeAddress manager, String address, boolean isRemoval) {
        return endpoint.request(
                manager,
                new ManagerChange(callController(controller::getClusterId), address, isRemoval),
                ManagerChange.Reply.class,
                Duration.ofMillis(LEADER_TIMEOUT_MILLIS));
    }

    public List<ManagerStatus> listManagers() {
        return callController(() -> controller.listManagers(NodeTimer.readClockMillis()));
    }

    /** Lets the lease expire once, unless a transaction needs it meanwhile. The controller then starts a new lease. */
    void suspendRenewals() {
        renewalsSuspendedUntilMillis = NodeTimer.readClockMillis() + RENEWAL_SUSPENSION_MILLIS;
    }

    void resumeRenewals() {
        renewalsSuspendedUntilMillis = Long.MIN_VALUE;
    }

    boolean isSuspensionRequested() {
        return NodeTimer.readClockMillis() < renewalsSuspendedUntilMillis;
    }

    /** An expiry would end snapshots and abort uncommitted writes, including those of a pending commit. */
    private boolean areRenewalsSuspended() {
        return isSuspensionRequested()
                && pinsByRequestId.isEmpty()
                && openWriteTicketIds.isEmpty()
                && pendingCommitCount.get() == 0;
    }

    void releaseSnapshot(long requestId) {
        enqueueStep(_ -> pinsByRequestId.remove(requestId) == null ? List.of() : controller.releaseSnapshot(requestId));
    }

    public long allocateQueryId() {
        return controller.allocateId();
    }

    public void onMessage(NodeAddress sender, CoordinatorMessage message) {
        if (message instanceof CoordinatorMessage.EventBatch batch) {
            leaderHeardAtMillis = NodeTimer.readClockMillis();
            if (leaderTerm.getAndSet(batch.term()) != batch.term()) {
                leaderChangedAtMillis = NodeTimer.readClockMillis();
            }
        }
        runStep(_ -> controller.onMessage(sender.toString(), message, NodeTimer.readClockMillis()));
    }

    public void start() {
        if (WarmUpScript.IS_ENABLED) {
            Thread.ofPlatform().name("repair-warm-up").daemon().start(new RepairWarmUp()::replaceWorker);
        }
        renewalTimer.schedulePeriodic(
                Duration.ofMillis(Timeouts.TICK_INTERVAL_MILLIS),
                () -> runStep(_ -> controller.onTick(NodeTimer.readClockMillis())));
    }

    public void stop() {
        renewalTimer.close();
        controlThread.shutdown();
    }

    /** Runs {@code step} on the control thread, after the steps that were enqueued before it. */
    public void enqueueStep(Function<CoordinatorController, List<CoordinatorEffect>> step) {
        controlThread.execute(() -> runStep(step));
    }

    private <T> T callController(Supplier<T> call) {
        return Blocking.awaitFuture(CompletableFuture.supplyAsync(
                () -> {
                    synchronized (this) {
                        return call.get();
                    }
                },
                controlThread));
    }

    /** Calls the controller and performs its effects. Futures complete after the lock is released. */
    private void runStep(Function<CoordinatorController, List<CoordinatorEffect>> step) {
        List<Runnable> completions = new ArrayList<>();
        synchronized (this) {
            List<CoordinatorEffect> effects = step.apply(controller);
            ClusterVersion.activate(controller.getClusterVersion());
            for (CoordinatorEffect effect : effects) {
                performEffect(effect, completions);
            }
        }
        completions.forEach(Runnable::run);
    }

    private <T> CompletableFuture<T> sendRequest(
            Map<Long, CompletableFuture<T>> pending, LongFunction<List<CoordinatorEffect>> step) {
        CompletableFuture<T> future = new CompletableFuture<>();
        enqueueStep(_ -> {
            long requestId = controller.allocateId();
            pending.put(requestId, future);
            return step.apply(requestId);
        });
        return future;
    }

    private void performEffect(CoordinatorEffect effect, List<Runnable> completions) {
        switch (effect) {
            case CoordinatorEffect.SendToManager send -> {
                if (!(send.message() instanceof ManagerMessage.Renewal && areRenewalsSuspended())) {
                    managers.sendMessage(send.address(), send.message());
                }
            }
            case CoordinatorEffect.SendToWorker send ->
                endpoint.send(NodeAddress.parse(send.address()), send.message());
            case CoordinatorEffect.CatalogUpdated(Catalog updated) -> {
                endpoint.setClusterId(controller.getClusterId());
                queryEffects.accept(effect);
                catalog = updated;
                droppedRelations.onCatalogUpdated();
                int coordinatorId = controller.getCoordinatorId();
                completions.add(() -> registration.complete(coordinatorId));
            }
            case CoordinatorEffect.ChangesCommitted(List<CatalogChange> changes) -> {
                pinsByRequestId.values().forEach(pin -> pin.trackChanges(changes));
                droppedRelations.trackChanges(catalog, changes);
            }
            case CoordinatorEffect.SnapshotsLost() -> {
                resumeRenewals();
                pinsByRequestId.values().forEach(SnapshotPin::markEnded);
                pinsByRequestId.clear();
                openWriteTicketIds.clear();
            }
            case CoordinatorEffect.TicketRevoked(long ticketId) -> openWriteTicketIds.remove(ticketId);
            case CoordinatorEffect.RequestCompleted completed -> {
                CompletableFuture<Catalog> future = requireNonNull(pendingRequests.remove(completed.requestId()));
                SqlError error = completed.error();
                Catalog catalogAtRequest = catalog;
                SnapshotPin pin = pinsByRequestId.get(completed.requestId());
                if (pin != null && error == null) {
                    pin.startTracking(catalogAtRequest);
                }
                completions.add(
                        error == null
                                ? () -> future.complete(catalogAtRequest)
                                : () -> future.completeExceptionally(new SqlException(error)));
            }
            case CoordinatorEffect.ReadCompleted(long requestId, ReadResult result) -> {
                CompletableFuture<ReadResult> future = requireNonNull(pendingReads.remove(requestId));
                completions.add(() -> future.complete(result));
            }
            case CoordinatorEffect.RegistrationRefused(String reason) -> NodeCommand.exitWithError(reason);
            default -> queryEffects.accept(effect);
        }
    }
}
