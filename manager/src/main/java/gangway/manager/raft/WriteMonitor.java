package gangway.manager.raft;

/** Times the running write of a member's log. */
final class WriteMonitor {
    /** During a longer write the timers stop, because the others' disks may be as slow and their replies as late. */
    private static final long SLOW_WRITE_MILLIS = 200;

    /** During a longer write the log takes no further entries, so that another member takes over from a leader. */
    private static final long STALLED_WRITE_MILLIS = 2_000;

    private long startMillis = Long.MAX_VALUE;
    private boolean isStalled;

    void onWriteStarted(long nowMillis) {
        startMillis = nowMillis;
    }

    void onWriteFinished() {
        startMillis = Long.MAX_VALUE;
        isStalled = false;
    }

    void onTick(long nowMillis) {
        isStalled = startMillis <= nowMillis - STALLED_WRITE_MILLIS;
    }

    boolean isSlow(long nowMillis) {
        return startMillis <= nowMillis - SLOW_WRITE_MILLIS;
    }

    boolean isStalled() {
        return isStalled;
    }
}
