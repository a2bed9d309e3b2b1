package gangway.manager.raft;

import gangway.columnar.ClusterVersion;
import gangway.manager.raft.PeerMessage.Acknowledgment;
import gangway.manager.raft.PeerMessage.Append;
import gangway.manager.raft.PeerMessage.Candidacy;
import gangway.manager.raft.PeerMessage.ChunkRequest;
import gangway.manager.raft.PeerMessage.ElectionRequest;
import gangway.manager.raft.PeerMessage.PriorityReport;
import gangway.manager.raft.PeerMessage.Probe;
import gangway.manager.raft.PeerMessage.ProbeReply;
import gangway.manager.raft.PeerMessage.Rejection;
import gangway.manager.raft.PeerMessage.SnapshotTransfer;
import gangway.manager.raft.PeerMessage.Vote;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.InstallSnapshotResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Converts between MicroRaft's objects and the records that are sent and stored. */
final class MicroRaftModel {
    static final String GROUP_ID = "managers";
    private static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** MicroRaft requires a voter. No packet must be sent to this one. */
    static final String PLACEHOLDER_ADDRESS = "";

    private static final Membership NO_MEMBERS = Membership.fromFounders(List.of(PLACEHOLDER_ADDRESS));

    private final ReplicaConfig config;
    private final RaftLog log;

    MicroRaftModel(ReplicaConfig config, RaftLog log) {
        this.config = config;
        this.log = log;
    }

    /** With {@code isCatchingUp}, MicroRaft does not elect this member at once, even if its old log lists no other voter. */
    RestoredRaftState toRestoredState(@Nullable SnapshotContents snapshot, boolean isCatchingUp) {
        StoredState state = log.getState();
        Membership membership = log.getMembership(state.snapshot().position().index());
        RaftGroupMembersView members = toView(membership);
        Membership initialMembership = isCatchingUp && membership.isOnlyVoter(config.self())
                ? NO_MEMBERS
                : new Membership(0, membership.founderCount(), membership.members());
        LogPosition base = state.snapshot().position();
        List<SnapshotChunk> chunks = snapshot == null ? List.of() : List.of(createChunk(base, snapshot));
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new MemberEndpoint(config.self()))
                        .setVoting(true)
                        .build(),
                toView(initialMembership),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(state.hardState().term())
                        // This member may have voted in the current term, so it gives no other member its vote.
                        .setVotedFor(new MemberEndpoint(config.self()))
                        .build(),
                FACTORY.createSnapshotEntryBuilder()
                        .setTerm(base.term())
                        .setIndex(base.index())
                        .setSnapshotChunks(chunks)
                        .setGroupMembersView(members)
                        .build(),
                toLogEntries(base.index(), state.entries()));
    }

    /**
     * Converts an outgoing message of a member whose log ends at {@code lastIndex}. A message of a snapshot transfer
     * requests or carries chunk {@code chunkIndex}; the result is null if there is no such chunk yet.
     */
    @Nullable
    PeerMessage toRecord(RaftMessage message, long lastIndex, int chunkIndex) {
        int term = message.getTerm();
        return switch (message) {
            case AppendEntriesRequest request ->
                new Append(
                        term,
                        request.getFlowControlSequenceNumber(),
                        new LogPosition(request.getPreviousLogTerm(), request.getPreviousLogIndex()),
                        toEntries(request.getLogEntries(), config.maxMessageBytes()),
                        request.getCommitIndex());
            case AppendEntriesSuccessResponse response ->
                new Acknowledgment(term, response.getFlowControlSequenceNumber(), response.getLastLogIndex());
            case AppendEntriesFailureResponse response ->
                new Rejection(
                        term, response.getFlowControlSequenceNumber(), response.getExpectedNextIndex() - 1, lastIndex);
            case PreVoteRequest request ->
                new Candidacy(term, true, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case VoteRequest request ->
                new Candidacy(term, false, new LogPosition(request.getLastLogTerm(), request.getLastLogIndex()));
            case PreVoteResponse response -> new Vote(term, true, response.isGranted());
            case VoteResponse response -> new Vote(term, false, response.isGranted());
            case InstallSnapshotRequest request -> toTransfer(request, chunkIndex);
            case InstallSnapshotResponse response ->
                new ChunkRequest(
                        term, response.getFlowControlSequenceNumber(), response.getSnapshotIndex(), chunkIndex);
            default -> throw new IllegalArgumentException("unexpected MicroRaft message " + message);
        };
    }

    RaftMessage fromRecord(RaftEndpoint sender, PeerMessage message) {
        return switch (message) {
            case Append append ->
                FACTORY.createAppendEntriesRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(append.term())
                        .setFlowControlSequenceNumber(append.sequence())
                        .setPreviousLogTerm(append.previous().term())
                        .setPreviousLogIndex(append.previous().index())
                        .setLogEntries(toLogEntries(append.previous().index(), append.entries()))
                        .setCommitIndex(append.commitIndex())
                        .build();
            case Acknowledgment acknowledgment ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(acknowledgment.term())
                        .setFlowControlSequenceNumber(acknowledgment.sequence())
                        .setLastLogIndex(acknowledgment.matchIndex())
                        .build();
            case Rejection rejection ->
                FACTORY.createAppendEntriesFailureResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(rejection.term())
                        .setFlowControlSequenceNumber(rejection.sequence())
                        .setExpectedNextIndex(rejection.previousIndex() + 1)
                        .build();
            case Candidacy candidacy
            when candidacy.isPreVote() ->
                FACTORY.createPreVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(candidacy.term())
                        .setLastLogTerm(candidacy.lastPosition().term())
                        .setLastLogIndex(candidacy.lastPosition().index())
                        .build();
            // Only pre-votes are sticky. A candidate is already in its term, and would depose the leader with any
            // reply.
            case Candidacy candidacy ->
                FACTORY.createVoteRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(candidacy.term())
                        .setLastLogTerm(candidacy.lastPosition().term())
                        .setLastLogIndex(candidacy.lastPosition().index())
                        .setSticky(false)
                        .build();
            case Vote vote
            when vote.isPreVote() ->
                FACTORY.createPreVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(vote.term())
                        .setGranted(vote.isGranted())
                        .build();
            case Vote vote ->
                FACTORY.createVoteResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(vote.term())
                        .setGranted(vote.isGranted())
                        .build();
            case SnapshotTransfer transfer -> fromTransfer(sender, transfer, null);
            case ChunkRequest request ->
                FACTORY.createInstallSnapshotResponseBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(request.term())
                        .setFlowControlSequenceNumber(request.sequence())
                        .setSnapshotIndex(request.snapshotIndex())
                        .setRequestedSnapshotChunkIndex(0)
                        .build();
            case ElectionRequest request ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(GROUP_ID)
                        .setSender(sender)
                        .setTerm(request.term())
                        .setLastLogTerm(request.lastPosition().term())
                        .setLastLogIndex(request.lastPosition().index())
                        .build();
            case Probe _,
                    ProbeReply _,
                    PriorityReport _,
                    PeerMessage.StopNotice _,
                    PeerMessage.CatchUpReport _,
                    PeerMessage.Removal _ -> throw new IllegalArgumentException("MicroRaft has no " + message);
        };
    }

    /** Without {@code contents}, the result is an offer, which MicroRaft answers with a request. */
    RaftMessage fromTransfer(RaftEndpoint sender, SnapshotTransfer transfer, @Nullable SnapshotContents contents) {
        return FACTORY.createInstallSnapshotRequestBuilder()
                .setGroupId(GROUP_ID)
                .setSender(sender)
                .setTerm(transfer.term())
                .setFlowControlSequenceNumber(transfer.sequence())
                .setSenderLeader(true)
                .setSnapshottedMembers(List.of(sender))
                .setGroupMembersView(toView(transfer.membership()))
                .setSnapshotTerm(transfer.position().term())
                .setSnapshotIndex(transfer.position().index())
                .setTotalSnapshotChunkCount(1)
                .setSnapshotChunk(contents == null ? null : createChunk(transfer.position(), contents))
                .build();
    }

    private @Nullable SnapshotTransfer toTransfer(InstallSnapshotRequest request, int chunkIndex) {
        LogPosition position = new LogPosition(request.getSnapshotTerm(), request.getSnapshotIndex());
        long sequence = request.getFlowControlSequenceNumber();
        Membership membership = log.getMembership(position.index());
        if (request.getSnapshotChunk() == null) {
            return new SnapshotTransfer(request.getTerm(), sequence, position, membership, 0, null, false, 0);
        }
        CompletableFuture<byte[]> state =
                ((SnapshotContents) request.getSnapshotChunk().getOperation()).state();
        int startOffset = chunkIndex * config.maxMessageBytes();
        if (!state.isDone() || startOffset >= state.join().length) {
            return null;
        }
        int endOffset = Math.min(startOffset + config.maxMessageBytes(), state.join().length);
        byte[] bytes = Arrays.copyOfRange(state.join(), startOffset, endOffset);
        return new SnapshotTransfer(
                request.getTerm(),
                sequence,
                position,
                membership,
                chunkIndex,
                bytes,
                endOffset == state.join().length,
                ClusterVersion.isActive(2) ? state.join().length : 0);
    }

    /** Converts entries up to the first with which the payloads reach {@code maxBytes}. */
    static List<RaftEntry> toEntries(List<LogEntry> logEntries, long maxBytes) {
        List<RaftEntry> entries = new ArrayList<>();
        for (long byteCount = 0; entries.size() < logEntries.size() && byteCount < maxBytes; ) {
            LogEntry logEntry = logEntries.get(entries.size());
            entries.add(
                    logEntry.getOperation() instanceof MembershipOperation(Membership membership)
                            ? new RaftEntry(logEntry.getTerm(), new byte[0], membership)
                            : new RaftEntry(logEntry.getTerm(), (byte[]) logEntry.getOperation()));
            byteCount += entries.getLast().payload().length;
        }
        return entries;
    }

    private static List<LogEntry> toLogEntries(long previousIndex, List<RaftEntry> entries) {
        List<LogEntry> logEntries = new ArrayList<>();
        for (RaftEntry entry : entries) {
            logEntries.add(FACTORY.createLogEntryBuilder()
                    .setIndex(previousIndex + logEntries.size() + 1)
                    .setTerm(entry.term())
                    .setOperation(
                            entry.membership() == null ? entry.payload() : new MembershipOperation(entry.membership()))
                    .build());
        }
        return logEntries;
    }

    private static SnapshotChunk createChunk(LogPosition position, SnapshotContents contents) {
        return FACTORY.createSnapshotChunkBuilder()
                .setTerm(position.term())
                .setIndex(position.index())
                .setSnapshotChunkIndex(0)
                .setSnapshotChunkCount(1)
                .setOperation(contents)
                .setGroupMembersView(toView(contents.membership()))
                .build();
    }

    private static RaftGroupMembersView toView(Membership membership) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(membership.index())
                .setMembers(MemberEndpoint.fromAddresses(membership.listAddresses()))
                .setVotingMembers(MemberEndpoint.fromAddresses(membership.listVoters()))
                .build();
    }
}
