package gangway.manager.raft;

import static com.google.common.base.Preconditions.checkState;
import static gangway.manager.raft.HardState.NO_MEMBER;
import static java.util.Objects.requireNonNull;

import gangway.manager.raft.RaftMessage.Append;
import gangway.manager.raft.RaftMessage.AppendReply;
import gangway.manager.raft.RaftMessage.Probe;
import gangway.manager.raft.RaftMessage.ProbeReply;
import gangway.manager.raft.RaftMessage.SnapshotChunk;
import gangway.manager.raft.RaftMessage.VoteReply;
import gangway.manager.raft.RaftMessage.VoteRequest;
import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One member of the Raft group. It changes its state in memory at once, and sends a vote, an acknowledgment or a report
 * of its log only when that state is durable. A leader writes to its own disk and to the followers in parallel.
 */
public final class RaftReplica {
    private static final long QUORUM_TIMEOUT_MILLIS = 1500;

    /** Fencing forces an election, so a restarted member first waits this long for all members to reply. */
    private static final long FENCING_DELAY_MILLIS = 1000;

    /** What a member is doing. */
    public enum Status {
        /** Too few other members have replied since it started. */
        AWAITING_MEMBERS,
        /** A majority of the disks are empty or damaged. Only forced recovery helps. */
        QUORUM_LOST,
        CATCHING_UP,
        AWAITING_LEADER,
        FOLLOWING,
        LEADING
    }

    private record Campaign(long nonce, boolean isPreVote, BitSet voters) {}

    private final RaftConfig config;
    private final RaftLog log;
    private final RaftStorage storage;
    private final RaftHost host;
    private final RandomGenerator random;
    private final ElectionTimer electionTimer;
    private final long startMillis;

    /** Null once this member's log has reached the required position. */
    private @Nullable Rejoin rejoin;

    /** The position that a candidate's log must reach for this member's vote. While null, the member is passive. */
    private @Nullable LogPosition requiredPosition;

    private @Nullable Campaign campaign;
    private @Nullable Replicator replicator;
    private @Nullable SnapshotReceiver snapshotReceiver;
    private boolean isLeadershipReported;
    private long commitIndex;
    private long nextProbeMillis;
    private long nowMillis;

    /** Creates a member and restores {@code host} from the stored snapshot. */
    public RaftReplica(
            RaftConfig config,
            StoredState state,
            RaftStorage storage,
            RaftHost host,
            RandomGenerator random,
            long nowMillis) {
        this.config = config;
        this.storage = storage;
        this.host = host;
        this.random = random;
        log = new RaftLog(state, storage);
        electionTimer = new ElectionTimer(random);
        rejoin = new Rejoin(config.memberCount(), random.nextLong());
        startMillis = nowMillis;
        nextProbeMillis = nowMillis;
        commitIndex = state.snapshot().position().index();
        if (commitIndex > 0) {
            host.restoreState(state.snapshot().state());
        }
    }

    public Status getStatus() {
        if (rejoin != null) {
            if (requiredPosition != null) {
                return Status.CATCHING_UP;
            }
            return rejoin.hasAllReplies() ? Status.QUORUM_LOST : Status.AWAITING_MEMBERS;
        }
        if (isLeadershipReported) {
            return Status.LEADING;
        }
        return electionTimer.hasLiveLeader(nowMillis) ? Status.FOLLOWING : Status.AWAITING_LEADER;
    }

    /** Returns whether this member leads and has no uncommitted entry. */
    public boolean isReadyToPropose() {
        return isLeadershipReported && commitIndex == log.getLastIndex();
    }

    /** Appends a non-empty payload to the leader's log. */
    public void proposePayload(byte[] payload, long nowMillis) {
        this.nowMillis = nowMillis;
        appendAsLeader(payload);
    }

    public LogPosition getAppliedPosition() {
        return log.getPosition(commitIndex);
    }

    /** Stores a snapshot taken at an earlier {@link #getAppliedPosition}, unless a newer one has been installed. */
    public void compactLog(Snapshot snapshot) {
        if (snapshot.position().index() > log.getSnapshot().position().index()) {
            log.compactLog(snapshot);
        }
    }

    /** Advances the timers. Call it at least every 50 ms. */
    public void onTick(long nowMillis) {
        this.nowMillis = nowMillis;
        if (rejoin != null && nowMillis >= nextProbeMillis) {
            sendProbes(rejoin);
        }
        if (replicator == null) {
            if (rejoin == null && electionTimer.isExpired(nowMillis)) {
                startCampaign(true);
            }
        } else if (replicator.hasQuorumRepliedSince(nowMillis - QUORUM_TIMEOUT_MILLIS)) {
            replicator.sendPending(commitIndex, nowMillis);
        } else {
            becomeFollower();
        }
    }

    public void onConnectionLost(int member, long nowMillis) {
        electionTimer.recordMemberFailure(member, nowMillis);
    }

    public void onMessage(int sender, RaftMessage message, long nowMillis) {
        this.nowMillis = nowMillis;
        long generationDifference = HardState.getGeneration(message.term()) - HardState.getGeneration(getTerm());
        if (generationDifference > 0 && log.getLastIndex() > 0) {
            host.onGroupReplaced();
            return;
        }
        if (generationDifference < 0 && !(message instanceof Probe)) {
            return;
        }
        if (message.term() > getTerm()) {
            log.setVote(message.term(), NO_MEMBER);
            becomeFollower();
        }
        switch (message) {
            case Probe probe -> handleProbe(sender, probe);
            case ProbeReply reply -> handleProbeReply(sender, reply);
            case VoteRequest request -> handleVoteRequest(sender, request);
            case VoteReply reply -> handleVoteReply(sender, reply);
            case Append append -> handleAppend(sender, append);
            case SnapshotChunk chunk -> handleSnapshotChunk(sender, chunk);
            case AppendReply reply -> handleAppendReply(sender, reply);
        }
    }

    // Rejoining

    private void sendProbes(Rejoin currentRejoin) {
        if (nowMillis - startMillis >= FENCING_DELAY_MILLIS && currentRejoin.canFence()) {
            log.setVote(currentRejoin.startFencing(getTerm()), NO_MEMBER);
        }
        nextProbeMillis = nowMillis + RaftConfig.HEARTBEAT_INTERVAL_MILLIS;
        Probe probe = new Probe(getTerm(), currentRejoin.getNonce());
        config.streamOthers().forEach(member -> host.sendMessage(member, probe));
        advanceRejoin();
    }

    private void handleProbe(int sender, Probe probe) {
        electionTimer.recordMemberFailure(sender, nowMillis);
        sendWhenDurable(
                sender,
                new ProbeReply(
                        getTerm(),
                        probe.nonce(),
                        log.getLastPosition(),
                        log.getHardState().diskStatus()));
    }

    private void handleProbeReply(int sender, ProbeReply reply) {
        if (rejoin != null && reply.nonce() == rejoin.getNonce()) {
            rejoin.addReply(sender, reply);
            advanceRejoin();
        }
    }

    private void advanceRejoin() {
        if (rejoin == null) {
            return;
        }
        boolean wasPassive = requiredPosition == null;
        DiskStatus diskStatus = log.getHardState().diskStatus();
        requiredPosition = rejoin.findRequiredPosition(diskStatus, log.getLastPosition());
        if (requiredPosition == null) {
            return;
        }
        if (wasPassive) {
            // This member may have voted in the current term, so it gives no other member its vote.
            log.setVote(getTerm(), config.self());
            electionTimer.scheduleAfter(nowMillis);
        }
        if (log.getLastPosition().isAtLeast(requiredPosition)) {
            rejoin = null;
            requiredPosition = LogPosition.START;
            if (diskStatus.isIncomplete()) {
                log.markIntact();
            }
        }
    }

    // Elections

    private void startCampaign(boolean isPreVote) {
        if (!isPreVote) {
            log.setVote(getTerm() + 1, config.self());
            electionTimer.increaseBackoff();
        }
        electionTimer.scheduleRetry(nowMillis);
        // A repeated pre-vote keeps its nonce, so that replies slower than the retry delay still count.
        long nonce = isPreVote && campaign != null && campaign.isPreVote() ? campaign.nonce() : random.nextLong();
        campaign = new Campaign(nonce, isPreVote, new BitSet());
        VoteRequest request = new VoteRequest(getTerm(), nonce, isPreVote, log.getLastPosition());
        config.streamOthers().forEach(member -> sendWhenDurable(member, request));
        countVote(campaign, config.self());
    }

    private void handleVoteRequest(int candidate, VoteRequest request) {
        int votedFor = log.getHardState().votedFor();
        boolean isAvailable = request.isPreVote()
                ? replicator == null && !electionTimer.hasLiveLeader(nowMillis)
                : votedFor == NO_MEMBER || votedFor == candidate;
        boolean isGranted = isAvailable
                && request.term() == getTerm()
                && requiredPosition != null
                && request.lastPosition().isAtLeast(requiredPosition)
                && request.lastPosition().isAtLeast(log.getLastPosition());
        if (isGranted) {
            electionTimer.scheduleRetry(nowMillis);
            if (!request.isPreVote()) {
                log.setVote(getTerm(), candidate);
            }
        }
        sendWhenDurable(candidate, new VoteReply(getTerm(), request.nonce(), isGranted));
    }

    private void handleVoteReply(int voter, VoteReply reply) {
        if (campaign != null && reply.nonce() == campaign.nonce() && reply.isGranted()) {
            countVote(campaign, voter);
        }
    }

    private void countVote(Campaign currentCampaign, int voter) {
        currentCampaign.voters().set(voter);
        if (currentCampaign.voters().cardinality() < config.getQuorumSize()) {
            return;
        }
        if (currentCampaign.isPreVote()) {
            startCampaign(false);
        } else {
            campaign = null;
            electionTimer.resetBackoff();
            replicator = new Replicator(config, log, host, nowMillis);
            appendAsLeader(new byte[0]);
        }
    }

    private void becomeFollower() {
        campaign = null;
        if (replicator != null) {
            replicator = null;
            electionTimer.scheduleRetry(nowMillis);
        }
        if (isLeadershipReported) {
            isLeadershipReported = false;
            host.onLeadershipLost();
        }
    }

    // Leading

    private void appendAsLeader(byte[] payload) {
        Replicator termReplicator = requireNonNull(replicator, "this member is not the leader");
        log.replaceEntriesAfter(log.getLastIndex(), List.of(new RaftEntry(getTerm(), payload)));
        long index = log.getLastIndex();
        termReplicator.sendPending(commitIndex, nowMillis);
        storage.runWhenDurable(() -> {
            termReplicator.setOwnDurableIndex(index);
            commitReplicatedEntries();
        });
    }

    private void handleAppendReply(int follower, AppendReply reply) {
        Replicator termReplicator = replicator;
        if (termReplicator != null && reply.term() == getTerm()) {
            termReplicator.handleReply(follower, reply, nowMillis);
            commitReplicatedEntries();
            termReplicator.sendPending(commitIndex, nowMillis);
        }
    }

    private void commitReplicatedEntries() {
        long quorumIndex = replicator == null ? 0 : replicator.findQuorumIndex();
        if (quorumIndex > commitIndex && log.getEntry(quorumIndex).term() == getTerm()) {
            applyEntriesUpTo(quorumIndex);
            if (!isLeadershipReported) {
                isLeadershipReported = true;
                host.onLeadershipGained(getTerm());
            }
        }
    }

    // Following

    /** Returns whether this member follows the sender of a leader's message. */
    private boolean acceptLeader(int leader, RaftMessage message) {
        if (message.term() < getTerm()) {
            // Only the term matters here: it makes the old leader step down.
            sendWhenDurable(leader, new VoteReply(getTerm(), 0, false));
            return false;
        }
        campaign = null;
        electionTimer.recordLeaderContact(leader, nowMillis);
        return requiredPosition != null;
    }

    private void handleAppend(int leader, Append append) {
        if (!acceptLeader(leader, append)) {
            return;
        }
        long previousIndex = append.previous().index();
        if (previousIndex < commitIndex) {
            acknowledgeMatch(leader, append.sequence(), commitIndex);
        } else if (log.containsPosition(append.previous())) {
            mergeEntries(previousIndex, append.entries());
            long matchIndex = previousIndex + append.entries().size();
            acknowledgeMatch(leader, append.sequence(), matchIndex);
            applyEntriesUpTo(Math.min(append.commitIndex(), matchIndex));
        } else {
            long retryIndex = previousIndex > log.getLastIndex() ? log.getLastIndex() : commitIndex;
            sendWhenDurable(leader, new AppendReply(getTerm(), append.sequence(), false, retryIndex, 0));
        }
    }

    /** Truncates the log only at a conflict, because a delayed message may end before entries that are committed. */
    private void mergeEntries(long previousIndex, List<RaftEntry> entries) {
        for (int offset = 0; offset < entries.size(); offset++) {
            if (!log.containsPosition(new LogPosition(entries.get(offset).term(), previousIndex + offset + 1))) {
                log.replaceEntriesAfter(previousIndex + offset, entries.subList(offset, entries.size()));
                return;
            }
        }
    }

    private void handleSnapshotChunk(int leader, SnapshotChunk chunk) {
        if (!acceptLeader(leader, chunk)) {
            return;
        }
        LogPosition position = chunk.position();
        if (position.index() > commitIndex && !log.containsPosition(position)) {
            if (snapshotReceiver == null || !snapshotReceiver.isSameSnapshot(chunk)) {
                snapshotReceiver = new SnapshotReceiver(chunk);
            }
            int receivedBytes = snapshotReceiver.addChunk(chunk);
            if (receivedBytes < chunk.totalBytes()) {
                sendWhenDurable(
                        leader, new AppendReply(getTerm(), chunk.sequence(), false, commitIndex, receivedBytes));
                return;
            }
            log.installSnapshot(snapshotReceiver.toSnapshot());
            commitIndex = position.index();
            host.restoreState(log.getSnapshot().state());
        }
        acknowledgeMatch(leader, chunk.sequence(), position.index());
    }

    private void acknowledgeMatch(int leader, long sequence, long matchIndex) {
        snapshotReceiver = null;
        advanceRejoin();
        sendWhenDurable(leader, new AppendReply(getTerm(), sequence, true, matchIndex, 0));
    }

    private void applyEntriesUpTo(long index) {
        checkState(index <= log.getLastIndex(), "commit index %s is past the end of the log", index);
        while (commitIndex < index) {
            commitIndex++;
            byte[] payload = log.getEntry(commitIndex).payload();
            if (payload.length > 0) {
                host.applyPayload(payload);
            } else if (log.getHardState().diskStatus() == DiskStatus.RECOVERY_SOURCE) {
                log.markIntact();
            }
        }
    }

    private void sendWhenDurable(int member, RaftMessage message) {
        storage.runWhenDurable(() -> host.sendMessage(member, message));
    }

    private long getTerm() {
        return log.getCurrentTerm();
    }
}
