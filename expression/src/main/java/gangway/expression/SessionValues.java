package gangway.expression;

import java.util.List;

/**
 * The session state that expressions read. It is fixed for one statement and is sent to workers with the plan.
 *
 * @param timeZone the {@code TimeZone} setting, in a form that {@code TimeZones.parseSetting} accepts
 * @param transactionTimeMicros the value of {@code now()}, in microseconds since 1970-01-01 UTC
 * @param searchPath the existing schemas of {@code search_path}, in order
 */
public record SessionValues(
        String timeZone,
        long transactionTimeMicros,
        long statementTimeMicros,
        String sessionUser,
        String currentUser,
        List<String> searchPath,
        int backendPid,
        TextStyle textStyle) {
    /** A session in UTC at the epoch, for evaluation outside any connection. */
    public static final SessionValues DEFAULT = new SessionValues("UTC", 0, 0, "admin", "admin", List.of("public"), 0);

    public SessionValues(
            String timeZone,
            long transactionTimeMicros,
            long statementTimeMicros,
            String sessionUser,
            String currentUser,
            List<String> searchPath,
            int backendPid) {
        this(
                timeZone,
                transactionTimeMicros,
                statementTimeMicros,
                sessionUser,
                currentUser,
                searchPath,
                backendPid,
                TextStyle.DEFAULT);
    }
}
