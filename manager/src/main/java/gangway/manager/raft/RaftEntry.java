package gangway.manager.raft;

/** A log entry. The payload is empty only in the entry with which a leader starts its term. */
public record RaftEntry(int term, byte[] payload) {}
