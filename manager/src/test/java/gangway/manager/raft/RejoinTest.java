package gangway.manager.raft;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.PeerMessage.Candidacy;
import gangway.manager.raft.PeerMessage.Probe;
import gangway.manager.raft.PeerMessage.ProbeReply;
import gangway.manager.raft.PeerMessage.Vote;
import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.raft.SimulatedGroup.Member;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of five members has an empty disk, and the test plays the others. Random schedules rarely reach these cases. */
final class RejoinTest {
    private static final int TERM = 7;
    private static final long INCARNATION = 11;
    private static final LogPosition POSITION = new LogPosition(6, 40);

    private final SimulatedGroup group = new SimulatedGroup(5, 6, 1);
    private final Member member = group.members.getFirst();

    @BeforeEach
    void stopOtherMembers() {
        group.members.subList(1, 6).forEach(Member::crash);
        group.runFor(100);
    }

    @Test
    void abstainsInTermInWhichItMayHaveVoted() {
        answerTwoRounds(List.of(1, 2, 3, 4));
        assertThat(requestVote(TERM, POSITION)).isFalse();
        assertThat(requestVote(TERM + 1, POSITION)).isTrue();
    }

    @Test
    void refusesCandidateWhoseLogIsBehindTheRequiredPosition() {
        answerTwoRounds(List.of(1, 2, 3, 4));
        assertThat(requestVote(TERM + 1, new LogPosition(6, 39))).isFalse();
    }

    @Test
    void movesMajorityPastTheTermOfAnyLeaderWhenOneMemberIsAbsent() {
        answerTwoRounds(List.of(1, 2, 3));
        group.runFor(2000);
        assertThat(member.lastSentMessage.term()).isEqualTo(TERM + 1);

        answerProbe(TERM + 1, List.of(1, 2));
        assertThat(member.replica.getStatus()).isEqualTo(Status.AWAITING_MEMBERS);
        answerProbe(TERM + 1, List.of(3));
        assertThat(member.replica.getStatus()).isEqualTo(Status.CATCHING_UP);
    }

    @Test
    void countsNoReplyOfAMemberThatRestartedDuringTheRound() {
        answerProbe(TERM, List.of(1, 2, 3, 4));
        group.runFor(100);
        ProbeReply reply = answerProbe(TERM, List.of(1, 2, 3));
        member.receivePacket(4, new RaftPacket(0, 0, INCARNATION + 1, reply, 0));

        assertThat(member.replica.getStatus()).isEqualTo(Status.AWAITING_MEMBERS);
    }

    @Test
    void fencesAgainWhenTheVotersHaveChanged() {
        answerTwoRounds(List.of(1, 2, 3));
        group.runFor(2000);
        Membership changed = member.replica
                .getMembership()
                .withRole("m5", Membership.Role.VOTER, 41)
                .withRole("m4", Membership.Role.NONE, 42);
        ProbeReply reply = new ProbeReply(
                TERM + 5,
                ((Probe) member.lastSentMessage).nonce(),
                new LogPosition(TERM + 5, 50),
                DiskStatus.INTACT,
                changed,
                null);

        List.of(1, 2, 3).forEach(sender -> member.receivePacket(sender, new RaftPacket(0, 0, INCARNATION, reply, 0)));

        assertThat(member.replica.getStatus()).isEqualTo(Status.AWAITING_MEMBERS);
        group.runFor(200);
        assertThat(member.lastSentMessage.term()).isEqualTo(TERM + 6);
    }

    private void answerTwoRounds(List<Integer> senders) {
        answerProbe(TERM, senders);
        group.runFor(100);
        answerProbe(TERM, senders);
    }

    private ProbeReply answerProbe(int term, List<Integer> senders) {
        ProbeReply reply = new ProbeReply(
                term,
                ((Probe) member.lastSentMessage).nonce(),
                POSITION,
                DiskStatus.INTACT,
                member.replica.getMembership(),
                null);
        senders.forEach(sender -> member.receivePacket(sender, new RaftPacket(0, 0, INCARNATION, reply, 0)));
        return reply;
    }

    private boolean requestVote(int term, LogPosition lastPosition) {
        member.receivePacket(1, new RaftPacket(0, 0, INCARNATION, new Candidacy(term, false, lastPosition), 0));
        return member.lastSentMessage.equals(new Vote(term, false, true));
    }
}
