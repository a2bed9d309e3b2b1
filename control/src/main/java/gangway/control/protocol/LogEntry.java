package gangway.control.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of the replicated log.
 *
 * @param clusterTimeMillis a monotonic time for deadlines and aging, which soon stops without a quorum
 * @param wallTimeMillis the leader's time since the Unix epoch, which is only displayed
 * @param policyVersion the leader's {@link #CURRENT_POLICY_VERSION}
 * @param previousAdmissions the decisions of the pass that ended the previous entry, which let a release with another
 *     policy replay the log; null if the leader could not reproduce them
 * @param ruleVersion the leader's {@link #CURRENT_RULE_VERSION}; 0 up to release 0.4.0
 * @param epochId the wall time of the first entry of the leader's term; 0 continues the previous epoch
 * @param clusterVersion the version at the start of the entry, which the first entry thereby sets; 0 up to release 0.5.0
 * @param previousStateHash the leader's hash of the previous entry's outcome, or 0 if it has none
 */
public record LogEntry(
        long clusterTimeMillis,
        long wallTimeMillis,
        List<LogRecord> records,
        int policyVersion,
        @Nullable List<Admission> previousAdmissions,
        int ruleVersion,
        long epochId,
        int clusterVersion,
        long previousStateHash) {
    /** Release 0.2.0 wrote version 2, which needs a conversion. */
    public static final int CURRENT_FORMAT_VERSION = 3;

    /** The admission policy of the releases with cluster versions. The decisions of earlier policies are replayed from the log. */
    public static final int CURRENT_POLICY_VERSION = 3;

    /** An entry is applied by the rules of its own version. From this one on, the cluster version selects the rules. */
    public static final int CURRENT_RULE_VERSION = 5;

    public LogEntry(
            long clusterTimeMillis,
            long wallTimeMillis,
            List<LogRecord> records,
            int policyVersion,
            @Nullable List<Admission> previousAdmissions) {
        this(clusterTimeMillis, wallTimeMillis, records, policyVersion, previousAdmissions, CURRENT_RULE_VERSION, 0);
    }

    /** Creates an entry that continues the cluster version, and checks no state hash. */
    public LogEntry(
            long clusterTimeMillis,
            long wallTimeMillis,
            List<LogRecord> records,
            int policyVersion,
            @Nullable List<Admission> previousAdmissions,
            int ruleVersion,
            long epochId) {
        this(clusterTimeMillis, wallTimeMillis, records, policyVersion, previousAdmissions, ruleVersion, epochId, 0, 0);
    }

    /** Creates an entry that follows a pass without admissions. */
    public LogEntry(long clusterTimeMillis, long wallTimeMillis, List<LogRecord> records) {
        this(clusterTimeMillis, wallTimeMillis, records, CURRENT_POLICY_VERSION, List.of());
    }
}
