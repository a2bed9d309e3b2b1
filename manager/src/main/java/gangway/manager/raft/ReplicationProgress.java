package gangway.manager.raft;

import java.util.Map;

/**
 * A member's view of the group's logs.
 *
 * @param acknowledgedIndexes by the id of each member, an index that its disk has; 0 unless this member leads
 */
public record ReplicationProgress(long appliedIndex, Map<Integer, Long> acknowledgedIndexes) {}
