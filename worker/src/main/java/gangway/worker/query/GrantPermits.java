package gangway.worker.query;

import gangway.control.ticket.WorkerGrant;
import gangway.rpc.query.TaskAssignment;
import gangway.worker.scheduler.ScheduledThread;
import gangway.worker.task.ThreadPermits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;

/** The permits of one grant, whose use is reported to the {@link ThreadAccounting}. */
final class GrantPermits implements ThreadPermits {
    private final WorkerGrant grant;
    private final ThreadAccounting threads;
    private final Semaphore permits;
    private final boolean isShared;
    private final AtomicInteger peakCount = new AtomicInteger();

    GrantPermits(WorkerGrant grant, List<TaskAssignment> tasks, ThreadAccounting threads) {
        this.grant = grant;
        this.threads = threads;
        permits = new Semaphore(grant.threadCount(), /* fair= */ true);
        Map<Integer, Integer> driverCountsByPhase = new HashMap<>();
        int maxDriverCount = 0;
        for (TaskAssignment task : tasks) {
            maxDriverCount =
                    Math.max(maxDriverCount, driverCountsByPhase.merge(task.phase(), task.threadCount(), Integer::sum));
        }
        isShared = maxDriverCount > grant.threadCount();
    }

    @Override
    public boolean isShared() {
        return isShared;
    }

    @Override
    public boolean hasWaitingDriver() {
        return permits.hasQueuedThreads();
    }

    @Override
    public void acquirePermit(ScheduledThread caller) {
        caller.runBlocking(permits::acquireUninterruptibly);
        peakCount.accumulateAndGet(grant.threadCount() - permits.availablePermits(), Math::max);
        threads.addRunningThreads(grant, 1);
    }

    @Override
    public void releasePermit() {
        threads.addRunningThreads(grant, -1);
        permits.release();
    }

    /** Returns the most permits that were in use at once. */
    int getPeakCount() {
        return peakCount.get();
    }
}
