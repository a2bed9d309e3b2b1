package gangway.manager.raft;

/** A message with its sender's cluster id, which is 0 while it is unknown, and its {@link HardState#generation}. */
public record RaftPacket(long clusterId, int generation, PeerMessage message) {}
