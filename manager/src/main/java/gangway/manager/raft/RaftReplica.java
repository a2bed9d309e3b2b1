package gangway.manager.raft;

import static java.util.Objects.requireNonNull;

import gangway.manager.raft.Membership.Role;
import gangway.manager.raft.MembershipChanges.Outcome;
import gangway.manager.raft.PeerMessage.Append;
import gangway.manager.raft.PeerMessage.Candidacy;
import gangway.manager.raft.PeerMessage.ElectionRequest;
import gangway.manager.raft.PeerMessage.PriorityReport;
import gangway.manager.raft.PeerMessage.Probe;
import gangway.manager.raft.PeerMessage.ProbeReply;
import gangway.manager.raft.PeerMessage.StopNotice;
import gangway.manager.raft.PeerMessage.Vote;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * One member of the Raft group. After every start it is passive until {@link Rejoin} yields a required position. It
 * then follows a leader, but votes only for a log that reaches that position, and campaigns only when its own does.
 *
 * <p>If a method throws, the replica must be discarded. The cause is an {@link IOException} if the storage failed.
 */
public final class RaftReplica {
    /** A leader with a lower {@link #setPriority priority} can serve no request. */
    public static final long MIN_SERVING_PRIORITY = 1L << Integer.SIZE;

    /** What a member is doing. */
    public enum Status {
        /** The group does not list it. It joins once the leader has added it. */
        NOT_MEMBER,
        /** Too few other members have replied since it started. */
        AWAITING_MEMBERS,
        /** A majority of the disks are empty or damaged. Only forced recovery helps. */
        QUORUM_LOST,
        CATCHING_UP,
        AWAITING_LEADER,
        FOLLOWING,
        LEADING
    }

    private final ReplicaConfig config;
    private final RaftLog log;
    private final RaftHost host;
    private final ClusterIdentity identity;
    private final LeadershipTransfer transfer;
    private final PeerDirectory peers;
    private final Random random;
    private final PacketSender packets;
    private final Prober prober;
    private final VoteCollector votes;
    private final WriteMonitor writes = new WriteMonitor();

    /** Counts up from the incarnation's random number, so that no reply to an earlier incarnation matches. */
    private long nextNonce;

    /** Null once this member's log has reached the required position. */
    private @Nullable Rejoin rejoin;

    /** The position that a candidate's log must reach for this member's vote. While null, the member is passive. */
    private @Nullable LogPosition requiredPosition;

    /** Null until the member first stops being passive. */
    private @Nullable MicroRaftDriver driver;

    /** The stored snapshot until the driver takes it. It is decoded before the first packet, which would otherwise wait. */
    private @Nullable SnapshotContents storedSnapshot;

    private boolean isRejoinDurable;

    /** Exists with {@link #driver}. */
    private @Nullable MembershipChanges changes;

    /** After its {@link StopNotice}, this member must promise nothing more. */
    private boolean isStopped;

    public RaftReplica(
            ReplicaConfig config,
            StoredState state,
            RaftStorage storage,
            Executor snapshotExecutor,
            RaftHost host,
            Random random,
            long nowMillis) {
        this.config = config;
        this.host = host;
        this.random = random;
        log = new RaftLog(config, state, storage, host, snapshotExecutor);
        identity = new ClusterIdentity(log, host);
        transfer = new LeadershipTransfer();
        long incarnation = random.nextLong();
        nextNonce = incarnation;
        peers = new PeerDirectory(incarnation);
        rejoin = new Rejoin(config, log.getMembership(), log.getLastPosition(), this::createNonce);
        packets = new PacketSender(config.self(), incarnation, log, identity, peers, host);
        prober = new Prober(log, peers, packets, nowMillis);
        votes = new VoteCollector(log, packets, this::createNonce);
        storedSnapshot = state.snapshot().position().index() == 0
                ? null
                : SnapshotContents.decodeState(
                        state.snapshot().state(),
                        log.getMembership(state.snapshot().position().index()),
                        host);
    }

    public Status getStatus() {
        if (rejoin != null) {
            if (requiredPosition != null) {
                return Status.CATCHING_UP;
            }
            if (!rejoin.isMember()) {
                return Status.NOT_MEMBER;
            }
            return rejoin.hasAllReplies() ? Status.QUORUM_LOST : Status.AWAITING_MEMBERS;
        }
        if (!isRejoinDurable || hasUnappliedEntries()) {
            return Status.CATCHING_UP;
        }
        if (driver == null || driver.getLeader() == null) {
            return Status.AWAITING_LEADER;
        }
        return driver.isLeader() ? Status.LEADING : Status.FOLLOWING;
    }

    public ReplicationProgress getReplicationProgress() {
        return driver == null ? new ReplicationProgress(0, Map.of()) : driver.getReplicationProgress();
    }

    /** Returns the latest members that are known to be committed or, while this member is passive, those that it asks. */
    public Membership getMembership() {
        return driver == null ? requireNonNull(rejoin).getMembership() : driver.getCommittedMembership();
    }

    public int getGeneration() {
        return log.getHardState().generation();
    }

    /** See {@link MembershipChanges#requestAddition}. */
    public Outcome requestAddition(String address, long nowMillis) {
        return findChanges()
                .map(leader -> leader.requestAddition(address, nowMillis))
                .orElse(Outcome.NOT_LEADER);
    }

    /** See {@link MembershipChanges#requestRemoval}. */
    public Outcome requestRemoval(String address, long nowMillis) {
        return findChanges()
                .map(leader -> leader.requestRemoval(address, nowMillis))
                .orElse(Outcome.NOT_LEADER);
    }

    /** Returns whether this member leads and is handing over. */
    public boolean handOver(long nowMillis) {
        return findChanges().map(leader -> leader.handOver(nowMillis)).orElse(false);
    }

    /** Returns nothing unless this member leads. */
    private Optional<MembershipChanges> findChanges() {
        return getStatus() == Status.LEADING ? Optional.ofNullable(changes) : Optional.empty();
    }

    private void proposePendingChange() {
        if (changes != null) {
            changes.proposePendingChange(canAppend());
        }
    }

    /**
     * Makes this member passive for good. In a group of three, it first tells one other voter where its log ends. Every later start
     * needs that voter's reply, so the voter knows whether the next one is the first, which can then do without the third.
     *
     * @return completes with the voters that may have got a last packet, once the host has that packet
     */
    public CompletableFuture<List<String>> stop(long nowMillis) {
        Membership membership = log.getMembership();
        List<String> witnesses = peers.listResponsive(nowMillis).stream()
                .filter(membership::isVoter)
                .toList();
        if (!isStopped
                && rejoin == null
                && membership.equals(getMembership())
                && membership.listVoters().size() == 3
                && membership.isVoter(config.self())
                && !witnesses.isEmpty()) {
            String witness = witnesses.getFirst();
            packets.sendMessage(
                    new StopNotice(getTerm(), log.getLastPosition(), membership, peers.getOwnEpoch(witness)), witness);
        }
        isStopped = true;
        CompletableFuture<List<String>> sent = new CompletableFuture<>();
        log.runWhenDurable(() -> sent.complete(witnesses));
        return sent;
    }

    public boolean hasUnappliedEntries() {
        return driver != null && driver.hasUnappliedEntries();
    }

    /** Returns whether this member leads, has no uncommitted entry, and need not wait for a compaction to free its log. */
    public boolean isReadyToPropose() {
        return changes != null
                && !changes.hasPendingChange()
                && canAppend()
                && log.getGrowthDuringCompaction() < config.maxLogGrowthBytes();
    }

    private boolean canAppend() {
        return driver != null
                && !isStopped
                && !writes.isStalled()
                && transfer.getSuccessor() == null
                && driver.isReadyToPropose();
    }

    /** Sets how well this member could lead, initially 0. A leader hands over to a follower whose value stays higher. */
    public void setPriority(long priority) {
        transfer.setPriority(priority);
    }

    /** Appends a non-empty payload to the log. Requires {@link #isReadyToPropose}. */
    public void proposePayload(byte[] payload) {
        requireNonNull(driver).proposePayload(payload);
    }

    /** Returns the next write, if any is due. The host performs it, and then calls {@link #onWriteFinished}. */
    public @Nullable DiskWrite pollWrite(long nowMillis) {
        flushLog();
        DiskWrite write = log.startWrite();
        if (write != null) {
            writes.onWriteStarted(nowMillis);
        }
        return write;
    }

    public void onWriteFinished() {
        writes.onWriteFinished();
        log.finishWrite();
        if (driver != null && !isStopped) {
            driver.deliverAcknowledgments();
            proposePendingChange();
        }
    }

    /** Applies a bounded portion of the committed entries. A follower does so only here and at a tick, after its reply. */
    public void applyNextEntries() {
        if (driver != null) {
            driver.applyNextEntries();
        }
    }

    /** Advances the timers. Call it at least every 50 ms. */
    public void onTick(long nowMillis) {
        writes.onTick(nowMillis);
        applyNextEntries();
        if (isStopped || writes.isSlow(nowMillis)) {
            return;
        }
        if (prober.tryStartInterval(nowMillis)) {
            if (rejoin != null) {
                prober.sendRejoinProbes(rejoin, this::adoptTerm, nowMillis);
                advanceRejoin(nowMillis);
            } else if (isAlone()) {
                prober.sendLoneProbes(nowMillis);
            }
        }
        if (driver != null) {
            // MicroRaft would elect a lone voter that is still replaying the start of the log.
            if (rejoin == null || !log.getMembership().isOnlyVoter(config.self())) {
                driver.advanceTime(nowMillis);
            } else {
                driver.advanceClock(nowMillis);
            }
            log.finishCompaction();
            driver.compactLog(config.compactionBytes());
            advanceTransfer(driver, nowMillis);
            proposePendingChange();
        }
    }

    private void advanceTransfer(MicroRaftDriver currentDriver, long nowMillis) {
        transfer.onTick(getTerm(), nowMillis);
        String successor = transfer.getSuccessor();
        Status status = getStatus();
        if (status == Status.LEADING && successor != null && currentDriver.getLag(successor) == 0) {
            packets.sendMessage(new ElectionRequest(getTerm(), log.getLastPosition()), successor);
        } else if (status == Status.FOLLOWING && !log.getMembership().isVoter(config.self())) {
            packets.sendMessage(new PeerMessage.CatchUpReport(getTerm()), requireNonNull(currentDriver.getLeader()));
        } else if (status == Status.FOLLOWING && transfer.tryStartReport(nowMillis)) {
            packets.sendMessage(transfer.createReport(getTerm(), nowMillis), requireNonNull(currentDriver.getLeader()));
        }
    }

    /** Permits the transfers of leadership that {@link #extendHeartbeatTimeout} has postponed. */
    public void resumeTransfers() {
        transfer.endPostponement();
    }

    /** For the next {@code durationMillis}, tolerates that much more silence of other members, unless a connection is lost. */
    public void extendHeartbeatTimeout(long durationMillis, long nowMillis) {
        // Renewals and heartbeats can wait behind a large commit, which lowers only the leader's priority.
        transfer.postponeUntil(nowMillis + durationMillis);
        if (driver != null) {
            driver.extendHeartbeatTimeout(durationMillis, nowMillis);
        }
    }

    /**
     * Returns whether a worker or coordinator that knows {@code group}, or no group if that is null, may be served. An only member
     * cannot tell from its disk that the group has grown, so it becomes active only for such a node, and serves none that knows better.
     */
    public boolean admitNode(@Nullable KnownGroup group) {
        if (group == null || !isAlone() || !group.hasOutgrown(log.getMembership(), getGeneration())) {
            if (rejoin != null) {
                rejoin.recordNodeContact();
            }
            return true;
        }
        // A stray node of another cluster must not stop this one.
        if (identity.getClusterId() == 0 || identity.getClusterId() == group.clusterId()) {
            if (rejoin == null) {
                throw new OutdatedLeaderException(group);
            }
            rejoin.recordLaterGroup(group);
        }
        return false;
    }

    public void onConnectionLost(String member) {
        if (driver != null) {
            driver.suspectMember(member);
        }
    }

    public void onPacket(String sender, RaftPacket packet, long nowMillis) {
        if (isStopped || sender.equals(config.self())) {
            return;
        }

        boolean isSameCluster = !identity.isForeign(sender, packet.clusterId());
        if (driver == null) {
            identity.discardUnrelatedLog(packet.clusterId());
        }
        if (isSameCluster && packet.generation() > getGeneration() && isKnownAddress(sender)) {
            if (log.getLastPosition().index() > 0 || driver != null) {
                host.onGroupReplaced();
                return;
            }
            log.setHardState(log.getHardState().withGeneration(packet.generation()));
        }
        if (isSameCluster && packet.generation() == log.getHardState().generation()) {
            peers.recordPacket(sender, packet, nowMillis);
            if (isAlone()
                    && packet.message() instanceof ProbeReply reply
                    && packet.clusterId() != 0
                    && log.getLastPosition().index() > 0
                    && log.getMembership().isOutgrownBy(config.self(), reply.membership())) {
                throw new OutgrownLogException(reply.membership());
            }
            if (!isAlone() || packet.message() instanceof Probe || packet.message() instanceof ProbeReply) {
                handleMessage(sender, packet.incarnation(), packet.message(), nowMillis);
            }
            advanceRejoin(nowMillis);
            proposePendingChange();
        }
        if (packet.message() instanceof Probe probe) {
            prober.answerProbe(sender, packet.generation(), probe);
        }
    }

    /** Returns whether the log lists no other member, unless this one is copying the early part of a leader's log. */
    private boolean isAlone() {
        return (driver == null || rejoin == null) && log.getMembership().isOnlyMember(config.self());
    }

    private boolean isKnownAddress(String address) {
        return config.seeds().contains(address) || log.getMembership().getRole(address) != Role.NONE;
    }

    private void handleMessage(String sender, long senderIncarnation, PeerMessage message, long nowMillis) {
        switch (message) {
            case Probe probe -> {
                adoptTerm(probe.term());
                if (probe.hasMajority() && probe.term() == getTerm()) {
                    votes.recordConfirmationStart(nowMillis);
                }
            }
            case ProbeReply reply -> {
                adoptTerm(reply.term());
                if (rejoin == null) {
                    votes.addReply(sender, senderIncarnation, reply);
                    deliverConfirmedVotes();
                } else {
                    prober.addRejoinReply(rejoin, sender, senderIncarnation, reply, nowMillis);
                }
            }
            case Vote vote
            when vote.isGranted() && !vote.isPreVote() -> {
                if (vote.term() == getTerm()
                        && isAwaitingLeader()
                        && log.getMembership().isVoter(sender)) {
                    votes.addVote(sender, senderIncarnation, nowMillis);
                    deliverConfirmedVotes();
                }
            }
            case PriorityReport report -> {
                if (report.term() == getTerm()
                        && getStatus() == Status.LEADING
                        && log.getMembership().isVoter(sender)) {
                    transfer.addReport(sender, report, nowMillis);
                }
            }
            case PeerMessage.CatchUpReport report ->
                findChanges().ifPresent(leader -> leader.onCatchUpReport(sender, report));
            case StopNotice notice -> {
                if (rejoin == null) {
                    adoptTerm(notice.term());
                    peers.addStopNotice(sender, notice);
                }
            }
            case PeerMessage.Removal removal -> {
                if (removal.membership().index() > log.getMembership().index() && driver != null) {
                    host.onRemoved();
                }
            }
            case Candidacy _
            when findChanges().filter(leader -> leader.isRemoved(sender)).isPresent() ->
                requireNonNull(changes).sendRemoval(sender);
            case Vote vote when vote.isPreVote() && votes.isConfirming(nowMillis) -> {}
            default -> {
                if (driver != null && requiredPosition != null && isAdmissible(message, requiredPosition)) {
                    if (message instanceof Candidacy candidacy && candidacy.isPreVote()) {
                        // MicroRaft learns no term from a refused pre-vote, so the best log could stay in a low term.
                        adoptTerm(candidacy.term() - 1);
                    }
                    driver.handleMessage(sender, message);
                }
            }
        }
    }

    private void deliverConfirmedVotes() {
        if (isAwaitingLeader()) {
            votes.deliverConfirmedVotes(requireNonNull(driver));
        }
    }

    private boolean isAwaitingLeader() {
        return canCampaign() && driver != null && driver.getLeader() == null;
    }

    /** MicroRaft would count the own vote of a member that is no voter. */
    private boolean canCampaign() {
        return rejoin == null && log.getMembership().isVoter(config.self());
    }

    /** MicroRaft would count the pre-votes of an earlier term, and depose a leader for them. */
    private boolean isAdmissible(PeerMessage message, LogPosition minimumPosition) {
        return switch (message) {
            case Candidacy candidacy -> candidacy.lastPosition().isAtLeast(minimumPosition);
            case Vote vote -> canCampaign() && (!vote.isPreVote() || vote.term() == getTerm() + 1);
            case ElectionRequest _ -> canCampaign();
            case Append _ -> !writes.isStalled();
            default -> true;
        };
    }

    private long createNonce() {
        return nextNonce++;
    }

    private void advanceRejoin(long nowMillis) {
        if (rejoin == null) {
            return;
        }
        LogPosition position = rejoin.findRequiredPosition(log.getHardState().diskStatus(), log.getLastPosition());
        // The position of an earlier round stays valid while a new round lacks replies.
        if (position != null || (rejoin.isMember() && rejoin.hasAllReplies())) {
            requiredPosition = position;
        }
        if (requiredPosition == null) {
            return;
        }
        Membership membership = rejoin.getMembership();
        if (log.getLastPosition().isAtLeast(requiredPosition)) {
            rejoin = null;
            requiredPosition = LogPosition.START;
            if (log.getHardState().diskStatus().isIncomplete()) {
                log.setHardState(log.getHardState().withDiskStatus(DiskStatus.INTACT));
            }
            log.runWhenDurable(() -> isRejoinDurable = true);
        }
        if (driver == null) {
            log.setFounders(membership.listFounders());
            host.setMemberId(membership.findId(config.self()));
            driver = new MicroRaftDriver(
                    config,
                    log,
                    storedSnapshot,
                    /* isCatchingUp= */ rejoin != null,
                    host,
                    packets::sendMessage,
                    random,
                    nowMillis);
            changes = new MembershipChanges(config.self(), log, driver, peers, transfer, packets::sendMessage);
            storedSnapshot = null;
        }
    }

    private void adoptTerm(int term) {
        if (driver != null) {
            driver.adoptTerm(term);
        } else if (term > getTerm()) {
            log.setHardState(log.getHardState().withVote(term, HardState.NO_MEMBER));
        }
    }

    private void flushLog() {
        try {
            log.flush();
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private int getTerm() {
        return log.getHardState().term();
    }
}
