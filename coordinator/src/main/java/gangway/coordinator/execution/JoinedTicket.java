package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import gangway.columnar.Batch;
import gangway.columnar.BatchEncoder;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.planner.OutputColumn;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Obtains the answer of a ticket that another connection or coordinator runs. */
final class JoinedTicket {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    /** A copy of the ticket's result, which the caller owns. */
    record Answer(ResultSpool spool, @Nullable WriteResult write) {}

    private JoinedTicket() {}

    /** Waits until the ticket has finished. Throws its error if it did not succeed. */
    static Answer awaitAnswer(ExecutionServices services, long ticketId, QuerySpecification specification) {
        Ticket ticket = awaitFinishedTicket(services.controlPlane(), ticketId);
        if (ticket.state() != TicketState.SUCCEEDED) {
            throw new SqlException(requireNonNull(ticket.error()));
        }
        TicketResult result = services.retainedResults().openResult(ticket);
        if (result == null) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "ticket %s succeeded, but its result has expired or was lost".formatted(ticketId));
        }
        if (!Lists.transform(result.getColumns(), OutputColumn::type)
                .equals(Lists.transform(specification.columns(), OutputColumn::type))) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "gangway.request_id names ticket %s, whose statement has other result columns".formatted(ticketId));
        }
        ResultSpool spool = new ResultSpool(services.spoolSpace(), specification, /* hasPriority= */ false);
        if (specification.request().isWrite()) {
            return new Answer(spool, new WriteResult(result.getRowCount(), List.of(), List.of()));
        }
        try {
            BatchEncoder encoder = new BatchEncoder();
            for (Batch batch = result.readBatch(); batch != null; batch = result.readBatch()) {
                Blocking.awaitFuture(spool.appendPages(List.of(encoder.encodeBatch(batch)), batch.rowCount()));
            }
            return new Answer(spool, null);
        } catch (RuntimeException exception) {
            spool.close();
            throw exception;
        }
    }

    private static Ticket awaitFinishedTicket(ControlPlane controlPlane, long ticketId) {
        while (true) {
            List<Ticket> tickets = Blocking.awaitFuture(
                            controlPlane.readState(new ReadRequest.GetTicket(ticketId), ReadResult.Tickets.class))
                    .tickets();
            if (tickets.isEmpty()) {
                throw new SqlException(SqlState.UNDEFINED_OBJECT, "ticket %s no longer exists".formatted(ticketId));
            }
            if (tickets.getFirst().state().isFinished()) {
                return tickets.getFirst();
            }
            Blocking.sleep(POLL_INTERVAL);
        }
    }
}
