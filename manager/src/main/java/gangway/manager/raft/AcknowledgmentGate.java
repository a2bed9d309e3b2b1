package gangway.manager.raft;

import com.google.common.collect.Comparators;
import gangway.manager.raft.PeerMessage.Acknowledgment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Withholds the acknowledgments with which MicroRaft would commit too early. It counts the leader's unwritten entries as durable, and
 * it commits with half of an even number of voters, whereas {@link Rejoin} needs a majority.
 */
final class AcknowledgmentGate {
    record Received(String sender, Acknowledgment acknowledgment) {}

    private final String self;
    private final RaftLog log;

    /** For each follower, the highest index that it has acknowledged, with the term in which it did. */
    private final Map<String, LogPosition> positionsByMember = new HashMap<>();

    private final List<Received> withheld = new ArrayList<>();

    AcknowledgmentGate(String self, RaftLog log) {
        this.self = self;
        this.log = log;
    }

    /** Returns the highest index that {@code member} has acknowledged in the current term, or 0. */
    long getAcknowledgedIndex(String member) {
        LogPosition position = positionsByMember.getOrDefault(member, LogPosition.START);
        return position.term() == log.getHardState().term() ? position.index() : 0;
    }

    boolean hasAcknowledged(String member, long index) {
        return positionsByMember
                .getOrDefault(member, LogPosition.START)
                .isAtLeast(new LogPosition(log.getHardState().term(), index));
    }

    /** A member that is added again may have an empty disk. */
    void forgetNonMembers() {
        positionsByMember.keySet().retainAll(log.getMembership().listAddresses());
    }

    void addAcknowledgment(String sender, Acknowledgment acknowledgment) {
        if (log.getMembership().getRole(sender) != Membership.Role.NONE) {
            positionsByMember.merge(
                    sender, new LogPosition(acknowledgment.term(), acknowledgment.matchIndex()), Comparators::max);
            withheld.add(new Received(sender, acknowledgment));
        }
    }

    /** Removes and returns an acknowledgment that MicroRaft may now have, or null. */
    @Nullable
    Received pollAcknowledgment() {
        withheld.removeIf(received ->
                received.acknowledgment().term() != log.getHardState().term());
        for (int index = 0; index < withheld.size(); index++) {
            if (isSafe(withheld.get(index).acknowledgment().matchIndex())) {
                return withheld.remove(index);
            }
        }
        return null;
    }

    private boolean isSafe(long index) {
        int voterCount = 0;
        int followerCount = 0;
        for (Membership.Member member : log.getMembership().members()) {
            if (member.role() == Membership.Role.VOTER) {
                voterCount++;
                followerCount +=
                        !member.address().equals(self) && getAcknowledgedIndex(member.address()) >= index ? 1 : 0;
            }
        }
        boolean countsMajority = voterCount % 2 == 1 || voterCount == 2;
        return index <= log.getDurableIndex()
                ? countsMajority || followerCount >= voterCount / 2
                : followerCount > voterCount / 2;
    }
}
