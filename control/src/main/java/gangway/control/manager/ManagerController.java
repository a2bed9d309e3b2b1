package gangway.control.manager;

import com.google.common.collect.Sets;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.ReleaseVersion;
import gangway.control.catalog.Worker;
import gangway.control.health.HealthAggregator;
import gangway.control.health.SpeedMonitor;
import gangway.control.protocol.AbsentManager;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.CommandBatch;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.protocol.RecoveryPins;
import gangway.control.protocol.WorkerMessage;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.CoordinatorRecord;
import gangway.control.state.UnsupportedLogException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Everything that a manager decides. The host supplies the network and a consensus log.
 *
 * <p>Not thread-safe. Methods return the messages that the host must send, in order. {@code nowMillis} is any monotonic
 * clock. After every call, a leader's host calls {@link #pollEntry} if its log can take another entry.
 */
public final class ManagerController {
    private static final long LIVENESS_CHECK_INTERVAL_MILLIS = 200;
    private static final int RECORD_BYTES = 64;
    private static final int REPLICA_CHANGE_BYTES = 1024;

    /** A commit is held as a message, as objects, as a log entry, as an event and in a snapshot, and each is copied. */
    private static final int HEAP_BYTES_PER_COMMIT_BYTE = 20;

    /**
     * Limits how far a new leader advances cluster time, so that a loss of quorum does not expire request ids. It covers the
     * interval of the entries while a deadline is pending, and the slowest election.
     */
    private static final long MAX_ELECTION_STEP_MILLIS = 40_000;

    private final String name;
    private final Executor backgroundExecutor;
    private final HealthAggregator healthAggregator = new HealthAggregator();
    private final SpeedMonitor speedMonitor = new SpeedMonitor();
    private final ManagerContext context;
    private final CoordinatorMonitor coordinatorMonitor;
    private final WorkerMonitor workerMonitor;
    private final CatalogServer catalogServer;
    private final LoadRelay loadRelay;
    private final LargeCommitQueue largeCommits;
    private final StateLimitMonitor stateLimits;

    /** Cluster time minus local time. Followers track it too, so cluster time continues through an election. */
    private long clusterTimeOffsetMillis = Long.MIN_VALUE;

    private ClusterHealth health = ClusterHealth.HEALTHY;
    private long nextLivenessCheckAtMillis = Long.MIN_VALUE;
    private boolean isTimerEntryDue;
    private boolean hasNewEvidence;
    private boolean isCaughtUp = true;
    private boolean checksStateHashes = true;
    private int initialClusterVersion = ClusterVersion.SUPPORTED.oldest();

    /** Applies only to the absent managers from which it was derived, so it is not queued with the other proposals. */
    private LogRecord.@Nullable SetAbsentManagers absenceChange;
    /** The {@link LogEntry#epochId} of the current term, or 0 before its first entry. */
    private long epochId;
    /** The {@link LogEntry#epochId} of the last applied entry. */
    private long appliedEpochId;

    /**
     * Creates a controller that tells {@code warnings} why it proposes each expiry and each worker's death.
     *
     * @param backgroundExecutor runs computations on immutable state
     */
    public ManagerController(String name, Consumer<String> warnings, Executor backgroundExecutor) {
        context = new ManagerContext(warnings);
        coordinatorMonitor = new CoordinatorMonitor(context);
        workerMonitor = new WorkerMonitor(context, backgroundExecutor);
        catalogServer = new CatalogServer(context);
        loadRelay = new LoadRelay(context);

        largeCommits = new LargeCommitQueue(context);
        stateLimits = new StateLimitMonitor(context);
        this.name = name;
        this.backgroundExecutor = backgroundExecutor;
        context.state.setBackgroundExecutor(backgroundExecutor);
    }

    /** Reports that this manager leads {@code term} and has applied every entry of earlier terms. Terms increase. */
    public List<OutboundMessage> onLeadershipGained(long term, long nowMillis) {
        context.leaderTerm = term;
        absenceChange = null;
        epochId = 0;
        context.proposals.clear();
        synchronizeClusterTime(nowMillis);
        clusterTimeOffsetMillis = Math.min(
                clusterTimeOffsetMillis, context.state.getClusterTimeMillis() + MAX_ELECTION_STEP_MILLIS - nowMillis);
        coordinatorMonitor.onLeadershipGained(context.silenceClock.getTimeMillis(nowMillis));
        return drainMessages();
    }

    public void onLeadershipLost() {
        context.leaderTerm = ManagerContext.NOT_LEADER;
        context.proposals.clear();
    }

    public List<OutboundMessage> onMessage(String sender, ManagerMessage message, long nowMillis) {
        context.silenceClock.onMessage(nowMillis);
        long timeMillis = context.silenceClock.getTimeMillis(nowMillis);
        switch (message) {
            case CommandBatch batch -> {
                if (context.isLeader()) {
                    context.proposals.add(batch);
                }
            }
            case ManagerMessage.Renewal renewal
            when !renewal.identity().supportedVersions().contains(context.state.getClusterVersion()) ->
                coordinatorMonitor.refuseRelease(renewal);
            case ManagerMessage.Renewal renewal -> {
                var reply = new CoordinatorMessage.RenewalReply(
                        name,
                        ReleaseVersion.CURRENT,
                        context.isLeader() ? health : null,
                        computeMaxCommitBytes(),
                        largeCommits.onRenewal(renewal, timeMillis),
                        ClusterVersion.SUPPORTED,
                        isCaughtUp,
                        ClusterVersion.isActive(2) ? context.getOwnLimits() : null);
                context.messages.add(new OutboundMessage.ToCoordinator(sender, reply));
                coordinatorMonitor.onRenewal(renewal, timeMillis);
                stateLimits.onRenewal(renewal);
            }
            case ManagerMessage.Read read -> {
                if (context.state.getStateIndex() >= read.minStateIndex()) {
                    Supplier<ReadResult> result = prepareRead(read.request());
                    context.messages.add(new OutboundMessage.Deferred(
                            sender,
                            /* isForWorker= */ false,
                            read.requestId(),
                            () -> new CoordinatorMessage.ReadReply(read.bootId(), read.requestId(), result.get())));
                }
            }
            case ManagerMessage.CatalogRequest request -> catalogServer.onRequest(sender, request, timeMillis);
            case ManagerMessage.HealthReport report -> {
                healthAggregator.addReport(
                        sender, report, context.state.getCatalog().workers(), nowMillis);
                hasNewEvidence = true;
            }
            case ManagerMessage.SpeedReport report -> {
                speedMonitor.addReport(report, nowMillis);
                hasNewEvidence = true;
                if (report.isTest()) {
                    updateHealth(nowMillis);
                }
            }
            case ManagerMessage.SlowLinkReport report -> {
                speedMonitor.addReport(report, context.state.getCatalog().workers(), nowMillis);
                hasNewEvidence = true;
            }
            case ManagerMessage.LoadReport report -> loadRelay.onReport(sender, report, nowMillis);
            case ManagerMessage.Heartbeat heartbeat -> {
                workerMonitor.onHeartbeat(heartbeat, timeMillis);
                Worker worker = context.state.findWorker(heartbeat.identity().name());
                if (worker != null && worker.isBoot(heartbeat.identity().bootId())) {
                    healthAggregator.recordHeartbeat(worker, nowMillis);
                }
            }
            case ManagerMessage.StorageReport report -> workerMonitor.onStorageReport(report);
            case ManagerMessage.SpaceShortage shortage -> workerMonitor.onSpaceShortage(shortage, timeMillis);
            case ManagerMessage.DiskReport report -> workerMonitor.onDiskReport(report);
        }
        return drainMessages();
    }

    /** Nodes close their connections to a manager that is paused or cut off, which says nothing about those nodes. */
    public void onConnectionLost(String address, long nowMillis) {
        if (!context.silenceClock.hasStoppedRecently(nowMillis)) {
            workerMonitor.onConnectionLost(address);
        }
    }

    public void onTick(long nowMillis) {
        if (nowMillis >= nextLivenessCheckAtMillis) {
            nextLivenessCheckAtMillis = nowMillis + LIVENESS_CHECK_INTERVAL_MILLIS;
            long timeMillis = context.silenceClock.getTimeMillis(nowMillis);
            coordinatorMonitor.checkLeases(timeMillis);
            workerMonitor.checkWorkers(timeMillis);
            catalogServer.removeIdleTransfers(timeMillis);
            stateLimits.proposeLimits();
            updateHealth(nowMillis);
            context.forecasts.onTick(context.state, nowMillis);
        } else if (hasNewEvidence) {
            updateHealth(nowMillis);
        }
        isTimerEntryDue = context.isLeader()
                && (!context.proposals.isEmpty()
                        || isFirstEntryDue()
                        || absenceChange != null
                        || nowMillis + clusterTimeOffsetMillis >= context.state.getNextEntryAtMillis());
    }

    /**
     * Returns the next entry to append to the log, or null. The host appends entries in this order, and only in the
     * current term: an expiry that a deposed leader decided must not be committed by its successor. It may drop one.
     */
    public @Nullable LogEntry pollEntry(long nowMillis, long wallTimeMillis) {
        if (!context.isLeader()
                || (!isTimerEntryDue && CommitDeferral.canDeferAll(context.proposals.listRecords(), context.state))) {
            return null;
        }
        isTimerEntryDue = false;
        List<LogRecord> records = new ArrayList<>();
        if (absenceChange != null) {
            records.add(absenceChange);
            absenceChange = null;
        }
        long byteCount = 0;
        while (!context.proposals.isEmpty() && byteCount < CommandBatch.TARGET_BYTES) {
            LogRecord logRecord = context.proposals.remove();
            if (!isApplied(logRecord)) {
                records.add(logRecord);
                byteCount += RECORD_BYTES + estimateCostBytes(logRecord);
            }
        }
        epochId = epochId == 0 ? wallTimeMillis : epochId;
        return new LogEntry(
                nowMillis + clusterTimeOffsetMillis,
                wallTimeMillis,
                records,
                LogEntry.CURRENT_POLICY_VERSION,
                context.state.getLastAdmissions(),
                LogEntry.CURRENT_RULE_VERSION,
                epochId,
                context.state.hasLoggedClusterVersion() ? context.state.getClusterVersion() : initialClusterVersion,
                context.state.getStateHash());
    }

    /**
     * Makes a new cluster, or one of a release without cluster versions, start at the newest version. Only a real manager calls
     * this, because the cluster of a warm-up must activate no version in the process that hosts it.
     */
    public void foundAtNewestVersion() {
        initialClusterVersion = ClusterVersion.SUPPORTED.newest();
    }

    /** Replaces the JVM's maximum as the heap from which this manager derives its limits. */
    public void setHeapBytes(long heapBytes) {
        context.heapBytes = heapBytes;
    }

    /** Lets a forced recovery replay a log that no available release reproduces exactly. */
    public void ignoreStateHashes() {
        checksStateHashes = false;
    }

    /** Sets {@link CoordinatorMessage.RenewalReply#isCaughtUp}. */
    public void setCaughtUp(boolean isCaughtUp) {
        this.isCaughtUp = isCaughtUp;
    }

    /**
     * Applies a committed entry. Every manager applies every entry, in log order.
     *
     * @throws UnsupportedLogException if the leader derived another state from the previous entry
     */
    public List<OutboundMessage> applyEntry(LogEntry entry, long nowMillis) {
        checkStateHash(entry.previousStateHash());
        Map<Integer, AbsentManager> previousAbsentManagers = context.state.getAbsentManagers();
        List<CoordinatorRecord> notifiedCoordinators = context.state.applyEntry(entry);
        if (!context.state.getAbsentManagers().equals(previousAbsentManagers)) {
            absenceChange = null;
        }
        if (entry.epochId() != appliedEpochId && !context.isLeader()) {
            // A leader that has restarted continues from its log, and so is behind a manager that ran without a quorum.
            clusterTimeOffsetMillis = Long.MIN_VALUE;
        }
        appliedEpochId = entry.epochId();
        synchronizeClusterTime(nowMillis);
        if (context.isLeader()) {
            long timeMillis = context.silenceClock.getTimeMillis(nowMillis);
            notifiedCoordinators.forEach(coordinator -> coordinatorMonitor.sendEvents(coordinator, timeMillis));
        }
        return drainMessages();
    }

    /** Returns the replicated state, which the caller must only read. {@link #restoreSnapshot} replaces it. */
    public ClusterStateMachine getState() {
        return context.state;
    }

    public ClusterSnapshot createSnapshot() {
        return context.state.createSnapshot();
    }

    public void restoreSnapshot(ClusterSnapshot snapshot) {
        restoreState(new ClusterStateMachine(snapshot));
    }

    /** Like {@link #restoreSnapshot}, with a state machine that the host has built on another thread. */
    public void restoreState(ClusterStateMachine state) {
        state.setBackgroundExecutor(backgroundExecutor);
        context.state = state;
    }

    public void setRecoveryPins(RecoveryPins pins) {
        context.recoveryPins = pins;
    }

    public boolean isLeader() {
        return context.isLeader();
    }

    /** Has the leader's next entry log {@code managersByMember} if it differs from the state's. */
    public void proposeAbsentManagers(Map<Integer, AbsentManager> managersByMember) {
        absenceChange = managersByMember.equals(context.state.getAbsentManagers())
                ? null
                : new LogRecord.SetAbsentManagers(managersByMember);
    }

    /** No node of this release can register before the first entry has set the cluster version, unless it supports the first. */
    private boolean isFirstEntryDue() {
        return context.state.getClusterId() == 0 && !ClusterVersion.SUPPORTED.contains(ClusterVersion.FIRST);
    }

    /** A commit is decoded and applied before it can be refused, so it must fit beside the state. */
    private long computeMaxCommitBytes() {
        long stateBytes = Math.min(
                context.state.getMemory().getDurableBytes(),
                context.getOwnLimits().stateBytes());
        return (context.heapBytes - stateBytes) / HEAP_BYTES_PER_COMMIT_BYTE;
    }

    private void checkStateHash(long leaderHash) {
        long ownHash = context.state.getStateHash();
        if (checksStateHashes && leaderHash != 0 && ownHash != 0 && leaderHash != ownHash) {
            throw UnsupportedLogException.createDivergence(
                    context.state.getStateIndex(),
                    "its hash is %016x, but the leader logged %016x".formatted(ownHash, leaderHash));
        }
    }

    private Supplier<ReadResult> prepareRead(ReadRequest request) {
        if (!(request instanceof ReadRequest.ListUncheckedWorkers)) {
            return context.forecasts.prepareRead(context.state, request);
        }
        ReadResult result = context.fileChecks.createReadResult(context.state.getCatalog());
        return () -> result;
    }

    /** Returns whether {@code logRecord} is a resent batch whose commands have all been applied. */
    private boolean isApplied(LogRecord logRecord) {
        if (!(logRecord instanceof CommandBatch batch) || batch.commands().isEmpty()) {
            return false;
        }
        CoordinatorRecord coordinator = context.state.getCoordinators().findById(batch.coordinatorId());
        return coordinator != null
                && batch.firstCommandNumber() + batch.commands().size() - 1 <= coordinator.getAppliedCommandNumber();
    }

    /** Returns the size of a batch of commands that takes about as long to apply as {@code logRecord}. */
    private static long estimateCostBytes(LogRecord logRecord) {
        return switch (logRecord) {
            case CommandBatch batch -> batch.estimateBytes();
            case LogRecord.ChangeCatalog(List<CatalogChange> changes) ->
                REPLICA_CHANGE_BYTES
                        * changes.stream()
                                .mapToLong(change ->
                                        change instanceof CatalogChange.ReportFiles report ? report.getItemCount() : 1)
                                .sum();
            default -> 0;
        };
    }

    private void updateHealth(long nowMillis) {
        hasNewEvidence = false;
        Catalog catalog = context.state.getCatalog();
        Set<Integer> testedWorkers = speedMonitor.updateVerdict(catalog.workers(), nowMillis);
        ClusterHealth updated =
                healthAggregator.computeHealth(catalog.workers(), speedMonitor.getDegradedWorkers(), nowMillis);
        if (context.isLeader()) {
            Set<Integer> degradedWorkers = speedMonitor.getDegradedWorkers();
            // A worker learns of its verdict at once.
            for (int workerIndex : new TreeSet<>(
                    Sets.union(testedWorkers, Sets.difference(degradedWorkers, health.degradedWorkers())))) {
                context.messages.add(new OutboundMessage.ToWorker(
                        catalog.getWorker(workerIndex).getAddress(),
                        new WorkerMessage.SpeedTestRequest(degradedWorkers.contains(workerIndex))));
            }
        }
        if (context.isLeader() && !updated.equals(health)) {
            for (CoordinatorRecord coordinator : context.state.getCoordinators().listCoordinators()) {
                if (coordinator.hasLease()) {
                    context.messages.add(new OutboundMessage.ToCoordinator(
                            coordinator.getIdentity().address(), new CoordinatorMessage.HealthChange(updated)));
                }
            }
            Sets.difference(updated.unreachableWorkers(), health.unreachableWorkers())
                    .forEach(workerIndex -> context.warnings.accept(
                            "avoiding " + catalog.getWorkerName(workerIndex) + ": some of its links are down"));
            Sets.difference(health.unreachableWorkers(), updated.unreachableWorkers()).stream()
                    .filter(workerIndex -> catalog.getWorker(workerIndex).isAlive())
                    .forEach(workerIndex ->
                            context.warnings.accept(catalog.getWorkerName(workerIndex) + " is reachable again"));
            Sets.difference(updated.degradedWorkers(), health.degradedWorkers())
                    .forEach(workerIndex -> context.warnings.accept("avoiding " + catalog.getWorkerName(workerIndex)
                            + ": it is slow, because " + speedMonitor.describeCause(workerIndex)));
            Sets.difference(health.degradedWorkers(), updated.degradedWorkers())
                    .forEach(workerIndex ->
                            context.warnings.accept(catalog.getWorkerName(workerIndex) + " is no longer slow"));
        }
        health = updated;
    }

    private void synchronizeClusterTime(long nowMillis) {
        clusterTimeOffsetMillis = Math.max(clusterTimeOffsetMillis, context.state.getClusterTimeMillis() - nowMillis);
    }

    private List<OutboundMessage> drainMessages() {
        List<OutboundMessage> drained = List.copyOf(context.messages);
        context.messages.clear();
        return drained;
    }
}
