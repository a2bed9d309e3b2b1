package gangway.worker.scheduler;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import gangway.control.ticket.Grant;
import org.junit.jupiter.api.Test;

/** Simulates one core. */
class RunQueueTest {
    private static final long SLICE_NANOS = 2_000_000;
    private static final int SLICES_PER_SECOND = 500;

    /** Runs queries of {@code sliceCount} slices one after another. Those of one slice are short. */
    private final class FakeThread {
        final TeamRunQueue<FakeThread> team;
        final int sliceCount;
        final int rank;
        int finishedSliceCount;
        QueryDeadline query;

        FakeThread(TeamRunQueue<FakeThread> team, int sliceCount) {
            this(team, sliceCount, /* rank= */ 0);
        }

        FakeThread(TeamRunQueue<FakeThread> team, int sliceCount, int rank) {
            this.rank = rank;
            this.team = team;
            this.sliceCount = sliceCount;
            query = createQuery();
            queue.addThread(this, team, query, nowNanos);
        }

        void runSlice() {
            nowNanos += SLICE_NANOS;
            queue.chargeSlice(team, query, new Slice(SLICE_NANOS, SLICE_NANOS, nowNanos));
            if (++finishedSliceCount % sliceCount == 0) {
                team.finishQuery(query, nowNanos);
                query = createQuery();
            }
        }

        private QueryDeadline createQuery() {
            return new QueryDeadline(sliceCount * SLICE_NANOS, SLICE_NANOS, /* waitNanos= */ 1, rank, nowNanos);
        }
    }

    private final RunQueue<FakeThread> queue = new RunQueue<>(1);
    private long nowNanos;

    @Test
    void sharesByWeightWhateverTheThreadCountAndQuerySize() {
        TeamRunQueue<FakeThread> flood = createTeam(1);
        for (int count = 0; count < 48; count++) {
            var _ = new FakeThread(flood, 5);
        }
        FakeThread finance = new FakeThread(createTeam(3), 1000);

        assertThat(runSlices(20_000).count(finance)).isCloseTo(15_000, withinPercentage(1));
    }

    @Test
    void runsALowerRankFirstAndLeavesAQuarterToOverdueQueries() {
        TeamRunQueue<FakeThread> team = createTeam(1);
        FakeThread flood = new FakeThread(team, 10_000, /* rank= */ 3);
        nowNanos += 2 * QueryDeadline.MAX_DELAY_NANOS;
        FakeThread colleague = new FakeThread(team, 10_000, /* rank= */ 2);

        Multiset<FakeThread> slices = runSlices(400);

        assertThat(slices.count(colleague)).isBetween(260, 350);
        assertThat(slices.count(flood)).isBetween(50, 140);
    }

    @Test
    void runsIdleTeamFirstUntilItsBurstIsSpent() {
        var _ = new FakeThread(createTeam(1), 1);
        runSlices(1000);
        FakeThread idle = new FakeThread(createTeam(1), 1000);

        assertThat(runSlices(30)).containsOnly(idle);
        assertThat(runSlices(20_000).count(idle)).isCloseTo(10_000, withinPercentage(1));
    }

    @Test
    void keepsShareOfTeamThatHasLongBeenLight() {
        FakeThread light = new FakeThread(createTeam(1), 1);
        for (int count = 0; count < 5000; count++) {
            runSlices(1);
            nowNanos += 10 * SLICE_NANOS;
        }
        var _ = new FakeThread(createTeam(1), 1);

        assertThat(runSlices(4000).count(light)).isCloseTo(2000, withinPercentage(3));
    }

    @Test
    void keepsTeamLightWhileAnotherHoldsEveryCoreWithoutCheckpoints() {
        FakeThread light = new FakeThread(createTeam(1), 1);
        for (int count = 0; count < 5000; count++) {
            assertThat(queue.pollLightThread(/* hasAvailableCore= */ false, nowNanos))
                    .isSameAs(light);
            light.runSlice();
            nowNanos += 10 * SLICE_NANOS;
            queue.addThread(light, light.team, light.query, nowNanos);
        }
    }

    @Test
    void runsLargeQueriesOfDifferentTeamsInSequence() {
        FakeThread first = new FakeThread(createQueuedTeam(), 100);
        FakeThread second = new FakeThread(createQueuedTeam(), 101);

        assertThat(runSlices(100)).containsOnly(first);
        assertThat(runSlices(101)).containsOnly(second);
    }

    @Test
    void continuesQuantumAtOnceAfterItsQueryHasBlocked() {
        FakeThread large = new FakeThread(createQueuedTeam(), 100);
        FakeThread lookups = new FakeThread(createQueuedTeam(), 1);
        assertThat(runSlices(110).count(large)).isBetween(1, 11);

        assertThat(queue.pollThread(nowNanos)).isEqualTo(large);
        large.runSlice();
        assertThat(runSlices(5)).containsOnly(lookups);
        queue.addThread(large, large.team, large.query, nowNanos);

        assertThat(runSlices(80)).containsOnly(large);
    }

    @Test
    void lendsTurnsToShortQueriesForOnlyAFewSeconds() {
        FakeThread lender = startLongTeams(9);
        FakeThread lookups = new FakeThread(createTeam(1), 1);

        Multiset<FakeThread> firstSlices = runSlices(2 * SLICES_PER_SECOND);
        assertThat(firstSlices.count(lookups)).isGreaterThan(600);
        assertThat(firstSlices.count(lender)).isGreaterThanOrEqualTo(25);

        runSlices(4 * SLICES_PER_SECOND);
        assertThat(runSlices(20 * SLICES_PER_SECOND).count(lender)).isBetween(940, 1000);
    }

    @Test
    void lendsTurnsToLongQueryThatBlocksShortTicketForOnlyASecond() {
        startLongTeams(9);
        FakeThread blocker = new FakeThread(createQueuedTeam(), 5);

        assertThat(runSlices(SLICES_PER_SECOND).count(blocker)).isGreaterThan(150);
        runSlices(SLICES_PER_SECOND);
        assertThat(runSlices(SLICES_PER_SECOND).count(blocker)).isLessThan(100);
    }

    @Test
    void lendsNoTurnsToLongQueryOfFairTeam() {
        startLongTeams(9);
        FakeThread report = new FakeThread(createQueuedTeam(), 5, /* rank= */ 3);

        assertThat(runSlices(SLICES_PER_SECOND).count(report)).isBetween(25, 60);
    }

    @Test
    void givesOverdueQueryOnlyItsTeamsOwnTurns() {
        FakeThread lookups = new FakeThread(createQueuedTeam(), 1);
        FakeThread large = new FakeThread(lookups.team, 600);
        nowNanos += 2 * QueryDeadline.MAX_DELAY_NANOS;
        startLongTeams(9);

        Multiset<FakeThread> slices = runSlices(2 * SLICES_PER_SECOND);

        assertThat(slices.count(large)).isBetween(25, 110);
        assertThat(slices.count(lookups)).isGreaterThan(600);
    }

    @Test
    void runsOverdueQueryOfTeamThatNeverRunsOutOfShortOnes() {
        FakeThread lookups = new FakeThread(createTeam(1), 1);
        FakeThread large = new FakeThread(lookups.team, 600);

        assertThat(runSlices(10 * SLICES_PER_SECOND)).containsOnly(lookups);
        assertThat(runSlices(1000).count(large)).isEqualTo(250);
    }

    @Test
    void restrictsOtherLongQueriesUntilAnUrgentOneEnds() {
        FakeThread urgent = startWaitingUrgentQuery();
        FakeThread flood = new FakeThread(urgent.team, 600, /* rank= */ 3);
        assertThat(queue.pollLightThread(/* hasAvailableCore= */ true, nowNanos))
                .isNull();
        assertThat(queue.pollThread(nowNanos)).isNull();

        FakeThread lookup = new FakeThread(urgent.team, 1, /* rank= */ 3);
        assertThat(queue.pollThread(nowNanos)).isEqualTo(lookup);

        urgent.team.finishQuery(urgent.query, nowNanos);
        assertThat(queue.pollThread(nowNanos)).isEqualTo(flood);
    }

    @Test
    void restrictsOtherLongQueriesOnlyBrieflyAndLeavesThemACore() {
        FakeThread urgent = startWaitingUrgentQuery();
        FakeThread first = new FakeThread(urgent.team, 600, /* rank= */ 3);
        urgent.team.urgentRunningCount = 1;
        assertThat(queue.pollThread(nowNanos)).isEqualTo(first);

        urgent.team.urgentRunningCount = 0;
        FakeThread second = new FakeThread(urgent.team, 600, /* rank= */ 3);
        assertThat(queue.pollThread(nowNanos + 249_000_000)).isNull();
        assertThat(queue.pollThread(nowNanos + 250_000_000)).isEqualTo(second);
    }

    @Test
    void restrictsNothingWhileAnotherTeamIsRunnable() {
        FakeThread flood = new FakeThread(startWaitingUrgentQuery().team, 5, /* rank= */ 3);
        var _ = new FakeThread(createTeam(1), 600);

        assertThat(queue.pollThread(nowNanos)).isEqualTo(flood);
    }

    /** Returns the thread of an urgent query that is not runnable, in a team that runs one other thread. */
    private FakeThread startWaitingUrgentQuery() {
        FakeThread urgent = new FakeThread(createTeam(1), 20, Grant.URGENT_CPU_RANK);
        assertThat(queue.pollThread(nowNanos)).isEqualTo(urgent);
        urgent.team.runningCount = 1;
        return urgent;
    }

    /** Returns the thread of the last team. */
    private FakeThread startLongTeams(int teamCount) {
        for (int count = 1; count < teamCount; count++) {
            var _ = new FakeThread(createTeam(1), 5);
        }
        return new FakeThread(createTeam(1), 5);
    }

    private TeamRunQueue<FakeThread> createTeam(double weight) {
        TeamRunQueue<FakeThread> team = new TeamRunQueue<>(/* isWarmUp= */ false, nowNanos);
        team.updateStatus(weight, 0, nowNanos);
        return team;
    }

    /** Returns a team that has a short ticket in its admission queue. */
    private TeamRunQueue<FakeThread> createQueuedTeam() {
        TeamRunQueue<FakeThread> team = new TeamRunQueue<>(/* isWarmUp= */ false, nowNanos);
        team.updateStatus(1, SLICE_NANOS, nowNanos);
        return team;
    }

    private Multiset<FakeThread> runSlices(int sliceCount) {
        Multiset<FakeThread> slices = HashMultiset.create();
        while (slices.size() < sliceCount) {
            FakeThread lightThread = queue.pollLightThread(/* hasAvailableCore= */ true, nowNanos);
            FakeThread thread = lightThread != null ? lightThread : requireNonNull(queue.pollThread(nowNanos));
            slices.add(thread);
            thread.runSlice();
            queue.addThread(thread, thread.team, thread.query, nowNanos);
        }
        return slices;
    }
}
