package gangway.manager.raft;

/**
 * A member's view of its group.
 *
 * @param memberCount odd or 2, because in other groups MicroRaft commits without a majority, which {@link Rejoin} needs
 * @param maxMessageBytes the payload size at which a message takes no further entries, and the size of a snapshot chunk
 * @param snapshotInterval a snapshot is taken at each multiple of this index
 * @param compactionBytes the log size above which a snapshot is taken early, unless the last snapshot is larger
 */
public record ReplicaConfig(
        int memberCount, int self, int maxMessageBytes, int snapshotInterval, long compactionBytes) {}
