package gangway.coordinator.audit;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.AuditSchema;
import gangway.control.state.TicketRegistry;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.system.TicketsTable;
import gangway.plan.catalog.QualifiedName;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tables that store the history, and the views through which each team reads its own part. */
public final class AuditTables {
    private static final String VISIBLE_ROWS = "gangway_is_administrator() OR team_key = gangway_team_key()";
    private static final ImmutableList<String> TICKET_COLUMN_NAMES = ImmutableList.of(
            "ticket_id",
            "request_id",
            "sequence",
            "admission_index",
            "attempt",
            "worker_count",
            "reserved_threads",
            "priority",
            "admitted_at",
            "run_ms",
            "wait_ms",
            "cache_hit");

    static final VirtualTable<AuditRecord.StatementRecord> STATEMENTS = defineStatements();
    static final VirtualTable<AuditRecord.LoginRecord> LOGINS = defineLogins();

    private AuditTables() {}

    /** Returns the value of {@code team_key} in the rows that a member of {@code team} sees. */
    public static String formatTeamKey(String team, long creationVersion) {
        return creationVersion + ":" + team;
    }

    /** Returns the value of {@code user_key} in the rows whose error messages a user sees. */
    public static String formatUserKey(String userName, long userId) {
        return userId + ":" + userName;
    }

    static QualifiedName getName(VirtualTable<?> table) {
        return new QualifiedName(table.getSchemaName(), table.getName());
    }

    /** Returns the statement that creates each table and view, in an order in which they can run. */
    static ImmutableMap<QualifiedName, String> listDefinitions() {
        return ImmutableMap.of(
                getName(STATEMENTS),
                formatTable(STATEMENTS, "submitted_at"),
                getName(LOGINS),
                formatTable(LOGINS, "logged_at"),
                AuditSchema.QUERY_HISTORY,
                """
                CREATE VIEW gangway.query_history AS
                SELECT %s, sqlstate AS error_sqlstate,
                    CASE WHEN gangway_is_administrator() OR user_key = gangway_user_key() OR left(sqlstate, 2) IN ('53', '57')
                    THEN error_message END AS error_message
                FROM gangway.stored_statements WHERE %s""".formatted(listPublicColumns(STATEMENTS), VISIBLE_ROWS),
                AuditSchema.LOGIN_HISTORY,
                "CREATE VIEW gangway.login_history AS SELECT %s FROM gangway.stored_logins WHERE %s"
                        .formatted(listPublicColumns(LOGINS), VISIBLE_ROWS),
                AuditSchema.USAGE,
                """
                CREATE VIEW gangway.usage AS
                SELECT day, team, user_name, sum(statement_count)::bigint AS query_count, sum(cpu_ms)::bigint AS cpu_ms,
                    sum(reserved_thread_ms)::bigint AS reserved_thread_ms
                FROM gangway.stored_statements WHERE %s GROUP BY day, team, user_name""".formatted(VISIBLE_ROWS));
    }

    /** With the default shard count, a table that is created while workers still register would decide that of all later ones. */
    private static String formatTable(VirtualTable<?> table, String timeColumn) {
        return "CREATE TABLE %s (%s) WITH (shards = 4, history_retention = '0') CLUSTER BY (%s)"
                .formatted(
                        getName(table),
                        table.getColumns().stream()
                                .map(column -> column.name() + " " + column.type())
                                .collect(Collectors.joining(", ")),
                        timeColumn);
    }

    private static String listPublicColumns(VirtualTable<?> table) {
        return table.getColumns().stream()
                .map(VirtualTable.Column::name)
                .filter(name -> !Set.of("team_key", "user_key", "error_message", "day", "byte_count")
                        .contains(name))
                .collect(Collectors.joining(", "));
    }

    private static VirtualTable<AuditRecord.StatementRecord> defineStatements() {
        VirtualTable<AuditRecord.StatementRecord> table = addActor(
                        new VirtualTable<AuditRecord.StatementRecord>(
                                        AuditSchema.NAME, AuditSchema.STATEMENTS.name(), _ -> List.of())
                                .withColumn("statement_id", DataType.BIGINT, AuditRecord.StatementRecord::statementId)
                                .withColumn(
                                        "submitted_at", DataType.TIMESTAMPTZ, row -> 1000 * getSubmissionMillis(row)),
                        AuditRecord.StatementRecord::teamVersion)
                .withColumn(
                        "application_name", DataType.TEXT, row -> row.details().applicationName())
                .withColumn(
                        "backend_pid",
                        DataType.INTEGER,
                        row -> row.details().backendPid() == 0
                                ? null
                                : row.details().backendPid())
                .withColumn("sql", DataType.TEXT, row -> row.details().sql())
                .withColumn("state", DataType.TEXT, row -> formatState(row.end().error()))
                .withColumn(
                        "sqlstate",
                        DataType.TEXT,
                        row -> mapError(row, error -> error.state().getCode()))
                .withColumn("error_message", DataType.TEXT, row -> mapError(row, SqlError::message))
                .withColumn(
                        "tables_read",
                        DataType.ofArray(DataType.TEXT),
                        row -> row.details().tablesRead())
                .withColumn(
                        "tables_written",
                        DataType.ofArray(DataType.TEXT),
                        row -> row.details().tablesWritten())
                .withColumn("row_count", DataType.BIGINT, row -> row.end().rowCount())
                .withColumn("statement_count", DataType.BIGINT, row -> row.end().statementCount())
                .withColumn(
                        "finished_at",
                        DataType.TIMESTAMPTZ,
                        row -> 1000 * Math.max(row.finishedAtMillis(), getSubmissionMillis(row)))
                .withColumn("cpu_ms", DataType.BIGINT, AuditRecord.StatementRecord::cpuMillis)
                .withColumn("reserved_thread_ms", DataType.BIGINT, AuditRecord.StatementRecord::reservedThreadMillis)
                .withColumn("coordinator", DataType.TEXT, AuditRecord.StatementRecord::coordinator)
                .withColumn("byte_count", DataType.BIGINT, AuditRecord.StatementRecord::estimateStoredBytes)
                .withColumn("day", DataType.DATE, row -> TimeUnit.MILLISECONDS.toDays(getSubmissionMillis(row)))
                .withColumn(
                        "user_key",
                        DataType.TEXT,
                        row -> formatUserKey(
                                row.getActor().userName(), row.getActor().userId()));
        Map<String, VirtualTable.Column<Ticket>> ticketColumns =
                Maps.uniqueIndex(TicketsTable.listColumns(), VirtualTable.Column::name);
        for (String name : TICKET_COLUMN_NAMES) {
            VirtualTable.Column<Ticket> column = requireNonNull(ticketColumns.get(name));
            table = table.withColumn(
                    name,
                    column.type(),
                    row -> row.ticket() == null ? null : column.extractor().apply(row.ticket()));
        }
        return table;
    }

    private static VirtualTable<AuditRecord.LoginRecord> defineLogins() {
        return addActor(
                        new VirtualTable<AuditRecord.LoginRecord>(
                                        AuditSchema.NAME, AuditSchema.LOGINS.name(), _ -> List.of())
                                .withColumn(
                                        "logged_at",
                                        DataType.TIMESTAMPTZ,
                                        row -> 1000 * row.login().timeMillis()),
                        AuditRecord.LoginRecord::teamVersion)
                .withColumn(
                        "method",
                        DataType.TEXT,
                        row -> Strings.emptyToNull(row.login().method()))
                .withColumn("succeeded", DataType.BOOLEAN, row -> row.login().sqlState() == null)
                .withColumn("sqlstate", DataType.TEXT, row -> row.login().sqlState())
                .withColumn("attempt_count", DataType.BIGINT, row -> row.login().attemptCount())
                .withColumn("coordinator", DataType.TEXT, AuditRecord.LoginRecord::coordinator);
    }

    private static <T extends AuditRecord> VirtualTable<T> addActor(
            VirtualTable<T> table, ToLongFunction<T> getTeamVersion) {
        return table.withColumn(
                        "team",
                        DataType.TEXT,
                        row -> Strings.emptyToNull(row.getActor().team()))
                .withColumn(
                        "user_name",
                        DataType.TEXT,
                        row -> Strings.emptyToNull(row.getActor().userName()))
                .withColumn(
                        "client_address",
                        DataType.TEXT,
                        row -> Strings.emptyToNull(row.getActor().clientAddress()))
                .withColumn(
                        "team_key",
                        DataType.TEXT,
                        row -> row.getActor().isPrivileged()
                                ? null
                                : formatTeamKey(row.getActor().team(), getTeamVersion.applyAsLong(row)));
    }

    private static long getSubmissionMillis(AuditRecord.StatementRecord row) {
        return row.ticket() == null
                ? row.details().startedAtMillis()
                : row.ticket().submittedAtMillis();
    }

    private static @Nullable String mapError(AuditRecord.StatementRecord row, Function<SqlError, String> mapper) {
        SqlError error = row.end().error();
        return error == null ? null : mapper.apply(error);
    }

    private static String formatState(@Nullable SqlError error) {
        return TicketsTable.formatState(error == null ? TicketState.SUCCEEDED : TicketRegistry.getFinalState(error));
    }
}
