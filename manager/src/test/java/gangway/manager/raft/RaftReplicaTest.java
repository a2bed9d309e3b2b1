package gangway.manager.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.manager.raft.RaftReplica.Status;
import gangway.manager.raft.SimulatedGroup.Member;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

final class RaftReplicaTest {
    private SimulatedGroup group;
    private Member leader;
    private List<Member> followers;

    private void startGroup(int memberCount) {
        group = new SimulatedGroup(memberCount, 1);
        assertThat(group.runFor(2000)).isPositive();
        leader = Iterables.getOnlyElement(group.listMembers(Status.LEADING));
        followers = group.listMembers(Status.FOLLOWING);
    }

    @Test
    void staleDiskCannotElectMemberThatMissedCommittedEntries() {
        startGroup(3);
        StoredState staleState = followers.getFirst().disk.getDurableState();
        followers.getLast().isPaused = true;
        group.isolateMember(followers.getLast());
        assertThat(group.runFor(1000)).isPositive();

        leader.crash();
        followers.getFirst().restartFrom(staleState);
        followers.getLast().isPaused = false;
        group.healLinks();
        assertThat(group.runFor(10_000)).isZero();
        assertThat(group.listMembers(Status.AWAITING_MEMBERS)).containsExactly(followers.getFirst());

        leader.restart();
        assertAllMembersCatchUp();
    }

    @Test
    @ExpectedToFail(
            value = "KC5: after a crash, a member of three waits for both others",
            withExceptions = AssertionError.class)
    void commitsAfterARestartWithAnIntactDiskWhileOneOfThreeIsDown() {
        startGroup(3);
        followers.getLast().crash();
        followers.getFirst().restart();
        group.runFor(10_000);

        assertThat(group.runFor(10_000)).isPositive();
    }

    @Test
    void staleFollowerOfIdleLeaderCatchesUp() {
        startGroup(3);
        StoredState staleState = followers.getFirst().disk.getDurableState();
        group.runFor(1000);
        group.isIdle = true;
        group.runFor(1000);

        followers.getFirst().restartFrom(staleState);
        group.runFor(10_000);
        assertThat(followers.getFirst().appliedCount).isEqualTo(group.getCommittedCount());
    }

    @Test
    void emptyDiskCatchesUpFromSnapshot() {
        startGroup(3);
        group.runFor(10_000);
        followers.getFirst().restartFrom(StoredState.INITIAL);
        assertAllMembersCatchUp();
        assertThat(followers.getFirst().restoreCount).isPositive();
    }

    @Test
    void compactsLargeEntriesBeforeTheMinimumSnapshotDistance() {
        startGroup(3);
        group.payloadBytes = 100_000;
        int committedCount = 0;

        for (int step = 0; step < 1000; step++) {
            committedCount += group.runFor(SimulatedGroup.STEP_MILLIS);
            for (Member member : group.members) {
                member.disk.runBackgroundTasks();
                assertThat(member.disk.getDurableState().entries().stream()
                                .filter(entry -> entry.payload().length == group.payloadBytes)
                                .count())
                        .isLessThan(8);
            }
        }
        assertThat(committedCount).isGreaterThan(50);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void limitsTheGrowthOfTheLogDuringASlowSnapshot(int memberCount) {
        startGroup(memberCount);
        group.payloadBytes = 100_000;
        group.areBackgroundTasksPaused = true;
        int electionCount = group.getElectionCount();

        long committedBytes = (long) group.runFor(10_000) * group.payloadBytes;

        assertThat(committedBytes).isBetween(1L, 2L * SimulatedGroup.MAX_LOG_GROWTH_BYTES);
        assertThat(group.getElectionCount()).isEqualTo(electionCount);
        group.areBackgroundTasksPaused = false;
        group.assertCatchUpAndProgress();
    }

    @Test
    void restartedGroupReplaysItsLogInPortions() {
        startGroup(3);
        group.isIdle = true;
        group.runFor(500);
        group.members.forEach(Member::restart);

        Set<Integer> appliedCounts = new HashSet<>();
        for (int step = 0; step < 500; step++) {
            group.runFor(SimulatedGroup.STEP_MILLIS);
            appliedCounts.add(leader.appliedCount);
        }

        assertThat(appliedCounts).hasSizeGreaterThan(3).contains(group.getCommittedCount());
    }

    @Test
    void commitsOnTheFollowersDisksWhileTheLeadersIsSlow() {
        startGroup(3);
        int expectedCount = group.runFor(1000);
        leader.minWriteMillis = 1500;

        assertThat(group.runFor(1000)).isGreaterThan(expectedCount / 2);
    }

    @ParameterizedTest(name = "isLeaderSlow={0}")
    @ValueSource(booleans = {true, false})
    void commitsNothingThatOnlyOneDiskHas(boolean isLeaderSlow) {
        startGroup(3);
        followers.getFirst().crash();
        (isLeaderSlow ? leader : followers.getLast()).minWriteMillis = 60_000;
        group.runFor(100);

        assertThat(group.runFor(10_000)).isZero();
    }

    @ParameterizedTest(name = "isLeaderSilent={0}")
    @ValueSource(booleans = {true, false})
    void keepsTheLeaderWithinAnExtendedHeartbeatTimeout(boolean isLeaderSilent) {
        startGroup(3);
        int electionCount = group.getElectionCount();
        List<Member> silentMembers = isLeaderSilent ? List.of(leader) : followers;

        runWithExtendedTimeout(500);
        silentMembers.forEach(member -> member.isPaused = true);
        runWithExtendedTimeout(2_500);
        silentMembers.forEach(member -> member.isPaused = false);

        assertThat(group.runFor(10_000)).isPositive();
        assertThat(group.getElectionCount()).isEqualTo(electionCount);
    }

    @ParameterizedTest(name = "isConnectionLost={0}")
    @ValueSource(booleans = {true, false})
    void replacesALostLeaderDespiteRepeatedExtensions(boolean isConnectionLost) {
        startGroup(3);
        runWithExtendedTimeout(500);
        leader.crash();
        group.runFor(50);
        if (isConnectionLost) {
            followers.forEach(follower -> group.reportConnectionLoss(follower, leader));
        }

        runWithExtendedTimeout(isConnectionLost ? 1_000 : 7_000);

        assertThat(group.listMembers(Status.LEADING)).hasSize(1);
    }

    @Test
    void restoresTheHeartbeatTimeoutAfterAnExtension() {
        startGroup(3);
        runWithExtendedTimeout(500);
        group.runFor(5_000);

        leader.crash();
        group.runFor(2_000);

        assertThat(group.listMembers(Status.LEADING)).hasSize(1);
    }

    /** Extends the timeout by 5 s twice a second, as the renewals that announce a large commit do. */
    private void runWithExtendedTimeout(long durationMillis) {
        for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 500) {
            group.extendHeartbeatTimeouts(5_000);
            group.runFor(500);
        }
    }

    @Test
    void replacesALeaderWhoseDiskHangs() {
        startGroup(3);
        leader.minWriteMillis = 60_000;
        group.runFor(5000);

        assertThat(group.runFor(1000)).isPositive();
        assertThat(group.listMembers(Status.LEADING)).containsAnyElementsOf(followers);
    }

    @ParameterizedTest(name = "writeMillis={0}")
    @ValueSource(ints = {500, 1500})
    void electsAndCommitsWhenAllDisksAreSlow(int writeMillis) {
        startGroup(3);
        group.members.forEach(member -> member.minWriteMillis = writeMillis);
        leader.restart();
        group.runFor(40L * writeMillis);
        int expectedElectionCount = group.getElectionCount();

        assertThat(group.runFor(20L * writeMillis)).isGreaterThan(10);
        assertThat(group.getElectionCount()).isEqualTo(expectedElectionCount);
    }

    @Test
    void followerRestartCausesNoElection() {
        startGroup(3);
        int expectedElectionCount = group.getElectionCount();
        followers.getFirst().restart();
        assertAllMembersCatchUp();
        assertThat(group.getElectionCount()).isEqualTo(expectedElectionCount);
    }

    @Test
    void oneOfFiveRejoinsWithEmptyDiskWhileAnotherIsDown() {
        startGroup(5);
        leader.crash();
        followers.getFirst().restartFrom(StoredState.INITIAL);
        group.runFor(10_000);

        followers.getLast().crash();
        group.runFor(3000);
        assertThat(group.runFor(1000)).isPositive();
    }

    @Test
    void replacesLeaderThatCanSendButNotReceive() {
        startGroup(3);
        followers.forEach(follower -> group.cutLink(follower, leader));
        group.runFor(100);
        assertThat(group.runFor(3000)).isPositive();
    }

    @Test
    void electsBeforeHeartbeatTimeoutWhenLeaderConnectionCloses() {
        startGroup(3);
        leader.crash();
        group.runFor(50);
        followers.forEach(follower -> group.reportConnectionLoss(follower, leader));
        assertThat(group.runFor(600)).isPositive();
    }

    @Test
    void lostMajorityNeedsForcedRecovery() {
        startGroup(3);
        followers.forEach(follower -> follower.restartFrom(StoredState.INITIAL));
        group.runFor(100);
        assertThat(group.runFor(10_000)).isZero();
        assertThat(group.listMembers(Status.QUORUM_LOST)).isEqualTo(followers);

        forceRecovery(leader, 0);
        assertAllMembersCatchUp();
    }

    @Test
    void logFromBeforeForcedRecoveryIsRefused() {
        startGroup(3);
        forceRecovery(leader, 0);
        group.runFor(1000);
        assertThat(followers).allMatch(follower -> follower.isReplaced);
    }

    @Test
    void logOfAnEarlierRecoveryFromTheSameGenerationIsRefused() {
        startGroup(3);
        followers.forEach(follower -> forceRecovery(follower, 0));
        forceRecovery(leader, 1);
        group.runFor(1000);
        assertThat(followers).allMatch(follower -> follower.isReplaced);

        followers.forEach(follower -> follower.restartFrom(StoredState.INITIAL));
        assertAllMembersCatchUp();
    }

    @ParameterizedTest(name = "foreignRunTimeMillis={0}")
    @ValueSource(ints = {2000, 20_000})
    void logOfAnotherClusterIsRefusedAndDisturbsNoMember(int foreignRunTimeMillis) {
        SimulatedGroup foreignGroup = new SimulatedGroup(3, 2);
        foreignGroup.lastProposedValue = 1_000_000;
        foreignGroup.runFor(foreignRunTimeMillis);
        startGroup(3);
        int expectedElectionCount = group.getElectionCount();

        followers.getFirst().restartFrom(foreignGroup.members.getFirst().disk.getDurableState());

        assertThat(group.runFor(5000)).isPositive();
        assertThat(group.members).filteredOn(member -> member.hasForeignLog).containsExactly(followers.getFirst());
        assertThat(followers.getFirst().appliedCount).isZero();
        assertThat(group.getElectionCount()).isEqualTo(expectedElectionCount);
    }

    private static void forceRecovery(Member member, int delaySeconds) {
        Instant recoveryTime = Instant.parse("2027-01-01T00:00:00Z").plusSeconds(delaySeconds);
        StoredState state = member.disk.getDurableState();
        member.restartFrom(new StoredState(
                state.hardState().startNextGeneration(recoveryTime), state.snapshot(), state.entries()));
    }

    private void assertAllMembersCatchUp() {
        int committedCount = group.getCommittedCount();
        group.runFor(10_000);
        assertThat(group.members).allMatch(member -> member.appliedCount > committedCount);
        assertThat(group.listMembers(Status.FOLLOWING)).hasSize(group.members.size() - 1);
    }
}
