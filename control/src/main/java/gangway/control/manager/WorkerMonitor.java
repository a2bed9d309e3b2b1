package gangway.control.manager;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.RepairPlanner;
import gangway.control.catalog.Team;
import gangway.control.catalog.Worker;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.health.PeerEvidence;
import gangway.control.health.TrafficRates;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.ManifestRequest;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerMessage;
import gangway.control.protocol.WorkerSet;
import gangway.control.state.ClusterStateMachine;
import gangway.control.state.LogHistory;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tracks heartbeats on every manager. On the leader, it also answers them and proposes liveness changes and repairs. */
final class WorkerMonitor {
    /** The silence after which a worker's replicas are rebuilt elsewhere. It is longer than a restart takes. */
    private static final long REPLACEMENT_TIMEOUT_MILLIS = 60_000;

    private final ManagerContext context;
    /** By worker index, on the {@link SilenceClock}. */
    private final List<Long> heardAtMillis = new ArrayList<>();

    /** For each worker whose copies keep failing, the time of the first failure. */
    private final Map<Integer, Long> copyFailureStartMillis = new HashMap<>();

    private final RackChanges rackChanges = new RackChanges(REPLACEMENT_TIMEOUT_MILLIS);
    private final PeerEvidence peerEvidence = new PeerEvidence();
    private final TrafficRates trafficRates = new TrafficRates();
    private final BitSet stalledWorkers = new BitSet();
    private final RepairScheduler repairs;
    private final RecoveredFiles recoveredFiles;
    private final RetentionMonitor retention;
    private final ExpiryScheduler expiry;
    private final AuditLimitMonitor auditLimit;

    WorkerMonitor(ManagerContext context, Executor backgroundExecutor) {
        this.context = context;
        repairs = new RepairScheduler(context, backgroundExecutor);
        recoveredFiles = new RecoveredFiles(context);
        retention = new RetentionMonitor(context);
        expiry = new ExpiryScheduler(context, backgroundExecutor);
        auditLimit = new AuditLimitMonitor(context);
    }

    void onHeartbeat(ManagerMessage.Heartbeat heartbeat, long timeMillis) {
        WorkerIdentity identity = heartbeat.identity();
        Worker worker = context.state.findWorker(identity.name());
        boolean isRegistered = worker != null && worker.isBoot(identity.bootId());
        if (worker != null && isRegistered) {
            trackNewWorkers(timeMillis);
            heardAtMillis.set(worker.index(), timeMillis);
            peerEvidence.addReport(heartbeat.heardWorkers(), timeMillis);
            trafficRates.addRate(worker.index(), heartbeat.peakBytesPerSecond(), timeMillis);
            if (heartbeat.manifestRequest() != null) {
                context.fileChecks.onRequest(worker, heartbeat.manifestRequest());
            }
        }
        LogHistory history = context.state.getHistory();
        if (!context.isLeader() || history.getLoss() != null) {
            return;
        }
        String refusal = findRefusal(heartbeat, isRegistered ? worker : null);
        if (refusal != null) {
            sendMessage(identity, new WorkerMessage.RegistrationRefusal(identity.bootId(), refusal));
        } else if (!history.containsState(heartbeat.position(), heartbeat.maxWriteId())) {
            // Without a reply, the worker gets no manifest and deletes nothing.
            context.proposals.add(
                    new LogRecord.ReportLostHistory(identity.name(), heartbeat.position(), heartbeat.maxWriteId()));
        } else if (worker != null && isRegistered) {
            if (!worker.isAlive()) {
                proposeChanges(
                        List.of(new CatalogChange.SetWorkerAlive(worker.index(), worker.registrationIndex(), true)));
            }
            sendReply(heartbeat, worker, timeMillis);
        } else if (worker == null || !worker.isAlive() || worker.getAddress().equals(identity.address())) {
            // A boot on another address waits for the registered one to time out, so two processes never alternate.
            context.proposals.add(new LogRecord.RegisterWorker(identity));
            if (worker != null) {
                trackNewWorkers(timeMillis);
                heardAtMillis.set(worker.index(), timeMillis);
            }
        }
    }

    void onStorageReport(ManagerMessage.StorageReport message) {
        List<Worker> workers = context.state.getCatalog().workers();
        int workerIndex = message.report().workerIndex();
        if (workerIndex < workers.size() && workers.get(workerIndex).isBoot(message.bootId())) {
            proposeChanges(List.of(message.report()));
        }
    }

    void onSpaceShortage(ManagerMessage.SpaceShortage shortage, long timeMillis) {
        Worker worker = context.state.findWorker(shortage.workerName());
        if (context.isLeader() && worker != null && worker.isBoot(shortage.bootId())) {
            expiry.onSpaceShortage(worker.index(), shortage, timeMillis);
        }
    }

    void onDiskReport(ManagerMessage.DiskReport report) {
        Worker worker = context.state.findWorker(report.workerName());
        if (worker != null && worker.isBoot(report.bootId())) {
            auditLimit.onDiskReport(report);
            expiry.onDiskReport(report);
        }
    }

    /** A killed process closes its connections, which is seconds faster than a timeout. A heartbeat reverts a mistake. */
    void onConnectionLost(String address) {
        markDead(worker -> worker.getAddress().equals(address), _ -> "its connection was lost");
    }

    void checkWorkers(long timeMillis) {
        trackNewWorkers(timeMillis);
        if (!context.isLeader()) {
            return;
        }
        trafficRates.updateMedian(timeMillis);
        markDead(
                worker -> timeMillis - heardAtMillis.get(worker.index())
                        >= peerEvidence.getTimeoutMillis(worker.index(), timeMillis),
                worker -> "no heartbeat for " + (timeMillis - heardAtMillis.get(worker.index())) + " ms");
        proposeChanges(repairs.pollRepairs(() -> findFailures(timeMillis), timeMillis));
        proposeChanges(retention.pollReleases(timeMillis));
        proposeChanges(expiry.pollExpiry(timeMillis));
        auditLimit.pollLimit(timeMillis);
    }

    private @Nullable String findRefusal(ManagerMessage.Heartbeat heartbeat, @Nullable Worker registration) {
        if (registration != null) {
            return registration.membership() == Worker.Membership.DROPPED
                    ? "worker \"%s\" was removed by DROP NODE".formatted(registration.getName())
                    : null;
        }
        if (context.isForeign(heartbeat.clusterId())) {
            return "the data directory belongs to cluster %s, but the managers serve cluster %s"
                    .formatted(heartbeat.clusterId(), context.state.getClusterId());
        }
        ClusterVersion.Range supportedVersions = heartbeat.identity().supportedVersions();
        if (context.canRefuseRelease() && !supportedVersions.contains(context.state.getClusterVersion())) {
            return supportedVersions.describeRefusal("the cluster", context.state.getClusterVersion());
        }
        int threadCapacity = heartbeat.identity().threadCapacity();
        Team team = context.state.getCatalog().findTeamAboveCapacity(threadCapacity);
        return team == null
                ? null
                : "the worker has %s threads, but thread_limit is %s for team \"%s\""
                        .formatted(threadCapacity, team.settings().threadLimit(), team.name());
    }

    private void sendReply(ManagerMessage.Heartbeat heartbeat, Worker worker, long timeMillis) {
        ClusterStateMachine state = context.state;
        boolean needsLiveGrants =
                heartbeat.requestsLiveGrants() || state.getFence(worker.index()) > heartbeat.rejectIndex();

        sendMessage(
                worker.identity(),
                new WorkerMessage.HeartbeatReply(
                        heartbeat.identity().bootId(),
                        state.getClusterId(),
                        worker.index(),
                        worker.registrationIndex(),
                        needsLiveGrants ? state.listLiveGrants(worker.index()) : null,
                        state.getHistory().getPosition(),
                        state.listOpenWriteIds().stream()
                                .filter(writeId -> writeId > worker.durableSinceIndex())
                                .min(Long::compare)
                                .orElse(Long.MAX_VALUE),
                        state.getClusterVersion(),
                        listNewWorkerAddresses(Math.max(
                                worker.registrationIndex(), heartbeat.position().stateIndex())),
                        trafficRates.getMedianBytesPerSecond(),
                        findDeadWorkers()));
        ManifestRequest request = heartbeat.manifestRequest();
        if (request != null) {
            recoveredFiles.onRequest(worker, request);
            trackCopyFailures(worker.index(), request.hasFailedCopies(), timeMillis);
        }
        if (request != null
                && (request.hasPendingWork()
                        || request.catalogVersion() != state.getCatalog().version()
                        || !state.listAbortedWriteIds(request.stateIndex()).isEmpty())) {
            RecoveredFiles.Decision decision = recoveredFiles.decideFiles(worker.index(), request.strayFiles());
            proposeChanges(List.copyOf(decision.moves()));
            ManifestBuilder builder = new ManifestBuilder(context, worker.index(), request, decision.releasedFiles());
            context.messages.add(new OutboundMessage.Deferred(
                    worker.getAddress(),
                    /* isForWorker= */ true,
                    0,
                    () -> new WorkerMessage.ManifestReply(
                            heartbeat.identity().bootId(), builder.buildManifest(timeMillis))));
        }
    }

    private @Nullable WorkerSet findDeadWorkers() {
        BitSet workerIndexes = new BitSet();
        for (Worker worker : context.state.getCatalog().workers()) {
            if (!worker.isAlive() && worker.membership() != Worker.Membership.DROPPED) {
                workerIndexes.set(worker.index());
            }
        }
        return workerIndexes.isEmpty() || context.state.getClusterVersion() < 2
                ? null
                : WorkerSet.copyOf(workerIndexes);
    }

    private List<String> listNewWorkerAddresses(long knownStateIndex) {
        return context.state.getCatalog().workers().stream()
                .filter(worker -> worker.registrationIndex() > knownStateIndex)
                .map(Worker::getAddress)
                .toList();
    }

    /** Only a request changes the verdict, because a worker sends none while it copies, however long that takes. */
    private void trackCopyFailures(int workerIndex, boolean hasFailedCopies, long timeMillis) {
        if (hasFailedCopies) {
            long startMillis = copyFailureStartMillis.computeIfAbsent(workerIndex, _ -> timeMillis);
            stalledWorkers.set(workerIndex, timeMillis - startMillis >= REPLACEMENT_TIMEOUT_MILLIS);
        } else {
            copyFailureStartMillis.remove(workerIndex);
            stalledWorkers.clear(workerIndex);
        }
    }

    private void markDead(Predicate<Worker> isDead, Function<Worker, String> describeCause) {
        List<CatalogChange> changes = new ArrayList<>();
        for (Worker worker : context.state.getCatalog().workers()) {
            if (context.isLeader() && worker.isAlive() && isDead.test(worker)) {
                context.warnings.accept("marking " + worker.getName() + " dead: " + describeCause.apply(worker));
                changes.add(new CatalogChange.SetWorkerAlive(worker.index(), worker.registrationIndex(), false));
            }
        }
        proposeChanges(changes);
    }

    private RepairPlanner.Failures findFailures(long timeMillis) {
        Catalog catalog = context.state.getCatalog();
        BitSet lostWorkers = new BitSet();
        BitSet silentWorkers = new BitSet();
        for (Worker worker : catalog.workers()) {
            long silenceMillis = worker.isAlive() ? 0 : timeMillis - heardAtMillis.get(worker.index());
            lostWorkers.set(worker.index(), silenceMillis >= REPLACEMENT_TIMEOUT_MILLIS);
            silentWorkers.set(worker.index(), silenceMillis >= Timeouts.WORKER_TIMEOUT_MILLIS);
        }
        // If most workers have just become silent, the cluster is starting or partitioned, and moving data would not
        // help.
        boolean isOutage = silentWorkers.cardinality() - lostWorkers.cardinality() > catalog.getLiveWorkers().length;
        return new RepairPlanner.Failures(
                lostWorkers,
                isOutage ? lostWorkers : silentWorkers,
                (BitSet) stalledWorkers.clone(),
                context.fileChecks.findUncheckedWorkers(catalog),
                rackChanges.isNamingInProgress(catalog.workers(), timeMillis));
    }

    private void trackNewWorkers(long timeMillis) {
        while (heardAtMillis.size() < context.state.getCatalog().workers().size()) {
            heardAtMillis.add(timeMillis);
        }
    }

    private void proposeChanges(List<CatalogChange> changes) {
        if (context.isLeader() && !changes.isEmpty()) {
            context.proposals.add(new LogRecord.ChangeCatalog(changes));
        }
    }

    private void sendMessage(WorkerIdentity identity, WorkerMessage message) {
        context.messages.add(new OutboundMessage.ToWorker(identity.address(), message));
    }
}
