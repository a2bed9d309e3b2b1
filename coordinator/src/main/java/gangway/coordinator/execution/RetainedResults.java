package gangway.coordinator.execution;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Ticket;
import gangway.planner.OutputColumn;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.NodeTimer;
import gangway.rpc.query.SpoolSpace;
import gangway.rpc.quota.ResourceOwner;
import gangway.rpc.quota.SharedResource;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The results of detached statements and of statements with a request id, which any coordinator can read. Teams share half of
 * the spool's disk quota for them, and the team that holds most loses its results first. Thread-safe.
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

    private record Entry(
            long ticketId,
            long expiryMillis,
            List<OutputColumn> columns,
            ResultSpool spool,
            SharedResource.Account account) {}

    private final RpcEndpoint endpoint;
    private final SharedResource quota;

    /** Oldest first. */
    private final SequencedMap<Long, Entry> entriesByTicketId = new LinkedHashMap<>();

    private final SetMultimap<String, Long> ticketIdsByTeam = LinkedHashMultimap.create();

    RetainedResults(RpcEndpoint endpoint, SpoolSpace space) {
        this.endpoint = endpoint;
        SharedResource.Limits disk = space.disk().getLimits();
        quota = new SharedResource(new SharedResource.Limits(
                "retained results", disk.state(), disk.maxAccountBytes(), disk.maxAccountBytes(), disk.hint()));
    }

    /** Keeps a reference to {@code spool}, on disk, so that the memory stays free for running statements. */
    synchronized void retainResult(long ticketId, List<OutputColumn> columns, ResultSpool spool) {
        dropResult(ticketId);
        long capacityBytes = quota.getLimits().capacityBytes();
        long byteCount = Math.clamp(spool.getByteCount(), capacityBytes / MAX_RESULT_COUNT, capacityBytes);
        SharedResource.Account account =
                quota.openAccount(new ResourceOwner(spool.getTeam(), _ -> dropResult(ticketId)));
        Set<Long> ownTicketIds = ticketIdsByTeam.get(spool.getTeam());
        // A team's latest result is kept even beyond this quota, since the spool's own quota bounds it.
        while (!account.tryReserveRequired(byteCount) && !ownTicketIds.isEmpty()) {
            dropResult(ownTicketIds.iterator().next());
        }
        spool.addReference();
        spool.setRevocationListener(_ -> dropResult(ticketId));
        spool.evictPages();
        ownTicketIds.add(ticketId);
        entriesByTicketId.put(
                ticketId,
                new Entry(ticketId, NodeTimer.readClockMillis() + RETENTION.toMillis(), columns, spool, account));
    }

    synchronized void dropExpiredResults() {
        long nowMillis = NodeTimer.readClockMillis();
        entriesByTicketId.values().stream()
                .takeWhile(entry -> entry.expiryMillis() <= nowMillis)
                .toList()
                .forEach(entry -> dropResult(entry.ticketId()));
    }

    private synchronized void dropResult(long ticketId) {
        Entry entry = entriesByTicketId.remove(ticketId);
        if (entry != null) {
            ticketIdsByTeam.remove(entry.spool().getTeam(), ticketId);
            entry.account().close();
            entry.spool().close();
        }
    }

    private synchronized @Nullable Entry findEntry(long ticketId) {
        return entriesByTicketId.get(ticketId);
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
        Entry entry = findEntry(request.ticketId());
        if (entry == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "the result has expired");
        }
        List<byte[]> pages = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < CHUNK_BYTES) {
            byte[] page = entry.spool().readPage(request.firstPageIndex() + pages.size());
            if (page == null) {
                return new Chunk(entry.columns(), entry.spool().getRowCount(), pages, true);
            }
            pages.add(page);
            byteCount += page.length;
        }
        return new Chunk(entry.columns(), entry.spool().getRowCount(), pages, false);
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
