package gangway.worker.scheduler;

import static gangway.worker.scheduler.QueryDeadline.INITIAL_BUDGET_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryDeadlineTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void runsQueriesOfEqualSizeInSequence() {
        QueryDeadline first = startQuery(50 * MILLISECOND, 0, 0);
        QueryDeadline second = startQuery(50 * MILLISECOND, 0, MILLISECOND);

        first.chargeService(150 * MILLISECOND, 200 * MILLISECOND);

        assertThat(first.getNanos()).isLessThan(second.getNanos());
    }

    @Test
    void prefersSmallerQueryUntilItExceedsItsBudget() {
        QueryDeadline large = startQuery(50 * MILLISECOND, 0, 0);
        QueryDeadline underestimated = startQuery(5 * MILLISECOND, 0, 100 * MILLISECOND);
        assertThat(underestimated.getNanos()).isLessThan(large.getNanos());

        underestimated.chargeService(60 * MILLISECOND, 200 * MILLISECOND);

        assertThat(underestimated.getNanos()).isGreaterThan(large.getNanos());
    }

    @Test
    void stopsTreatingQueryAsShortAtTwiceTheLimit() {
        QueryDeadline underestimated = new QueryDeadline(0, MILLISECOND, 0, 0);
        underestimated.chargeService(2 * MILLISECOND - 1, 0);
        assertThat(underestimated.isShort()).isTrue();

        underestimated.chargeService(1, 0);

        assertThat(underestimated.isShort()).isFalse();
    }

    @Test
    void startsOverestimatedQueryBeforeRunningOnes() {
        assertThat(new QueryDeadline(Long.MAX_VALUE, MILLISECOND, 0, MILLISECOND).getNanos())
                .isLessThan(startQuery(5 * MILLISECOND, 0, 0).getNanos());
    }

    @Test
    void prefersQueryThatWaitedForAdmissionButNotOverNewLookup() {
        assertThat(startQuery(50 * MILLISECOND, 3_600_000 * MILLISECOND, 0).getNanos())
                .isLessThan(startQuery(5 * MILLISECOND, 0, 0).getNanos())
                .isGreaterThan(new QueryDeadline(0, MILLISECOND, 0, 0).getNanos());
    }

    /** Returns a long query that has used its initial budget. */
    private static QueryDeadline startQuery(long estimatedNanos, long waitNanos, long nowNanos) {
        QueryDeadline deadline = new QueryDeadline(estimatedNanos, MILLISECOND, waitNanos, nowNanos);
        deadline.chargeService(INITIAL_BUDGET_NANOS, nowNanos);
        return deadline;
    }
}
