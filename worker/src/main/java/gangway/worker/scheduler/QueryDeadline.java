package gangway.worker.scheduler;

/**
 * The priority of a query among those of its team: the earliest deadline runs first. Not thread-safe.
 *
 * <p>Short queries go first, in order of arrival. Any other's deadline follows its submission by a multiple of its size,
 * which is its estimated CPU time, or the time used if that is greater. It stays fixed for a budget of several times that
 * size, so queries of similar size run one after another. Interleaved, all would finish late and hold their memory at
 * once. See journal/driver-scheduling.md and journal/short-queries.md.
 */
final class QueryDeadline {
    static final long MAX_BUDGET_NANOS = 500_000_000;
    static final long MAX_DELAY_NANOS = 10_000_000_000L;

    /** A long query gets this much soon, because an estimate ignores pruned blocks and an early {@code LIMIT}. */
    static final long INITIAL_BUDGET_NANOS = 2_000_000;

    private static final int DELAY_PER_SIZE = 40;
    private static final int BUDGET_PER_SIZE = 8;

    private final long estimatedNanos;
    private final long submittedAtNanos;
    private final long startedAtNanos;
    private final long waitNanos;
    private boolean isShort;
    private long serviceNanos;
    private long budgetNanos;
    private long deadlineNanos;

    /** The query is short if its estimate is at most {@code maxShortNanos}, and until it has used twice that. */
    QueryDeadline(long estimatedNanos, long maxShortNanos, long waitNanos, long nowNanos) {
        this.estimatedNanos = estimatedNanos;
        this.waitNanos = Math.min(waitNanos, MAX_DELAY_NANOS);
        startedAtNanos = nowNanos;
        submittedAtNanos = nowNanos - waitNanos;
        isShort = estimatedNanos <= maxShortNanos;
        budgetNanos = isShort ? 2 * maxShortNanos : INITIAL_BUDGET_NANOS;
        deadlineNanos = nowNanos - (isShort ? 3 : 2) * MAX_DELAY_NANOS;
    }

    long getNanos() {
        return deadlineNanos;
    }

    long getStartedAtNanos() {
        return startedAtNanos;
    }

    long getSubmittedAtNanos() {
        return submittedAtNanos;
    }

    boolean isShort() {
        return isShort;
    }

    void chargeService(long sliceNanos, long nowNanos) {
        serviceNanos += sliceNanos;
        budgetNanos -= sliceNanos;
        if (budgetNanos <= 0) {
            isShort = false;
            double sizeNanos = (double) Math.max(estimatedNanos, serviceNanos);
            budgetNanos = Math.min((long) (BUDGET_PER_SIZE * sizeNanos), MAX_BUDGET_NANOS);
            deadlineNanos = nowNanos - waitNanos + Math.min((long) (DELAY_PER_SIZE * sizeNanos), MAX_DELAY_NANOS);
        }
    }

    /** Gives the query the priority of a new short one. */
    void resetDeadline(long nowNanos) {
        isShort = true;
        budgetNanos = MAX_BUDGET_NANOS;
        deadlineNanos = nowNanos - 3 * MAX_DELAY_NANOS;
    }
}
