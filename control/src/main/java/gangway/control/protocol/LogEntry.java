package gangway.control.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the replicated log.
 *
 * @param clusterTimeMillis a monotonic time for deadlines and aging, which stops while all managers are down
 * @param wallTimeMillis the leader's time since the Unix epoch, which is only displayed
 * @param policyVersion the leader's {@link #CURRENT_POLICY_VERSION}
 * @param previousAdmissions the decisions of the pass that ended the previous entry, which let a release with another
 *     policy replay the log; null if the leader could not reproduce them
 */
public record LogEntry(
        long clusterTimeMillis,
        long wallTimeMillis,
        List<LogRecord> records,
        int policyVersion,
        @Nullable List<Admission> previousAdmissions) {
    /** Increases with each release that changes a stored record or a rule other than the admission policy. */
    public static final int CURRENT_FORMAT_VERSION = 3;

    /** Increases with each release that changes which tickets an admission pass selects, or their vectors. */
    public static final int CURRENT_POLICY_VERSION = 2;

    /** Creates an entry that follows a pass without admissions. */
    public LogEntry(long clusterTimeMillis, long wallTimeMillis, List<LogRecord> records) {
        this(clusterTimeMillis, wallTimeMillis, records, CURRENT_POLICY_VERSION, List.of());
    }
}
