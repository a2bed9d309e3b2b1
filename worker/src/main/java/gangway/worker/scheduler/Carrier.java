package gangway.worker.scheduler;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** A platform thread that runs the slices that the {@link CpuScheduler} assigns to it, one after another. */
final class Carrier extends Thread {
    /** A background carrier keeps a tenth of a core that it shares with a busy thread of normal priority. */
    static final int BACKGROUND_NICE_INCREMENT = 10;

    final boolean isBackground;

    /** The start of the current slice. Guarded by the scheduler's lock. */
    long assignedAtNanos;

    private final CpuScheduler scheduler;
    private volatile @Nullable ScheduledThread assignedThread;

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

    @Override
    public void run() {
        if (isBackground) {
            KernelThreads.increaseNiceValue(BACKGROUND_NICE_INCREMENT);
        }
        SliceClock clock = new SliceClock();
        while (true) {
            ScheduledThread thread = assignedThread;
            if (thread == null) {
                LockSupport.park(this);
                continue;
            }
            assignedThread = null;
            scheduler.finishSlice(this, thread, thread.runSlice(clock, isBackground));
        }
    }
}
