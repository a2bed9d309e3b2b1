package gangway.control.ticket;

/**
 * The expected times of an unfinished ticket. It is advice, and never part of the replicated state.
 *
 * @param waitMillis the time from now until the ticket's next grant; 0 if it holds one
 * @param runMillis the whole duration of that grant, or {@link #UNKNOWN}
 */
public record Forecast(long waitMillis, long runMillis) {
    public static final long UNKNOWN = -1;

    /** What has outlasted its expected duration is expected to take this part of its elapsed time again. */
    private static final double MIN_REMAINING_FRACTION = 0.1;

    public static double computeRemainingMillis(double expectedMillis, double elapsedMillis) {
        return Math.max(expectedMillis - elapsedMillis, MIN_REMAINING_FRACTION * elapsedMillis);
    }
}
