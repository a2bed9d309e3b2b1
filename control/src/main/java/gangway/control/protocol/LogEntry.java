package gangway.control.protocol;

import java.util.List;

/**
 * One entry of the replicated log.
 *
 * @param clusterTimeMillis a monotonic time for deadlines and aging, which stops while all managers are down
 * @param wallTimeMillis the leader's time since the Unix epoch, which is only displayed
 */
public record LogEntry(long clusterTimeMillis, long wallTimeMillis, List<LogRecord> records) {
    /** Increases with each release that changes a stored record or a rule of the replicated state. */
    public static final int CURRENT_FORMAT_VERSION = 3;
}
