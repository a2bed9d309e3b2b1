package gangway.worker.scheduler;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Runs virtual threads cooperatively on a fixed number of cores, in the order of a {@link RunQueue}. Thread-safe.
 *
 * <p>A thread is started or unparked only once it has a core, so becoming runnable costs a single wake-up.
 */
public final class CpuScheduler {
    private static final long TIME_SLICE_NANOS = 2_000_000;

    private static final long CHECK_INTERVAL_NANOS = 250_000;

    /** How long a team that was idle may use all cores before it shares them. See journal/flood-fairness.md. */
    private static final long BURST_NANOS = 8_000_000;

    private enum State {
        RUNNABLE,
        RUNNING,
        /** Waits for {@link ScheduledThread#resume}. */
        SUSPENDED,
        /** Not started, exited, or between {@code releaseCore} and {@code acquireCore}. */
        DETACHED
    }

    private final Object lock = new Object();
    private final RunQueue<ScheduledThread> runQueue;
    private final int coreCount;
    private int idleCoreCount;

    public CpuScheduler(int coreCount) {
        checkArgument(coreCount > 0, "coreCount must be positive, got %s", coreCount);
        this.coreCount = coreCount;
        idleCoreCount = coreCount;
        runQueue = new RunQueue<>(BURST_NANOS * coreCount);
    }

    public int getCoreCount() {
        return coreCount;
    }

    /** Opens the account of a query that has waited {@code waitNanos} for its grant. */
    public CpuAccount openAccount(String team, double weight, long estimatedCpuNanos, long waitNanos) {
        synchronized (lock) {
            return new CpuAccount(
                    runQueue.configureTeam(team, weight),
                    new QueryDeadline(estimatedCpuNanos, waitNanos, System.nanoTime()));
        }
    }

    /** Assigns an idle core to the next runnable thread, which the caller wakes after it has released the lock. */
    private @Nullable ScheduledThread assignIdleCore() {
        ScheduledThread next = idleCoreCount == 0 ? null : runQueue.pollThread();
        if (next != null) {
            idleCoreCount--;
            next.state = State.RUNNING;
        }
        return next;
    }

    private static void wakeThread(@Nullable ScheduledThread next) {
        if (next == null || next.thread.equals(Thread.currentThread())) {
            return;
        }
        if (next.isStarted) {
            LockSupport.unpark(next.thread);
        } else {
            next.isStarted = true;
            next.thread.start();
        }
    }

    /** The threads of one query, and their priority. */
    public final class CpuAccount {
        private final RunQueue.Team<ScheduledThread> team;
        private final QueryDeadline deadline;

        private CpuAccount(RunQueue.Team<ScheduledThread> team, QueryDeadline deadline) {
            this.team = team;
            this.deadline = deadline;
        }

        /** Moves the threads of a failed query ahead of the team's others, so that they exit and free its grant. */
        public void expediteThreads() {
            synchronized (lock) {
                deadline.resetDeadline(System.nanoTime());
                runQueue.updateDeadlines(team, thread -> equals(thread.account), deadline.getNanos());
            }
        }

        /** Returns an unstarted thread. */
        public ScheduledThread createThread(Runnable body) {
            return new ScheduledThread(this, body);
        }
    }

    /** A virtual thread that runs only while it holds a core. Others may call only {@code start} and {@code resume}. */
    public final class ScheduledThread {
        private final CpuAccount account;
        private final Thread thread;
        private volatile State state = State.DETACHED;
        private boolean isStarted;
        private boolean isResumePending;
        private boolean isSliceCharged = true;
        private long sliceStartNanos;
        private long lastCheckNanos;
        private final CpuStopwatch stopwatch = new CpuStopwatch();

        private ScheduledThread(CpuAccount account, Runnable body) {
            this.account = account;
            thread = Thread.ofVirtual().unstarted(() -> {
                awaitCore();
                try {
                    body.run();
                } finally {
                    releaseCore();
                }
            });
        }

        public void start() {
            changeState(State.RUNNABLE);
        }

        /**
         * Offers the core to other threads if the time slice has ended, or a waiting team is more than a slice behind.
         *
         * @return whether one more thread of this query would get a core: one is idle, its team is more than a slice
         *     behind, or the query is still first in order after a whole slice. It is true at most once per
         *     {@link #CHECK_INTERVAL_NANOS} of continuous work.
         */
        public boolean passCheckpoint() {
            long nowNanos = System.nanoTime();
            if (nowNanos - lastCheckNanos < CHECK_INTERVAL_NANOS) {
                return false;
            }
            lastCheckNanos = nowNanos;
            // Hundreds of one-core workers may share a machine, and each would pay for linking the native call.
            if (coreCount > 1 && nowNanos - sliceStartNanos >= TIME_SLICE_NANOS) {
                CarrierPriority.lowerPriority();
            }
            if (nowNanos - sliceStartNanos < TIME_SLICE_NANOS) {
                synchronized (lock) {
                    double lagNanos = runQueue.computeLagNanos(account.team);
                    if (lagNanos > -TIME_SLICE_NANOS) {
                        return idleCoreCount > 0 || lagNanos > TIME_SLICE_NANOS;
                    }
                }
            }
            stopwatch.endInterval();
            ScheduledThread next;
            synchronized (lock) {
                next = enterState(State.RUNNABLE);
            }
            wakeThread(next);
            awaitCore();
            return equals(next);
        }

        /** Waits without a core for {@link #resume}. Returns at once if that was called since the last suspension. */
        public void suspend() {
            stopwatch.endInterval();
            ScheduledThread next;
            synchronized (lock) {
                next = isResumePending ? null : enterState(State.SUSPENDED);
                isResumePending = false;
            }
            wakeThread(next);
            awaitCore();
        }

        public void resume() {
            ScheduledThread next;
            synchronized (lock) {
                if (state != State.SUSPENDED) {
                    isResumePending = true;
                    return;
                }
                next = enterState(State.RUNNABLE);
            }
            wakeThread(next);
        }

        /** Releases the core before a blocking call. */
        public void releaseCore() {
            stopwatch.endInterval();
            changeState(State.DETACHED);
        }

        public void acquireCore() {
            changeState(State.RUNNABLE);
            awaitCore();
        }

        /** Returns the CPU time of the calling thread, which must be this one. */
        public long getCpuNanos() {
            return stopwatch.readTotalNanos();
        }

        /** Returns the time for which the calling thread, which must be this one, has held a core. */
        public long getRunningNanos() {
            return stopwatch.readWallNanos();
        }

        private void changeState(State newState) {
            ScheduledThread next;
            synchronized (lock) {
                next = enterState(newState);
            }
            wakeThread(next);
        }

        private @Nullable ScheduledThread enterState(State newState) {
            long nowNanos = System.nanoTime();
            if (state == State.RUNNING) {
                // A collection pause is not charged in full, because the team would then wait until all others had as
                // much.
                long sliceNanos = Math.max(
                        stopwatch.getLastIntervalNanos(), Math.min(nowNanos - sliceStartNanos, 2 * TIME_SLICE_NANOS));

                account.deadline.chargeService(sliceNanos, nowNanos);
                runQueue.chargeTeam(account.team, sliceNanos);
                idleCoreCount++;
                isSliceCharged = true;
            }
            state = newState;
            if (newState == State.RUNNABLE) {
                runQueue.addThread(this, account.team, account.deadline.getNanos());
            }
            return assignIdleCore();
        }

        private void awaitCore() {
            while (state != State.RUNNING) {
                LockSupport.park(this);
            }
            stopwatch.startInterval();
            if (isSliceCharged) {
                isSliceCharged = false;
                sliceStartNanos = System.nanoTime();
                lastCheckNanos = sliceStartNanos;
            }
        }
    }
}
