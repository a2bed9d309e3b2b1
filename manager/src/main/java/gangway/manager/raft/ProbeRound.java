package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.ProbeReply;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects replies from members that were all running at one instant, the start of the round. A reply counts only if it has
 * the round's nonce, and comes from an incarnation that was known before the round. Replies that are merely collected over
 * time prove less, because one member may lose its disk after its reply and before the next member's.
 */
final class ProbeRound {
    private final long nonce;
    private final Map<String, Long> incarnationsByMember;
    private final Map<String, ProbeReply> repliesByMember = new TreeMap<>();

    /** No earlier probe of this member, in any incarnation, may have had {@code nonce}. */
    ProbeRound(long nonce, Map<String, Long> incarnationsByMember) {
        this.nonce = nonce;
        this.incarnationsByMember = Map.copyOf(incarnationsByMember);
    }

    long getNonce() {
        return nonce;
    }

    boolean hasIncarnations(Map<String, Long> otherIncarnationsByMember) {
        return incarnationsByMember.equals(otherIncarnationsByMember);
    }

    void addReply(String member, long incarnation, ProbeReply reply) {
        if (reply.nonce() == nonce && Long.valueOf(incarnation).equals(incarnationsByMember.get(member))) {
            repliesByMember.put(member, reply);
        }
    }

    Map<String, ProbeReply> getRepliesByMember() {
        return repliesByMember;
    }
}
