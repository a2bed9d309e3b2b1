package gangway.control.manager;

import com.google.common.base.Suppliers;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChunk;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.state.CoordinatorRecord;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/** Serves the catalog in chunks. It keeps the versions that are being loaded, and coordinators share them where they can. */
final class CatalogServer {
    private record Transfer(long version, Supplier<List<CatalogChunk>> chunks, long requestedAtMillis) {}

    private final ManagerContext context;
    private final NavigableMap<Long, Transfer> transfersByVersion = new TreeMap<>();

    CatalogServer(ManagerContext context) {
        this.context = context;
    }

    void onRequest(String sender, ManagerMessage.CatalogRequest request, long timeMillis) {
        CoordinatorRecord coordinator = context.state.getCoordinators().findByBootId(request.bootId());
        Catalog catalog = context.state.getCatalog();
        // After a forced recovery, the same version may have other contents. The coordinator then registers again.
        if (coordinator == null
                || coordinator.getCoordinatorId() != request.coordinatorId()
                || catalog.version() < request.version()) {
            return;
        }
        Map.Entry<Long, Transfer> earlier = transfersByVersion.ceilingEntry(request.version());
        Transfer transfer = earlier != null
                ? new Transfer(earlier.getKey(), earlier.getValue().chunks(), timeMillis)
                : new Transfer(
                        catalog.version(), Suppliers.memoize(() -> CatalogChunk.splitCatalog(catalog)), timeMillis);
        transfersByVersion.put(transfer.version(), transfer);
        context.messages.add(new OutboundMessage.Deferred(
                sender, /* isForWorker= */ false, 0, () -> createReply(request, transfer)));
    }

    void removeIdleTransfers(long timeMillis) {
        transfersByVersion
                .values()
                .removeIf(transfer -> timeMillis - transfer.requestedAtMillis() >= Timeouts.LEASE_DURATION_MILLIS);
    }

    private static CoordinatorMessage createReply(ManagerMessage.CatalogRequest request, Transfer transfer) {
        List<CatalogChunk> chunks = transfer.chunks().get();
        int chunkIndex = transfer.version() == request.version() ? request.chunkIndex() : 0;
        return new CoordinatorMessage.CatalogReply(
                request.bootId(),
                request.coordinatorId(),
                transfer.version(),
                chunkIndex,
                chunkIndex == chunks.size() - 1,
                chunks.get(chunkIndex));
    }
}
