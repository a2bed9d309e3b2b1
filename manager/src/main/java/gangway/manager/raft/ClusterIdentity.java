package gangway.manager.raft;

import java.util.Arrays;
import java.util.List;

/**
 * Keeps the logs of different clusters apart. Raft takes two entries with the same term and index for equal, so it would
 * splice the log of an earlier installation into this one's. A cluster's id derives from its first committed payload.
 */
final class ClusterIdentity {
    private final RaftLog log;
    private final RaftHost host;
    private final long[] reportedIds;
    private long clusterId;

    ClusterIdentity(int memberCount, RaftLog log, RaftHost host) {
        this.log = log;
        this.host = host;
        reportedIds = new long[memberCount];
    }

    /** Returns 0 unless the log shows that its first payload is committed: a leader proposes a second only then. */
    long getClusterId() {
        if (clusterId == 0) {
            Snapshot snapshot = log.getState().snapshot();
            if (snapshot.position().index() > 0) {
                clusterId = host.readClusterIdOfState(snapshot.state());
            } else if (listCandidateIds(2).size() == 2) {
                clusterId = listCandidateIds(1).getFirst();
            }
        }
        return clusterId;
    }

    /** Returns whether packets with {@code senderId} must be ignored, and tells the host if a majority has that id. */
    boolean isForeign(int sender, long senderId) {
        reportedIds[sender] = senderId;
        boolean isForeign = senderId != 0 && getClusterId() != 0 && senderId != clusterId;
        if (isForeign && Arrays.stream(reportedIds).filter(id -> id == senderId).count() > reportedIds.length / 2) {
            host.onForeignLog(clusterId, senderId);
        }
        return isForeign;
    }

    /** Discards a log that is too short to have an id, unless it has the first payload of cluster {@code senderId}. */
    void discardUnrelatedLog(long senderId) {
        if (senderId != 0
                && getClusterId() == 0
                && log.getLastPosition().index() > 0
                && !listCandidateIds(1).contains(senderId)) {
            log.truncateLogEntriesFrom(log.getState().snapshot().position().index() + 1);
        }
    }

    private List<Long> listCandidateIds(int maxCount) {
        return log.getState().entries().stream()
                .filter(entry -> entry.payload().length > 0)
                .limit(maxCount)
                .map(entry -> host.readClusterIdOfPayload(entry.payload()))
                .toList();
    }
}
