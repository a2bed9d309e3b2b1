package gangway.control.coordinator;

import gangway.control.catalog.Catalog;
import gangway.control.protocol.CoordinatorMessage;
import gangway.control.protocol.Event;
import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Loads a version of the catalog that is at least as new as the start of a lease, one chunk at a time. */
final class CatalogDownload {
    /** The events from the start of the lease on. They are acknowledged, and are handled after the download. */
    final List<Event> deferredEvents = new ArrayList<>();

    private final ManagerChannel channel;
    private ManagerMessage.CatalogRequest request;
    private @Nullable Catalog partialCatalog;
    private long resendAtMillis;

    CatalogDownload(ManagerChannel channel, long bootId, long minVersion, long nowMillis) {
        this.channel = channel;
        request = new ManagerMessage.CatalogRequest(bootId, channel.getCoordinatorId(), minVersion, 0);
        sendRequest(nowMillis);
    }

    /** Returns the catalog if {@code reply} completes it. */
    @Nullable
    Catalog receiveChunk(CoordinatorMessage.CatalogReply reply, long nowMillis) {
        boolean isExpected = reply.bootId() == request.bootId()
                && reply.coordinatorId() == request.coordinatorId()
                && reply.version() >= request.version()
                && reply.chunkIndex() == (reply.version() == request.version() ? request.chunkIndex() : 0);
        if (!isExpected) {
            return null;
        }
        partialCatalog = reply.chunk().extendCatalog(partialCatalog);
        if (reply.isLast()) {
            return partialCatalog;
        }
        request = new ManagerMessage.CatalogRequest(
                reply.bootId(), reply.coordinatorId(), reply.version(), reply.chunkIndex() + 1);
        sendRequest(nowMillis);
        return null;
    }

    void onTick(long nowMillis) {
        if (nowMillis >= resendAtMillis) {
            sendRequest(nowMillis);
        }
    }

    private void sendRequest(long nowMillis) {
        resendAtMillis = nowMillis + Timeouts.RESEND_TIMEOUT_MILLIS;
        channel.sendToLeader(request);
    }
}
