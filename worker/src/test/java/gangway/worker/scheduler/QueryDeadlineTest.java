package gangway.worker.scheduler;

import static gangway.worker.scheduler.QueryDeadline.INITIAL_BUDGET_NANOS;
import static gangway.worker.scheduler.QueryDeadline.MAX_BUDGET_NANOS;
import static gangway.worker.scheduler.QueryDeadline.MAX_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryDeadlineTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void runsQueriesOfEqualSizeInSequence() {
        QueryDeadline first = startQuery(50 * MILLISECOND, 0);
        QueryDeadline second = startQuery(50 * MILLISECOND, MILLISECOND);

        first.chargeService(150 * MILLISECOND, 200 * MILLISECOND);

        assertThat(first.getNanos()).isLessThan(second.getNanos());
    }

    @Test
    void prefersSmallerQueryUntilItExceedsItsBudget() {
        QueryDeadline large = startQuery(50 * MILLISECOND, 0);
        QueryDeadline underestimated = startQuery(5 * MILLISECOND, 100 * MILLISECOND);
        assertThat(underestimated.getNanos()).isLessThan(large.getNanos());

        underestimated.chargeService(60 * MILLISECOND, 200 * MILLISECOND);

        assertThat(underestimated.getNanos()).isGreaterThan(large.getNanos());
    }

    @Test
    void startsOverestimatedQueryBeforeRunningOnes() {
        assertThat(new QueryDeadline(Long.MAX_VALUE, 0, MILLISECOND).getNanos())
                .isLessThan(startQuery(5 * MILLISECOND, 0).getNanos());
    }

    @Test
    void boundsTimeForWhichLookupsOvertakeLongQuery() {
        QueryDeadline longQuery = startQuery(Long.MAX_VALUE, 0);
        longQuery.chargeService(MAX_BUDGET_NANOS, 0);

        assertThat(longQuery.getNanos())
                .isGreaterThan(new QueryDeadline(0, 0, 3 * MAX_DELAY_NANOS - 1).getNanos())
                .isLessThan(new QueryDeadline(0, 0, 3 * MAX_DELAY_NANOS + 1).getNanos());
    }

    @Test
    void prefersQueryThatWaitedForAdmissionButNotOverNewLookup() {
        QueryDeadline waited = new QueryDeadline(50 * MILLISECOND, Long.MAX_VALUE, 0);
        waited.chargeService(INITIAL_BUDGET_NANOS, 0);

        assertThat(waited.getNanos())
                .isLessThan(startQuery(5 * MILLISECOND, 0).getNanos())
                .isGreaterThan(new QueryDeadline(0, 0, 0).getNanos());
    }

    /** Returns a query that has used its initial budget. */
    private static QueryDeadline startQuery(long estimatedNanos, long nowNanos) {
        QueryDeadline deadline = new QueryDeadline(estimatedNanos, 0, nowNanos);
        deadline.chargeService(INITIAL_BUDGET_NANOS, nowNanos);
        return deadline;
    }
}
