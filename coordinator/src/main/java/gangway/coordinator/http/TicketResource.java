package gangway.coordinator.http;

import static java.net.HttpURLConnection.HTTP_ACCEPTED;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_GONE;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Priority;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.RequestKey;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.administration.TicketChanges;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.local.VirtualTable;
import gangway.coordinator.result.TicketResult;
import gangway.coordinator.security.Identity;
import gangway.coordinator.security.StatementAuditLog;
import gangway.coordinator.system.ClusterReader;
import gangway.coordinator.system.TicketsTable;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import tools.jackson.databind.node.ObjectNode;

/** The operations under {@code /v1/queries}. */
final class TicketResource {
    private static final SqlError CANCELLED =
            new SqlError(SqlState.QUERY_CANCELED, "canceling statement due to user request");

    private static final int MAX_TRANSFER_COUNT = 32;
    private static final Duration TRANSFER_WAIT_TIMEOUT = Duration.ofSeconds(30);

    private final Map<String, Semaphore> transferPermitsByTeam = new ConcurrentHashMap<>();
    private final QueryService queries;
    private final ClusterReader reader;
    private final List<VirtualTable.Column<Ticket>> ticketFields;

    TicketResource(QueryService queries) {
        this.queries = queries;
        reader = new ClusterReader(queries.getControlPlane());
        ticketFields = TicketsTable.listColumns();
    }

    void submitQuery(Exchange exchange, Identity identity, Map<String, String> userDefaults) throws IOException {
        QueryRequest request = queries.getAuditReporter()
                .describeRequest(
                        callWithTransferPermit(
                                identity, () -> SubmissionParser.parseSubmission(exchange, identity, userDefaults)),
                        exchange.getClientAddress());
        Ticket ticket;
        try {
            ticket = requireTicket(ClusterReader.awaitReply(queries.submitDetached(request)), identity);
            if (ticket.state() == TicketState.SUCCEEDED
                    && request.requestId() != null
                    && queries.openResult(ticket, identity) == null) {
                ticket = requireTicket(
                        ClusterReader.awaitReply(queries.repeatDetached(request, ticket.ticketId())), identity);
            }
        } catch (SqlException exception) {
            // A repeated statement may no longer be valid, such as a CREATE TABLE AS whose first run has succeeded.
            ticket = request.requestId() == null || exception.getState() == SqlState.CANNOT_CONNECT_NOW
                    ? null
                    : reader.findTicketOfRequest(request.requestId(), identity);
            if (ticket == null) {
                // After a timeout the ticket may exist, and then has a record of its own.
                if (exception.getState() != SqlState.CANNOT_CONNECT_NOW) {
                    queries.getAuditReporter().reportRefusal(request, exception.getError());
                }
                throw exception;
            }
        }
        if (request.requestId() != null && !reader.hasSameStatement(ticket, request)) {
            throw new HttpException(
                    HTTP_CONFLICT,
                    SqlState.UNIQUE_VIOLATION,
                    "request id \"%s\" belongs to ticket %s, which has another statement; use a new id for each statement"
                            .formatted(request.requestId(), ticket.ticketId()));
        }
        rejectSupersededFailure(ticket, request);
        exchange.setHeader("Location", "/v1/queries/" + ticket.ticketId());
        exchange.sendJson(HTTP_ACCEPTED, formatTicket(ticket));
    }

    /** A client repeats a failed ticket under a new id, which writes twice if a connection has since committed this id. */
    private void rejectSupersededFailure(Ticket ticket, QueryRequest request) {
        RequestKey key = request.findRequestKey();
        SqlError error = ticket.error();
        if (key != null
                && error != null
                && error.state() != SqlState.UNIQUE_VIOLATION
                && reader.isRequestCommitted(key)) {
            throw new HttpException(
                    HTTP_CONFLICT,
                    SqlState.UNIQUE_VIOLATION,
                    key.createAlreadyCommittedError().message());
        }
    }

    void sendTicket(Exchange exchange, Identity identity, long ticketId) throws IOException {
        exchange.sendJson(HTTP_OK, formatTicket(requireTicket(ticketId, identity)));
    }

    /** Replies with the ticket, whose state shows whether it had already finished. */
    void cancelTicket(Exchange exchange, Identity identity, long ticketId) throws IOException {
        requireTicket(ticketId, identity);
        var _ = queries.getAuditReporter()
                .recordAction(
                        identity,
                        exchange.getClientAddress(),
                        "CANCEL TICKET " + ticketId,
                        () -> ClusterReader.awaitReply(queries.getControlPlane().cancelTicket(ticketId, CANCELLED)));
        sendTicket(exchange, identity, ticketId);
    }

    void alterTicket(Exchange exchange, Identity identity, long ticketId) throws IOException {
        Priority priority = callWithTransferPermit(identity, () -> SubmissionParser.parseChange(exchange));
        requireTicket(ticketId, identity);
        String sql = "ALTER TICKET %s SET (priority = '%s')".formatted(ticketId, priority.getSqlName());
        var _ = queries.getAuditReporter().recordAction(identity, exchange.getClientAddress(), sql, () -> {
            new TicketChanges(queries.getControlPlane(), identity, ClusterReader::awaitReply)
                    .setPriority(ticketId, priority);
            return priority;
        });
        StatementAuditLog.logStatement(identity, sql);
        sendTicket(exchange, identity, ticketId);
    }

    void sendResult(Exchange exchange, Identity identity, long ticketId) throws IOException {
        Ticket ticket = requireTicket(ticketId, identity);
        if (ticket.state() != TicketState.SUCCEEDED) {
            exchange.sendJson(HTTP_CONFLICT, formatTicket(ticket));
            return;
        }
        var _ = callWithTransferPermit(identity, () -> {
            sendRows(exchange, ticket, identity);
            return ticket;
        });
    }

    /** Bounds the buffers of one team's request bodies and results, which slow clients can hold for a long time. */
    private <T> T callWithTransferPermit(Identity identity, ScopedValue.CallableOp<T, IOException> transfer)
            throws IOException {
        Semaphore permits = transferPermitsByTeam.computeIfAbsent(
                identity.team(), _ -> new Semaphore(MAX_TRANSFER_COUNT, /* fair= */ true));
        if (!Uninterruptibles.tryAcquireUninterruptibly(permits, TRANSFER_WAIT_TIMEOUT)) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_RESOURCES,
                    "team \"%s\" is already transferring %s statements or results"
                            .formatted(identity.team(), MAX_TRANSFER_COUNT));
        }
        try {
            return TeamCarriers.callForTeam(identity::team, transfer);
        } finally {
            permits.release();
        }
    }

    private void sendRows(Exchange exchange, Ticket ticket, Identity identity) throws IOException {
        boolean isCsv =
                Objects.requireNonNullElse(exchange.findHeader("Accept"), "").contains("text/csv");
        exchange.streamBody(
                isCsv ? "text/csv; charset=utf-8" : Exchange.JSON_CONTENT_TYPE,
                body -> ResultWriter.writeResult(openResult(ticket, identity), isCsv, body));
    }

    private TicketResult openResult(Ticket ticket, Identity identity) {
        TicketResult result = queries.awaitResult(ticket, identity);
        if (result == null) {
            throw new HttpException(
                    HTTP_GONE,
                    SqlState.UNDEFINED_OBJECT,
                    "the result of ticket %s has expired, or was lost with coordinator \"%s\""
                            .formatted(ticket.ticketId(), ticket.coordinator()));
        }
        return result;
    }

    Ticket requireTicket(long ticketId, Identity identity) {
        Ticket ticket = reader.findTicket(ticketId, identity);
        if (ticket == null) {
            throw new HttpException(
                    HTTP_NOT_FOUND,
                    SqlState.UNDEFINED_OBJECT,
                    "ticket %s does not exist in team \"%s\"".formatted(ticketId, identity.team()));
        }
        return ticket;
    }

    ObjectNode formatTicket(Ticket ticket) {
        ObjectNode fields = Exchange.MAPPER.createObjectNode();
        for (VirtualTable.Column<Ticket> field : ticketFields) {
            switch (field.extractor().apply(ticket)) {
                case null -> fields.putNull(field.name());
                case Long micros
                when field.type().equals(DataType.TIMESTAMPTZ) ->
                    fields.put(
                            field.name(),
                            Instant.EPOCH.plus(micros, ChronoUnit.MICROS).toString());
                case Boolean flag -> fields.put(field.name(), flag);
                case Double fraction -> fields.put(field.name(), fraction);
                case Number number -> fields.put(field.name(), number.longValue());
                case Object text -> fields.put(field.name(), text.toString());
            }
        }
        return ticket.error() == null
                ? fields.putNull("error")
                : fields.set("error", Exchange.formatError(ticket.error()));
    }
}
