package gangway.simulator.cluster;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import gangway.control.audit.Actor;
import gangway.control.audit.AuditRecord;
import gangway.control.audit.StatementDetails;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import java.util.List;

/** Checks that the history has one record of each statement, whichever coordinators have run it. No simulated writer removes any. */
record AuditChecker(Simulation simulation) {
    static QueryRequest describeRequest(QueryRequest request, long key) {
        Actor actor = new Actor(request.team(), request.userName(), 0, false, "");
        return request.withDetails(new StatementDetails(key, actor, "", 0, 0, request.sql(), List.of(), List.of()));
    }

    void checkFinalState() {
        ReadResult.AuditRecords outbox = (ReadResult.AuditRecords) simulation.ledgerChecker.reference.readState(
                new ReadRequest.ListAuditRecords("", /* takesOver= */ true));
        ListMultimap<Long, AuditRecord.StatementRecord> recordsByKey = Multimaps.index(
                Iterables.filter(outbox.records(), AuditRecord.StatementRecord.class),
                statement -> statement.details().key());
        // The passes of layout changes have no details.
        Maps.filterKeys(simulation.ticketChecker.getTicketIdsByRequest(), request -> request.details() != null)
                .forEach((request, ticketId) -> {
                    List<AuditRecord.StatementRecord> records =
                            recordsByKey.get(requireNonNull(request.details()).key());
                    // A simulated connection reports no end, so it has a record only after a loss of its coordinator.
                    boolean isValid = request.isDetached()
                            ? records.size() == 1
                                    && describesTicket(records.getFirst(), simulation.ticketChecker.getTicket(ticketId))
                            : records.stream()
                                            .filter(statement -> !statement.isReplacement())
                                            .count()
                                    <= 1;
                    if (!isValid) {
                        throw new PromiseViolation(
                                "history", "request %s has the records %s".formatted(request.requestId(), records));
                    }
                });
    }

    private static boolean describesTicket(AuditRecord.StatementRecord statement, Ticket ticket) {
        return requireNonNull(statement.ticket()).ticketId() == ticket.ticketId()
                && (statement.end().error() == null) == (ticket.state() == TicketState.SUCCEEDED);
    }
}
