package gangway.manager;

import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Worker;
import gangway.control.manager.ManagerController;
import gangway.control.manager.OutboundMessage;
import gangway.control.protocol.LogEntry;
import gangway.control.protocol.LogRecord;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.RecoveryPins;
import gangway.control.state.UnsupportedLogException;
import gangway.manager.raft.HardState;
import gangway.manager.raft.RaftHost;
import gangway.manager.raft.RaftPacket;
import gangway.manager.raft.ReplicationProgress;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import gangway.node.options.StartupException;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import gangway.transport.UrgentSenderThread;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/** Connects a {@link ManagerController} to the network, the clock and the encoded Raft log. */
final class ControllerHost implements RaftHost {
    private final ManagerController controller;
    private final LogApplier applier;
    private final RecoveryHorizon recoveryHorizon;
    private final OrderedSender orderedSender;
    private final DeferredSender manifestSender;
    private final DeferredSender replySender;
    private final PeerNetwork peers;
    private final LongSupplier clock;
    private volatile int self = HardState.NO_MEMBER;

    /** The term that this manager leads, until the controller has the state and is told; otherwise 0. */
    private long unreportedTerm;

    private long compactedStateIndex;

    ControllerHost(String name, RpcEndpoint endpoint, PeerNetwork peers, LongSupplier clock) {
        Executor backgroundExecutor = createExecutor("background", 1);
        manifestSender = new DeferredSender(endpoint, backgroundExecutor);
        replySender = new DeferredSender(endpoint, createExecutor("reply-sender", 2));
        controller =
                new ManagerController(name, LoggerFactory.getLogger(ManagerController.class)::warn, backgroundExecutor);
        controller.setRecoveryPins(RecoveryPins.ALL);
        controller.setCaughtUp(false);
        controller.foundAtNewestVersion();
        recoveryHorizon = new RecoveryHorizon(controller);
        applier = new LogApplier(controller);
        orderedSender = new OrderedSender(endpoint, createExecutor("event-sender", 1));
        this.peers = peers;
        this.clock = clock;
    }

    void onMessage(NodeAddress sender, ManagerMessage message) {
        if (!applier.isAwaitingConversion()) {
            sendMessages(controller.onMessage(sender.toString(), message, clock.getAsLong()));
        }
    }

    void onConnectionLost(NodeAddress peer) {
        controller.onConnectionLost(peer.toString(), clock.getAsLong());
    }

    int getClusterVersion() {
        return controller.getState().getClusterId() == 0
                ? 0
                : controller.getState().getClusterVersion();
    }

    void onTick(ReplicationProgress progress, boolean isCaughtUp) {
        controller.setCaughtUp(isCaughtUp);
        controller.setRecoveryPins(recoveryHorizon.updatePins(progress, clock.getAsLong()));
        controller.onTick(clock.getAsLong());
    }

    /** Returns a worker's proof that the log lacks committed entries, or null. */
    LogRecord.@Nullable ReportLostHistory findLoss() {
        return controller.getState().getHistory().getLoss();
    }

    boolean canLead() {
        return applier.canLead();
    }

    long getClusterId() {
        return controller.getState().getClusterId();
    }

    List<NodeAddress> listDeadWorkerAddresses() {
        return controller.getState().getCatalog().workers().stream()
                .filter(worker -> !worker.isAlive() && worker.membership() != Worker.Membership.DROPPED)
                .map(worker -> NodeAddress.parse(worker.getAddress()))
                .toList();
    }

    List<NodeAddress> listCoordinatorAddresses() {
        return controller.getState().getCoordinators().listCoordinators().stream()
                .map(coordinator -> NodeAddress.parse(coordinator.getIdentity().address()))
                .toList();
    }

    /** Returns an entry with the commands that have arrived since the last call, or null if there is nothing to log. */
    byte @Nullable [] pollPayload() {
        LogEntry entry = applier.isAwaitingConversion()
                ? new LogEntry(0, System.currentTimeMillis(), List.of())
                : controller.pollEntry(clock.getAsLong(), System.currentTimeMillis());
        return entry == null ? null : applier.encodeProposal(entry);
    }

    @Override
    public Supplier<byte[]> captureState() {
        return applier.captureState();
    }

    @Override
    public Runnable prepareRestore(byte[] state) {
        return applier.prepareRestore(state);
    }

    @Override
    public long readClusterIdOfPayload(byte[] payload) {
        return StateEncoding.readWallTimeMillis(payload);
    }

    @Override
    public long readClusterIdOfState(byte[] state) {
        return StateEncoding.readClusterId(state);
    }

    @Override
    public boolean isSnapshotRequired() {
        return applier.isSnapshotRequired();
    }

    @Override
    public long getErasureCount() {
        return applier.getErasureCount();
    }

    @Override
    public void onLogCompacted(Snapshot snapshot) {
        compactedStateIndex = snapshot.position().index() > 0 && StateEncoding.hasCurrentFormat(snapshot.state())
                ? StateEncoding.readStateIndex(snapshot.state())
                : 0;
    }

    /** Returns the state index of the snapshot with which the stored log starts, or 0. */
    long getCompactedStateIndex() {
        return compactedStateIndex;
    }

    @Override
    public boolean isStateRecoverable() {
        return !controller.getState().getAbsentManagers().containsKey(self);
    }

    @Override
    public @Nullable StoredState findRecoverablePrefix(StoredState log) {
        return RecoverableLog.findPrefix(log, self);
    }

    @Override
    public void applyPayload(byte[] payload) {
        List<OutboundMessage> messages = applier.applyEntry(payload, clock.getAsLong());
        UnsupportedLogException.requireKnownVersion(getClusterVersion());
        ClusterVersion.activate(getClusterVersion());
        sendMessages(messages);
        reportLeadership();
    }

    @Override
    public void sendPacket(String address, RaftPacket packet) {
        peers.sendPacket(address, packet);
    }

    @Override
    public void setMemberId(int memberId) {
        self = memberId;
    }

    @Override
    public void onRemoved() {
        throw new StartupException(
                "this manager was removed by DROP NODE; disable its service, and then delete its data directory");
    }

    @Override
    public void onLeadershipGained(long term) {
        unreportedTerm = term;
        if (!canLead()) {
            LoggerFactory.getLogger(ControllerHost.class)
                    .warn("Handing over, because this manager's admission state differs from the previous leader's;"
                            + " start that leader or, if its disk is lost, see \"gangway recover --help\"");
        }
        reportLeadership();
    }

    @Override
    public void onLeadershipLost() {
        unreportedTerm = 0;
        controller.onLeadershipLost();
    }

    @Override
    public void onGroupReplaced() {
        throw new StartupException("\"gangway recover\" has formed a new manager group without this manager's log;"
                + " move its data directory away and start it again");
    }

    @Override
    public void onForeignLog(long ownClusterId, long groupClusterId) {
        throw new StartupException(("--data-directory belongs to cluster %s, but the other managers serve cluster %s;"
                        + " move it away and start this manager again")
                .formatted(ownClusterId, groupClusterId));
    }

    private void reportLeadership() {
        if (unreportedTerm != 0 && !applier.isAwaitingConversion() && canLead()) {
            if (getClusterVersion() != 0 && !ClusterVersion.SUPPORTED.contains(getClusterVersion())) {
                throw new UnsupportedLogException(
                        ClusterVersion.SUPPORTED.describeRefusal("the managers' log", getClusterVersion()));
            }
            ClusterVersion.activate(getClusterVersion());
            sendMessages(controller.onLeadershipGained(unreportedTerm, clock.getAsLong()));
            unreportedTerm = 0;
        }
    }

    private void sendMessages(List<OutboundMessage> messages) {
        List<OutboundMessage> orderedMessages = new ArrayList<>(messages.size());
        for (OutboundMessage outbound : messages) {
            if (outbound instanceof OutboundMessage.Deferred deferred) {
                (deferred.isForWorker() ? manifestSender : replySender).sendMessage(deferred);
            } else {
                orderedMessages.add(outbound);
            }
        }
        orderedSender.sendMessages(orderedMessages);
    }

    /** Returns an executor whose threads exit when they are idle, so that it need not be closed. */
    private static Executor createExecutor(String name, int threadCount) {
        ThreadPoolExecutor executor = new ThreadPoolExecutor(
                threadCount,
                threadCount,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(),
                task -> new UrgentSenderThread(task, name));
        executor.allowCoreThreadTimeOut(true);
        return executor;
    }
}
