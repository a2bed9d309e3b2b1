package gangway.coordinator.system;

import com.google.common.collect.AbstractIterator;
import gangway.control.protocol.ReadRequest.ListFinishedTickets;
import gangway.control.protocol.ReadResult;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Iterates over the pages of the ticket history, newest first, with pipelined requests. */
final class FinishedTicketPages extends AbstractIterator<ReadResult.Tickets> {
    /** Concurrent reads share a Raft round trip. The limit bounds the data that a grant can be queued behind. */
    static final int MAX_PENDING_PAGE_COUNT = 10;

    private final Function<ListFinishedTickets, CompletableFuture<ReadResult.Tickets>> pageReader;
    private final Queue<CompletableFuture<ReadResult.Tickets>> pendingPages = new ArrayDeque<>();
    private final boolean includesTexts;
    private long nextCursor;

    FinishedTicketPages(
            long firstCursor,
            boolean includesTexts,
            Function<ListFinishedTickets, CompletableFuture<ReadResult.Tickets>> pageReader) {
        this.pageReader = pageReader;
        this.includesTexts = includesTexts;
        nextCursor = firstCursor;
    }

    @Override
    protected ReadResult.@Nullable Tickets computeNext() {
        while (nextCursor > 0 && pendingPages.size() < MAX_PENDING_PAGE_COUNT) {
            pendingPages.add(pageReader.apply(new ListFinishedTickets(nextCursor, includesTexts)));
            nextCursor -= ListFinishedTickets.PAGE_TICKET_COUNT;
        }
        if (pendingPages.isEmpty()) {
            return endOfData();
        }
        ReadResult.Tickets page = ClusterReader.awaitReply(pendingPages.remove());
        if (page.nextCursor() == 0) {
            nextCursor = 0;
            pendingPages.clear();
        }
        return page;
    }
}
