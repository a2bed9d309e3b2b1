package gangway.migration.v2.state;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest finished tickets, and the request ids of all tickets that can be looked up. A ticket's position is the
 * number of tickets that finished before it. All but the newest are compressed in blocks.
 */
public final class TicketHistory {
    public static final int RETAINED_TICKET_COUNT = 100_000;

    /** The compressed size of SQL and error texts above which the oldest blocks lose theirs. No rule reads them. */
    static final int MAX_TEXT_BYTES = 32 << 20;

    private static final int BLOCK_TICKET_COUNT = 128;

    /** The replicated fields. {@code blocks} and then {@code tickets} are the last of {@code finishedCount}. */
    public record Snapshot(long finishedCount, List<Ticket> tickets, List<TicketBlock> blocks) {}

    private record RequestKey(String userName, String requestId) {}

    private record FinishedRequest(RequestKey key, long position) {}

    private final NavigableMap<Long, TicketBlock> blocksByPosition = new TreeMap<>();
    private final List<Ticket> newestTickets = new ArrayList<>();
    private final Map<RequestKey, Long> ticketIdsByRequest = new HashMap<>();
    private final Queue<FinishedRequest> finishedRequests = new ArrayDeque<>();
    private long finishedCount;

    TicketHistory(Snapshot snapshot) {
        finishedCount = snapshot.finishedCount()
                - snapshot.tickets().size()
                - (long) snapshot.blocks().size() * BLOCK_TICKET_COUNT;
        for (TicketBlock block : snapshot.blocks()) {
            blocksByPosition.put(finishedCount, block);
            block.decodeTickets(false).forEach(this::assignPosition);
        }
        snapshot.tickets().forEach(this::addTicket);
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
        assignPosition(ticket);
        newestTickets.add(ticket);
        if (newestTickets.size() == BLOCK_TICKET_COUNT) {
            blocksByPosition.put(getNewestPosition(), TicketBlock.encodeTickets(newestTickets));
            newestTickets.clear();
            blocksByPosition
                    .headMap(getFirstPosition() - BLOCK_TICKET_COUNT, true)
                    .clear();
            discardOldestTexts();
        }
    }

    Snapshot createSnapshot() {
        return new Snapshot(finishedCount, List.copyOf(newestTickets), List.copyOf(blocksByPosition.values()));
    }

    /** Returns the position of the oldest retained ticket, which may be inside the oldest block. */
    private long getFirstPosition() {
        return Math.max(0, finishedCount - RETAINED_TICKET_COUNT);
    }

    /** Returns the position of the first of {@link #newestTickets}. */
    private long getNewestPosition() {
        return finishedCount - newestTickets.size();
    }

    /** Counts {@code ticket}, and frees the request id of the ticket that it evicts. */
    private void assignPosition(Ticket ticket) {
        long position = finishedCount++;
        if (!finishedRequests.isEmpty() && finishedRequests.element().position() < getFirstPosition()) {
            ticketIdsByRequest.remove(finishedRequests.remove().key());
        }
        if (ticket.requestId() != null) {
            RequestKey key = new RequestKey(ticket.userName(), ticket.requestId());
            ticketIdsByRequest.put(key, ticket.ticketId());
            finishedRequests.add(new FinishedRequest(key, position));
        }
    }

    private void discardOldestTexts() {
        long textBytes = 0;
        for (Map.Entry<Long, TicketBlock> entry : blocksByPosition.reversed().entrySet()) {
            textBytes += entry.getValue().texts().length;
            if (textBytes > MAX_TEXT_BYTES) {
                entry.setValue(entry.getValue().withoutTexts());
            }
        }
    }
}
