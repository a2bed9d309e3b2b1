package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import gangway.control.catalog.FileId;
import gangway.control.catalog.WorkerIdentity;
import gangway.control.protocol.HistoryPosition;
import gangway.control.protocol.StorageManifest;
import gangway.control.protocol.WorkerMessage;
import gangway.control.protocol.WorkerSet;
import gangway.control.query.FailureCause;
import gangway.control.ticket.WorkerGrant;
import gangway.control.worker.FileStore;
import gangway.control.worker.StorageReconciler;
import gangway.control.worker.WorkerController;
import gangway.control.worker.WorkerEffect;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Hosts a {@link WorkerController}. Its threads take a while to exit after they are told to stop. */
final class SimulatedWorker extends SimulatedNode implements FileStore {
    private static final long MAX_TIMELY_STOP_MILLIS = 200;
    private static final long MAX_STOP_MILLIS = 4_000;
    private static final FailureCause TASK_FAILED = new FailureCause.NodeLoss("the task failed", List.of());

    /** The disk, which survives a crash. */
    final Set<FileId> files = new LinkedHashSet<>();
    /** The grants whose threads exist. */
    final Map<Long, WorkerGrant> runningGrants = new LinkedHashMap<>();

    /** The rack that the next boot names. */
    @Nullable
    String rack;

    private long storedClusterId;
    private HistoryPosition storedPosition = HistoryPosition.START;
    private @Nullable Boot boot;

    SimulatedWorker(Simulation simulation, String name) {
        super(simulation, name);
    }

    @Override
    void onStart() {
        boot = new Boot();
    }

    @Override
    void onCrash() {
        storedPosition = getBoot().controller.getPosition();
        runningGrants.clear();
        if (loop.drawBoolean(0.5)) {
            simulation.managers.forEach(manager -> manager.onConnectionLost(name));
        }
    }

    @Override
    void onTick() {
        getBoot().onTick();
    }

    @Override
    void onMessage(SimulatedNode sender, Object message) {
        getBoot().onMessage(sender.name, message);
    }

    int getTombstoneCount() {
        return getBoot().controller.getTombstoneCount();
    }

    @Override
    public Set<FileId> listFiles(StorageManifest.TableRange range) {
        return new LinkedHashSet<>(Sets.filter(files, file -> range.containsTable(file.tableId())));
    }

    @Override
    public boolean hasFile(FileId file) {
        return files.contains(file);
    }

    @Override
    public boolean copyFile(FileId file, String sourceAddress, boolean isUrgent) {
        SimulatedWorker source = (SimulatedWorker) simulation.network.getNode(sourceAddress);
        boolean isCopied = canReach(source) && source.files.contains(file);
        if (isCopied) {
            files.add(file);
            simulation.incrementCounter(Counter.COPIED_FILES);
        }
        return isCopied;
    }

    @Override
    public boolean shouldDeferCopies() {
        return loop.drawBoolean(0.2);
    }

    @Override
    public void quarantineFile(FileId file) {
        throw new IllegalStateException("no forced recovery has lost " + file);
    }

    @Override
    public void deleteFile(FileId file) {
        simulation.storageChecker.onFileDeleted(this, file);
        simulation.incrementCounter(Counter.DELETED_FILES);
        files.remove(file);
    }

    /** Two workers without a rack share a host. */
    private String getHost() {
        return rack == null ? "host-" + simulation.workers.indexOf(this) / 2 : name;
    }

    private Boot getBoot() {
        return requireNonNull(boot);
    }

    /** The state that a crash loses. */
    private final class Boot {
        final WorkerController controller = new WorkerController(
                new WorkerIdentity(
                                name, loop.random.nextLong(), name, getHost(), simulation.scenario.threadCapacity(), 1)
                        .withRack(rack),
                storedClusterId,
                simulation.listManagerAddresses(),
                storedPosition,
                () -> files.stream().mapToLong(FileId::writeId).max().orElse(0));
        final StorageReconciler reconciler = new StorageReconciler(SimulatedWorker.this, this::mayReadTable);
        final Map<Long, TaskMessage.Start> starts = new HashMap<>();
        final Map<Long, String> coordinatorAddresses = new HashMap<>();
        final Set<Long> stoppedGrants = new HashSet<>();
        final Map<Long, TaskMessage.Start> runningStarts = new HashMap<>();
        final Set<Long> succeededGrants = new HashSet<>();
        final Set<Long> idleGrants = new HashSet<>();
        int workerIndex = -1;
        long tickCount;

        void onTick() {
            BitSet heardWorkers = new BitSet();
            for (SimulatedWorker peer : simulation.workers) {
                if (!peer.equals(SimulatedWorker.this) && canReach(peer) && peer.getBoot().workerIndex >= 0) {
                    heardWorkers.set(peer.getBoot().workerIndex);
                }
            }
            controller.setHeardWorkers(WorkerSet.copyOf(heardWorkers));
            performEffects(controller.onTick(readClockMillis()));
            if (++tickCount % SimulatedCoordinator.TICKS_PER_ATTEMPT_TICK == 0) {
                runningGrants
                        .keySet()
                        .forEach(grantIndex ->
                                sendToCoordinator(grantIndex, new TaskMessage.KeepAlive(grantIndex, workerIndex)));
            }
        }

        void onMessage(String sender, Object message) {
            switch (message) {
                case TaskMessage.Start start -> {
                    starts.put(start.grant().grantIndex(), start);
                    coordinatorAddresses.put(start.grant().grantIndex(), sender);
                    List<WorkerEffect> effects =
                            controller.requestStart(start.grant(), start.splitIndex(), readClockMillis());
                    if (!effects.isEmpty() && effects.getFirst() instanceof WorkerEffect.Send) {
                        simulation.incrementCounter(Counter.FENCE_WAITS);
                    }
                    performEffects(effects);
                }
                case TaskMessage.Cancel(long grantIndex) -> {
                    coordinatorAddresses.put(grantIndex, sender);
                    performEffects(controller.cancelGrant(grantIndex));
                }
                case TaskMessage.Inquiry(long grantIndex) -> {
                    if (controller.isFinished(grantIndex)) {
                        coordinatorAddresses.put(grantIndex, sender);
                        sendToCoordinator(grantIndex, new TaskMessage.Finished(grantIndex, workerIndex));
                    }
                }
                default -> performEffects(controller.onMessage((WorkerMessage) message, readClockMillis()));
            }
        }

        void performEffects(List<WorkerEffect> effects) {
            for (WorkerEffect effect : effects) {
                switch (effect) {
                    case WorkerEffect.Send send ->
                        simulation.network.sendMessage(SimulatedWorker.this, send.address(), send.message());
                    case WorkerEffect.Registered registered -> {
                        storedClusterId = registered.clusterId();
                        workerIndex = registered.workerIndex();
                    }
                    case WorkerEffect.RegistrationRefused(String reason) ->
                        throw new PromiseViolation("progress", name + " was refused: " + reason);
                    case WorkerEffect.StartGrant(WorkerGrant grant) -> {
                        runningGrants.put(grant.grantIndex(), grant);
                        simulation.ledgerChecker.onThreadsStarted(SimulatedWorker.this, grant);
                        startTask(grant.grantIndex());
                    }
                    case WorkerEffect.CheckConnections _,
                            WorkerEffect.CheckPeerConnections _,
                            WorkerEffect.AbortHandshakes _ -> {}
                    case WorkerEffect.RunSpeedTest _ -> throw new AssertionError(name + " sent no speed report");
                    case WorkerEffect.StartSplit(long grantIndex) -> startTask(grantIndex);
                    case WorkerEffect.ReportSplit(long grantIndex) -> sendReport(grantIndex, false, null);
                    case WorkerEffect.RejectGrant reject -> {
                        simulation.incrementCounter(Counter.REJECTED_STARTS);
                        if (controller.getViolationCount() > 0) {
                            throw new PromiseViolation(
                                    "P2",
                                    name + " refused a start for lack of threads: "
                                            + reject.error().message());
                        }
                    }
                    case WorkerEffect.StopGrant stop when idleGrants.contains(stop.grantIndex()) -> {}
                    case WorkerEffect.StopGrant stop -> {
                        stoppedGrants.add(stop.grantIndex());
                        scheduleTask(
                                loop.drawDuration(
                                        simulation.scenario.isTimely() ? MAX_TIMELY_STOP_MILLIS : MAX_STOP_MILLIS),
                                () -> exitTask(stop.grantIndex()));
                    }
                    case WorkerEffect.ConfirmGrant(long grantIndex) -> {
                        if (idleGrants.remove(grantIndex)) {
                            runningGrants.remove(grantIndex);
                        }
                        sendReport(grantIndex, true, succeededGrants.contains(grantIndex) ? null : TASK_FAILED);
                    }
                    case WorkerEffect.ReconcileStorage(StorageManifest manifest) ->
                        scheduleTask(
                                loop.drawDuration(1_500),
                                () -> performEffects(controller.onStorageReconciled(
                                        reconciler.reconcileFiles(manifest), readClockMillis())));
                }
            }
        }

        boolean mayReadTable(long grantIndex, long tableId) {
            TaskMessage.Start start = starts.get(grantIndex);
            return !controller.isFinished(grantIndex)
                    && (start == null || start.readFiles().stream().anyMatch(file -> file.tableId() == tableId));
        }

        void sendReport(long grantIndex, boolean isConfirmation, @Nullable FailureCause failure) {
            TaskMessage.Start start = runningStarts.get(grantIndex);
            sendToCoordinator(
                    grantIndex,
                    new TaskMessage.Report(
                            grantIndex,
                            workerIndex,
                            start == null ? 0 : start.splitIndex(),
                            start == null ? null : start.split(),
                            isConfirmation,
                            failure));
        }

        void sendToCoordinator(long grantIndex, TaskMessage message) {
            simulation.network.sendMessage(
                    SimulatedWorker.this, requireNonNull(coordinatorAddresses.get(grantIndex)), message);
        }

        void startTask(long grantIndex) {
            TaskMessage.Start start = requireNonNull(starts.get(grantIndex));
            runningStarts.put(grantIndex, start);
            idleGrants.remove(grantIndex);
            scheduleTask(start.durationMillis(), () -> {
                if (stoppedGrants.contains(grantIndex)) {
                    return;
                }
                if (files.containsAll(start.readFiles())) {
                    if (start.split() != null) {
                        idleGrants.add(grantIndex);
                        performEffects(controller.onSplitExited(grantIndex));
                        return;
                    }
                    files.addAll(start.writtenFiles());
                    succeededGrants.add(grantIndex);
                } else {
                    simulation.storageChecker.onReadFailed(SimulatedWorker.this, start);
                    controller.requestReconciliation(
                            start.readFiles().getFirst().tableId());
                }
                exitTask(grantIndex);
            });
        }

        void exitTask(long grantIndex) {
            runningGrants.remove(grantIndex);
            performEffects(controller.onGrantExited(grantIndex));
        }
    }
}
