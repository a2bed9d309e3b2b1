package gangway.manager.raft;

import gangway.columnar.SinceVersion;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A message between members. A reply repeats its request's {@code nonce} or {@code sequence}. */
public sealed interface PeerMessage {
    int term();

    /** Asks for the receiver's term and log position after the sender has started or, with {@code hasMajority}, to confirm its votes. */
    record Probe(int term, long nonce, boolean hasMajority) implements PeerMessage {}

    /** {@code stopNotice} is that of the prober's previous incarnation, if the sender has it. */
    record ProbeReply(
            int term,
            long nonce,
            LogPosition lastPosition,
            DiskStatus diskStatus,
            Membership membership,
            @Nullable StopNotice stopNotice)
            implements PeerMessage {}

    /**
     * The last message of a planned stop, which bounds all votes and acknowledgments of its sender.
     *
     * @param epoch a {@link RaftPacket#receiverEpoch} that the sender has received from the receiver
     */
    record StopNotice(int term, LogPosition lastPosition, Membership membership, long epoch) implements PeerMessage {}

    /** Tells the leader that the sender, a learner, has applied the log and could vote. */
    record CatchUpReport(int term) implements PeerMessage {}

    /** Tells a former member that the committed {@code membership} lacks it. */
    record Removal(int term, Membership membership) implements PeerMessage {}

    /** Asks for a vote in {@code term} or, as a pre-vote, whether the receiver would give one. */
    record Candidacy(int term, boolean isPreVote, LogPosition lastPosition) implements PeerMessage {}

    record Vote(int term, boolean isPreVote, boolean isGranted) implements PeerMessage {}

    /** Entries or a heartbeat. {@code sequence} is 0 if the leader does not wait for the reply. */
    record Append(int term, long sequence, LogPosition previous, List<RaftEntry> entries, long commitIndex)
            implements PeerMessage {}

    /** States that the follower's log equals the leader's up to {@code matchIndex}. */
    record Acknowledgment(int term, long sequence, long matchIndex) implements PeerMessage {}

    /** States that the follower, whose log ends at {@code lastIndex}, lacks the leader's entry {@code previousIndex}. */
    record Rejection(int term, long sequence, long previousIndex, long lastIndex) implements PeerMessage {}

    /** Carries one chunk of a snapshot, or offers the snapshot if {@code bytes} is null. {@code totalBytes} is 0 if it is unknown. */
    record SnapshotTransfer(
            int term,
            long sequence,
            LogPosition position,
            Membership membership,
            int chunkIndex,
            byte @Nullable [] bytes,
            boolean isLast,
            @SinceVersion(2) int totalBytes)
            implements PeerMessage {}

    record ChunkRequest(int term, long sequence, long snapshotIndex, int chunkIndex) implements PeerMessage {}

    /** Tells the leader the sender's {@link RaftReplica#setPriority priority}, and whether it has recently handed over. */
    record PriorityReport(int term, long priority, boolean isInCooldown) implements PeerMessage {}

    /** The leader's request that a follower whose log ends at {@code lastPosition} campaign without a pre-vote. */
    record ElectionRequest(int term, LogPosition lastPosition) implements PeerMessage {}
}
