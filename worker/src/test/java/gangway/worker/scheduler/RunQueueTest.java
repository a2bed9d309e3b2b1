package gangway.worker.scheduler;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import org.junit.jupiter.api.Test;

/** Simulates one core, whose threads never end. */
class RunQueueTest {
    private static final long SLICE_NANOS = 2_000_000;
    private static final int SLICES_PER_SECOND = 500;
    private static final long LONG_QUERY_NANOS = 1_000_000_000_000L;

    /** Two teams' threads differ, because a team is equal only to itself. */
    private record FakeThread(TeamRunQueue<FakeThread> team, boolean isShort) {}

    private final RunQueue<FakeThread> queue = new RunQueue<>(1);
    private long nowNanos;

    @Test
    void sharesByWeightWhateverTheThreadCount() {
        FakeThread flood = startTeam(1, /* isShort= */ false);
        for (int count = 1; count < 48; count++) {
            addThread(flood);
        }
        FakeThread finance = startTeam(3, /* isShort= */ false);

        assertThat(runSlices(2000).count(finance)).isCloseTo(1500, withinPercentage(1));
    }

    @Test
    void runsIdleTeamFirstUntilItsBurstIsSpent() {
        startTeam(1, /* isShort= */ true);
        runSlices(1000);
        FakeThread idle = startTeam(1, /* isShort= */ false);

        assertThat(runSlices(30)).containsOnly(idle);
        assertThat(runSlices(970).count(idle) + 30).isCloseTo(500, withinPercentage(1));
    }

    @Test
    void lendsTurnsToShortQueriesForOnlyAFewSeconds() {
        FakeThread lender = startLongTeams(9);
        FakeThread lookups = startTeam(1, /* isShort= */ true);

        Multiset<FakeThread> firstSlices = runSlices(2 * SLICES_PER_SECOND);
        assertThat(firstSlices.count(lookups)).isGreaterThan(600);
        assertThat(firstSlices.count(lender)).isGreaterThanOrEqualTo(25);

        runSlices(4 * SLICES_PER_SECOND);
        assertThat(runSlices(20 * SLICES_PER_SECOND).count(lender)).isBetween(940, 1000);
    }

    @Test
    void lendsTurnsToLongQueryThatBlocksShortTicket() {
        startLongTeams(9);
        FakeThread blocker = startTeam(1, /* isShort= */ false);
        blocker.team().updateStatus(1, SLICE_NANOS, nowNanos);

        assertThat(runSlices(2 * SLICES_PER_SECOND).count(blocker)).isGreaterThan(600);
    }

    @Test
    void runsOldestQueryOfTeamThatNeverRunsOutOfShortOnes() {
        FakeThread oldest = startTeam(1, /* isShort= */ false);
        runSlices(1);
        addThread(new FakeThread(oldest.team(), /* isShort= */ true));

        runSlices(20 * SLICES_PER_SECOND);

        assertThat(runSlices(1000).count(oldest)).isEqualTo(250);
    }

    /** Returns the thread of the last team. */
    private FakeThread startLongTeams(int teamCount) {
        for (int count = 1; count < teamCount; count++) {
            startTeam(1, /* isShort= */ false);
        }
        return startTeam(1, /* isShort= */ false);
    }

    private FakeThread startTeam(double weight, boolean isShort) {
        FakeThread thread = new FakeThread(new TeamRunQueue<>(nowNanos), isShort);
        thread.team().updateStatus(weight, 0, nowNanos);
        addThread(thread);
        return thread;
    }

    private void addThread(FakeThread thread) {
        queue.addThread(thread, thread.team(), createDeadline(thread), nowNanos);
    }

    /** A short thread belongs to a new query in each slice, and a long one to a query that was submitted at time 0. */
    private QueryDeadline createDeadline(FakeThread thread) {
        if (thread.isShort()) {
            return new QueryDeadline(0, SLICE_NANOS, 0, nowNanos);
        }
        QueryDeadline deadline = new QueryDeadline(LONG_QUERY_NANOS, SLICE_NANOS, 0, 0);
        deadline.chargeService(QueryDeadline.INITIAL_BUDGET_NANOS, nowNanos);
        return deadline;
    }

    private Multiset<FakeThread> runSlices(int sliceCount) {
        Multiset<FakeThread> slices = HashMultiset.create();
        while (slices.size() < sliceCount) {
            FakeThread lightThread = queue.pollLightThread(nowNanos);
            FakeThread thread = lightThread != null ? lightThread : requireNonNull(queue.pollThread(nowNanos));
            slices.add(thread);
            nowNanos += SLICE_NANOS;
            queue.chargeSlice(thread.team(), createDeadline(thread), new Slice(SLICE_NANOS, SLICE_NANOS, nowNanos));
            addThread(thread);
        }
        return slices;
    }
}
