package gangway.control.query;

import java.util.OptionalLong;

/**
 * Decides when a degraded worker has delayed a query for so long that another attempt is worth its cost. That is when the query
 * has needed the degraded resource, this worker's CPU or its link, for as long as repeating its work would take. A query that mostly
 * waits for something else continues. Not thread-safe.
 */
public final class DelayTracker {
    static final int MIN_TICK_COUNT = 3;

    private final int parallelism;
    private long tickCount;
    private long lostNanos;

    /** {@code parallelism} is the number of cores that the query can use on the worker. */
    public DelayTracker(int parallelism) {
        this.parallelism = parallelism;
    }

    /**
     * Takes one observation in each {@link SilenceDetector#TICK_INTERVAL}, and returns whether the attempt should be repeated.
     *
     * @param serviceNanos the query's CPU time so far, if it needs that resource
     * @param toleranceTicks the longest wait that a healthy worker of this cluster may cause
     */
    public boolean advanceTick(OptionalLong serviceNanos, long toleranceTicks) {
        if (serviceNanos.isEmpty()) {
            tickCount = 0;
            return false;
        }
        if (tickCount++ == 0) {
            lostNanos = serviceNanos.getAsLong() / parallelism;
        }
        return tickCount >= Math.max(MIN_TICK_COUNT, toleranceTicks)
                && tickCount * SilenceDetector.TICK_INTERVAL.toNanos() >= lostNanos;
    }
}
