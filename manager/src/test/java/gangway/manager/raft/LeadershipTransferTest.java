package gangway.manager.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.raft.SimulatedGroup.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class LeadershipTransferTest {
    private SimulatedGroup group;
    private Member leader;
    private List<Member> followers;
    private int initialElectionCount;

    private void startGroup(int memberCount) {
        group = new SimulatedGroup(memberCount, 1);
        group.members.forEach(member -> member.replica.setPriority(10));
        group.runFor(2000);
        leader = getLeader();
        followers = group.listMembers(Status.FOLLOWING);
        initialElectionCount = group.getElectionCount();
    }

    @ParameterizedTest(name = "members={0}")
    @ValueSource(ints = {2, 3, 5})
    void handsOverOnceToTheOnlyFollowerWithAHigherPriority(int memberCount) {
        startGroup(memberCount);
        followers.getLast().replica.setPriority(11);
        group.runFor(2000);

        assertThat(getLeader()).isSameAs(followers.getLast());
        assertThat(group.runFor(3 * LeadershipTransfer.COOLDOWN_MILLIS)).isPositive();
        assertThat(countElections()).isOne();
    }

    @Test
    void handsOverWhileTheThirdMemberIsDown() {
        startGroup(3);
        followers.getFirst().crash();
        leader.replica.setPriority(0);
        group.runFor(2000);

        assertThat(getLeader()).isSameAs(followers.getLast());
        assertThat(group.runFor(1000)).isPositive();
    }

    @Test
    void keepsTheLeaderThroughShortDifferences() {
        startGroup(3);
        for (int count = 0; count < 30; count++) {
            leader.replica.setPriority(0);
            group.runFor(700);
            leader.replica.setPriority(10);
            group.runFor(300);
        }

        assertThat(countElections()).isZero();
    }

    @Test
    void postponesATransferUntilTheHeartbeatExtensionEnds() {
        startGroup(3);
        group.extendHeartbeatTimeouts(5_000);
        leader.replica.setPriority(0);

        group.runFor(4_900);
        assertThat(countElections()).isZero();

        group.runFor(1_000);
        assertThat(getLeader()).isIn(followers);
    }

    @Test
    void resumesTransfersBeforeTheHeartbeatExtensionEnds() {
        startGroup(3);
        group.extendHeartbeatTimeouts(20_000);
        leader.replica.setPriority(0);
        group.runFor(2_000);
        assertThat(countElections()).isZero();

        leader.replica.resumeTransfers();
        group.runFor(900);
        assertThat(countElections()).isZero();
        group.runFor(1_000);
        assertThat(getLeader()).isIn(followers);
    }

    @Test
    void limitsTransfersWhenEveryLeaderLosesItsPriority() {
        startGroup(3);
        for (long timeMillis = 0; timeMillis < LeadershipTransfer.COOLDOWN_MILLIS; timeMillis += 100) {
            group.members.forEach(
                    member -> member.replica.setPriority(member.replica.getStatus() == Status.LEADING ? 1 : 10));
            group.runFor(100);
        }

        assertThat(countElections()).isEqualTo(2);
    }

    @Test
    void replacesALeaderThatCanServeNoRequestDuringTheCooldown() {
        startGroup(3);
        followers.getFirst().crash();
        for (Member expectedLeader : List.of(followers.getLast(), leader)) {
            expectedLeader.replica.setPriority(RaftReplica.MIN_SERVING_PRIORITY);
            getLeader().replica.setPriority(10);
            group.runFor(2000);

            assertThat(getLeader()).isSameAs(expectedLeader);
        }
    }

    @Test
    void keepsCommittingIfTheSuccessorNeverCatchesUp() {
        startGroup(3);
        int expectedCount = group.runFor(20_000);
        Member successor = followers.getFirst();
        successor.crash();
        RaftPacket report = new RaftPacket(
                0, 0, 0, new PeerMessage.PriorityReport(leader.lastSentMessage.term(), Long.MAX_VALUE, false), 0);
        int committedCount = 0;
        for (int count = 0; count < 100; count++) {
            leader.receivePacket(successor.index, report);
            committedCount += group.runFor(200);
        }

        assertThat(committedCount).isGreaterThan(expectedCount / 2);
        assertThat(countElections()).isZero();
    }

    private Member getLeader() {
        return Iterables.getOnlyElement(group.listMembers(Status.LEADING));
    }

    private int countElections() {
        return group.getElectionCount() - initialElectionCount;
    }
}
