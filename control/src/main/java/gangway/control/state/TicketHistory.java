package gangway.control.state;

import static gangway.control.protocol.ReadRequest.ListFinishedTickets.PAGE_TICKET_COUNT;

import gangway.control.protocol.ReadResult;
import gangway.control.ticket.Ticket;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The latest finished tickets, and the request ids of all tickets that can be looked up. */
public final class TicketHistory {
    public static final int RETAINED_TICKET_COUNT = 100_000;

    /** The replicated fields. {@code tickets} are the last of {@code finishedCount}, oldest first. */
    public record Snapshot(long finishedCount, List<Ticket> tickets) {}

    private record RequestKey(String userName, String requestId) {}

    private final Deque<Ticket> tickets = new ArrayDeque<>();
    private final Map<Long, Ticket> ticketsById = new HashMap<>();
    private final Map<RequestKey, Long> ticketIdsByRequest = new HashMap<>();
    private long finishedCount;

    TicketHistory(Snapshot snapshot) {
        for (Ticket ticket : snapshot.tickets()) {
            recordRequestId(ticket.userName(), ticket.requestId(), ticket.ticketId());
            addTicket(ticket);
        }
        finishedCount = snapshot.finishedCount();
    }

    void recordRequestId(String userName, @Nullable String requestId, long ticketId) {
        if (requestId != null) {
            ticketIdsByRequest.put(new RequestKey(userName, requestId), ticketId);
        }
    }

    @Nullable
    Long findTicketId(String userName, @Nullable String requestId) {
        return requestId == null ? null : ticketIdsByRequest.get(new RequestKey(userName, requestId));
    }

    void addTicket(Ticket ticket) {
        finishedCount++;
        tickets.add(ticket);
        ticketsById.put(ticket.ticketId(), ticket);
        if (tickets.size() > RETAINED_TICKET_COUNT) {
            Ticket evicted = tickets.remove();
            ticketsById.remove(evicted.ticketId());
            if (evicted.requestId() != null) {
                ticketIdsByRequest.remove(new RequestKey(evicted.userName(), evicted.requestId()));
            }
        }
    }

    @Nullable
    Ticket findTicket(long ticketId) {
        return ticketsById.get(ticketId);
    }

    /** Returns the cursor of the first page: a cursor counts the tickets that had finished at some point. */
    long getCursor() {
        return finishedCount;
    }

    ReadResult.Tickets listPage(long cursor) {
        List<Ticket> page = streamNewestFirst()
                .skip(Math.max(0, finishedCount - cursor))
                .limit(PAGE_TICKET_COUNT)
                .toList();
        return new ReadResult.Tickets(page, page.size() < PAGE_TICKET_COUNT ? 0 : cursor - page.size());
    }

    Stream<Ticket> streamNewestFirst() {
        return tickets.reversed().stream();
    }

    Snapshot createSnapshot() {
        return new Snapshot(finishedCount, List.copyOf(tickets));
    }
}
