package gangway.worker.scheduler;

import gangway.control.ticket.Grant;

/**
 * The priority of a query among those of its team: the earliest deadline runs first. Not thread-safe.
 *
 * <p>Short queries go first, in order of arrival. Any other's deadline follows its submission by a multiple of its size,
 * which is its estimated CPU time, or the time used if that is greater. It stays fixed for a budget of several times that
 * size, so queries of similar size run one after another. Interleaved, all would finish late and hold their memory at
 * once.
 *
 * <p>For the same reason a long query competes with other teams in <em>quanta</em>, the first of which is its estimate.
 * See journal/driver-scheduling.md and journal/short-queries.md.
 */
final class QueryDeadline {
    private static final long BASE_BUDGET_LIMIT_NANOS = 1_000_000_000;
    static final long MAX_QUANTUM_NANOS = 250_000_000;
    static final long MAX_DELAY_NANOS = 10_000_000_000L;

    /**
     * A long query that was admitted at once gets this much soon, because an estimate ignores pruned blocks and an early
     * {@code LIMIT}. One that was queued does not, so that it holds no memory before its turn.
     */
    static final long INITIAL_BUDGET_NANOS = 2_000_000;

    private static final int DELAY_PER_SIZE = 10;
    private static final int BUDGET_PER_SIZE = 8;

    private final long estimatedNanos;
    private final long submittedAtNanos;
    private final long startedAtNanos;
    private final long waitNanos;
    private final int rank;
    private boolean isShort;
    private long serviceNanos;
    private long budgetNanos;
    private long deadlineNanos;
    private long quantumNanos;
    private boolean isQuantumStarted;
    private boolean hasInitialBudget = true;

    /** The query is short if its estimate is at most {@code maxShortNanos}, and until it has used twice that. */
    QueryDeadline(long estimatedNanos, long maxShortNanos, long waitNanos, long nowNanos) {
        this(estimatedNanos, maxShortNanos, waitNanos, /* rank= */ 0, nowNanos);
    }

    /** Once the query is long, it follows those of a lower {@code rank}, whatever their deadlines. */
    QueryDeadline(long estimatedNanos, long maxShortNanos, long waitNanos, int rank, long nowNanos) {
        this.rank = rank;
        this.estimatedNanos = estimatedNanos;
        this.waitNanos = Math.min(waitNanos, MAX_DELAY_NANOS);
        startedAtNanos = nowNanos;
        submittedAtNanos = nowNanos - waitNanos;
        isShort = estimatedNanos <= maxShortNanos;
        budgetNanos = isShort ? 2 * maxShortNanos : INITIAL_BUDGET_NANOS;
        deadlineNanos = nowNanos - (isShort ? 3 : 2) * MAX_DELAY_NANOS;
        if (!isShort && waitNanos > 0) {
            budgetNanos = 0;
            chargeService(0, nowNanos);
        }
    }

    long getNanos() {
        return deadlineNanos;
    }

    long getServiceNanos() {
        return serviceNanos;
    }

    int getRank() {
        return isShort || hasInitialBudget ? 0 : rank;
    }

    /** Returns whether the team has the fair order, which alone gives ranks. */
    boolean hasFairOrder() {
        return rank > 0;
    }

    boolean isUrgent() {
        return rank == Grant.URGENT_CPU_RANK;
    }

    long getStartedAtNanos() {
        return startedAtNanos;
    }

    long getSubmittedAtNanos() {
        return submittedAtNanos;
    }

    /** Returns the CPU time that the query is expected to need until it ends, or its current quantum does. */
    long getRemainingQuantumNanos() {
        return quantumNanos;
    }

    /** Returns the rest of a quantum that has begun, or 0. */
    long getCommittedNanos() {
        return isQuantumStarted ? quantumNanos : 0;
    }

    boolean isShort() {
        return isShort;
    }

    void chargeService(long sliceNanos, long nowNanos) {
        isQuantumStarted = quantumNanos > 0;
        serviceNanos += sliceNanos;
        budgetNanos -= sliceNanos;
        if (budgetNanos <= 0) {
            isShort = false;
            double sizeNanos = (double) Math.max(estimatedNanos, serviceNanos);
            // The limit grows with the service, so that even a huge query gets a new deadline only a few times.
            budgetNanos =
                    Math.min((long) (BUDGET_PER_SIZE * sizeNanos), Math.max(serviceNanos, BASE_BUDGET_LIMIT_NANOS));
            // The first deadline is the same on all workers, so that they run the same queries at the same time.
            long originNanos = hasInitialBudget ? startedAtNanos : nowNanos;
            hasInitialBudget = false;
            deadlineNanos = originNanos - waitNanos + Math.min((long) (DELAY_PER_SIZE * sizeNanos), MAX_DELAY_NANOS);
        }
        quantumNanos = Math.max(0, quantumNanos - sliceNanos);
        if (quantumNanos == 0 && !isShort && !hasInitialBudget) {
            quantumNanos = Math.min(Math.max(estimatedNanos - serviceNanos, serviceNanos / 8), MAX_QUANTUM_NANOS);
        }
    }

    /** Gives the query the priority of a new short one, and ends its quantum. */
    void resetDeadline(long nowNanos) {
        isShort = true;
        quantumNanos = 0;
        budgetNanos = Long.MAX_VALUE;
        deadlineNanos = nowNanos - 3 * MAX_DELAY_NANOS;
    }
}
