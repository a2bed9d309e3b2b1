package gangway.manager.raft;

/** A message with its sender's {@link HardState#generation}. */
public record RaftPacket(int generation, PeerMessage message) {}
