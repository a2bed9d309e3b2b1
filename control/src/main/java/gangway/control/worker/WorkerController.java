package gangway.control.worker;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerMessage;
import gangway.control.protocol.WorkerSet;
import gangway.control.ticket.WorkerGrant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A worker's side of the control protocol: registration, heartbeats, fence syncs and the local ledger.
 *
 * <p>Not thread-safe. Each method returns the effects that the host must perform, in order. {@code nowMillis} is any
 * monotonic clock.
 */
public final class WorkerController {
    private static final long SYNC_INTERVAL_MILLIS = 3_000;

    /** Covers one regular heartbeat, so that a steady stream of short writes does not prolong a planned stop. */
    private static final long STOP_CHECK_VALIDITY_MILLIS = Timeouts.HEARTBEAT_INTERVAL_MILLIS * 3 / 2;

    /** No peer closes a silent connection sooner. */
    private static final long MIN_PARTITION_MILLIS = 2 * Timeouts.WORKER_TIMEOUT_MILLIS;

    private static final long URGENT_HEARTBEAT_INTERVAL_MILLIS = 200;
    private static final SqlError CANCELLED =
            new SqlError(SqlState.QUERY_CANCELED, "the coordinator cancelled the query");

    private final WorkerIdentity identity;
    private volatile List<String> managerAddresses;
    private final List<WorkerEffect> effects = new ArrayList<>();
    private final WorkerLedger ledger;
    private final ManifestSchedule manifests = new ManifestSchedule();

    private final LongSupplier maxWriteId;
    private long clusterId;
    private volatile int clusterVersion;
    private volatile HistoryPosition position;
    private volatile WorkerSet heardWorkers = WorkerSet.EMPTY;
    private volatile long peakBytesPerSecond;
    private volatile long usualBytesPerSecond;
    private long nextHeartbeatAtMillis = Long.MIN_VALUE;
    private long nextUrgentHeartbeatAtMillis = Long.MIN_VALUE;
    private long nextSyncAtMillis = Long.MIN_VALUE;

    private long requestedFence;
    private long oldestOpenWriteId = Long.MAX_VALUE;
    private long minUncommittedWriteId;
    private long repliedAtMillis;
    private boolean isStopping;
    private long stopStartMillis;
    private long stopStateIndex;
    private int pendingStopReplyCount;

    /** Creates the controller of a worker that stores nothing. */
    public WorkerController(WorkerIdentity identity, long storedClusterId, List<String> managerAddresses) {
        this(identity, storedClusterId, managerAddresses, HistoryPosition.START, () -> 0);
    }

    /**
     * Creates the controller of one boot.
     *
     * @param storedClusterId 0 if the data directory is new
     * @param storedPosition a result of {@link #getPosition} in an earlier boot
     * @param maxWriteId returns the highest write id of the worker's files
     */
    public WorkerController(
            WorkerIdentity identity,
            long storedClusterId,
            List<String> managerAddresses,
            HistoryPosition storedPosition,
            LongSupplier maxWriteId) {
        this.maxWriteId = maxWriteId;
        position = storedPosition;
        this.identity = identity;
        this.managerAddresses = List.copyOf(managerAddresses);
        clusterId = storedClusterId;
        ledger = new WorkerLedger(identity.threadCapacity(), effects::add);
    }

    /**
     * Handles a coordinator's start message. {@code StartGrant} or {@code RejectGrant} follows, from this call or a
     * later one; or {@code StartSplit}, if the grant has finished an earlier split. A duplicate has no effect.
     */
    public List<WorkerEffect> requestStart(WorkerGrant grant, int splitIndex, long nowMillis) {
        ledger.requestStart(grant, splitIndex, nowMillis);
        if (grant.fence() > Math.max(requestedFence, ledger.getRejectIndex())) {
            requestedFence = grant.fence();
            sendHeartbeat(nowMillis);
        }
        return drainEffects();
    }

    /** Handles a coordinator's cancel message, which may precede the start. {@code ConfirmGrant} follows. */
    public List<WorkerEffect> cancelGrant(long grantIndex) {
        ledger.cancelGrant(grantIndex, CANCELLED);
        return drainEffects();
    }

    /** Keeps the threads of a started grant for a further split. All of them must have exited. */
    public List<WorkerEffect> onSplitExited(long grantIndex) {
        ledger.onSplitExited(grantIndex);
        return drainEffects();
    }

    /** Frees the threads of a started grant. All of them must have exited. */
    public List<WorkerEffect> onGrantExited(long grantIndex) {
        ledger.onGrantExited(grantIndex);
        return drainEffects();
    }

    public List<WorkerEffect> onMessage(WorkerMessage message, long nowMillis) {
        switch (message) {
            case WorkerMessage.HeartbeatReply reply -> {
                if (reply.bootId() == identity.bootId()) {
                    onHeartbeatReply(reply, nowMillis);
                }
            }
            case WorkerMessage.ManifestReply(long bootId, StorageManifest manifest) -> {
                if (bootId == identity.bootId()
                        && ledger.getRegistrationIndex() != 0
                        && manifests.tryStartManifest(manifest)) {
                    effects.add(new WorkerEffect.ReconcileStorage(manifest));
                }
            }
            case WorkerMessage.RegistrationRefusal(long bootId, String reason) -> {
                if (bootId == identity.bootId()) {
                    effects.add(new WorkerEffect.RegistrationRefused(reason));
                }
            }
            case WorkerMessage.SpeedTestRequest(boolean isDegraded) -> {
                if (ledger.getRegistrationIndex() != 0) {
                    effects.add(new WorkerEffect.RunSpeedTest(isDegraded));
                }
            }
            case WorkerMessage.CoordinatorHeartbeat(int coordinatorId) ->
                ledger.onCoordinatorHeard(coordinatorId, nowMillis);
        }
        return drainEffects();
    }

    public List<WorkerEffect> onTick(long nowMillis) {
        boolean isUrgent = ledger.getRegistrationIndex() == 0
                || ledger.getAwaitedFence() > ledger.getRejectIndex()
                || manifests.isUrgent();
        if (nowMillis >= (isUrgent ? nextUrgentHeartbeatAtMillis : nextHeartbeatAtMillis)) {
            ledger.cancelGrantsOfSilentCoordinators(nowMillis);
            sendHeartbeat(nowMillis);
        }
        return drainEffects();
    }

    /** Ends a {@code ReconcileStorage}. {@code result} is null if the reconciliation failed. */
    public List<WorkerEffect> onStorageReconciled(StorageReconciler.@Nullable Result result, long nowMillis) {
        manifests.finishManifest(result, nowMillis);
        if (result != null && result.report().getItemCount() > 0) {
            sendToManagers(new ManagerMessage.StorageReport(identity.bootId(), result.report()));
        }
        return drainEffects();
    }

    /** Requests a table's files with the next heartbeat. The host calls this when it cannot read one of them. */
    public void requestReconciliation(long tableId) {
        manifests.requestTable(tableId);
    }

    /** Returns whether the grant has been confirmed or released, so that late data for it can be dropped. */
    public boolean isFinished(long grantIndex) {
        return ledger.isFinished(grantIndex);
    }

    /** Replaces the addresses that the constructor was given. Thread-safe. */
    public void setManagerAddresses(List<String> addresses) {
        managerAddresses = List.copyOf(addresses);
    }

    /** Sets the peers that the next heartbeats report as alive. Thread-safe. */
    public void setHeardWorkers(WorkerSet workers) {
        heardWorkers = workers;
    }

    /** Sets the rate that the next heartbeats report. Thread-safe. */
    public void setPeakBytesPerSecond(long bytesPerSecond) {
        peakBytesPerSecond = bytesPerSecond;
    }

    /** Returns the median of that rate over all workers. Thread-safe. */
    public long getUsualBytesPerSecond() {
        return usualBytesPerSecond;
    }

    /** Returns the latest state of the managers that the worker has seen. Unlike the other methods, it is thread-safe. */
    public HistoryPosition getPosition() {
        return position;
    }

    /** Returns the cluster version of the latest heartbeat reply, or 0. Thread-safe. */
    public int getClusterVersion() {
        return clusterVersion;
    }

    /** Starts a planned stop, by asking the managers which writes are open. */
    public List<WorkerEffect> startStop(long nowMillis) {
        isStopping = true;
        startStopCheck(nowMillis);
        return drainEffects();
    }

    /**
     * Returns whether a write from before the latest check may be open. It may have further files to store on this
     * worker. {@link #startStop} starts a check, and so does the end of a wait longer than {@code STOP_CHECK_VALIDITY_MILLIS}.
     * Returns false while the managers are silent, so that a worker can stop without them.
     */
    public boolean hasOpenWrite(long nowMillis) {
        return (pendingStopReplyCount > 0 || oldestOpenWriteId <= stopStateIndex)
                && nowMillis - repliedAtMillis < Timeouts.WORKER_TIMEOUT_MILLIS;
    }

    /** Returns a lower bound on the ids of the writes whose commits may still count this worker, or 0 before the first reply. */
    public long getMinUncommittedWriteId() {
        return minUncommittedWriteId;
    }

    public int getTombstoneCount() {
        return ledger.getTombstoneCount();
    }

    /** Returns how many starts the local limit check has refused. Any value above 0 is a defect. */
    public long getViolationCount() {
        return ledger.getViolationCount();
    }

    private void startStopCheck(long nowMillis) {
        stopStartMillis = nowMillis;
        stopStateIndex = position.stateIndex();
        // The first reply may answer an earlier heartbeat.
        pendingStopReplyCount = 2;
        sendHeartbeat(nowMillis);
    }

    private void onHeartbeatReply(WorkerMessage.HeartbeatReply reply, long nowMillis) {
        usualBytesPerSecond = reply.usualBytesPerSecond();
        if (ledger.getRegistrationIndex() != 0 && nowMillis - repliedAtMillis >= MIN_PARTITION_MILLIS) {
            effects.add(new WorkerEffect.CheckConnections());
        } else if (!reply.newWorkerAddresses().isEmpty()) {
            effects.add(new WorkerEffect.CheckPeerConnections(reply.newWorkerAddresses()));
        }
        if (reply.deadWorkers() != null) {
            effects.add(new WorkerEffect.AbortHandshakes(reply.deadWorkers()));
        }
        if (reply.registrationIndex() > ledger.getRegistrationIndex()) {
            clusterId = reply.clusterId();
            effects.add(new WorkerEffect.Registered(reply.workerIndex(), clusterId));
            ledger.applyRegistration(reply.workerIndex(), reply.registrationIndex());
        }
        if (reply.position().stateIndex() > position.stateIndex()) {
            position = reply.position();
        }
        clusterVersion = reply.clusterVersion();
        oldestOpenWriteId = reply.oldestOpenWriteId();
        minUncommittedWriteId = Math.min(oldestOpenWriteId, reply.position().stateIndex() + 1);
        repliedAtMillis = nowMillis;
        if (pendingStopReplyCount > 0) {
            stopStateIndex = position.stateIndex();
            if (--pendingStopReplyCount > 0) {
                sendHeartbeat(nowMillis);
            }
        } else if (isStopping
                && oldestOpenWriteId > stopStateIndex
                && nowMillis - stopStartMillis > STOP_CHECK_VALIDITY_MILLIS) {
            startStopCheck(nowMillis);
        }
        if (reply.liveGrants() != null) {
            ledger.applyLiveGrants(reply.liveGrants());
            nextSyncAtMillis = nowMillis + SYNC_INTERVAL_MILLIS;
        }
    }

    private void sendHeartbeat(long nowMillis) {
        nextHeartbeatAtMillis = nowMillis + Timeouts.HEARTBEAT_INTERVAL_MILLIS;
        nextUrgentHeartbeatAtMillis = nowMillis + URGENT_HEARTBEAT_INTERVAL_MILLIS;
        boolean requestsLiveGrants = nowMillis >= nextSyncAtMillis && ledger.getTombstoneCount() > 0;

        sendToManagers(new ManagerMessage.Heartbeat(
                identity,
                clusterId,
                ledger.getRejectIndex(),
                requestsLiveGrants,
                manifests.createRequest(nowMillis),
                position,
                maxWriteId.getAsLong(),
                heardWorkers,
                peakBytesPerSecond));
    }

    private void sendToManagers(ManagerMessage message) {
        for (String address : managerAddresses) {
            effects.add(new WorkerEffect.Send(address, message));
        }
    }

    private List<WorkerEffect> drainEffects() {
        List<WorkerEffect> drained = List.copyOf(effects);
        effects.clear();
        return drained;
    }
}
