package gangway.manager.raft;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.manager.raft.Membership.Role;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** A leader's decisions to change the members, one at a time. Apart from {@link #proposePendingChange}, only a leader calls it. */
public final class MembershipChanges {
    /** {@link Rejoin} is not safe across a change that leaves fewer voters. */
    static final int MIN_REMAINING_VOTER_COUNT = 3;

    /** A follower that lacks more entries would delay the commits that need it. */
    private static final long MAX_CAUGHT_UP_LAG = 100;

    /** The state of a request, which its sender repeats while it is {@link #PENDING} or meets {@link #NOT_LEADER}. */
    public enum Outcome {
        COMMITTED,
        PENDING,
        NOT_LEADER,
        /** No manager at the address has answered the leader yet. */
        UNREACHABLE,
        TOO_FEW_VOTERS,
        /** Too few of the remaining voters answer the leader. */
        NO_MAJORITY
    }

    private final String self;
    private final RaftLog log;
    private final MicroRaftDriver driver;
    private final PeerDirectory peers;
    private final LeadershipTransfer transfer;
    private final BiConsumer<PeerMessage, String> network;

    /** It is proposed once the log is committed, ahead of any payload. */
    private Membership.@Nullable Member pendingChange;

    MembershipChanges(
            String self,
            RaftLog log,
            MicroRaftDriver driver,
            PeerDirectory peers,
            LeadershipTransfer transfer,
            BiConsumer<PeerMessage, String> network) {
        this.self = self;
        this.log = log;
        this.driver = driver;
        this.peers = peers;
        this.transfer = transfer;
        this.network = network;
    }

    /** Takes the next step toward making {@code address} a voter. A learner is promoted once it reports that it has caught up. */
    Outcome requestAddition(String address, long nowMillis) {
        if (driver.getCommittedMembership().isVoter(address)
                && log.getMembership().isVoter(address)) {
            return Outcome.COMMITTED;
        }
        if (!peers.listResponsive(nowMillis).contains(address)) {
            network.accept(new PeerMessage.Probe(getTerm(), /* nonce= */ 0, /* hasMajority= */ false), address);
            return Outcome.UNREACHABLE;
        }
        if (log.getMembership().getRole(address) == Role.NONE) {
            requestChange(address, Role.LEARNER);
        }
        return Outcome.PENDING;
    }

    /** Takes the next step toward removing {@code address}. A leader hands over instead of removing itself. */
    Outcome requestRemoval(String address, long nowMillis) {
        if (isRemoved(address)) {
            sendRemoval(address);
            return Outcome.COMMITTED;
        }
        List<String> responsive = new ArrayList<>(peers.listResponsive(nowMillis));
        responsive.add(self);
        Outcome outcome = checkRemoval(log.getMembership(), address, responsive);
        if (outcome == Outcome.PENDING && address.equals(self)) {
            handOver(nowMillis);
        } else if (outcome == Outcome.PENDING) {
            requestChange(address, Role.NONE);
        }
        return outcome;
    }

    /** Returns {@link Outcome#PENDING} if the leader may remove {@code address}. {@code responsive} includes the leader. */
    static Outcome checkRemoval(Membership membership, String address, Collection<String> responsive) {
        if (!membership.isVoter(address)) {
            return Outcome.PENDING;
        }
        List<String> voters = membership.listVoters().stream()
                .filter(voter -> !voter.equals(address))
                .toList();
        if (voters.size() < MIN_REMAINING_VOTER_COUNT) {
            return Outcome.TOO_FEW_VOTERS;
        }
        return voters.stream().filter(responsive::contains).count() > voters.size() / 2
                ? Outcome.PENDING
                : Outcome.NO_MAJORITY;
    }

    /** Starts to hand over to the newest voter that has caught up, which is the last to be replaced. Returns whether there is one. */
    @CanIgnoreReturnValue
    boolean handOver(long nowMillis) {
        Membership membership = log.getMembership();
        Optional<String> successor = peers.listResponsive(nowMillis).stream()
                .filter(member -> membership.isVoter(member) && isCaughtUp(member))
                .max(Comparator.comparingInt(membership::findId));
        successor.ifPresent(voter -> transfer.requestTransfer(voter, getTerm(), nowMillis));
        return successor.isPresent();
    }

    void onCatchUpReport(String sender, PeerMessage.CatchUpReport report) {
        if (report.term() == getTerm() && log.getMembership().getRole(sender) == Role.LEARNER && isCaughtUp(sender)) {
            requestChange(sender, Role.VOTER);
        }
    }

    boolean isRemoved(String address) {
        return driver.getCommittedMembership().getRole(address) == Role.NONE
                && log.getMembership().getRole(address) == Role.NONE;
    }

    /** The entry that removes a member never reaches it. */
    void sendRemoval(String address) {
        network.accept(new PeerMessage.Removal(getTerm(), driver.getCommittedMembership()), address);
    }

    boolean hasPendingChange() {
        return pendingChange != null;
    }

    /** Drops the change if this member no longer leads. */
    void proposePendingChange(boolean canAppend) {
        Membership.Member change = pendingChange;
        if (change != null && (canAppend || !driver.isLeader())) {
            pendingChange = null;
            if (canAppend) {
                driver.proposeRole(change.address(), change.role());
            }
        }
    }

    /** Ignores the request during another change, since it was checked against the members before that one. */
    private void requestChange(String address, Role role) {
        if (pendingChange == null && log.getMembership().equals(driver.getCommittedMembership())) {
            pendingChange = new Membership.Member(address, role);
        }
    }

    private boolean isCaughtUp(String follower) {
        return driver.getLag(follower) <= MAX_CAUGHT_UP_LAG;
    }

    private int getTerm() {
        return log.getHardState().term();
    }
}
