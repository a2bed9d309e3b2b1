package gangway.control.query;

/**
 * Bounds the work that a coordinator discards because of verdicts on live workers, however wrong they are. Repeated attempts
 * would otherwise add to the congestion that causes the next verdict. Thread-safe. See journal/retry-collapse.md.
 *
 * <p>Attempts are discarded in <em>waves</em>. A wave covers the attempts that run when it begins, so it repeats a query about
 * once. The next wave begins only after a multiple of the longest run time that was discarded.
 */
public final class DiscardBudget {
    private static final int COOLDOWN_PER_DISCARDED_TIME = 4;

    /** One query of an hour, which a degraded worker has delayed, must not slow the detection of real faults for four hours. */
    private static final long MAX_COOLDOWN_MILLIS = 120_000;

    /** A retry may use a worker whose verdict comes a moment later, so a wave covers every attempt for this long. */
    private static final long WAVE_MILLIS = 3_000;

    private long waveStartMillis = Long.MIN_VALUE;
    private long cooldownEndMillis = Long.MIN_VALUE;

    /** Returns whether the attempt that began at {@code startMillis} may be discarded. If so, the caller must do that. */
    public synchronized boolean tryDiscard(long startMillis, long nowMillis) {
        if (startMillis >= waveStartMillis && nowMillis > waveStartMillis + WAVE_MILLIS) {
            if (nowMillis < cooldownEndMillis) {
                return false;
            }
            waveStartMillis = nowMillis;
        }
        long cooldownMillis = Math.min(COOLDOWN_PER_DISCARDED_TIME * (nowMillis - startMillis), MAX_COOLDOWN_MILLIS);
        cooldownEndMillis = Math.max(cooldownEndMillis, nowMillis + cooldownMillis);
        return true;
    }
}
