package gangway.control.protocol;

import gangway.control.ticket.RequestKey;
import gangway.control.ticket.TicketState;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A linearizable read of the replicated state. Each case has one case of {@link ReadResult}. */
public sealed interface ReadRequest {
    /** Returns {@link ReadResult.Tickets} with at most one element. */
    record GetTicket(long ticketId) implements ReadRequest {}

    /** Returns {@link ReadResult.Tickets} with at most one element. */
    record GetTicketOfRequest(RequestKey key) implements ReadRequest {}

    /** Returns the {@link ReadResult.StatementHash} of a detached ticket with the request id {@code key}. */
    record GetStatementHash(RequestKey key, long ticketId) implements ReadRequest {}

    /** Returns {@link ReadResult.CommittedRequest}. */
    record GetCommittedRequest(RequestKey key) implements ReadRequest {}

    /** Returns all queued and running {@link ReadResult.Tickets}, and the cursor of the tickets finished by then. */
    record ListUnfinishedTickets() implements ReadRequest {}

    /**
     * Returns one page of the {@link ReadResult.EncodedTickets} that finished before {@code cursor}. Without
     * {@code includesTexts}, they may lack their SQL and error messages.
     */
    record ListFinishedTickets(long cursor, boolean includesTexts) implements ReadRequest {
        /** The size of every page but the last, and so the difference between consecutive cursors. */
        public static final int PAGE_TICKET_COUNT = 2_000;
    }

    /**
     * Returns up to {@code maxCount} {@link ReadResult.Tickets} in {@code state}: the oldest unfinished or the latest
     * finished ones. A null {@code team} matches every team.
     */
    record SearchTickets(@Nullable String team, TicketState state, int maxCount) implements ReadRequest {}

    /** Returns {@link ReadResult.Tickets} with the first ticket of each non-empty queue. */
    record ListQueueHeads() implements ReadRequest {}

    /** Returns {@link ReadResult.TeamActivities}. */
    record ListTeamActivities() implements ReadRequest {}

    /** Returns {@link ReadResult.Reservations}. */
    record ListReservations() implements ReadRequest {}

    /** Returns {@link ReadResult.TeamReservations}. */
    record ListTeamReservations() implements ReadRequest {}

    /** Returns the {@link ReadResult.OpenWriteIds} of the statements that write one of {@code tableIds}. A buffered write has the index of its pin. */
    record ListOpenWrites(List<Long> tableIds) implements ReadRequest {}

    /** Returns {@link ReadResult.Generation}. */
    record GetGeneration() implements ReadRequest {}

    /** Returns {@link ReadResult.Teams}. */
    record ListTeams() implements ReadRequest {}

    /** Returns {@link ReadResult.Coordinators}. */
    record ListCoordinators() implements ReadRequest {}

    /** Returns {@link ReadResult.UncheckedWorkers}, which also depends on the heartbeats that the manager has received. */
    record ListUncheckedWorkers() implements ReadRequest {}

    /** Returns {@link ReadResult.AuditRecords}, with records only if the coordinator is the history's writer or {@code takesOver}. */
    record ListAuditRecords(String coordinatorName, boolean takesOver) implements ReadRequest {}
}
