package gangway.manager.raft;

import gangway.manager.raft.PeerMessage.ProbeReply;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the granted votes of one term from MicroRaft until a {@link ProbeRound} shows that a majority held them at one
 * instant. A voter that restarts after that instant finds the term in its {@link Rejoin}, and the vote of one that restarted
 * before it does not count. So it does not matter how the candidate reached its term.
 */
final class VoteConfirmation {
    private final int term;

    /** The number of other members that form a majority with the candidate. */
    private final int requiredVoterCount;

    private final LongSupplier nonces;
    private final Map<String, Long> incarnationsByVoter = new TreeMap<>();
    private @Nullable ProbeRound round;

    VoteConfirmation(int term, int voterCount, LongSupplier nonces) {
        this.term = term;
        requiredVoterCount = voterCount / 2;
        this.nonces = nonces;
    }

    int getTerm() {
        return term;
    }

    /** Returns a round whose probes the caller must send, or null if this vote starts none. */
    @Nullable
    ProbeRound addVote(String voter, long incarnation) {
        incarnationsByVoter.put(voter, incarnation);
        if (requiredVoterCount == 1
                || incarnationsByVoter.size() < requiredVoterCount
                || (round != null && round.hasIncarnations(incarnationsByVoter))) {
            return null;
        }
        round = new ProbeRound(nonces.getAsLong(), incarnationsByVoter);
        return round;
    }

    void addReply(String voter, long incarnation, ProbeReply reply) {
        if (round != null) {
            round.addReply(voter, incarnation, reply);
        }
    }

    /** Returns enough voters to win the election, or none. */
    Set<String> listConfirmedVoters() {
        if (requiredVoterCount == 1) {
            // The candidate held its own vote at the instant of the other.
            return incarnationsByVoter.keySet();
        }
        return round != null && round.getRepliesByMember().size() >= requiredVoterCount
                ? round.getRepliesByMember().keySet()
                : Set.of();
    }
}
