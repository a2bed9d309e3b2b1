package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.Ints;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Ticket;
import gangway.planner.OutputColumn;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.SpoolSpace;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The results of detached statements and of statements with a request id, which any coordinator can read. The least
 * recently used are dropped when they exceed half of the spool's disk quota. Thread-safe.
 */
final class RetainedResults {
    private static final Duration RETENTION = Duration.ofHours(1);
    private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);
    private static final long CHUNK_BYTES = 1 << 20;
    private static final int MAX_RESULT_COUNT = 100_000;

    /** Requests the pages of a result from {@code firstPageIndex}. */
    record ReadChunk(long ticketId, int firstPageIndex) {}

    /** The reply to {@link ReadChunk}. {@code rowCount} is that of the whole result. */
    record Chunk(List<OutputColumn> columns, long rowCount, List<byte[]> pages, boolean isLast) {}

    private record Entry(List<OutputColumn> columns, long rowCount, ResultSpool spool) {}

    private final RpcEndpoint endpoint;
    private final Cache<Long, Entry> entriesByTicketId;

    RetainedResults(RpcEndpoint endpoint, SpoolSpace space) {
        this.endpoint = endpoint;
        long capacityKibibytes = space.disk().getLimitBytes() / 2 / 1024;
        entriesByTicketId = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .expireAfterWrite(RETENTION)
                .maximumWeight(capacityKibibytes)
                .<Long, Entry>weigher((_, entry) -> Ints.saturatedCast(Math.max(
                        capacityKibibytes / MAX_RESULT_COUNT, entry.spool().getByteCount() / 1024)))
                .removalListener(
                        removal -> requireNonNull(removal.getValue()).spool().close())
                .build();
    }

    /** Keeps a reference to {@code spool}, on disk, so that the memory stays free for running statements. */
    void retainResult(long ticketId, List<OutputColumn> columns, ResultSpool spool) {
        spool.addReference();
        spool.evictPages();
        entriesByTicketId.put(ticketId, new Entry(columns, spool.getRowCount(), spool));
    }

    void dropExpiredResults() {
        entriesByTicketId.cleanUp();
    }

    /** Opens the result of a succeeded ticket of any coordinator; returns null if it has expired or is unreachable. */
    @Nullable
    TicketResult openResult(Ticket ticket) {
        Long writtenRowCount = ticket.writtenRowCount();
        if (writtenRowCount != null) {
            return new TicketResult(_ -> new Chunk(List.of(), writtenRowCount, List.of(), true));
        }
        String owner = ticket.coordinatorAddress();
        if (owner == null) {
            return null;
        }
        try {
            return new TicketResult(
                    pageIndex -> fetchChunk(NodeAddress.parse(owner), new ReadChunk(ticket.ticketId(), pageIndex)));
        } catch (SqlException _) {
            return null;
        }
    }

    Chunk readChunk(ReadChunk request) {
        Entry entry = entriesByTicketId.getIfPresent(request.ticketId());
        if (entry == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "the result has expired");
        }
        List<byte[]> pages = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < CHUNK_BYTES) {
            byte[] page = entry.spool().readPage(request.firstPageIndex() + pages.size());
            if (page == null) {
                return new Chunk(entry.columns(), entry.rowCount(), pages, true);
            }
            pages.add(page);
            byteCount += page.length;
        }
        return new Chunk(entry.columns(), entry.rowCount(), pages, false);
    }

    private Chunk fetchChunk(NodeAddress owner, ReadChunk request) {
        try {
            return endpoint.request(owner, request, Chunk.class, READ_TIMEOUT).join();
        } catch (CompletionException exception) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "could not read the result of ticket %s from %s: %s"
                            .formatted(request.ticketId(), owner, exception.getMessage()),
                    exception);
        }
    }
}
