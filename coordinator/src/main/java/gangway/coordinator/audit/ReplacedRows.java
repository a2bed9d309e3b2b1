package gangway.coordinator.audit;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Joiner;
import com.google.common.collect.Maps;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.audit.AuditRecord.StatementRecord;
import gangway.control.audit.StatementReport;
import gangway.control.ticket.Ticket;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the rows of statements whose coordinator was presumed lost. Only the earlier row tells whether an erasure has selected the
 * statement: each erasure clears the managers' copy of its texts, and the coordinator may send its own copy again.
 */
final class ReplacedRows {
    private record Texts(String sql, @Nullable String errorMessage) {
        boolean isErased() {
            return sql.equals(Ticket.ERASED_TEXT);
        }
    }

    private ReplacedRows() {}

    /** Deletes the rows that {@code records} replace in the transaction of {@code session}, and returns the rows to insert. */
    static List<StatementRecord> replaceRows(InternalSession session, List<StatementRecord> records) {
        Map<Long, Texts> textsById = deleteRows(
                session,
                records.stream()
                        .filter(StatementRecord::isReplacement)
                        .map(StatementRecord::statementId)
                        .toList());
        Map<Long, StatementRecord> rowsById = new LinkedHashMap<>();
        for (StatementRecord record : records) {
            Texts earlier = textsById.get(record.statementId());
            StatementRecord row = earlier == null ? record : mergeTexts(record, earlier);
            SqlError error = row.end().error();
            rowsById.put(row.statementId(), row);
            textsById.put(row.statementId(), new Texts(row.details().sql(), error == null ? null : error.message()));
        }
        return List.copyOf(rowsById.values());
    }

    private static Map<Long, Texts> deleteRows(InternalSession session, List<Long> statementIds) {
        Map<Long, Texts> textsById = new HashMap<>();
        if (statementIds.isEmpty()) {
            return textsById;
        }
        String source = "FROM gangway.stored_statements WHERE statement_id IN (%s)"
                .formatted(Joiner.on(", ").join(statementIds));
        List<List<@Nullable Object>> rows =
                session.queryRows("SELECT statement_id, coalesce(sql, ''), error_message " + source);
        rows.forEach(row ->
                textsById.put((Long) requireNonNull(row.get(0)), new Texts((String) requireNonNull(row.get(1)), (String)
                        row.get(2))));
        Set<Long> erasedIds = Maps.filterValues(textsById, Texts::isErased).keySet();
        // A row that was erased since the query stays, so the counts differ.
        long deletedCount =
                session.runWrite("DELETE %s AND (sql IS DISTINCT FROM '%s' OR statement_id = ANY ('{%s}'::bigint[]))"
                        .formatted(source, Ticket.ERASED_TEXT, Joiner.on(',').join(erasedIds)));
        if (deletedCount != rows.size()) {
            throw new SqlException(SqlState.SERIALIZATION_FAILURE, "a row has changed during its replacement");
        }
        return textsById;
    }

    private static StatementRecord mergeTexts(StatementRecord record, Texts earlier) {
        String sql = record.details().sql();
        StatementReport.End end = record.end();
        SqlError error = end.error();
        if (error != null && earlier.isErased()) {
            error = Ticket.eraseError(error);
        } else if (error != null && error.message().equals(Ticket.ERASED_TEXT)) {
            error = new SqlError(error.state(), requireNonNullElse(earlier.errorMessage(), Ticket.ERASED_TEXT));
        }
        return new StatementRecord(
                record.statementId(),
                record.details().withSql(earlier.isErased() || sql.equals(Ticket.ERASED_TEXT) ? earlier.sql() : sql),
                record.teamVersion(),
                record.coordinator(),
                record.ticket(),
                record.finishedAtMillis(),
                record.cpuMillis(),
                record.reservedThreadMillis(),
                new StatementReport.End(error, end.rowCount(), end.statementCount()),
                record.isReplacement());
    }
}
