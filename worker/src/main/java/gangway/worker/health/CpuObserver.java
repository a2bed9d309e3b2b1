package gangway.worker.health;

import java.time.Duration;

/**
 * Estimates how much longer work takes on this worker than its CPU time, apart from the wait behind other queries. A quota or a
 * hypervisor stops the whole process, which makes a timer late. Other processes on the same cores stretch the slices of its
 * drivers. Not thread-safe.
 */
final class CpuObserver {
    /** Fewer slices show more noise than speed. */
    private static final long MIN_SLICE_NANOS = Duration.ofMillis(100).toNanos();

    /** The totals since the worker's start. {@code lateNanos} sums the lateness of a timer with a short delay. */
    record Totals(long clockNanos, long lateNanos, long sliceNanos, long sliceCpuNanos, long processCpuNanos) {}

    private CpuObserver() {}

    static double computeSlowdown(Totals start, Totals end, int coreCount) {
        double elapsedNanos = (double) (end.clockNanos() - start.clockNanos());
        double timerSlowdown = elapsedNanos / Math.max(1, elapsedNanos - (end.lateNanos() - start.lateNanos()));
        double sliceNanos = (double) (end.sliceNanos() - start.sliceNanos());
        if (sliceNanos < MIN_SLICE_NANOS) {
            return timerSlowdown;
        }
        double sliceSlowdown = sliceNanos / Math.max(1, end.sliceCpuNanos() - start.sliceCpuNanos());
        // The worker's own compilers and I/O threads stretch slices too, but then the process uses its cores.
        double maxSlowdown = coreCount * elapsedNanos / Math.max(1, end.processCpuNanos() - start.processCpuNanos());
        return Math.max(timerSlowdown, Math.min(sliceSlowdown, maxSlowdown));
    }
}
