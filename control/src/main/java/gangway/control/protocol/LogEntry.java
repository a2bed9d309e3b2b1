package gangway.control.protocol;

import java.util.List;

/**
 * One entry of the replicated log.
 *
 * @param clusterTimeMillis a monotonic time for deadlines and aging, which stops while all managers are down
 * @param wallTimeMillis the leader's time since the Unix epoch, which is only displayed
 * @param formatVersion the {@link #CURRENT_FORMAT_VERSION} of the leader. The log holds commands, not their results, so
 *     an entry must always be applied by the rules of its own version.
 */
public record LogEntry(long clusterTimeMillis, long wallTimeMillis, List<LogRecord> records, int formatVersion) {
    /** Increases with each release that changes a stored record or a rule of the replicated state. */
    public static final int CURRENT_FORMAT_VERSION = 2;

    public LogEntry {
        // Version 1 did not store this component, so it is decoded as 0.
        formatVersion = Math.max(formatVersion, 1);
    }

    public LogEntry(long clusterTimeMillis, long wallTimeMillis, List<LogRecord> records) {
        this(clusterTimeMillis, wallTimeMillis, records, CURRENT_FORMAT_VERSION);
    }
}
