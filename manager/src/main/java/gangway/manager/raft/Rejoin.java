package gangway.manager.raft;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import gangway.manager.raft.PeerMessage.ProbeReply;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Bounds what a restarted member may have promised before, from the other members' replies instead of its own disk. The
 * replies are those of one {@link ProbeRound}.
 *
 * <p>The voters to ask are those of the longest log that the member has heard of, since its own may be outdated. More than half
 * as many as there are voters report at least the term of every leader so far; see {@link VoteConfirmation}. They intersect every majority of
 * that membership and of the next one. If all others reply, they also report every entry that such a leader can commit with an earlier
 * acknowledgment of this member. Otherwise an absent leader may still be about to count one. The member then <em>fences</em> it: it
 * moves those voters to the next term, after which they acknowledge nothing to that leader.
 */
final class Rejoin {
    private static final int NOT_FENCED = Integer.MAX_VALUE;

    private final String self;
    private final List<String> seeds;
    private final LongSupplier nonces;
    private final Map<String, Long> incarnationsByMember = new TreeMap<>();
    private ProbeRound round;
    private int fenceTerm = NOT_FENCED;
    private Membership membership;
    private boolean isLoneStartDelayOver;
    private boolean hasNodeContact;

    /** The members of a later group, which a node has reported although the disk lists only this member. */
    private List<String> reportedMembers = List.of();

    /** The end of the log that has {@link #membership}. */
    private LogPosition membershipPosition;

    Rejoin(ReplicaConfig config, Membership ownMembership, LogPosition ownPosition, LongSupplier nonces) {
        self = config.self();
        seeds = config.seeds();
        membership = ownMembership;
        membershipPosition = ownPosition;
        this.nonces = nonces;
        round = new ProbeRound(nonces.getAsLong(), incarnationsByMember);
    }

    Membership getMembership() {
        return membership;
    }

    /** Returns the seeds and the members, which may include this one. */
    Set<String> listContacts() {
        return ImmutableSet.<String>builder()
                .addAll(membership.listAddresses())
                .addAll(seeds)
                .build();
    }

    /** Returns the round in which to probe, which is a new one if an unknown incarnation has replied. */
    ProbeRound refreshRound() {
        if (!round.hasIncarnations(incarnationsByMember)) {
            round = new ProbeRound(nonces.getAsLong(), incarnationsByMember);
        }
        return round;
    }

    void addReply(String member, long incarnation, ProbeReply reply) {
        if (reply.nonce() != round.getNonce()) {
            return;
        }
        if (reply.lastPosition().index() > 0 && reply.lastPosition().isAtLeast(membershipPosition)) {
            if (reply.membership().isOutgrownBy(member, membership)) {
                // The sender has led alone from an old disk. It discards that log when it hears from this member.
                return;
            }
            if (!reply.membership().listVoters().equals(membership.listVoters())) {
                // The fence was above the terms of other voters.
                fenceTerm = NOT_FENCED;
            }
            membership = reply.membership();
            membershipPosition = reply.lastPosition();
        }
        // Founders that disagree on their list must not form a group.
        if (membershipPosition.index() > 0 || reply.membership().equals(membership)) {
            incarnationsByMember.put(member, incarnation);
            round.addReply(member, incarnation, reply);
        }
    }

    /** Returns whether a new round, unlike the current one, could get replies from all members. */
    boolean isNewRoundDue() {
        return incarnationsByMember.keySet().containsAll(listExpectedMembers())
                && !round.hasIncarnations(incarnationsByMember);
    }

    /** Returns whether fencing would let the member continue without the replies that are missing. */
    boolean canFence() {
        return fenceTerm == NOT_FENCED && isMember() && !hasAllReplies() && hasEnoughReplies(0);
    }

    /** Returns the term that the member must adopt and then probe with. */
    int startFencing(int currentTerm) {
        fenceTerm = currentTerm + 1;
        return fenceTerm;
    }

    /**
     * Returns a position such that any log that reaches it holds every committed entry that this member acknowledged
     * before it restarted, or null if the replies do not determine one.
     */
    @Nullable
    LogPosition findRequiredPosition(DiskStatus ownStatus, LogPosition ownPosition) {
        if (!isMember()) {
            return null;
        }
        List<ProbeReply> replies = listVoterReplies();
        LogPosition highestPosition = replies.stream()
                .map(ProbeReply::lastPosition)
                .max(Comparator.naturalOrder())
                .orElse(LogPosition.START);
        if (!hasAllReplies()) {
            return hasEnoughReplies(fenceTerm) ? highestPosition : findStopPosition(replies);
        }
        List<DiskStatus> statuses = Stream.concat(
                        membership.isVoter(self) ? Stream.of(ownStatus) : Stream.of(),
                        replies.stream().map(ProbeReply::diskStatus))
                .toList();
        boolean isNewGroup =
                membershipPosition.index() == 0 && ownPosition.index() == 0 && !statuses.contains(DiskStatus.DAMAGED);
        boolean isQuorumLost =
                statuses.stream().filter(DiskStatus::isIncomplete).count() > statuses.size() / 2;
        return isNewGroup || !isQuorumLost || statuses.contains(DiskStatus.RECOVERY_SOURCE) ? highestPosition : null;
    }

    boolean isMember() {
        return membership.getRole(self) != Membership.Role.NONE;
    }

    /** Ends the period in which an only member waits for members that its disk does not list. */
    void endLoneStartDelay() {
        isLoneStartDelayOver = true;
    }

    /** Records the contact of a worker or coordinator that knows no later group. */
    void recordNodeContact() {
        hasNodeContact = true;
    }

    void recordLaterGroup(KnownGroup group) {
        reportedMembers = group.addresses();
    }

    List<String> getReportedMembers() {
        return reportedMembers;
    }

    boolean hasAllReplies() {
        boolean mayStartAlone = isLoneStartDelayOver && hasNodeContact && reportedMembers.isEmpty();
        return (mayStartAlone || !membership.isOnlyMember(self))
                && round.getRepliesByMember().keySet().containsAll(listExpectedMembers());
    }

    /** In a group of one or two, this member and a learner could be the whole majority of the next membership. */
    private List<String> listExpectedMembers() {
        List<String> voters = membership.listVoters();
        Collection<String> members =
                voters.size() < MembershipChanges.MIN_REMAINING_VOTER_COUNT && voters.contains(self)
                        ? listContacts()
                        : voters;
        return members.stream().filter(member -> !member.equals(self)).toList();
    }

    /** Returns where the log of the previous incarnation ended, if that one stopped as planned and told a voter. */
    private @Nullable LogPosition findStopPosition(List<ProbeReply> replies) {
        return replies.stream()
                .map(ProbeReply::stopNotice)
                .filter(notice -> notice != null && notice.membership().equals(membership))
                .map(notice -> requireNonNull(notice).lastPosition())
                .findAny()
                .orElse(null);
    }

    private boolean hasEnoughReplies(int minimumTerm) {
        long replyCount = listVoterReplies().stream()
                .filter(reply ->
                        reply.term() >= minimumTerm && !reply.diskStatus().isIncomplete())
                .count();
        return replyCount > membership.listVoters().size() / 2;
    }

    /** A longer log of another member could never be elected, so it sets no required position. */
    private List<ProbeReply> listVoterReplies() {
        return List.copyOf(
                Maps.filterKeys(round.getRepliesByMember(), membership::isVoter).values());
    }
}
