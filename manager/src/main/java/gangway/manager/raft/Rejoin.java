package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.ProbeReply;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a restarted member may have promised before, from the other members' replies instead of its own disk.
 *
 * <p>If all others reply, then whoever holds an earlier vote or acknowledgment of this member has reported a term and
 * a log position at least as high. If only a majority of the others reply, an absent member may still be about to
 * count such a promise. The member then <em>fences</em> it: it moves that majority to a term in which it has promised
 * nothing, after which no quorum of an earlier term can form.
 */
final class Rejoin {
    /** A vote in term T follows a pre-vote by a quorum in term T - 1, so some reply has reported at least T - 1. */
    private static final int FENCE_TERM_INCREMENT = 2;

    private static final int NOT_FENCED = Integer.MAX_VALUE;

    private final int memberCount;
    private final long nonce;
    private final Map<Integer, ProbeReply> replies = new TreeMap<>();
    private int fenceTerm = NOT_FENCED;

    Rejoin(int memberCount, long nonce) {
        this.memberCount = memberCount;
        this.nonce = nonce;
    }

    long getNonce() {
        return nonce;
    }

    void addReply(int member, ProbeReply reply) {
        replies.put(member, reply);
    }

    /** Returns whether fencing would let the member continue without the replies that are missing. */
    boolean canFence() {
        return fenceTerm == NOT_FENCED && !hasAllReplies() && hasMajorityOfOthers(0);
    }

    /** Returns the term that the member must adopt and then probe with. */
    int startFencing(int currentTerm) {
        fenceTerm = currentTerm + FENCE_TERM_INCREMENT;
        return fenceTerm;
    }

    /**
     * Returns a position such that any log that reaches it holds every committed entry that this member acknowledged
     * before it restarted, or null if the replies do not determine one.
     */
    @Nullable
    LogPosition findRequiredPosition(DiskStatus ownStatus, LogPosition ownPosition) {
        LogPosition highestPosition = replies.values().stream()
                .map(ProbeReply::lastPosition)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.START);
        if (!hasAllReplies()) {
            return hasMajorityOfOthers(fenceTerm) ? highestPosition : null;
        }
        List<DiskStatus> statuses = Stream.concat(
                        Stream.of(ownStatus), replies.values().stream().map(ProbeReply::diskStatus))
                .toList();
        boolean isNewGroup =
                highestPosition.index() == 0 && ownPosition.index() == 0 && !statuses.contains(DiskStatus.DAMAGED);
        boolean isQuorumLost =
                statuses.stream().filter(DiskStatus::isIncomplete).count() > memberCount / 2;
        return isNewGroup || !isQuorumLost || statuses.contains(DiskStatus.RECOVERY_SOURCE) ? highestPosition : null;
    }

    boolean hasAllReplies() {
        return replies.size() == memberCount - 1;
    }

    private boolean hasMajorityOfOthers(int minimumTerm) {
        long replyCount = replies.values().stream()
                .filter(reply ->
                        reply.term() >= minimumTerm && !reply.diskStatus().isIncomplete())
                .count();
        return replyCount > (memberCount - 1) / 2;
    }
}
