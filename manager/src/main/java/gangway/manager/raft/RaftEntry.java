package gangway.manager.raft;

import org.jspecify.annotations.Nullable;

/** A log entry. One with an empty payload changes the members, starts a leader's term, or pads the log up to a snapshot. */
public record RaftEntry(int term, byte[] payload, @Nullable Membership membership) {
    public RaftEntry(int term, byte[] payload) {
        this(term, payload, null);
    }
}
