package gangway.manager.raft;

import java.util.List;

/**
 * A member's settings.
 *
 * @param self this member's address
 * @param founders the members before the first change, unless the log or another member knows better
 * @param seeds further addresses to ask for the current members
 * @param maxMessageBytes the payload size at which a message takes no further entries, and the size of a snapshot chunk
 * @param snapshotInterval a snapshot is taken at each multiple of this index
 * @param compactionBytes the log size above which a snapshot is taken early, unless the last snapshot is larger
 * @param maxLogGrowthBytes the growth of the log during one compaction at which a leader suspends its proposals
 */
public record ReplicaConfig(
        String self,
        List<String> founders,
        List<String> seeds,
        int maxMessageBytes,
        int snapshotInterval,
        long compactionBytes,
        long maxLogGrowthBytes) {}
