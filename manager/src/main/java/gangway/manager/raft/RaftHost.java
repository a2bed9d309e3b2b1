package gangway.manager.raft;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The network and state machine of a {@link RaftReplica}. Its methods must not call the replica. */
public interface RaftHost {
    /** Sends a packet, which may be lost, duplicated or reordered. */
    void sendPacket(String address, RaftPacket packet);

    /** Reports this member's id in its {@link Membership}, before the first payload. */
    default void setMemberId(int memberId) {}

    /** Reports that the group has removed this member, which gets no further entries. */
    void onRemoved();

    /** Applies a committed entry's payload, in log order. */
    void applyPayload(byte[] payload);

    /** Captures the current state. The supplier encodes it, and may run on any thread. */
    Supplier<byte[]> captureState();

    /** Decodes {@code state}, on any thread. The returned action replaces the state machine's state with it. */
    Runnable prepareRestore(byte[] state);

    /** Returns the non-zero id of the cluster whose first committed payload is {@code payload}. */
    long readClusterIdOfPayload(byte[] payload);

    /** Returns the same id from an encoded state. */
    long readClusterIdOfState(byte[] state);

    /** Returns whether the state has changed its format since it was last captured or restored. */
    boolean isSnapshotRequired();

    /** Returns a number that a payload increases if every earlier entry and snapshot must leave the members' disks. */
    default long getErasureCount() {
        return 0;
    }

    /** Reports that the disk has no entry or snapshot from before {@code snapshot}, apart from a recovery log. */
    default void onLogCompacted(Snapshot snapshot) {}

    /** Returns whether a forced recovery from this member could start from the current state. */
    boolean isStateRecoverable();

    /** Returns {@code log} up to the last state from which a forced recovery could start, or null. Any thread may call this. */
    @Nullable
    StoredState findRecoverablePrefix(StoredState log);

    /** Reports that this member leads and has applied all entries of earlier terms. */
    void onLeadershipGained(long term);

    /** Follows {@link #onLeadershipGained}. Proposals that are not applied yet may or may not commit. */
    void onLeadershipLost();

    /** Reports that forced recovery has replaced this member's group, so its log must not be used again. */
    void onGroupReplaced();

    /** Reports that a majority of the members have logs of another cluster, so this member's log must not be used. */
    void onForeignLog(long ownClusterId, long groupClusterId);
}
