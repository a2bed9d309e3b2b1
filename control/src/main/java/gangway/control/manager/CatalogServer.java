package gangway.control.manager;

import com.google.common.base.Suppliers;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChunk;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.control.state.CoordinatorRecord;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** Serves the catalog in chunks. It keeps one version for each coordinator that is loading it. */
final class CatalogServer {
    private record Transfer(long version, Supplier<List<CatalogChunk>> chunks, long requestedAtMillis) {}

    private final ManagerContext context;
    private final Map<Integer, Transfer> transfersByCoordinatorId = new HashMap<>();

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
        Transfer earlier = transfersByCoordinatorId.get(request.coordinatorId());
        Transfer transfer = earlier != null && earlier.version() >= request.version()
                ? new Transfer(earlier.version(), earlier.chunks(), timeMillis)
                : new Transfer(
                        catalog.version(), Suppliers.memoize(() -> CatalogChunk.splitCatalog(catalog)), timeMillis);
        transfersByCoordinatorId.put(request.coordinatorId(), transfer);
        context.messages.add(
                new OutboundMessage.Deferred(sender, /* isForWorker= */ false, () -> createReply(request, transfer)));
    }

    void removeIdleTransfers(long timeMillis) {
        transfersByCoordinatorId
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
