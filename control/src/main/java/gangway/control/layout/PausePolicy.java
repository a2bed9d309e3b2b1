package gangway.control.layout;

/** Decides when a run may delay the writes to its tables, and for how long. See journal/layout-changes.md. */
final class PausePolicy {
    /** The longest wait for open writes, and the longest round, that a pause includes at first. */
    private static final long INITIAL_ALLOWANCE_MILLIS = 1_000;

    private static final long MAX_ALLOWANCE_MILLIS = 5_000;

    /** The allowance grows by the inverse of this fraction of the time for which the swap has been due. */
    private static final long WAIT_TO_ALLOWANCE_RATIO = 30;

    /** After a pause that did not lead to the swap, writers run for this many times its length. */
    private static final long BACKOFF_TO_PAUSE_RATIO = 10;

    private static final long MAX_USER_WAIT_MILLIS = 3_000;
    private static final long MAX_AUTOMATIC_WAIT_MILLIS = 600_000;

    /** Each round adds files to both layouts that no compaction merges before the swap. */
    private static final int MAX_ROUND_COUNT = 64;

    private static final long SHORT_ROUND_MILLIS = 200;

    private final boolean isAutomatic;
    private int roundCount;
    private long roundMillis = Long.MAX_VALUE;
    private boolean isConverging;
    private long dueSinceMillis = Long.MAX_VALUE;
    private long backoffEndMillis = Long.MIN_VALUE;
    private int forcedPauseCount;

    PausePolicy(boolean isAutomatic) {
        this.isAutomatic = isAutomatic;
    }

    void onRoundFinished(long durationMillis, long nowMillis) {
        roundCount++;
        isConverging = durationMillis > SHORT_ROUND_MILLIS && durationMillis < roundMillis / 2;
        roundMillis = durationMillis;
        if (!isConverging) {
            dueSinceMillis = Math.min(dueSinceMillis, nowMillis);
        }
    }

    /** Returns whether a round without a pause should precede the pause, because that would be shorter or too long. */
    boolean needsRound(long nowMillis) {
        return isConverging || roundMillis > getAllowanceMillis(nowMillis);
    }

    void onWritesFoundOpen(long nowMillis) {
        dueSinceMillis = Math.min(dueSinceMillis, nowMillis);
    }

    /** Returns whether the run has given way for long enough. A user's change then forces the swap, and an automatic one fails. */
    boolean isExhausted(long nowMillis) {
        return roundCount >= MAX_ROUND_COUNT
                || getWaitMillis(nowMillis) >= (isAutomatic ? MAX_AUTOMATIC_WAIT_MILLIS : MAX_USER_WAIT_MILLIS);
    }

    long getAllowanceMillis(long nowMillis) {
        return Math.min(
                MAX_ALLOWANCE_MILLIS, INITIAL_ALLOWANCE_MILLIS + getWaitMillis(nowMillis) / WAIT_TO_ALLOWANCE_RATIO);
    }

    /** Returns the timeout of a new pause. That of a forced one doubles each time, so that the swap succeeds eventually. */
    long startPause(boolean isForced, long nowMillis) {
        return isForced
                ? (2 * Math.max(getAllowanceMillis(nowMillis), roundMillis)) << Math.min(forcedPauseCount++, 8)
                : 2 * getAllowanceMillis(nowMillis);
    }

    void onPauseEnded(long durationMillis, long nowMillis) {
        backoffEndMillis = nowMillis + BACKOFF_TO_PAUSE_RATIO * durationMillis;
    }

    boolean isInBackoff(long nowMillis) {
        return nowMillis < backoffEndMillis;
    }

    private long getWaitMillis(long nowMillis) {
        return nowMillis > dueSinceMillis ? nowMillis - dueSinceMillis : 0;
    }
}
