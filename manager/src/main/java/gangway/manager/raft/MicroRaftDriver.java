package gangway.manager.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.manager.raft.PeerMessage.Acknowledgment;
import gangway.manager.raft.PeerMessage.Append;
import gangway.manager.raft.PeerMessage.Candidacy;
import gangway.manager.raft.PeerMessage.ChunkRequest;
import gangway.manager.raft.PeerMessage.Rejection;
import gangway.manager.raft.PeerMessage.SnapshotTransfer;
import io.microraft.RaftEndpoint;
import io.microraft.RaftNode;
import io.microraft.RaftNodeStatus;
import io.microraft.model.message.RaftMessage;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Runs a MicroRaft node on the caller's thread. After a method has thrown, the driver must be discarded. */
final class MicroRaftDriver {
    private static final byte[] EMPTY_PAYLOAD = {};
    private static final int PADDING_GROWTH_FACTOR = 2;

    /** The empty entries that one tick appends after an erasure. Proposals wait until they have committed. */
    private static final int MAX_ERASURE_PADDING_COUNT = 1024;

    /** Bounds the step in which a leader searches for the end of a short log. */
    private static final int MAX_LOCAL_REJECTION_COUNT = 200;

    private record ReceivedRejection(String sender, Rejection rejection) {}

    private final String self;
    private final int snapshotInterval;
    private final int maxAppliedBytes;
    private final RaftLog log;
    private final RaftHost host;
    private final BiConsumer<PeerMessage, String> network;
    private final MicroRaftModel model;
    private final MicroRaftScheduler scheduler;
    private final RaftNode node;

    private final AcknowledgmentGate acknowledgments;

    private @Nullable ReceivedRejection currentRejection;
    private @Nullable SnapshotReceiver snapshotReceiver;

    /** The chunk that the reply to the current message requests or carries. */
    private int currentChunkIndex;

    private boolean isHandlingAcknowledgment;
    private @Nullable Throwable stateMachineFailure;
    /** MicroRaft has passed on the entries up to this index. The host gets them in portions, so that no step is long. */
    private long committedIndex;

    private long appliedIndex;

    /** The applied index at the last chunk request. A new snapshot would restart the transfer. */
    private long lastTransferIndex;

    /** The index of the periodic snapshot that follows the latest erasure, or 0. */
    private long erasureEndIndex;

    private int lastTermWithLeader;
    private boolean isLeadershipReported;

    MicroRaftDriver(
            ReplicaConfig config,
            RaftLog log,
            @Nullable SnapshotContents storedSnapshot,
            boolean isCatchingUp,
            RaftHost host,
            BiConsumer<PeerMessage, String> network,
            Random random,
            long nowMillis) {
        self = config.self();
        snapshotInterval = config.snapshotInterval();
        maxAppliedBytes = config.maxMessageBytes();
        this.log = log;
        this.host = host;
        this.network = network;
        model = new MicroRaftModel(config, log);
        scheduler = new MicroRaftScheduler(random, nowMillis);
        acknowledgments = new AcknowledgmentGate(self, log);
        lastTermWithLeader = getTerm();
        StoredState state = log.getState();
        node = RaftNode.newBuilder()
                .setGroupId(MicroRaftModel.GROUP_ID)
                .setRestoredState(model.toRestoredState(storedSnapshot, isCatchingUp))
                .setConfig(MicroRaftScheduler.configureTimeouts()
                        .setCommitCountToTakeSnapshot(snapshotInterval)
                        .setMaxPendingLogEntryCount(state.entries().size() + snapshotInterval)
                        .setTransferSnapshotsFromFollowersEnabled(false)
                        .build())
                .setExecutor(scheduler)
                .setClock(scheduler.getClock())
                .setRandom(random)
                .setStore(log)
                .setTransport(new OutboundTransport())
                .setStateMachine(new HostStateMachine())
                .build();
        var _ = node.start();
    }

    @Nullable
    String getLeader() {
        RaftEndpoint leader = node.getTerm().getLeaderEndpoint();
        return leader == null ? null : MemberEndpoint.getAddress(leader);
    }

    boolean isLeader() {
        return self.equals(getLeader());
    }

    /** Returns the latest membership that this member knows to be committed. */
    Membership getCommittedMembership() {
        return log.getMembership(
                Math.max(committedIndex, log.getState().snapshot().position().index()));
    }

    /** Includes a member whose removal is not committed yet. */
    ReplicationProgress getReplicationProgress() {
        Map<Integer, Long> indexes = new TreeMap<>();
        for (String member : Iterables.concat(
                getCommittedMembership().listAddresses(), log.getMembership().listAddresses())) {
            long ownIndex = isLeadershipReported ? Math.min(appliedIndex, log.getDurableIndex()) : 0;
            indexes.put(
                    log.getMembership().findId(member),
                    member.equals(self) ? ownIndex : acknowledgments.getAcknowledgedIndex(member));
        }
        return new ReplicationProgress(appliedIndex, indexes);
    }

    boolean hasUnappliedEntries() {
        return appliedIndex < committedIndex;
    }

    boolean isReadyToPropose() {
        return isLeadershipReported && appliedIndex == log.getLastPosition().index();
    }

    /** Returns how many entries {@code follower} has yet to acknowledge in the current term. */
    long getLag(String follower) {
        return log.getLastPosition().index() - acknowledgments.getAcknowledgedIndex(follower);
    }

    /** Requires {@link #isReadyToPropose}, which ensures that the previous change and an entry of this term are committed. */
    void proposeRole(String address, Membership.Role role) {
        var _ = node.replicate(new MembershipOperation(log.getMembership()
                .withRole(address, role, log.getLastPosition().index() + 1)));
        runTasks();
        acknowledgments.forgetNonMembers();
    }

    void proposePayload(byte[] payload) {
        var _ = node.replicate(payload);
        runTasks();
    }

    /**
     * Takes a snapshot between the periodic ones if the log is large, unless another is within a tenth of their
     * interval. MicroRaft keeps that many entries before a snapshot, and version 0.9 corrupts its log if it has already
     * discarded them. That many large entries would exhaust the heap, so the leader then appends empty ones.
     */
    void compactLog(long minimumBytes) {
        padLogAfterErasure();
        long growthFactor = host.isSnapshotRequired() ? PADDING_GROWTH_FACTOR : log.getGrowthFactor(minimumBytes);
        if (growthFactor == 0 || hasUnappliedEntries() || getLeader() == null) {
            return;
        }
        int minimumDistance = snapshotInterval / 10 + 1;
        long distanceToPrevious =
                appliedIndex - Math.max(log.getState().snapshot().position().index(), lastTransferIndex);
        long distanceToNext = snapshotInterval - appliedIndex % snapshotInterval;
        if (Math.min(distanceToPrevious, distanceToNext) >= minimumDistance) {
            var _ = node.takeSnapshot();
        } else if (growthFactor >= PADDING_GROWTH_FACTOR
                && isLeadershipReported
                && appliedIndex + 1 >= log.getLastPosition().index()) {
            for (int count = 0; count < Math.min(minimumDistance, distanceToNext); count++) {
                var _ = node.replicate(EMPTY_PAYLOAD);
            }
        }
        runTasks();
    }

    /**
     * Appends empty entries up to the next periodic snapshot. Unlike an early snapshot, that one replaces the log of every member,
     * whenever it catches up and whichever snapshot it took last.
     */
    private void padLogAfterErasure() {
        long lastIndex = log.getLastPosition().index();
        if (lastIndex < erasureEndIndex && isLeadershipReported && appliedIndex + 1 >= lastIndex) {
            for (long count = Math.min(MAX_ERASURE_PADDING_COUNT, erasureEndIndex - lastIndex); count > 0; count--) {
                var _ = node.replicate(EMPTY_PAYLOAD);
            }
            runTasks();
        }
    }

    void advanceTime(long nowMillis) {
        scheduler.advanceTime(nowMillis);
        runTasks();
    }

    void advanceClock(long nowMillis) {
        scheduler.advanceClock(nowMillis);
    }

    void extendHeartbeatTimeout(long durationMillis, long nowMillis) {
        scheduler.extendHeartbeatTimeout(durationMillis, nowMillis);
    }

    /** Skips the heartbeat timeout if {@code member} is the leader, because its process has probably ended. */
    void suspectMember(String member) {
        if (member.equals(getLeader())) {
            scheduler.expireHeartbeatTimeout();
        }
    }

    /** Becomes a follower in {@code term} if it is higher. A candidacy is the only public way to cause that. */
    void adoptTerm(int term) {
        if (term > getTerm()) {
            deliverMessage(self, new Candidacy(term, false, LogPosition.START));
        }
    }

    void handleMessage(String sender, PeerMessage message) {
        switch (message) {
            case Acknowledgment acknowledgment -> {
                acknowledgments.addAcknowledgment(sender, acknowledgment);
                deliverAcknowledgments();
            }
            case Rejection rejection when rejection.term() == getTerm() -> handleRejection(sender, rejection);
            // MicroRaft would not answer, and the leader would offer the same snapshot indefinitely.
            case SnapshotTransfer transfer
            when transfer.term() == getTerm() && transfer.position().index() < committedIndex ->
                network.accept(new Acknowledgment(getTerm(), transfer.sequence(), committedIndex), sender);
            case SnapshotTransfer transfer -> handleTransfer(sender, transfer);
            case ChunkRequest request -> {
                if (request.term() == getTerm() && isLeader()) {
                    lastTransferIndex = appliedIndex;
                    currentChunkIndex = request.chunkIndex();
                    deliverMessage(sender, request);
                }
            }
            default -> deliverMessage(sender, message);
        }
    }

    private void handleTransfer(String leader, SnapshotTransfer transfer) {
        if (snapshotReceiver == null || snapshotReceiver.compareTransfer(transfer) > 0) {
            snapshotReceiver = new SnapshotReceiver(log, host, transfer);
        }
        boolean isCurrent = snapshotReceiver.compareTransfer(transfer) == 0;
        SnapshotContents contents = isCurrent ? snapshotReceiver.receiveChunk(transfer) : null;
        currentChunkIndex = isCurrent ? snapshotReceiver.getNextChunkIndex() : 0;
        node.handle(model.fromTransfer(new MemberEndpoint(leader), transfer, contents));
        runTasks();
    }

    /** Passes on the acknowledgments that {@link AcknowledgmentGate} releases. */
    void deliverAcknowledgments() {
        for (var received = acknowledgments.pollAcknowledgment();
                received != null;
                received = acknowledgments.pollAcknowledgment()) {
            isHandlingAcknowledgment = true;
            deliverMessage(received.sender(), received.acknowledgment());
            isHandlingAcknowledgment = false;
        }
    }

    private void handleRejection(String follower, Rejection rejection) {
        if (acknowledgments.hasAcknowledged(follower, rejection.previousIndex())) {
            // The follower has lost entries. MicroRaft forgets a follower's match index only in a new term.
            adoptTerm(getTerm() + 1);
            return;
        }
        currentRejection = new ReceivedRejection(follower, rejection);
        deliverMessage(follower, rejection);
        currentRejection = null;
    }

    private void deliverMessage(String sender, PeerMessage message) {
        node.handle(model.fromRecord(new MemberEndpoint(sender), message));
        runTasks();
    }

    private void runTasks() {
        for (Runnable task = scheduler.pollTask(); task != null; task = scheduler.pollTask()) {
            task.run();
            if (stateMachineFailure != null) {
                throw new IllegalStateException("cannot apply the Raft log", stateMachineFailure);
            }
            if (node.getStatus() == RaftNodeStatus.TERMINATED) {
                throw new UncheckedIOException(new IOException("cannot write the Raft log"));
            }
            // MicroRaft passes no change of the members to the state machine.
            committedIndex = Math.max(committedIndex, node.getCommittedMembers().getLogIndex());
            reportLostLeadership();
            if (getLeader() != null) {
                lastTermWithLeader = getTerm();
            }
            scheduler.setFailedElectionCount(getTerm() - lastTermWithLeader);
        }
        if (isLeader()) {
            applyNextEntries();
        }
    }

    void applyNextEntries() {
        applyEntries(maxAppliedBytes);
    }

    /** Applies committed entries up to the first with which the payloads reach {@code maxBytes}. */
    private void applyEntries(long maxBytes) {
        for (long byteCount = 0; hasUnappliedEntries() && byteCount < maxBytes; ) {
            RaftEntry entry = log.getEntry(++appliedIndex);
            byteCount += entry.payload().length;
            if (entry.payload().length > 0) {
                applyPayload(entry.payload());
            } else if (!isLeadershipReported && isLeader() && entry.term() == getTerm()) {
                isLeadershipReported = true;
                host.onLeadershipGained(getTerm());
            }
        }
    }

    private void applyPayload(byte[] payload) {
        long erasureCount = host.getErasureCount();
        boolean wasRecoverable = host.isStateRecoverable();
        host.applyPayload(payload);
        if (host.getErasureCount() > erasureCount) {
            erasureEndIndex = Math.ceilDiv(appliedIndex, snapshotInterval) * snapshotInterval;
        }
        if (!wasRecoverable && host.isStateRecoverable()) {
            log.discardRecoveryLog();
        }
    }

    private void reportLostLeadership() {
        if (isLeadershipReported && !isLeader()) {
            isLeadershipReported = false;
            host.onLeadershipLost();
        }
    }

    private int getTerm() {
        return log.getHardState().term();
    }

    private final class OutboundTransport implements Transport {
        @Override
        public void send(RaftEndpoint target, RaftMessage outbound) {
            String member = MemberEndpoint.getAddress(target);
            PeerMessage message = model.toRecord(outbound, log.getLastPosition().index(), currentChunkIndex);
            if (member.equals(self)
                    || member.equals(MicroRaftModel.PLACEHOLDER_ADDRESS)
                    || stateMachineFailure != null
                    || message == null) {
                return;
            }
            if (message instanceof Append append) {
                if (isHandlingAcknowledgment && append.sequence() == 0) {
                    // It carries only the new commit index, which the next entry or heartbeat carries too.
                    return;
                }
                if (currentRejection instanceof ReceivedRejection(String sender, Rejection rejection)
                        && sender.equals(member)
                        && append.previous().index()
                                > Math.max(
                                        rejection.lastIndex(), rejection.previousIndex() - MAX_LOCAL_REJECTION_COUNT)) {
                    // MicroRaft steps back by one entry per rejection, so the certain ones skip the round trip.
                    node.handle(model.fromRecord(
                            target,
                            new Rejection(
                                    append.term(),
                                    append.sequence(),
                                    append.previous().index(),
                                    rejection.lastIndex())));
                    return;
                }
            }
            network.accept(message, member);
        }

        @Override
        public boolean isReachable(RaftEndpoint endpoint) {
            return true;
        }
    }

    private final class HostStateMachine implements StateMachine {
        @Override
        public @Nullable Object runOperation(long index, Object operation) {
            committedIndex = index;
            if (log.getHardState().diskStatus() == DiskStatus.RECOVERY_SOURCE) {
                log.setHardState(log.getHardState().withDiskStatus(DiskStatus.INTACT));
            }
            return null;
        }

        @Override
        public void takeSnapshot(long index, Consumer<Object> chunkConsumer) {
            runGuarded(() -> {
                reportLostLeadership();
                committedIndex = Math.max(committedIndex, index);
                applyEntries(Long.MAX_VALUE);
                chunkConsumer.accept(new SnapshotContents(
                        log.startCompaction(index, host.captureState()), log.getMembership(index), null));
            });
        }

        @Override
        public void installSnapshot(long index, List<Object> chunks) {
            runGuarded(() -> {
                SnapshotContents contents = (SnapshotContents) chunks.getFirst();
                log.installSnapshot(index, contents.state().join(), contents.membership());
                committedIndex = index;
                appliedIndex = index;
                snapshotReceiver = null;
                requireNonNull(contents.restoreAction()).run();
            });
        }

        @Override
        public Object getNewTermOperation() {
            return EMPTY_PAYLOAD;
        }

        /** MicroRaft would log a failure and continue with a state that no longer matches the log. */
        private void runGuarded(Runnable action) {
            try {
                if (stateMachineFailure == null) {
                    action.run();
                }
            } catch (RuntimeException | Error failure) {
                stateMachineFailure = failure;
            }
        }
    }
}
