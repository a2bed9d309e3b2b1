package gangway.control.manager;

import gangway.control.protocol.Timeouts;

/**
 * The clock on which a manager measures the silence of other nodes. It stops shortly after the latest message from any
 * node, so a manager that was itself paused or isolated does not attribute that time to the others.
 */
final class SilenceClock {
    private static final long MAX_GAP_MILLIS = Timeouts.HEARTBEAT_INTERVAL_MILLIS * 3 / 2;

    private long resumedAtMillis = Long.MIN_VALUE;
    private boolean isStarted;
    private long lastMessageAtMillis;
    private long timeAtLastMessageMillis;

    void onMessage(long nowMillis) {
        if (isStopped(nowMillis)) {
            resumedAtMillis = nowMillis;
        }
        timeAtLastMessageMillis = getTimeMillis(nowMillis);
        lastMessageAtMillis = nowMillis;
        isStarted = true;
    }

    long getTimeMillis(long nowMillis) {
        return isStarted ? timeAtLastMessageMillis + Math.min(nowMillis - lastMessageAtMillis, MAX_GAP_MILLIS) : 0;
    }

    /** Returns whether the clock has stood still within the time that a worker needs to connect again. */
    boolean hasStoppedRecently(long nowMillis) {
        return isStopped(nowMillis) || nowMillis < resumedAtMillis + Timeouts.WORKER_TIMEOUT_MILLIS;
    }

    private boolean isStopped(long nowMillis) {
        return isStarted && nowMillis - lastMessageAtMillis > MAX_GAP_MILLIS;
    }
}
