package gangway.coordinator.system;

import com.google.common.base.Ascii;
import gangway.columnar.DataType;
import gangway.columnar.ValueDomain;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.local.ScanRequest;
import gangway.coordinator.local.VirtualTable;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Defines {@code gangway.tickets}, whose columns are also the fields of a ticket in the HTTP API. */
public final class TicketsTable {
    /** The number of ticket ids up to which separate lookups are cheaper than a scan of the history. */
    private static final int MAX_LOOKUP_COUNT = 16;

    private TicketsTable() {}

    static VirtualTable<Ticket> createTable(ClusterReader reader) {
        return defineTable(request -> readTickets(reader, request));
    }

    public static List<VirtualTable.Column<Ticket>> listColumns() {
        return defineTable(_ -> List.of()).getColumns();
    }

    private static VirtualTable<Ticket> defineTable(Function<ScanRequest, List<Ticket>> reader) {
        return new VirtualTable<Ticket>(SystemTables.SCHEMA_NAME, "tickets", reader)
                .withColumn("ticket_id", DataType.BIGINT, Ticket::ticketId)
                .withColumn("team", DataType.TEXT, Ticket::team)
                .withColumn("user_name", DataType.TEXT, Ticket::userName)
                .withColumn("application_name", DataType.TEXT, Ticket::applicationName)
                .withColumn("backend_pid", DataType.INTEGER, ticket -> convertZeroToNull(ticket.backendPid()))
                .withColumn("sequence", DataType.BIGINT, Ticket::sequence)
                .withColumn("state", DataType.TEXT, ticket -> formatState(ticket.state()))
                .withColumn(
                        "position",
                        DataType.INTEGER,
                        ticket -> ticket.queueStatus() == null
                                ? null
                                : ticket.queueStatus().position())
                .withColumn(
                        "blocked_reason",
                        DataType.TEXT,
                        ticket -> ticket.queueStatus() == null
                                ? null
                                : ticket.queueStatus().blockedReason())
                .withColumn(
                        "blocked_by_ticket_id",
                        DataType.BIGINT,
                        ticket -> ticket.queueStatus() == null
                                ? null
                                : convertZeroToNull(ticket.queueStatus().blockedByTicketId()))
                .withColumn("admission_index", DataType.BIGINT, ticket -> convertZeroToNull(ticket.admissionIndex()))
                .withColumn("attempt", DataType.INTEGER, Ticket::attempt)
                .withColumn("coordinator", DataType.TEXT, Ticket::coordinator)
                .withColumn("worker_count", DataType.INTEGER, Ticket::workerCount)
                .withColumn("reserved_threads", DataType.BIGINT, Ticket::reservedThreads)
                .withColumn(
                        "submitted_at", DataType.TIMESTAMPTZ, ticket -> convertToTimestamp(ticket.submittedAtMillis()))
                .withColumn(
                        "admitted_at", DataType.TIMESTAMPTZ, ticket -> convertToTimestamp(ticket.admittedAtMillis()))
                .withColumn(
                        "finished_at", DataType.TIMESTAMPTZ, ticket -> convertToTimestamp(ticket.finishedAtMillis()))
                .withColumn("cpu_ms", DataType.BIGINT, Ticket::cpuMillis)
                .withColumn("sql", DataType.TEXT, Ticket::sql)
                .withColumn("request_id", DataType.TEXT, Ticket::requestId)
                .withColumn(
                        "error_sqlstate",
                        DataType.TEXT,
                        ticket -> ticket.error() == null
                                ? null
                                : ticket.error().state().getCode())
                .withColumn(
                        "error_message",
                        DataType.TEXT,
                        ticket -> ticket.error() == null ? null : ticket.error().message())
                .withColumn(
                        "run_ms",
                        DataType.BIGINT,
                        ticket -> ticket.runTime().getTotalMillis(System.currentTimeMillis()))
                .withColumn(
                        "wait_ms", DataType.BIGINT, ticket -> ticket.computeTotalWaitMillis(System.currentTimeMillis()))
                .withColumn(
                        "priority", DataType.TEXT, ticket -> ticket.priority().getSqlName())
                .withColumn(
                        "expected_start_at",
                        DataType.TIMESTAMPTZ,
                        ticket -> convertToTimestamp(ticket.computeExpectedStartMillis(System.currentTimeMillis())))
                .withColumn(
                        "expected_finish_at",
                        DataType.TIMESTAMPTZ,
                        ticket -> convertToTimestamp(ticket.computeExpectedFinishMillis(System.currentTimeMillis())))
                .withColumn("progress", DataType.DOUBLE, ticket -> ticket.computeProgress(System.currentTimeMillis()))
                .withColumn("cache_hit", DataType.BOOLEAN, Ticket::isCacheHit);
    }

    public static String formatState(TicketState state) {
        return Ascii.toLowerCase(state.name());
    }

    private static List<Ticket> readTickets(ClusterReader reader, ScanRequest request) {
        List<Object> ticketIds = switch (request.domains().get("ticket_id")) {
            case ValueDomain.AnyOf anyOf -> anyOf.members();
            case ValueDomain.Range range
            when range.lower() instanceof Long bound && bound.equals(range.upper()) -> List.of(bound);
            case null, default -> null;
        };
        if (ticketIds != null
                && ticketIds.size() <= MAX_LOOKUP_COUNT
                && ticketIds.stream().allMatch(Long.class::isInstance)) {
            return ticketIds.stream()
                    .distinct()
                    .flatMap(ticketId -> Stream.ofNullable(reader.findTicket((Long) ticketId, request.identity())))
                    .toList();
        }
        ValueDomain states = request.domains().get("state");
        boolean needsFinished = states == null
                || Stream.of(TicketState.values())
                        .anyMatch(state ->
                                state.isFinished() && states.toPredicate().test(formatState(state)));
        boolean needsTexts =
                request.columnNames().contains("sql") || request.columnNames().contains("error_message");
        return needsFinished
                ? reader.listTickets(request.identity(), needsTexts)
                : reader.listUnfinishedTickets(request.identity());
    }

    static @Nullable Long convertToTimestamp(long epochMillis) {
        return convertZeroToNull(TimeUnit.MILLISECONDS.toMicros(epochMillis));
    }

    private static @Nullable Long convertZeroToNull(long value) {
        return value == 0 ? null : value;
    }
}
