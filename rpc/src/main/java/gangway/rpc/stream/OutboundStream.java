package gangway.rpc.stream;

import gangway.node.quota.SharedResource;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The producer's end of a stream, shared by the drivers of a task. Thread-safe.
 *
 * <p>Pages are collected into messages, so a short stream is a single message that includes its end marker. They
 * count against a memory quota meanwhile, and while they wait behind a backlog of the link. If the quota is exhausted,
 * they are sent as soon as the link has no backlog.
 */
public final class OutboundStream {
    private final StreamId id;
    private final SharedResource.Account memory;
    private final StreamLink link;
    private final long messageBytes;
    private final List<Waiter> waiters = new ArrayList<>();
    private List<byte[]> pendingPages = new ArrayList<>();
    private long pendingBytes;
    private long reservedBytes;
    private long pendingRowCount;
    private long sentPageCount;
    private long sentRowCount;
    private long sentBytes;
    private long creditBytes;
    private volatile boolean isOpen = true;

    public OutboundStream(StreamId id, long windowBytes, SharedResource.Account memory, StreamLink link) {
        this.id = id;
        this.memory = memory;
        this.link = link;
        creditBytes = windowBytes;
        messageBytes = windowBytes / 4;
    }

    public StreamId getId() {
        return id;
    }

    /** Returns false once the producer has finished the stream or the consumer has closed it. */
    public boolean isOpen() {
        return isOpen;
    }

    /** Adds a page, after waiting for credit and for the link. Discards the page if the stream is closed. */
    public void addPage(byte[] page, int rowCount, Waiter waiter) {
        while (!tryAddPage(page, rowCount, waiter)) {
            waiter.suspend();
        }
    }

    /** Sends the remaining pages and the end marker. They need no credit, being less than one message. */
    public synchronized void finish() {
        if (isOpen) {
            isOpen = false;
            sendPendingPages(new EndMarker(sentPageCount + pendingPages.size(), sentRowCount + pendingRowCount));
        }
    }

    public synchronized void addCredit(long byteCount) {
        creditBytes += byteCount;
        resumeWaiters();
    }

    /** Discards all unsent and future pages. */
    public synchronized void close() {
        isOpen = false;
        clearPendingPages();
        resumeWaiters();
    }

    public synchronized long getSentBytes() {
        return sentBytes;
    }

    private synchronized boolean tryAddPage(byte[] page, int rowCount, Waiter waiter) {
        if (!isOpen) {
            return true;
        }
        if (creditBytes <= 0) {
            waiters.add(waiter);
            return false;
        }
        // The first message does not wait, so that short queries do not queue behind all waiting shuffles.
        if (sentPageCount > 0 && link.watchBacklog(id.consumerIndex(), waiter::resume)) {
            return false;
        }
        boolean isReserved = memory.tryReserve(page.length);
        if (!isReserved && link.watchBacklog(id.consumerIndex(), waiter::resume)) {
            return false;
        }
        reservedBytes += isReserved ? page.length : 0;
        pendingPages.add(page);
        pendingBytes += page.length;
        pendingRowCount += rowCount;
        if (pendingBytes >= messageBytes || !isReserved) {
            sendPendingPages(null);
        }
        return true;
    }

    private void sendPendingPages(@Nullable EndMarker endMarker) {
        StreamData data = new StreamData(id, sentPageCount, pendingPages, pendingRowCount, endMarker);
        sentPageCount += pendingPages.size();
        sentRowCount += pendingRowCount;
        sentBytes += pendingBytes;
        creditBytes -= pendingBytes;
        long queuedBytes = reservedBytes;
        if (queuedBytes > 0 && link.watchBacklog(id.consumerIndex(), () -> memory.release(queuedBytes))) {
            reservedBytes = 0;
        }
        clearPendingPages();
        link.sendMessage(id.consumerIndex(), data);
    }

    private void resumeWaiters() {
        waiters.forEach(Waiter::resume);
        waiters.clear();
    }

    private void clearPendingPages() {
        memory.release(reservedBytes);
        reservedBytes = 0;
        pendingPages = new ArrayList<>();
        pendingRowCount = 0;
        pendingBytes = 0;
    }
}
