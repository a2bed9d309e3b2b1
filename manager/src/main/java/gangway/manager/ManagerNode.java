package gangway.manager;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.Uninterruptibles;
import gangway.control.catalog.RepairWarmUp;
import gangway.control.protocol.ClusterStop;
import gangway.control.protocol.ErasureProgress;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.state.AdmissionPass;
import gangway.control.state.UnsupportedLogException;
import gangway.manager.raft.DiskWrite;
import gangway.manager.raft.OutdatedLeaderException;
import gangway.manager.raft.OutgrownLogException;
import gangway.manager.raft.PeerMessage;
import gangway.manager.raft.RaftPacket;
import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.store.RaftFiles;
import gangway.node.ClusterVersionFile;
import gangway.node.NodeCommand;
import gangway.node.NodeConfig;
import gangway.node.options.StartupException;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.managers.ManagerChange;
import gangway.rpc.managers.ManagerList;
import gangway.rpc.query.LinkMonitor;
import gangway.rpc.query.WarmUpScript;
import gangway.transport.NodeAddress;
import gangway.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A running manager. While its disk is full or failing, it answers nothing and periodically reopens its files. */
public final class ManagerNode implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ManagerNode.class);

    /** Decoding, logging and applying a commit, with their collections, can take more than twice its transfer estimate. */
    private static final int HEARTBEAT_EXTENSION_FACTOR = 3;

    private static final long MAX_HEARTBEAT_EXTENSION_MILLIS = 24_000;
    private static final Duration TICK_INTERVAL = Duration.ofMillis(50);
    /** Long enough for an I/O thread to take the lock between two portions of a replay. */
    private static final Duration REPLAY_TICK_INTERVAL = Duration.ofMillis(1);

    private static final Duration REOPEN_INTERVAL = Duration.ofSeconds(2);
    private static final Duration STOP_STEP_TIMEOUT = Duration.ofMillis(600);
    private static final Duration HANDOVER_POLL_INTERVAL = Duration.ofMillis(5);

    /** The time for {@link ClusterStop} to reach the coordinators before this process ends. */
    private static final Duration STOP_NOTICE_PERIOD = Duration.ofSeconds(1);

    private final long startNanos = System.nanoTime();
    private final Thread timerThread =
            Thread.ofPlatform().name("timer").daemon().unstarted(this::runTimer);
    private final LockMonitor lockMonitor = new LockMonitor();
    private final NodeConnectivity connectivity = new NodeConnectivity();
    private final NodeConfig config;
    private final ManagerGroup group;
    private final RpcEndpoint endpoint;
    private final PeerNetwork peers;
    private final MembershipService membership;
    private final ClusterVersionFile versionFile;
    private @Nullable ManagerReplica openReplica;
    private @Nullable Status loggedStatus;
    private boolean isStepScheduled;

    /** The coordinator whose latest renewal announced a large commit. */
    private @Nullable NodeAddress largeCommitSender;

    private volatile boolean isClosed;

    private ManagerNode(NodeConfig config) throws IOException {
        this.config = config;
        versionFile = new ClusterVersionFile(config.dataDirectory());
        group = ManagerGroup.fromConfig(config);
        endpoint = RpcEndpoint.bind(config);
        peers = new PeerNetwork(endpoint, group);
        membership = new MembershipService(endpoint);
        peers.onPacket(this::handlePacket);
        endpoint.onRequest(ManagerChange.class, (_, change) -> changeManager(change));
        LinkMonitor.answerProbes(endpoint);
        endpoint.onMessage(ManagerMessage.class, this::handleMessage);
        endpoint.onMessage(ManagerList.class, this::handleNodeList);
        endpoint.onBlockingRequest(ErasureProgress.Request.class, (_, _) -> readErasureProgress());
        endpoint.onConnectionLost(peer -> handleEvent(replica -> {
            // After a partition, a node's new connection may precede the reset of its old one.
            if (!endpoint.isConnected(peer)) {
                replica.raft().onConnectionLost(peer.toString());
                replica.controller().onConnectionLost(peer);
            }
            membership.onConnectionLost(peer);
        }));
    }

    public static ManagerNode start(NodeConfig config) throws IOException {
        ManagerNode node = new ManagerNode(config);
        node.ensureReplicaOpen();
        node.endpoint.start();
        node.timerThread.start();
        if (WarmUpScript.IS_ENABLED) {
            Thread.ofPlatform().name("repair-warm-up").daemon().start(new RepairWarmUp()::replaceWorker);
        }
        return node;
    }

    private synchronized void ensureReplicaOpen() throws IOException {
        if (openReplica == null) {
            ControllerHost controller = new ControllerHost(config.name(), endpoint, peers, this::getTimeMillis);
            openReplica = ManagerReplica.open(config.dataDirectory(), group, controller, getTimeMillis());
            membership.replayNodeLists(openReplica.raft());
        }
    }

    private synchronized void closeReplica() {
        try (ManagerReplica _ = openReplica) {
            openReplica = null;
        } catch (IOException exception) {
            LOG.warn("Cannot close the Raft log: {}", exception.toString());
        }
    }

    private synchronized void handleNodeList(NodeAddress sender, ManagerList list) {
        membership.onNodeList(sender, list);
    }

    private synchronized void handleMessage(NodeAddress sender, ManagerMessage message) {
        connectivity.onMessage(sender, message, getTimeMillis());
        if (message instanceof ManagerMessage.Renewal renewal && renewal.largeCommitBytes() > 0) {
            // A manager is silent while it decodes, logs or applies that commit, and so would any new leader be.
            long durationMillis = computeHeartbeatExtensionMillis(renewal.largeCommitBytes());
            applyToReplica(replica -> replica.raft().extendHeartbeatTimeout(durationMillis, getTimeMillis()));
            largeCommitSender = sender;
        } else if (message instanceof ManagerMessage.Renewal && sender.equals(largeCommitSender)) {
            // The commit is complete, so no message waits behind it.
            largeCommitSender = null;
            applyToReplica(replica -> replica.raft().resumeTransfers());
        }
        applyToReplica(replica -> {
            if (membership.admitMessage(replica.raft(), sender, message)) {
                membership.onMessage(sender, message, replica.controller().getClusterId());
                replica.controller().onMessage(sender, message);
            }
        });
        scheduleStep();
    }

    private CompletableFuture<ManagerChange.Reply> changeManager(ManagerChange change) {
        return callReplica(replica -> MembershipService.changeManager(replica, change, getTimeMillis()))
                .orElse(CompletableFuture.completedFuture(new ManagerChange.Reply(false)));
    }

    /** Returns nothing while the replica is closed. */
    private <T> Optional<T> callReplica(Function<ManagerReplica, T> call) {
        AtomicReference<@Nullable T> result = new AtomicReference<>();
        handleEvent(replica -> result.set(call.apply(replica)));
        return Optional.ofNullable(result.get());
    }

    private ErasureProgress readErasureProgress() throws IOException {
        long stateIndex;
        synchronized (this) {
            stateIndex = openReplica == null ? 0 : openReplica.controller().getCompactedStateIndex();
        }
        RaftFiles files = new RaftFiles(config.dataDirectory(), List.of());
        return new ErasureProgress(
                files.hasRecoveryLog() ? 0 : stateIndex,
                Stream.concat(
                                files.listDamagedFiles().stream(),
                                ForcedRecovery.listCopies(config.dataDirectory()).stream())
                        .toList());
    }

    static long computeHeartbeatExtensionMillis(long commitBytes) {
        return Math.min(
                HEARTBEAT_EXTENSION_FACTOR * Timeouts.estimateTransferMillis(commitBytes),
                MAX_HEARTBEAT_EXTENSION_MILLIS);
    }

    /** A follower has no other urgent work, so it writes on this thread and saves a wake-up. */
    private void handlePacket(RaftPacket packet, String sender) {
        List<Runnable> followerWrites = new ArrayList<>();
        handleEvent(replica -> {
            replica.raft().onPacket(sender, packet, getTimeMillis());
            peers.explainIgnoredPacket(replica.raft(), packet, sender);
            if (packet.message() instanceof PeerMessage.Append) {
                startWrite(replica, followerWrites::add);
            }
        });
        followerWrites.forEach(Runnable::run);
        scheduleStep();
    }

    /** Runs a step after all messages that have been read, so that they share one entry, and after queued replies. */
    private synchronized void scheduleStep() {
        if (!isStepScheduled) {
            isStepScheduled = true;
            Transport.runAfterReads(this::runScheduledStep);
        }
    }

    private synchronized void runScheduledStep() {
        isStepScheduled = false;
        handleEvent(replica -> replica.raft().applyNextEntries());
    }

    private void handleEvent(Consumer<ManagerReplica> event) {
        applyToReplica(replica -> {
            event.accept(replica);
            replica.proposeCommands();
            startWrite(replica, replica.logWriter()::runInBackground);
        });
    }

    private void startWrite(ManagerReplica replica, Executor executor) {
        DiskWrite write = replica.raft().pollWrite(getTimeMillis());
        if (write != null) {
            executor.execute(() -> {
                try {
                    replica.logWriter().performWrite(write);
                    finishWrite(replica, null);
                } catch (IOException exception) {
                    finishWrite(replica, exception);
                }
            });
        }
    }

    private synchronized void finishWrite(ManagerReplica replica, @Nullable IOException failure) {
        if (!replica.equals(openReplica)) {
            return;
        }
        if (failure == null) {
            handleEvent(_ -> replica.raft().onWriteFinished());
        } else {
            handleFailure(failure);
        }
    }

    private synchronized void applyToReplica(Consumer<ManagerReplica> event) {
        ManagerReplica replica = openReplica;
        if (replica == null) {
            return;
        }
        try {
            long stepStartNanos = System.nanoTime();
            event.accept(replica);
            lockMonitor.recordHold(stepStartNanos, System.nanoTime());
        } catch (RuntimeException exception) {
            handleFailure(exception);
        }
    }

    private void handleFailure(Exception exception) {
        closeReplica();
        Throwable cause = Throwables.getRootCause(exception);
        if (cause instanceof IOException) {
            LOG.error("Leaving the manager group until {} is writable: {}", config.dataDirectory(), cause.toString());
        } else if ((cause instanceof AdmissionPass.UnloggedGrantsException || cause instanceof OutgrownLogException)
                && tryDiscardState()) {
            LOG.warn("Copying the leader's state, because {}", cause.getMessage());
        } else if (cause instanceof OutdatedLeaderException) {
            LOG.warn("No longer acting as the only manager, because {}", cause.getMessage());
        } else if (cause instanceof UnsupportedLogException) {
            NodeCommand.exitWithError(requireNonNull(cause.getMessage()));
        } else {
            // The state machine is deterministic, so reloading it would fail in the same way.
            Thread thread = Thread.currentThread();
            thread.getUncaughtExceptionHandler().uncaughtException(thread, exception);
        }
    }

    private boolean tryDiscardState() {
        try (RaftFiles files = new RaftFiles(config.dataDirectory(), List.of())) {
            files.discardState();
            return true;
        } catch (IOException exception) {
            LOG.error(
                    "Cannot discard the log and the snapshot in {}: {}", config.dataDirectory(), exception.toString());
            return false;
        }
    }

    private void runTimer() {
        while (!isClosed) {
            try {
                ensureReplicaOpen();
            } catch (IOException | UncheckedIOException exception) {
                LOG.error("Cannot reopen {}: {}", config.dataDirectory(), exception.getMessage());
                Uninterruptibles.sleepUninterruptibly(REOPEN_INTERVAL);
            }
            handleEvent(replica -> {
                replica.raft()
                        .setPriority(
                                replica.controller().canLead() ? connectivity.computePriority(getTimeMillis()) : 0);
                replica.raft().onTick(getTimeMillis());
                Status status = replica.raft().getStatus();
                boolean isCaughtUp = status == Status.FOLLOWING || status == Status.LEADING;
                replica.controller()
                        .onTick(
                                replica.raft().getReplicationProgress(),
                                isCaughtUp && replica.raft().getMembership().isVoter(group.self()));
                if (isCaughtUp) {
                    membership.announceManagers(replica, getTimeMillis());
                }
                logStatus(status, replica.raft().getMembership().listVoters());
            });
            versionFile.activateVersion(getClusterVersion());
            String stopReason = closeIfHistoryIsLost();
            if (stopReason != null) {
                Uninterruptibles.sleepUninterruptibly(STOP_NOTICE_PERIOD);
                // The handler of uncaught exceptions ends the process.
                throw new StartupException(stopReason);
            }
            Uninterruptibles.sleepUninterruptibly(isReplaying() ? REPLAY_TICK_INTERVAL : TICK_INTERVAL);
        }
    }

    /** Stops serving a state that a worker has shown to be outdated, and returns the reason; otherwise null. */
    private synchronized @Nullable String closeIfHistoryIsLost() {
        ManagerReplica replica = openReplica;
        LogRecord.ReportLostHistory loss =
                replica == null ? null : replica.controller().findLoss();
        if (replica == null || loss == null) {
            return null;
        }
        String reason = ("worker \"%s\" has seen commits that the managers' log lacks (index %s), so the managers"
                        + " have started from old copies of their data directories or have lost the end of their logs; restore"
                        + " their latest directories, or accept the loss with \"gangway recover\"")
                .formatted(loss.workerName(), Math.max(loss.position().stateIndex(), loss.maxWriteId()));
        replica.controller()
                .listCoordinatorAddresses()
                .forEach(address -> endpoint.send(address, new ClusterStop(reason)));
        closeReplica();
        try (RaftFiles files = new RaftFiles(config.dataDirectory(), List.of())) {
            files.markDamaged();
        } catch (IOException exception) {
            LOG.warn("Cannot mark the Raft log as damaged: {}", exception.toString());
        }
        return reason;
    }

    private synchronized int getClusterVersion() {
        return openReplica == null ? 0 : openReplica.controller().getClusterVersion();
    }

    private synchronized boolean isReplaying() {
        return openReplica != null && openReplica.raft().hasUnappliedEntries();
    }

    private void logStatus(Status status, List<String> voters) {
        if (status == loggedStatus) {
            return;
        }
        loggedStatus = status;
        switch (status) {
            case NOT_MEMBER ->
                LOG.info(
                        "Waiting for ALTER CLUSTER ADD MANAGER '{}', because the managers are {}",
                        group.self(),
                        voters);
            case AWAITING_MEMBERS ->
                LOG.info(
                        "Waiting for {}",
                        voters.size() == 1
                                ? "other managers, or a worker or coordinator that knows none"
                                : "a majority of the other managers in " + voters);
            case QUORUM_LOST ->
                LOG.warn(
                        "Most managers have an empty or damaged data directory; if this persists, see \"gangway recover --help\"");
            case CATCHING_UP -> LOG.info("Catching up with the other managers");
            case AWAITING_LEADER -> LOG.info("Waiting for an election");
            case FOLLOWING -> LOG.info("Following the leader");
            case LEADING -> LOG.info("Leading");
        }
    }

    private long getTimeMillis() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    /** Spares the others an election timeout, and tells one of them where this log ends. Either may fail, as if this were a crash. */
    private void prepareStop() {
        long deadlineMillis = getTimeMillis() + STOP_STEP_TIMEOUT.toMillis();
        while (callReplica(replica -> replica.raft().handOver(getTimeMillis())).orElse(false)
                && getTimeMillis() < deadlineMillis) {
            Uninterruptibles.sleepUninterruptibly(HANDOVER_POLL_INTERVAL);
        }
        callReplica(replica -> replica.raft().stop(getTimeMillis()))
                .ifPresent(lastReceivers -> lastReceivers
                        .thenCompose(addresses -> CompletableFuture.allOf(
                                addresses.stream().map(this::flushConnection).toArray(CompletableFuture<?>[]::new)))
                        .orTimeout(STOP_STEP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .exceptionally(_ -> null)
                        .join());
    }

    /** The reply shows that the peer has read all earlier messages. */
    private CompletableFuture<?> flushConnection(String address) {
        return endpoint.request(
                NodeAddress.parse(address), new LinkMonitor.Probe(), LinkMonitor.Probe.class, STOP_STEP_TIMEOUT);
    }

    @Override
    public void close() {
        prepareStop();
        isClosed = true;
        Uninterruptibles.joinUninterruptibly(timerThread);
        endpoint.close();
        closeReplica();
    }
}
