package gangway.worker.scheduler;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A platform thread that runs the slices that the {@link CpuScheduler} assigns to it, one after another. */
final class Carrier extends Thread {
    /** A background carrier keeps a tenth of a core that it shares with a busy thread of normal priority. */
    static final int BACKGROUND_NICE_INCREMENT = 10;

    /** For this long after a system call, the CPU clock is extrapolated. The next call corrects the error. */
    private static final long CLOCK_READ_INTERVAL_NANOS = 200_000;

    final boolean isBackground;

    private final CpuScheduler scheduler;
    private final MemorySegment timespec = Arena.ofAuto().allocate(KernelThreads.TIMESPEC_BYTES, Long.BYTES);
    private volatile @Nullable ScheduledThread assignedThread;
    private long clockReadAtNanos = System.nanoTime() - CLOCK_READ_INTERVAL_NANOS;
    private long clockNanos;
    private long chargedNanos;

    Carrier(CpuScheduler scheduler, boolean isBackground) {
        super(isBackground ? "background-carrier" : "foreground-carrier");
        this.scheduler = scheduler;
        this.isBackground = isBackground;
        setDaemon(true);
    }

    /** Gives an idle carrier its next thread. The caller then unparks the carrier. */
    void assignThread(ScheduledThread thread) {
        assignedThread = thread;
    }

    /** Returns the CPU time of the current slice. Only this carrier and the thread that it runs may call it. */
    long readSliceCpuNanos(long nowNanos) {
        if (nowNanos - clockReadAtNanos >= CLOCK_READ_INTERVAL_NANOS) {
            clockNanos = KernelThreads.readCpuNanos(timespec);
            clockReadAtNanos = nowNanos;
        }
        return Math.max(0, clockNanos + (nowNanos - clockReadAtNanos) - chargedNanos);
    }

    @Override
    public void run() {
        if (isBackground) {
            KernelThreads.increaseNiceValue(BACKGROUND_NICE_INCREMENT);
        }
        while (true) {
            ScheduledThread thread = assignedThread;
            if (thread == null) {
                LockSupport.park(this);
                continue;
            }
            assignedThread = null;
            long startNanos = System.nanoTime();
            thread.runSlice(this, startNanos);
            long endNanos = System.nanoTime();
            long cpuNanos = readSliceCpuNanos(endNanos);
            chargedNanos += cpuNanos;
            scheduler.finishSlice(this, thread, new Slice(cpuNanos, endNanos - startNanos, endNanos));
        }
    }
}
