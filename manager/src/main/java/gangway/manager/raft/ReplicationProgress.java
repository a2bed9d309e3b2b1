package gangway.manager.raft;

/**
 * Two log indexes of a member.
 *
 * @param replicatedIndex the index that all members have acknowledged; 0 unless this member leads
 */
public record ReplicationProgress(long appliedIndex, long replicatedIndex) {}
