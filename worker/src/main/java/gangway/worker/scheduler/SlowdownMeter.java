package gangway.worker.scheduler;

/**
 * Measures for how long the cores are in demand for each unit of the drivers' CPU time. That includes all that takes a core from
 * them: compilers, collections, I/O threads, other processes and a hypervisor. Not thread-safe, and reads no clock.
 */
final class SlowdownMeter {
    /** The time constant of the averages. It counts only time with runnable threads, so an avoided worker keeps its value. */
    static final double WINDOW_NANOS = 500_000_000;

    /** Both sums include this much, so that a few slices decide nothing. */
    private static final double BASE_NANOS = 10_000_000;

    private final int coreCount;
    private int runnableCount;
    private long changedAtNanos;
    private double demandNanos;
    private double cpuNanos;
    private double unweightedDemandNanos;

    SlowdownMeter(int coreCount) {
        this.coreCount = coreCount;
    }

    void addThread(long nowNanos) {
        advanceTime(nowNanos);
        runnableCount++;
    }

    void removeThread(Slice slice) {
        advanceTime(slice.endNanos());
        runnableCount--;
        double retainedFraction = Math.exp(-unweightedDemandNanos / (WINDOW_NANOS * coreCount));
        demandNanos = retainedFraction * demandNanos + unweightedDemandNanos;
        cpuNanos = retainedFraction * cpuNanos + (double) slice.cpuNanos();
        unweightedDemandNanos = 0;
    }

    double getSlowdown() {
        return Math.max(1, (BASE_NANOS + demandNanos) / (BASE_NANOS + cpuNanos));
    }

    /** A slice's end is read before the scheduler's lock is taken, so {@code nowNanos} may precede the previous call's. */
    private void advanceTime(long nowNanos) {
        if (runnableCount == 0 || nowNanos - changedAtNanos > 0) {
            unweightedDemandNanos += (double) Math.min(runnableCount, coreCount) * (nowNanos - changedAtNanos);
            changedAtNanos = nowNanos;
        }
    }
}
