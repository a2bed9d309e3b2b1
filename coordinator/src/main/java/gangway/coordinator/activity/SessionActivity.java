package gangway.coordinator.activity;

/**
 * A row of {@code pg_stat_activity}. Times are microseconds since the Unix epoch.
 *
 * @param state PostgreSQL's name, such as {@code active} or {@code idle in transaction}
 */
public record SessionActivity(
        int processId,
        String userName,
        String team,
        boolean isPrivileged,
        String applicationName,
        long connectedAtMicros,
        long transactionStartMicros,
        long statementStartMicros,
        String state,
        String sql) {}
