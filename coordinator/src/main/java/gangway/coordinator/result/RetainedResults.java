package gangway.coordinator.result;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.StateSizes;
import gangway.control.ticket.Ticket;
import gangway.node.NodeTimer;
import gangway.node.quota.ResourceOwner;
import gangway.node.quota.SharedResource;
import gangway.node.spool.SpoolSpace;
import gangway.rpc.BulkMessage;
import gangway.sql.analysis.OutputColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The results of detached statements and of statements with a request id. Teams share half of
 * the spool's disk quota for their rows, and a heap quota for all else. The team that holds most loses its results first. Thread-safe.
 */
public final class RetainedResults {
    private static final Duration RETENTION = Duration.ofHours(1);

    private static final long CHUNK_BYTES = 1 << 20;
    private static final int MAX_RESULT_COUNT = 100_000;

    /** The entry, its spool, their accounts and the path of the file. */
    private static final long HEAP_BYTES_PER_RESULT = 1200;

    private static final long HEAP_BYTES_PER_PAGE = 48;

    /**
     * Identifies a result, all of whose copies have the same pages. A revoked attempt may have finished too, with other
     * rows or another order.
     */
    public record Key(long ticketId, int attempt) {
        /** Returns the key of the result of a succeeded ticket. */
        public static Key fromTicket(Ticket ticket) {
            return new Key(ticket.ticketId(), ticket.attempt());
        }
    }

    /** Requests the pages of a result from {@code firstPageIndex}. */
    public record ReadChunk(Key key, int firstPageIndex) {}

    /** The reply to {@link ReadChunk}. {@code rowCount} is that of the whole result. */
    public record Chunk(
            ResultSource source, List<OutputColumn> columns, long rowCount, List<byte[]> pages, boolean isLast)
            implements BulkMessage {}

    private record Entry(
            Key key,
            long expiryMillis,
            List<OutputColumn> columns,
            ResultSpool spool,
            List<SharedResource.Account> accounts) {}

    private final SpoolSpace space;
    private final SharedResource quota;
    private final SharedResource heapQuota;

    /** Oldest first. */
    private final SequencedMap<Key, Entry> entriesByKey = new LinkedHashMap<>();

    private final SetMultimap<String, Key> keysByTeam = LinkedHashMultimap.create();

    /** The ticket ids of the latest erasure. A copy of such a result may still be arriving. */
    private LongPredicate isErased = _ -> false;

    public RetainedResults(SpoolSpace space, long heapBytes) {
        this.space = space;
        quota = new SharedResource(computeLimits());
        heapQuota = new SharedResource(new SharedResource.Limits(
                "memory for retained results",
                SqlState.OUT_OF_MEMORY,
                heapBytes,
                heapBytes,
                "An administrator can increase the coordinator's heap."));
    }

    private SharedResource.Limits computeLimits() {
        SharedResource.Limits disk = space.disk().getLimits();
        return new SharedResource.Limits(
                "retained results", disk.state(), disk.maxAccountBytes(), disk.maxAccountBytes(), disk.hint());
    }

    /** Keeps a reference to {@code spool}, on disk, so that the memory stays free for running statements. */
    public synchronized void retainResult(Key key, List<OutputColumn> columns, ResultSpool spool) {
        if (isErased.test(key.ticketId())) {
            return;
        }
        dropResult(key);
        // The quota does not shrink with the free space, since results stay in memory while the disk is full.
        if (computeLimits().capacityBytes() > quota.getLimits().capacityBytes()) {
            quota.setLimits(computeLimits());
        }
        long heapBytes = HEAP_BYTES_PER_RESULT
                + HEAP_BYTES_PER_PAGE * spool.getPageCount()
                + StateSizes.measureValue(new Chunk(spool.getSource(), columns, 0, List.of(), true));
        ResourceOwner owner = new ResourceOwner(spool.getTeam(), _ -> dropResult(key));
        List<SharedResource.Account> accounts =
                List.of(reserveBytes(heapQuota, owner, heapBytes), reserveBytes(quota, owner, spool.getByteCount()));
        spool.addReference();
        spool.setRevocationListener(_ -> dropResult(key));
        spool.evictPages();
        keysByTeam.put(spool.getTeam(), key);
        entriesByKey.put(
                key, new Entry(key, NodeTimer.readClockMillis() + RETENTION.toMillis(), columns, spool, accounts));
    }

    /** Drops the team's oldest results to make room. Its latest result is kept even beyond the quota. */
    private SharedResource.Account reserveBytes(SharedResource resource, ResourceOwner owner, long byteCount) {
        long capacityBytes = resource.getLimits().capacityBytes();
        long chargedBytes = Math.clamp(byteCount, capacityBytes / MAX_RESULT_COUNT, capacityBytes);
        SharedResource.Account account = resource.openAccount(owner);
        Set<Key> ownKeys = keysByTeam.get(owner.team());
        while (!account.tryReserveRequired(chargedBytes) && !ownKeys.isEmpty()) {
            dropResult(ownKeys.iterator().next());
        }
        return account;
    }

    /** Drops the results of the finished tickets whose id is in {@code ticketIds}. */
    public synchronized void eraseResults(LongPredicate ticketIds) {
        isErased = ticketIds;
        entriesByKey.keySet().stream()
                .filter(key -> ticketIds.test(key.ticketId()))
                .toList()
                .forEach(this::dropResult);
    }

    public synchronized void dropExpiredResults() {
        long nowMillis = NodeTimer.readClockMillis();
        entriesByKey.values().stream()
                .takeWhile(entry -> entry.expiryMillis() <= nowMillis)
                .toList()
                .forEach(entry -> dropResult(entry.key()));
    }

    /** Returns the keys of the results, newest first. */
    synchronized List<Key> listResults() {
        return List.copyOf(entriesByKey.sequencedKeySet().reversed());
    }

    private synchronized void dropResult(Key key) {
        Entry entry = entriesByKey.remove(key);
        if (entry != null) {
            keysByTeam.remove(entry.spool().getTeam(), key);
            entry.accounts().forEach(SharedResource.Account::close);
            entry.spool().close();
        }
    }

    private synchronized @Nullable Entry findEntry(Key key) {
        return entriesByKey.get(key);
    }

    Chunk readChunk(ReadChunk request) {
        Entry entry = findEntry(request.key());
        if (entry == null) {
            throw new SqlException(SqlState.UNDEFINED_OBJECT, "the result has expired");
        }
        List<byte[]> pages = new ArrayList<>();
        long byteCount = 0;
        while (byteCount < CHUNK_BYTES) {
            byte[] page = entry.spool().readPage(request.firstPageIndex() + pages.size());
            if (page == null) {
                return new Chunk(
                        entry.spool().getSource(),
                        entry.columns(),
                        entry.spool().getRowCount(),
                        pages,
                        true);
            }
            pages.add(page);
            byteCount += page.length;
        }
        return new Chunk(
                entry.spool().getSource(), entry.columns(), entry.spool().getRowCount(), pages, false);
    }
}
