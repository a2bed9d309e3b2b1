package gangway.manager.raft;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Keeps the logs of different clusters apart. Raft takes two entries with the same term and index for equal, so it would
 * splice the log of an earlier installation into this one's. A cluster's id derives from its first committed payload.
 */
final class ClusterIdentity {
    private final RaftLog log;
    private final RaftHost host;
    private final Map<String, Long> reportedIdsByMember = new HashMap<>();
    private long clusterId;

    ClusterIdentity(RaftLog log, RaftHost host) {
        this.log = log;
        this.host = host;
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
    boolean isForeign(String sender, long senderId) {
        reportedIdsByMember.put(sender, senderId);
        boolean isForeign = senderId != 0 && getClusterId() != 0 && senderId != clusterId;
        if (isForeign && isReportedByMajority(senderId)) {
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

    private boolean isReportedByMajority(long id) {
        List<String> voters = log.getMembership().listVoters();
        return voters.stream()
                        .filter(voter -> reportedIdsByMember.getOrDefault(voter, 0L) == id)
                        .count()
                > voters.size() / 2;
    }

    private List<Long> listCandidateIds(int maxCount) {
        return log.getState().entries().stream()
                .filter(entry -> entry.payload().length > 0)
                .limit(maxCount)
                .map(entry -> host.readClusterIdOfPayload(entry.payload()))
                .toList();
    }
}
