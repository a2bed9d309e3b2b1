package gangway.manager.raft;

import java.util.function.Supplier;

/** The network and state machine of a {@link RaftReplica}. Its methods must not call the replica. */
public interface RaftHost {
    /** Sends a packet, which may be lost, duplicated or reordered. */
    void sendPacket(int member, RaftPacket packet);

    /** Applies a committed entry's payload, in log order. */
    void applyPayload(byte[] payload);

    /** Captures the current state. The supplier encodes it, and may run on any thread. */
    Supplier<byte[]> captureState();

    /** Replaces the state machine's state. */
    void restoreState(byte[] state);

    /** Reports that this member leads and has applied all entries of earlier terms. */
    void onLeadershipGained(long term);

    /** Follows {@link #onLeadershipGained}. Proposals that are not applied yet may or may not commit. */
    void onLeadershipLost();

    /** Reports that forced recovery has replaced this member's group, so its log must not be used again. */
    void onGroupReplaced();
}
