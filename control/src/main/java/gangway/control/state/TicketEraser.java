package gangway.control.state;

import gangway.columnar.SqlError;
import gangway.control.protocol.Event;
import gangway.control.ticket.Ticket;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/** Removes the texts of finished tickets from every part of the replicated state that has a copy. */
record TicketEraser(ApplyContext context, TicketRegistry tickets, CoordinatorRegistry coordinators) {
    /**
     * Erases those of {@code ticketIds} that have finished, and all finished tickets that the history no longer lists, since no
     * condition can select them. Every coordinator is told, even one without a lease.
     */
    void eraseTickets(List<Long> ticketIds) {
        Set<Long> listedIds = tickets.history.collectTicketIds();
        Set<Long> erasedIds = new TreeSet<>(ticketIds);
        erasedIds.removeIf(this::isUnfinished);
        tickets.requests.listRetainedTicketIds().stream()
                .filter(ticketId -> !listedIds.contains(ticketId))
                .forEach(erasedIds::add);
        LongPredicate isErased =
                ticketId -> erasedIds.contains(ticketId) || !(listedIds.contains(ticketId) || isUnfinished(ticketId));

        tickets.history.eraseTexts(isErased);
        tickets.requests.eraseTexts(isErased);
        tickets.audit.eraseOrphanedTexts();
        long firstListedId = Stream.concat(
                        listedIds.stream(), tickets.listTickets().stream().map(LiveTicket::getTicketId))
                .min(Long::compare)
                .orElse(0L);
        Event erasure = new Event.TicketsErased(context.stateIndex, List.copyOf(erasedIds), firstListedId);
        for (CoordinatorRecord coordinator : coordinators.listCoordinators()) {
            coordinator.replaceEvents(event -> eraseEvent(event, isErased));
            coordinators.sendEvent(coordinator.getCoordinatorId(), erasure);
        }
    }

    /** The outbox of a lost coordinator stays for an hour. Once a ticket has finished, its adoption has no effect. */
    private Event eraseEvent(Event event, LongPredicate isErased) {
        return switch (event) {
            case Event.TicketAdopted adopted
            when !isUnfinished(adopted.ticketId()) ->
                new Event.TicketRevoked(adopted.ticketId(), TicketErrors.TICKET_HANDED_OVER);
            case Event.TicketRevoked(long ticketId, SqlError error)
            when isErased.test(ticketId) -> new Event.TicketRevoked(ticketId, Ticket.eraseError(error));
            default -> event;
        };
    }

    private boolean isUnfinished(long ticketId) {
        return tickets.findTicket(ticketId) != null;
    }
}
