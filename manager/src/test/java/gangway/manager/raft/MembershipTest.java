package gangway.manager.raft;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.manager.raft.MembershipChanges.Outcome;
import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.raft.SimulatedGroup.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes of the members, and planned stops. Random schedules rarely reach the cases with stale disks. */
final class MembershipTest {
    private SimulatedGroup group;
    private Member leader;
    private List<Member> followers;

    private void startGroup(int founderCount, int addressCount) {
        group = new SimulatedGroup(founderCount, addressCount, 1);
        group.runFor(3000);
        leader = group.listMembers(Status.LEADING).getFirst();
        followers = group.listMembers(Status.FOLLOWING);
    }

    private Member addMember(int index) {
        group.completeChange(group.members.get(index), /* isRemoval= */ false);
        group.runFor(500);
        return group.members.get(index);
    }

    @Test
    void replacesAllFoundersIncludingTheLeader() {
        startGroup(3, 6);
        for (int index = 0; index < 3; index++) {
            addMember(index + 3);
        }
        for (Member founder : List.of(leader, followers.getFirst(), followers.getLast())) {
            group.completeChange(founder, /* isRemoval= */ true);
            group.runFor(100);
            assertThat(founder.isRemoved).isTrue();
            founder.restart();
        }

        assertThat(group.runFor(1000)).isPositive();
        assertThat(group.listMembers(Status.NOT_MEMBER)).containsExactlyElementsOf(group.members.subList(0, 3));
        assertThat(group.getElectionCount()).isEqualTo(2);
    }

    @Test
    void replacesAMemberThatIsDown() {
        startGroup(3, 4);
        followers.getFirst().crash();

        addMember(3);
        group.completeChange(followers.getFirst(), /* isRemoval= */ true);
        followers.getLast().crash();
        group.runFor(3000);

        assertThat(group.runFor(1000)).isPositive();
    }

    @Test
    void refusesChangesThatWouldEndangerTheQuorum() {
        startGroup(3, 5);
        group.members.get(4).crash();
        group.runFor(3000);
        long nowMillis = group.getNowMillis();
        assertThat(leader.replica.requestAddition("m4", nowMillis)).isEqualTo(Outcome.UNREACHABLE);
        assertThat(leader.replica.requestRemoval(followers.getFirst().address, nowMillis))
                .isEqualTo(Outcome.TOO_FEW_VOTERS);

        // A leader without a majority steps down before it takes anyone for silent, so the rule is called directly.
        addMember(3);
        assertThat(MembershipChanges.checkRemoval(leader.replica.getMembership(), "m3", List.of(leader.address, "m3")))
                .isEqualTo(Outcome.NO_MAJORITY);
    }

    /** MicroRaft alone would commit with two. */
    @Test
    void fourVotersCommitOnlyWithThree() {
        startGroup(4, 4);
        followers.get(0).crash();
        group.runFor(100);
        assertThat(group.runFor(300)).isPositive();

        followers.get(1).crash();
        group.runFor(100);

        assertThat(group.runFor(5000)).isZero();
    }

    /** Two of the others could both lack an entry that the next membership has committed. */
    @Test
    void restartedVoterOfFourWaitsForAllOthers() {
        startGroup(4, 4);
        followers.get(0).crash();
        followers.get(1).restart();
        group.runFor(5000);

        assertThat(followers.get(1).replica.getStatus()).isEqualTo(Status.AWAITING_MEMBERS);
    }

    @Test
    void diskFromBeforeTheGrowthCannotElectAFounderThatMissedCommits() {
        startGroup(3, 5);
        StoredState founderState = leader.disk.getDurableState();
        List<Member> addedMembers = List.of(addMember(3), addMember(4));
        followers.forEach(group::isolateMember);
        assertThat(group.runFor(1000)).isPositive();

        leader.restartFrom(founderState);
        group.healLinks();
        addedMembers.forEach(group::isolateMember);
        group.runFor(100);

        assertThat(group.runFor(10_000)).isZero();
        group.healLinks();
        group.assertCatchUpAndProgress();
    }

    @Test
    void learnerIsNoCandidate() {
        startGroup(3, 4);
        group.isLost = PeerMessage.CatchUpReport.class::isInstance;
        for (int count = 0; count < 30; count++) {
            assertThat(group.requestChange(group.members.get(3), /* isRemoval= */ false))
                    .isFalse();
            group.runFor(100);
        }
        assertThat(group.members.get(3).replica.getStatus()).isEqualTo(Status.FOLLOWING);
        group.isIdle = true;
        group.runFor(500);

        leader.crash();
        followers.getFirst().crash();
        group.runFor(10_000);

        assertThat(group.getElectionCount()).isOne();
    }

    @ParameterizedTest(name = "isCutOff={0}")
    @ValueSource(booleans = {false, true})
    void loneFounderDoesNotElectItselfWhileItReplaysItsOwnTime(boolean isCutOff) {
        startGroup(1, 3);
        StoredState loneState = leader.disk.getDurableState();
        addMember(1);
        addMember(2);
        leader.seeds = List.of("m0", "m1", "m2");
        leader.crash();
        group.runFor(3000);
        int electionCount = group.getElectionCount();
        leader.restartFrom(loneState);
        while (leader.replica.getStatus() != Status.CATCHING_UP) {
            group.runFor(SimulatedGroup.STEP_MILLIS);
        }

        if (isCutOff) {
            group.isolateMember(leader);
        }
        group.runFor(5000);

        assertThat(group.getElectionCount()).isEqualTo(electionCount);
        assertThat(leader.disk.getDurableState().hardState().term())
                .isEqualTo(
                        group.members.get(1).disk.getDurableState().hardState().term());
        group.healLinks();
        group.assertCatchUpAndProgress();
    }

    @ParameterizedTest(name = "isDiskEmpty={0}")
    @ValueSource(booleans = {false, true})
    void loneFounderThatListsOnlyItselfRejoinsTheGrownGroup(boolean isDiskEmpty) {
        startGroup(1, 3);
        StoredState loneState = leader.disk.getDurableState();
        addMember(1);
        addMember(2);
        leader.crash();
        group.runFor(3000);

        leader.restartFrom(isDiskEmpty ? StoredState.INITIAL : loneState);

        group.runFor(5000);
        assertThat(leader.replica.getStatus()).isEqualTo(Status.FOLLOWING);
        group.assertCatchUpAndProgress();
    }

    /** The group verifies every applied value, so the founder proposes none while it leads alone. */
    @ParameterizedTest(name = "restartsOthers={0}")
    @ValueSource(booleans = {false, true})
    void loneFounderThatHasLedFromAnOldDiskDiscardsItsLog(boolean restartsOthers) {
        startGroup(1, 3);
        StoredState loneState = leader.disk.getDurableState();
        List<Member> addedMembers = List.of(addMember(1), addMember(2));
        leader.crash();
        group.runFor(3000);
        group.isIdle = true;
        group.areNodesInformed = false;
        group.isolateMember(leader);
        leader.restartFrom(loneState);
        for (int count = 0; count < 5; count++) {
            group.runFor(3000);
            leader.restart();
        }
        group.runFor(3000);
        assertThat(leader.replica.getStatus()).isEqualTo(Status.LEADING);

        if (restartsOthers) {
            addedMembers.forEach(Member::restart);
        }
        group.healLinks();

        group.assertCatchUpAndProgress();
        assertThat(group.listMembers(Status.LEADING)).hasSize(1);
        assertThat(leader.receivers).containsOnly("m1", "m2");
    }

    @Test
    void loneFounderVotesWhileItReplaysItsOwnTime() {
        startGroup(1, 2);
        leader.seeds = List.of("m0", "m1");
        group.runFor(200);
        addMember(1);
        leader.restartFrom(StoredState.INITIAL);
        group.isLost = message -> message instanceof PeerMessage.Append
                && leader.disk.getDurableState().getLastPosition().index() > 0;
        group.runFor(5000);
        assertThat(leader.replica.getStatus()).isEqualTo(Status.CATCHING_UP);

        group.isLost = _ -> false;

        group.assertCatchUpAndProgress();
    }

    @Test
    void loneFounderThatHasLedFromAnEmptyDiskWithoutCommandsRejoins() {
        restartLoneFounderCutOffWithEmptyDisk(/* isIdle= */ true);
    }

    @Test
    void loneFounderThatIsCutOffWithAnEmptyDiskFoundsNoCluster() {
        restartLoneFounderCutOffWithEmptyDisk(/* isIdle= */ false);
    }

    @Test
    void loneFounderWithAnOldDiskStopsLeadingForAnInformedNode() {
        startGroup(1, 3);
        StoredState loneState = leader.disk.getDurableState();
        addMember(1);
        addMember(2);
        group.isIdle = true;
        group.areNodesInformed = false;
        group.isolateMember(leader);
        leader.restartFrom(loneState);
        group.runFor(5000);
        KnownGroup otherCluster = new KnownGroup(-1, 0, Long.MAX_VALUE, List.of("m0", "m1", "m2"));
        assertThat(leader.replica.admitNode(otherCluster)).isFalse();
        assertThat(leader.replica.getStatus()).isEqualTo(Status.LEADING);

        group.areNodesInformed = true;
        group.isIdle = false;
        group.runFor(5000);

        assertThat(leader.replica.getStatus()).isEqualTo(Status.AWAITING_MEMBERS);
        group.healLinks();
        group.assertCatchUpAndProgress();
    }

    private void restartLoneFounderCutOffWithEmptyDisk(boolean isIdle) {
        startGroup(1, 3);
        addMember(1);
        addMember(2);
        group.isolateMember(leader);
        group.isIdle = isIdle;
        group.areNodesInformed = !isIdle;
        leader.restartFrom(StoredState.INITIAL);
        group.runFor(5000);

        group.healLinks();

        group.assertCatchUpAndProgress();
    }

    @Test
    void foundersWithDifferentListsFormNoGroup() {
        group = new SimulatedGroup(3, 4, 1);
        group.members.get(2).seeds = List.of("m0", "m2", "m3");
        group.members.get(2).restart();

        assertThat(group.runFor(10_000)).isZero();
    }

    @ParameterizedTest(name = "stopsLeader={0}")
    @ValueSource(booleans = {false, true})
    void commitsSoonAfterAPlannedRestartWhileOneOfThreeIsDown(boolean stopsLeader) {
        startGroup(3, 3);
        followers.getLast().crash();
        group.runFor(3000);
        Member restarted = stopsLeader ? leader : followers.getFirst();

        restarted.stop();
        group.runFor(2000);
        restarted.restart();

        assertThat(group.runFor(1500)).isPositive();
    }

    @Test
    void diskFromBeforeAPlannedStopCannotElectAMemberThatMissedCommits() {
        startGroup(3, 3);
        Member restarted = followers.getFirst();
        StoredState staleState = restarted.disk.getDurableState();
        group.cutLink(leader, followers.getLast());
        assertThat(group.runFor(500)).isPositive();
        leader.crash();
        group.cutLink(restarted, followers.getLast());
        group.runFor(1500);
        // Its only packet to arrive is the notice, which the stale disk then fails to satisfy.
        group.healLinks();
        restarted.stop();
        group.runFor(100);

        restarted.restartFrom(staleState);

        assertThat(group.runFor(10_000)).isZero();
        assertThat(restarted.replica.getStatus()).isEqualTo(Status.CATCHING_UP);
        leader.restart();
        group.assertCatchUpAndProgress();
    }

    @Test
    void noticeOfAPlannedStopServesOnlyTheNextStart() {
        startGroup(3, 3);
        Member witness = leader;
        Member restarted = followers.getFirst();
        restarted.stop();
        StoredState stateAtStop = restarted.disk.getDurableState();
        group.runFor(100);
        restarted.restart();
        group.runFor(1000);
        group.isolateMember(witness);
        assertThat(group.runFor(3000)).isPositive();

        followers.getLast().crash();
        restarted.restartFrom(stateAtStop);
        group.healLinks();
        group.runFor(100);

        assertThat(group.runFor(10_000)).isZero();
        followers.getLast().restart();
        group.assertCatchUpAndProgress();
    }
}
