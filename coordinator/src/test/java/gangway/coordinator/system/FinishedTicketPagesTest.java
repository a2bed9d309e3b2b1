package gangway.coordinator.system;

import static gangway.control.protocol.ReadRequest.ListFinishedTickets.PAGE_TICKET_COUNT;
import static gangway.coordinator.system.FinishedTicketPages.MAX_PENDING_PAGE_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.protocol.ReadResult;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class FinishedTicketPagesTest {
    private final List<Long> requestedCursors = new ArrayList<>();

    @Test
    void requestsNothingForEmptyHistory() {
        assertThat(createPages(0, 0)).isExhausted();
        assertThat(requestedCursors).isEmpty();
    }

    @Test
    void requestsEachPageOnce() {
        assertThat(createPages(2L * PAGE_TICKET_COUNT + 1, 0)).toIterable().hasSize(3);
        assertThat(requestedCursors).containsExactly(2L * PAGE_TICKET_COUNT + 1, PAGE_TICKET_COUNT + 1L, 1L);
    }

    @Test
    void limitsPendingRequests() {
        assertThat(createPages(1_000_000, 0).next().nextCursor()).isEqualTo(1_000_000 - PAGE_TICKET_COUNT);
        assertThat(requestedCursors).hasSize(MAX_PENDING_PAGE_COUNT);
    }

    @Test
    void stopsAtEvictedTickets() {
        assertThat(createPages(1_000_000, 1_000_001 - 30L * PAGE_TICKET_COUNT))
                .toIterable()
                .hasSize(30);
    }

    private FinishedTicketPages createPages(long finishedCount, long evictedCount) {
        return new FinishedTicketPages(finishedCount, true, request -> {
            requestedCursors.add(request.cursor());
            long nextCursor = request.cursor() - PAGE_TICKET_COUNT;
            return CompletableFuture.completedFuture(
                    new ReadResult.Tickets(List.of(), nextCursor < evictedCount ? 0 : nextCursor));
        });
    }
}
