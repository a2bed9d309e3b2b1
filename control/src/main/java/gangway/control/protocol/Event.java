package gangway.control.protocol;

import gangway.columnar.SqlError;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.Grant;
import gangway.control.ticket.QueryRequest;
import gangway.control.ticket.QueueStatus;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A committed fact for one coordinator. Each is delivered exactly once, in the log's order. */
public sealed interface Event {
    /** A lease has started. {@link CatalogChanged} events continue from {@code catalogVersion}. */
    record LeaseStarted(long catalogVersion, List<Long> returnedTicketIds) implements Event {}

    /** The coordinator has lost all of its grants, write intents and tickets. */
    record LeaseExpired() implements Event {}

    record CatalogChanged(List<CatalogChange> changes) implements Event {}

    record TicketAccepted(long queryId, long ticketId) implements Event {}

    /** The user already has a ticket with the submitted request id. */
    record TicketJoined(long queryId, long ticketId) implements Event {}

    record TicketRefused(long queryId, SqlError error) implements Event {}

    /** The ticket was not admitted in the log entry that created it. {@code forecast} is null until the leader sends the event. */
    record TicketQueued(
            long ticketId, QueueStatus status, @Nullable Forecast forecast) implements Event {}

    record TicketGranted(Grant grant) implements Event {}

    /** The queued ticket has no valid vector. */
    record PlanRequired(long ticketId) implements Event {}

    /** The coordinator now owns a queued ticket of an expired lease, and must plan it. */
    record TicketAdopted(long ticketId, QueryRequest request) implements Event {}

    /** The coordinator no longer owns a ticket that it had not released for good. */
    record TicketRevoked(long ticketId, SqlError error) implements Event {}

    /**
     * The reply to a commit or a barrier.
     *
     * @param stateIndex an index of the replicated state that includes the request
     */
    record RequestCompleted(
            long requestId, long stateIndex, @Nullable SqlError error) implements Event {}

    /** The coordinator should end its sessions as they become idle, and accept no new ones. */
    record DrainStarted() implements Event {}

    /**
     * The coordinator must drop what it keeps of some finished tickets, and of statements that had no ticket.
     *
     * @param ticketIds in ascending order
     * @param firstListedId all tickets below this id are erased too
     */
    record TicketsErased(long stateIndex, List<Long> ticketIds, long firstListedId) implements Event {
        public boolean includesTicket(long ticketId) {
            return ticketId < firstListedId || Collections.binarySearch(ticketIds, ticketId) >= 0;
        }
    }
}
