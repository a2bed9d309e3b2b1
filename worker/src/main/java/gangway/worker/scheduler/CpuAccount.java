package gangway.worker.scheduler;

/** The threads of one query, and their priority. Thread-safe. */
public final class CpuAccount {
    /** A typical task. It replaces an estimate that is unknown or has been exceeded. */
    private static final long MIN_BACKLOG_NANOS_PER_THREAD = 3_000_000;

    final TeamRunQueue<ScheduledThread> team;

    /** Guarded by the scheduler's lock. */
    final QueryDeadline deadline;

    /** The threads that have a core or wait for one. Guarded by the scheduler's lock. */
    int runnableThreadCount;

    private final CpuScheduler scheduler;
    private final long localCpuNanos;

    /** Guarded by the scheduler's lock. */
    private int queuedThreadCount;

    /** Guarded by the scheduler's lock. */
    private long backlogNanos;

    CpuAccount(CpuScheduler scheduler, TeamRunQueue<ScheduledThread> team, long localCpuNanos, QueryDeadline deadline) {
        this.scheduler = scheduler;
        this.team = team;
        this.localCpuNanos = localCpuNanos;
        this.deadline = deadline;
    }

    /**
     * Changes the number of threads that wait for a core, and returns the resulting change of the worker's backlog. A query adds
     * one quantum per core at most, because other queries get their turns after that.
     */
    long addQueuedThreads(int count) {
        long previousNanos = backlogNanos;
        queuedThreadCount += count;
        long remainingNanos = Math.min(
                localCpuNanos - deadline.getServiceNanos(), QueryDeadline.MAX_QUANTUM_NANOS * scheduler.getCoreCount());
        backlogNanos =
                queuedThreadCount == 0 ? 0 : Math.max(remainingNanos, MIN_BACKLOG_NANOS_PER_THREAD * queuedThreadCount);
        return backlogNanos - previousNanos;
    }

    /** Returns an unstarted thread. */
    public ScheduledThread createThread(Runnable body) {
        return new ScheduledThread(scheduler, this, body);
    }

    /** Ends the query. Any threads that remain move ahead of the team's others, so that they exit and free its grant. */
    public void closeAccount() {
        scheduler.closeAccount(this);
    }
}
