package gangway.rpc.stream;

import gangway.node.quota.SharedResource;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamData;
import java.util.ArrayList;
import java.util.List;

/**
 * The producer's end of a stream, shared by the drivers of a task. Thread-safe.
 *
 * <p>Pages are collected into messages, so a short stream is a single message that includes its end marker. They
 * count against a memory quota meanwhile, and while they wait behind a backlog of the link. If the quota is exhausted,
 * they are sent as soon as the link has no backlog.
 *
 * <p>On a {@linkplain StreamLink#isPaced paced} link, a complete message stays here until its turn, and the stream accepts no
 * page meanwhile. Closing the stream therefore discards all that has not yet reached the connection.
 */
public final class OutboundStream {
    /** What a driver does after it has offered a page. */
    private enum NextStep {
        CONTINUE,
        WAIT_AND_REPEAT,
        SCHEDULE,
        /** The quota does not cover the page, so each driver may leave only one such page behind. */
        SCHEDULE_AND_WAIT
    }

    /** The least size of a message if the window holds two. With its last page, it is about one system call and two of the largest packets. */
    private static final long LARGE_MESSAGE_BYTES = 100 << 10;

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
    private boolean isScheduled;
    private boolean isFinished;
    private boolean hasSentEndMarker;
    private volatile boolean isOpen = true;

    public OutboundStream(StreamId id, long windowBytes, SharedResource.Account memory, StreamLink link) {
        this.id = id;
        this.memory = memory;
        this.link = link;
        creditBytes = windowBytes;
        messageBytes = Math.max(windowBytes / 4, windowBytes < 2 * LARGE_MESSAGE_BYTES ? 0 : LARGE_MESSAGE_BYTES);
    }

    public StreamId getId() {
        return id;
    }

    /** Returns whether the consumer is on another host. */
    public boolean isPaced() {
        return link.isPaced(id.consumerIndex());
    }

    /** Returns false once the end marker is sent or the consumer has closed it. */
    public boolean isOpen() {
        return isOpen;
    }

    /** Adds a page, after waiting for credit and for the link. Discards the page if the stream is closed. */
    public void addPage(byte[] page, int rowCount, Waiter waiter) {
        NextStep step;
        while ((step = tryAddPage(page, rowCount, waiter)) == NextStep.WAIT_AND_REPEAT) {
            waiter.suspend(getWaitReason());
        }
        if (step != NextStep.CONTINUE) {
            scheduleMessage();
        }
        if (step == NextStep.SCHEDULE_AND_WAIT) {
            awaitScheduledMessage(waiter);
        }
    }

    /** Sends or schedules the remaining pages and the end marker. They need no credit, being at most one message. */
    public void finish() {
        synchronized (this) {
            isFinished = true;
            if (!isOpen || isScheduled || !completeMessage()) {
                return;
            }
        }
        scheduleMessage();
    }

    /** Waits until no message waits for its turn. After {@link #finish}, the stream is then closed. */
    public void awaitScheduledMessage(Waiter waiter) {
        while (addWaiterIfScheduled(waiter)) {
            waiter.suspend(Waiter.Reason.LINK);
        }
    }

    /** Sends the end marker again if it has been sent, so that the consumer notices whether a closed connection has lost a message. */
    public synchronized void repeatEndMarker() {
        if (hasSentEndMarker) {
            link.sendMessage(
                    id.consumerIndex(),
                    new StreamData(id, sentPageCount, List.of(), 0, new EndMarker(sentPageCount, sentRowCount)));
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

    private synchronized Waiter.Reason getWaitReason() {
        return creditBytes <= 0 ? Waiter.Reason.CREDIT : Waiter.Reason.LINK;
    }

    private synchronized NextStep tryAddPage(byte[] page, int rowCount, Waiter waiter) {
        if (!isOpen || isFinished) {
            return NextStep.CONTINUE;
        }
        if (creditBytes <= 0 || isScheduled) {
            waiters.add(waiter);
            return NextStep.WAIT_AND_REPEAT;
        }
        // The first message does not wait, so that short queries do not queue behind all waiting shuffles.
        if (sentPageCount > 0 && link.watchBacklog(id.consumerIndex(), waiter::resume)) {
            return NextStep.WAIT_AND_REPEAT;
        }
        boolean isReserved = memory.tryReserve(page.length);
        if (!isReserved && link.watchBacklog(id.consumerIndex(), waiter::resume)) {
            return NextStep.WAIT_AND_REPEAT;
        }
        reservedBytes += isReserved ? page.length : 0;
        pendingPages.add(page);
        pendingBytes += page.length;
        pendingRowCount += rowCount;
        if ((pendingBytes >= messageBytes || !isReserved) && completeMessage()) {
            return isReserved ? NextStep.SCHEDULE : NextStep.SCHEDULE_AND_WAIT;
        }
        return NextStep.CONTINUE;
    }

    /** Sends the pending pages, or returns true if the caller must schedule them after it has released the lock. */
    private boolean completeMessage() {
        // A result's last message, which is often its only one, leaves in the worker's report.
        isScheduled = isPaced() && !(isFinished && id.consumerIndex() == StreamId.COORDINATOR);
        if (!isScheduled) {
            sendPendingPages();
        }
        return isScheduled;
    }

    private void scheduleMessage() {
        link.scheduleSend(id.consumerIndex(), getPendingBytes(), this::sendScheduledMessage);
    }

    private synchronized long getPendingBytes() {
        return pendingBytes;
    }

    private synchronized void sendScheduledMessage() {
        isScheduled = false;
        if (isOpen) {
            sendPendingPages();
        }
        resumeWaiters();
    }

    private synchronized boolean addWaiterIfScheduled(Waiter waiter) {
        return isOpen && isScheduled && waiters.add(waiter);
    }

    private void sendPendingPages() {
        EndMarker endMarker =
                isFinished ? new EndMarker(sentPageCount + pendingPages.size(), sentRowCount + pendingRowCount) : null;
        isOpen = !isFinished;
        hasSentEndMarker = isFinished;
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
