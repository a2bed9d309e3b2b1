package gangway.worker.task;

import gangway.worker.scheduler.ScheduledThread;

/** The threads of one grant on this worker. A driver works only while it holds a permit. Thread-safe. */
public interface ThreadPermits {
    /**
     * Returns whether a phase has more drivers than there are permits, as on a minimal vector. A driver then releases
     * its permit whenever it waits for another, so none waits for a permit that a blocked driver holds.
     */
    boolean isShared();

    boolean hasWaitingDriver();

    /** Waits for a permit, in order of arrival. */
    void acquirePermit(ScheduledThread caller);

    void releasePermit();
}
