package gangway.control.admission;

/**
 * Compares the work that a team finishes with what {@link WaitForecaster}'s model gives it. The ratio covers what the model lacks:
 * wrong estimates, slow machines, and queries that wait for a disk, a client or {@code pg_sleep}. It is not replicated.
 */
final class TeamPace {
    /** An observation is forgotten once both this time has passed and {@link #WINDOW_RELEASE_COUNT} grants have ended, or the team is idle. */
    private static final double WINDOW_MILLIS = 3_000;

    private static final double WINDOW_RELEASE_COUNT = 8;
    private static final double MAX_SPEED = 4;
    private static final double MIN_MODELED_NANOS = 1e6;

    private double modeledNanos;
    private double finishedNanos;
    private double unobservedNanos;
    private int unobservedReleaseCount;
    private long millisSinceRelease;
    private long clockMillis;
    private double grantMillis;

    /** Returns the sum of the observed intervals. */
    long getClockMillis() {
        return clockMillis;
    }

    /** Returns the moving average of the durations of the grants that have ended. */
    double getGrantMillis() {
        return grantMillis;
    }

    void recordRelease(long workNanos, long grantedAtClockMillis) {
        grantMillis += ((double) (clockMillis - grantedAtClockMillis) - grantMillis) / 2;
        unobservedNanos += (double) workNanos;
        unobservedReleaseCount++;
    }

    /** Ends an interval in which the model gave the team {@code serviceNanos}, which is 0 if it held no grant. */
    void observeInterval(long intervalMillis, double serviceNanos) {
        clockMillis += intervalMillis;
        double windowCount = (double) intervalMillis / WINDOW_MILLIS;
        double decayFactor = Math.exp(
                serviceNanos > 0
                        ? -Math.min(windowCount, unobservedReleaseCount / WINDOW_RELEASE_COUNT)
                        : -windowCount);
        modeledNanos = decayFactor * modeledNanos + serviceNanos;
        finishedNanos = decayFactor * finishedNanos + unobservedNanos;
        if (modeledNanos < MIN_MODELED_NANOS) {
            modeledNanos = 0;
            finishedNanos = 0;
        }
        millisSinceRelease = serviceNanos > 0 && unobservedReleaseCount == 0 ? millisSinceRelease + intervalMillis : 0;
        unobservedNanos = 0;
        unobservedReleaseCount = 0;
    }

    long getMillisSinceRelease() {
        return unobservedReleaseCount == 0 ? millisSinceRelease : 0;
    }

    /** Returns the real speed over the model's. It is 1 if running queries that have done up to {@code startedNanos} explain the difference. */
    double computeSpeed(double startedNanos) {
        double doneNanos = Math.clamp(modeledNanos, finishedNanos, finishedNanos + unobservedNanos + startedNanos);
        return modeledNanos == 0 || doneNanos == 0 ? 1 : Math.min(doneNanos / modeledNanos, MAX_SPEED);
    }
}
