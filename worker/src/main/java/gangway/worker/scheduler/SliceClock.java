package gangway.worker.scheduler;

/** Measures consecutive slices of one platform thread. Confined to that thread and the virtual thread that it carries. */
final class SliceClock {
    /** For this long after a system call, the CPU clock is extrapolated. The next call corrects the error. */
    private static final long READ_INTERVAL_NANOS = 200_000;

    private long clockNanos = KernelThreads.readCpuNanos();
    private long readAtNanos = System.nanoTime();
    private long chargedNanos = clockNanos;

    /** Returns the CPU time since the end of the previous slice. */
    long readCpuNanos(long nowNanos) {
        if (nowNanos - readAtNanos >= READ_INTERVAL_NANOS) {
            clockNanos = KernelThreads.readCpuNanos();
            readAtNanos = nowNanos;
        }
        return Math.max(0, clockNanos + (nowNanos - readAtNanos) - chargedNanos);
    }

    Slice endSlice(long startNanos) {
        long nowNanos = System.nanoTime();
        long cpuNanos = readCpuNanos(nowNanos);
        chargedNanos += cpuNanos;
        return new Slice(cpuNanos, nowNanos - startNanos, nowNanos);
    }
}
