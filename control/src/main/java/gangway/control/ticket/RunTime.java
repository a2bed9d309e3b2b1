package gangway.control.ticket;

/**
 * How long a ticket has held grants, over all of its attempts.
 *
 * @param endedMillis the total duration of the grants that have ended
 * @param grantedAtMillis the start of the current grant in milliseconds since the Unix epoch, or 0 if there is none
 */
public record RunTime(long endedMillis, long grantedAtMillis) {
    public static final RunTime ZERO = new RunTime(0, 0);

    public long getTotalMillis(long nowMillis) {
        return endedMillis + (grantedAtMillis == 0 ? 0 : Math.max(0, nowMillis - grantedAtMillis));
    }
}
