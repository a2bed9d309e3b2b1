package gangway.manager.raft;

/**
 * A message with its sender's cluster id, which is 0 while it is unknown, and its {@link HardState#generation}.
 *
 * @param incarnation a random number that the sender draws at each start
 * @param receiverEpoch see {@link PeerDirectory#getEpoch}
 */
public record RaftPacket(long clusterId, int generation, long incarnation, PeerMessage message, long receiverEpoch) {}
