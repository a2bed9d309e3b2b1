package gangway.worker.scheduler;

/** The threads of one query, and their priority. Thread-safe. */
public final class CpuAccount {
    final TeamRunQueue<ScheduledThread> team;

    /** Guarded by the scheduler's lock. */
    final QueryDeadline deadline;

    private final CpuScheduler scheduler;

    CpuAccount(CpuScheduler scheduler, TeamRunQueue<ScheduledThread> team, QueryDeadline deadline) {
        this.scheduler = scheduler;
        this.team = team;
        this.deadline = deadline;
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
