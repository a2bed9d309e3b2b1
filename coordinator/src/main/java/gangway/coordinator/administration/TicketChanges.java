package gangway.coordinator.administration;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Command;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Priority;
import gangway.control.ticket.PriorityRules;
import gangway.control.ticket.Ticket;
import gangway.control.ticket.TicketState;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.security.Identity;
import gangway.coordinator.state.SettingValue;
import gangway.sql.syntax.Option;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Authorizes and applies {@code ALTER TICKET} and its HTTP counterpart. Like a cancellation, it is no part of a transaction. */
public record TicketChanges(ControlPlane controlPlane, Identity identity, ReplyAwaiter awaiter) {
    private static final int MAX_PRIORITY_ATTEMPT_COUNT = 3;

    /** Waits for the managers, with the timeout and cancellation of the caller's interface. */
    public interface ReplyAwaiter {
        <T> T awaitReply(CompletableFuture<T> reply);
    }

    static Priority parseOptions(List<Option> options) {
        if (options.size() != 1 || !options.getFirst().name().equals("priority")) {
            throw new SqlException(SqlState.INVALID_PARAMETER_VALUE, "ALTER TICKET takes one parameter, \"priority\"");
        }
        return new SettingValue("priority", options.getFirst().requireValue()).parsePriority();
    }

    /** Returns once the ticket has {@code priority}. */
    public void setPriority(long ticketId, Priority priority) {
        Ticket ticket = readTicket(ticketId);
        if (!identity.isAdministrator()
                && !(identity.userName().equals(ticket.userName()) && identity.userId() == ticket.userId())) {
            throw new SqlException(
                    SqlState.INSUFFICIENT_PRIVILEGE,
                    "permission denied to alter ticket %s of another user".formatted(ticketId));
        }
        Catalog catalog = awaiter.awaitReply(controlPlane.synchronizeCatalog());
        SqlError refusal = PriorityRules.findRefusal(catalog, identity.userName(), ticket.team(), priority);
        refusal = refusal != null ? refusal : PriorityRules.findUnfairOrder(catalog, ticket.team(), priority);
        if (refusal != null) {
            throw new SqlException(refusal);
        }
        requireQueued(ticket);
        // A concurrent command may overwrite this one before the ticket is read.
        for (int attempt = 0; attempt < MAX_PRIORITY_ATTEMPT_COUNT; attempt++) {
            var _ = awaiter.awaitReply(controlPlane.sendConfirmedCommand(new Command.SetPriority(ticketId, priority)));
            Ticket changed = readTicket(ticketId);
            if (changed.priority() == priority) {
                return;
            }
            requireQueued(changed);
        }
        throw new SqlException(
                SqlState.SERIALIZATION_FAILURE,
                "cannot change the priority of ticket %s because of concurrent changes".formatted(ticketId));
    }

    private static void requireQueued(Ticket ticket) {
        if (ticket.state() != TicketState.QUEUED) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot change the priority of ticket %s, which is no longer queued".formatted(ticket.ticketId()));
        }
    }

    Ticket readTicket(long ticketId) {
        List<Ticket> tickets = awaiter.awaitReply(
                        controlPlane.readState(new ReadRequest.GetTicket(ticketId), ReadResult.Tickets.class))
                .tickets();
        if (tickets.isEmpty()) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "ticket %s does not exist".formatted(ticketId));
        }
        return tickets.getFirst();
    }
}
