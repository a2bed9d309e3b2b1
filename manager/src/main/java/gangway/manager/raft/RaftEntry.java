package gangway.manager.raft;

/** A log entry. An empty payload starts a leader's term, or pads the log up to a snapshot. */
public record RaftEntry(int term, byte[] payload) {}
