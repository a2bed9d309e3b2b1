package gangway.worker.scheduler;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.concurrent.TimeUnit;

/**
 * Measures the CPU time of one virtual thread by the clock of its carrier, since the JDK has no such clock for virtual
 * threads. Confined to that thread.
 */
final class CpuStopwatch {
    private static final int CLOCK_THREAD_CPUTIME_ID = 3;

    /** The most that is counted for an interval that cannot be measured. */
    private static final long MAX_UNMEASURED_NANOS = 1_000_000;

    @SuppressWarnings("restricted") // conf/jvm.options enables native access.
    private static final MethodHandle CLOCK_GETTIME = Linker.nativeLinker()
            .downcallHandle(
                    Linker.nativeLinker().defaultLookup().findOrThrow("clock_gettime"),
                    FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS),
                    Linker.Option.critical(/* allowHeapAccess= */ true));

    /** Seconds and nanoseconds. */
    private final long[] timespec = new long[2];

    private long startWallNanos;
    private long startCarrierNanos;
    private long totalNanos;
    private long lastIntervalNanos;
    private long totalWallNanos;

    void startInterval() {
        startWallNanos = System.nanoTime();
        startCarrierNanos = readCarrierNanos();
    }

    /** Adds the CPU time since {@link #startInterval} to the total. */
    void endInterval() {
        lastIntervalNanos = readTotalNanos() - totalNanos;
        totalNanos += lastIntervalNanos;
        totalWallNanos = readWallNanos();
    }

    /** Returns the elapsed time of all intervals. Unlike {@link #readTotalNanos}, it needs no system call. */
    long readWallNanos() {
        return totalWallNanos + System.nanoTime() - startWallNanos;
    }

    /** Returns the total, including the open interval. */
    long readTotalNanos() {
        long cpuNanos = readCarrierNanos() - startCarrierNanos;
        long wallNanos = System.nanoTime() - startWallNanos;
        // After a contended lock, the thread may continue on another carrier, whose clock is unrelated.
        boolean isMeasured = cpuNanos >= 0 && cpuNanos <= wallNanos;
        return totalNanos + (isMeasured ? cpuNanos : Math.min(wallNanos, MAX_UNMEASURED_NANOS));
    }

    long getLastIntervalNanos() {
        return lastIntervalNanos;
    }

    private long readCarrierNanos() {
        try {
            var _ = (int) CLOCK_GETTIME.invokeExact(CLOCK_THREAD_CPUTIME_ID, MemorySegment.ofArray(timespec));
        } catch (Throwable failure) {
            throw new IllegalStateException("cannot call clock_gettime", failure);
        }
        return TimeUnit.SECONDS.toNanos(timespec[0]) + timespec[1];
    }
}
