package gangway.worker.scheduler;

/**
 * The priority of a query among those of its team: the earliest deadline runs first. Not thread-safe.
 *
 * <p>The deadline grows with the query's size, which is its estimated CPU time, or the time used if that is greater. It
 * stays fixed for a budget of several times that size, so queries of similar size run one after another. Interleaved, all
 * would finish late and hold their memory at once. See journal/driver-scheduling.md.
 *
 * <p>The time in the admission queue is deducted, so that a query that has waited long does not wait again. See
 * journal/short-queries.md.
 */
final class QueryDeadline {
    /** Every query gets this much at once, because an estimate ignores pruned blocks and an early {@code LIMIT}. */
    static final long INITIAL_BUDGET_NANOS = 2_000_000;

    static final long MAX_BUDGET_NANOS = 500_000_000;
    static final long MAX_DELAY_NANOS = 10_000_000_000L;

    private static final int DELAY_PER_SIZE = 100;
    private static final int BUDGET_PER_SIZE = 8;

    private final long estimatedNanos;
    private final long waitNanos;
    private long serviceNanos;
    private long budgetNanos = INITIAL_BUDGET_NANOS;
    private long deadlineNanos;

    QueryDeadline(long estimatedNanos, long waitNanos, long nowNanos) {
        this.waitNanos = Math.min(waitNanos, MAX_DELAY_NANOS);
        this.estimatedNanos = estimatedNanos;
        // It is in the past, so that a lookup also overtakes the queries whose deadlines have recently passed.
        deadlineNanos =
                nowNanos - 2 * MAX_DELAY_NANOS + DELAY_PER_SIZE * Math.min(estimatedNanos, INITIAL_BUDGET_NANOS);
    }

    long getNanos() {
        return deadlineNanos;
    }

    void chargeService(long sliceNanos, long nowNanos) {
        serviceNanos += sliceNanos;
        budgetNanos -= sliceNanos;
        if (budgetNanos <= 0) {
            double sizeNanos = (double) Math.max(estimatedNanos, serviceNanos);
            budgetNanos = Math.min((long) (BUDGET_PER_SIZE * sizeNanos), MAX_BUDGET_NANOS);
            deadlineNanos = nowNanos - waitNanos + Math.min((long) (DELAY_PER_SIZE * sizeNanos), MAX_DELAY_NANOS);
        }
    }

    /** Gives the query the deadline of a new lookup. */
    void resetDeadline(long nowNanos) {
        budgetNanos = MAX_BUDGET_NANOS;
        deadlineNanos = nowNanos - 2 * MAX_DELAY_NANOS;
    }
}
