package gangway.worker.scheduler;

/**
 * Measures for how long the cores are in demand for each unit of the drivers' CPU time. That includes all that takes a core from
 * them: compilers, collections, I/O threads, other processes and a hypervisor. Not thread-safe, and reads no clock.
 */
final class SlowdownMeter {
    /** The time constant of the averages while all cores are in demand. */
    private static final double BUSY_WINDOW_NANOS = 500_000_000;

    /** The same without demand. It is longer, so that a worker does not seem fast again as soon as plans avoid it. */
    private static final double IDLE_WINDOW_NANOS = 3_000_000_000.0;

    /** Both sums include this much, so that a few slices decide nothing. */
    private static final double BASE_NANOS = 10_000_000;

    private final int coreCount;
    private int runnableCount;
    private long changedAtNanos;
    private double demandNanos;
    private double cpuNanos;

    // These cover the time since the latest slice ended.
    private double addedDemandNanos;
    private double addedElapsedNanos;

    SlowdownMeter(int coreCount, long nowNanos) {
        changedAtNanos = nowNanos;
        this.coreCount = coreCount;
    }

    void addThread(long nowNanos) {
        advanceTime(nowNanos);
        runnableCount++;
    }

    void removeThread(Slice slice) {
        advanceTime(slice.endNanos());
        runnableCount--;
        double retainedFraction =
                Math.exp(-addedDemandNanos / (BUSY_WINDOW_NANOS * coreCount) - addedElapsedNanos / IDLE_WINDOW_NANOS);
        demandNanos = retainedFraction * demandNanos + addedDemandNanos;
        cpuNanos = retainedFraction * cpuNanos + (double) slice.cpuNanos();
        addedDemandNanos = 0;
        addedElapsedNanos = 0;
    }

    double getSlowdown() {
        return Math.max(1, (BASE_NANOS + demandNanos) / (BASE_NANOS + cpuNanos));
    }

    /** A slice's end is read before the scheduler's lock is taken, so {@code nowNanos} may precede the previous call's. */
    private void advanceTime(long nowNanos) {
        long elapsedNanos = nowNanos - changedAtNanos;
        if (elapsedNanos > 0) {
            addedDemandNanos += (double) Math.min(runnableCount, coreCount) * elapsedNanos;
            addedElapsedNanos += (double) elapsedNanos;
            changedAtNanos = nowNanos;
        }
    }
}
