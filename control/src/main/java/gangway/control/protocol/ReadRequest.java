package gangway.control.protocol;

/** A linearizable read of the replicated state. Each case has one case of {@link ReadResult}. */
public sealed interface ReadRequest {
    /** Returns {@link ReadResult.Tickets} with at most one element. */
    record GetTicket(long ticketId) implements ReadRequest {}

    /** Returns {@link ReadResult.Tickets} with at most one element. */
    record GetTicketOfRequest(String userName, String requestId) implements ReadRequest {}

    /** Returns all queued and running {@link ReadResult.Tickets}, and the cursor of the tickets finished by then. */
    record ListUnfinishedTickets() implements ReadRequest {}

    /** Returns one page of the {@link ReadResult.Tickets} that finished before {@code cursor}, newest first. */
    record ListFinishedTickets(long cursor) implements ReadRequest {}

    /** Returns {@link ReadResult.Reservations}. */
    record ListReservations() implements ReadRequest {}

    /** Returns {@link ReadResult.Teams}. */
    record ListTeams() implements ReadRequest {}

    /** Returns {@link ReadResult.Coordinators}. */
    record ListCoordinators() implements ReadRequest {}
}
