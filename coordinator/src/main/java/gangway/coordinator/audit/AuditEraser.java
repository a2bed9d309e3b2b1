package gangway.coordinator.audit;

import com.google.common.base.Joiner;
import com.google.common.base.Stopwatch;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditSchema;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.coordinator.activity.SessionDirectory;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.state.Setting;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The part of {@code ERASE TICKETS} that concerns the query history. */
public record AuditEraser(SessionState session, SessionDirectory directory) {
    /** Starts the text of each statement that quotes the condition, so that its ticket can be erased too. */
    public static final String SQL_PREFIX = "UPDATE gangway.stored_statements SET sql = ";

    private static final Duration STORAGE_TIMEOUT = Duration.ofMinutes(1);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** The columns that only unfinished tickets have make every condition on {@code gangway.tickets} valid here. */
    private static final String UPDATE_SQL = SQL_PREFIX + """
            '%1$s', error_message = CASE WHEN error_message IS NOT NULL THEN '%1$s' END
            WHERE (sql <> '%1$s' OR error_message <> '%1$s') AND statement_id IN (
                SELECT statement_id FROM (
                    SELECT *, sqlstate AS error_sqlstate, NULL::integer AS position, NULL::text AS blocked_reason,
                        NULL::bigint AS blocked_by_ticket_id, NULL::timestamptz AS expected_start_at,
                        NULL::timestamptz AS expected_finish_at, NULL::float8 AS progress
                    FROM gangway.stored_statements) AS tickets
                WHERE ticket_id = ANY (%3$s::bigint[]) OR (%2$s))""";

    /**
     * Erases the texts of the rows that match {@code conditionSql} or have one of {@code ticketIds}, and removes them from the workers'
     * files and from the statistics. Returns the number of those rows.
     */
    public long eraseStatements(String conditionSql, List<Long> ticketIds) {
        awaitStorage();
        if (session.getServices()
                        .getControlPlane()
                        .getCatalog()
                        .findRelation(AuditTables.getName(AuditTables.STATEMENTS))
                == null) {
            return 0;
        }
        Map<String, String> settings = new HashMap<>();
        for (Setting setting : List.of(Setting.SEARCH_PATH, Setting.TIME_ZONE)) {
            settings.put(setting.getSqlName(), session.getSettings().getValue(setting));
        }
        try (InternalSession internal =
                new InternalSession(session.getServices(), directory, settings, session.getProcessId())) {
            session.getCancellation().setTarget(internal.getState()::terminate);
            long rowCount = internal.runWrite(UPDATE_SQL.formatted(
                    Ticket.ERASED_TEXT, conditionSql, "'{" + Joiner.on(',').join(ticketIds) + "}'"));
            internal.commit(List.of());
            // Both also run without a match, because an earlier erasure may have failed after its commit.
            internal.runSchemaStatement("VACUUM gangway.stored_statements");
            internal.runSchemaStatement("ANALYZE gangway.stored_statements");
            internal.commit(List.of());
            return rowCount;
        }
    }

    /** Waits until the table has every statement that has ended. */
    private void awaitStorage() {
        if (session.getServices().getAuditReporter().isEnabled()) {
            Blocking.sleep(AuditReporter.FLUSH_INTERVAL.multipliedBy(2));
        }
        long endPosition = readPositions().endPosition();
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (readPositions().firstPosition() < endPosition) {
            if (stopwatch.elapsed().compareTo(STORAGE_TIMEOUT) > 0) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "nothing was erased, because the latest statements were not stored in the query history within %s s"
                                .formatted(STORAGE_TIMEOUT.toSeconds()),
                        "The tickets of team %s show the cause.".formatted(AuditSchema.TEAM));
            }
            Blocking.sleep(POLL_INTERVAL);
        }
        session.synchronizeCatalog();
    }

    private ReadResult.AuditRecords readPositions() {
        return session.getCancellation()
                .awaitFuture(AuditWriter.readPositions(session.getServices().getControlPlane()));
    }
}
