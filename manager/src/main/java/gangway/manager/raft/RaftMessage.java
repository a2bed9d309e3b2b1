package gangway.manager.raft;

import java.util.List;

/** A message between members. A reply repeats its request's {@code nonce} or {@code sequence}. */
public sealed interface RaftMessage {
    /** Returns the sender's current term. */
    long term();

    /** Asks for the receiver's term and log position after the sender has started. */
    record Probe(long term, long nonce) implements RaftMessage {}

    record ProbeReply(long term, long nonce, LogPosition lastPosition, DiskStatus diskStatus) implements RaftMessage {}

    /** Asks for a vote in {@code term} or, as a pre-vote, whether the receiver would vote in the next term. */
    record VoteRequest(long term, long nonce, boolean isPreVote, LogPosition lastPosition) implements RaftMessage {}

    record VoteReply(long term, long nonce, boolean isGranted) implements RaftMessage {}

    record Append(long term, long sequence, LogPosition previous, List<RaftEntry> entries, long commitIndex)
            implements RaftMessage {}

    record SnapshotChunk(long term, long sequence, LogPosition position, int totalBytes, int offset, byte[] bytes)
            implements RaftMessage {}

    /**
     * Answers an {@link Append} or a {@link SnapshotChunk}.
     *
     * @param index the entry after which the leader should continue
     * @param isMatched whether the follower's log is known to equal the leader's up to {@code index}
     * @param snapshotOffset the number of bytes received of an incomplete snapshot
     */
    record AppendReply(long term, long sequence, boolean isMatched, long index, int snapshotOffset)
            implements RaftMessage {}
}
