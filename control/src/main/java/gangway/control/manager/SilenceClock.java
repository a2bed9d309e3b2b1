package gangway.control.manager;

import gangway.control.protocol.Timeouts;

/**
 * The clock on which a manager measures the silence of other nodes. It stops shortly after the latest message from any
 * node, so a manager that was itself paused or isolated does not attribute that time to the others.
 */
final class SilenceClock {
    private static final long MAX_GAP_MILLIS = Timeouts.HEARTBEAT_INTERVAL_MILLIS * 3 / 2;

    private boolean isStarted;
    private long lastMessageAtMillis;
    private long timeAtLastMessageMillis;

    void onMessage(long nowMillis) {
        timeAtLastMessageMillis = getTimeMillis(nowMillis);
        lastMessageAtMillis = nowMillis;
        isStarted = true;
    }

    long getTimeMillis(long nowMillis) {
        return isStarted ? timeAtLastMessageMillis + Math.min(nowMillis - lastMessageAtMillis, MAX_GAP_MILLIS) : 0;
    }
}
