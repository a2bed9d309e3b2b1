package gangway.manager.raft;

import java.util.List;

/**
 * A member's view of the group's logs.
 *
 * @param acknowledgedIndexes for each member, an index that its disk has; 0 unless this member leads
 */
public record ReplicationProgress(long appliedIndex, List<Long> acknowledgedIndexes) {}
