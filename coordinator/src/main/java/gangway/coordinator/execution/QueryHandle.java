package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.ticket.Forecast;
import gangway.control.ticket.QueueStatus;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.result.ResultSpool;
import gangway.engine.context.BatchReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's side of a submitted statement. One thread waits, reads and closes; any thread may {@link #cancel}. A
 * method that waits throws {@link SqlException} if the statement fails or the thread is interrupted.
 *
 * <p>The handle of a detached statement only gives the ticket id, and need not be closed.
 */
public final class QueryHandle implements AutoCloseable {
    private static final SqlError ABANDONED =
            new SqlError(SqlState.QUERY_CANCELED, "the client no longer waits for the statement");

    /** The reason for which a ticket has to wait. */
    public record QueueNotice(
            long ticketId, QueueStatus status, @Nullable Forecast forecast) {
        public String formatMessage() {
            StringBuilder message = new StringBuilder("ticket " + ticketId + " is queued at position "
                    + status.position() + ": " + status.blockedReason());
            if (status.blockedByTicketId() != 0) {
                message.append(" (blocked by ticket ")
                        .append(status.blockedByTicketId())
                        .append(')');
            }
            if (forecast != null) {
                message.append("; expected to start in ").append(formatSeconds(forecast.waitMillis()));
                if (forecast.runMillis() != Forecast.UNKNOWN) {
                    message.append(" and to finish in ")
                            .append(formatSeconds(forecast.waitMillis() + forecast.runMillis()));
                }
            }
            return message.toString();
        }

        private static String formatSeconds(long millis) {
            return Math.ceilDiv(Math.max(1, millis), 1000) + " s";
        }
    }

    private final ControlPlane controlPlane;

    /** Replaced at the end, so that an open cursor does not retain its execution, with the plan and the catalog version. */
    private volatile Consumer<SqlError> canceller;

    private final CompletableFuture<Long> ticketId = new CompletableFuture<>();
    /** Wakes the waiting thread directly. {@code notify} would wake a virtual thread through a further JDK thread. */
    private final Semaphore changes = new Semaphore(0);

    private @Nullable QueueNotice notice;
    private @Nullable ResultSpool spool;
    private @Nullable QueryStatistics statistics;
    private @Nullable WriteResult write;
    private @Nullable SqlError failure;
    private boolean keepsStatistics = true;
    private boolean isEnded;
    private boolean isClosed;
    private volatile boolean isJoined;
    private volatile ReadSet readSet = new ReadSet(0, List.of());

    // Confined to the reading thread.
    private final BatchDecoder decoder = new BatchDecoder();
    private final BatchDecoder previewDecoder = new BatchDecoder();
    private int nextPageIndex;

    QueryHandle(ControlPlane controlPlane, boolean isDetached, Consumer<SqlError> canceller) {
        this.controlPlane = controlPlane;
        isClosed = isDetached;
        this.canceller = canceller;
    }

    /** Completes once the ticket is committed, or fails with the {@link SqlException} that refused it. */
    public CompletableFuture<Long> getTicketId() {
        return ticketId;
    }

    /** Waits until rows can be read or the statement has succeeded. Calls {@code onQueued} on this thread. */
    public void awaitResult(Consumer<QueueNotice> onQueued) {
        for (QueueNotice next = awaitNoticeOrResult(); next != null; next = awaitNoticeOrResult()) {
            onQueued.accept(next);
        }
    }

    /** Waits until all rows have arrived, or throws the statement's failure. */
    public void awaitEnd() {
        while (!hasEnded()) {
            Blocking.acquirePermit(changes);
        }
        awaitResult(_ -> {});
    }

    private synchronized boolean hasEnded() {
        return isEnded;
    }

    /** Waits for the next batch, which is valid until the next call. Returns null only after a complete result. */
    public @Nullable Batch readBatch() {
        awaitResult(_ -> {});
        byte[] page = requireNonNull(spool).readPage(nextPageIndex);
        if (page == null) {
            return null;
        }
        nextPageIndex++;
        return decoder.decodeBatch(page);
    }

    /** Returns a reader of the next batches that have arrived, which {@link #readBatch} will still return. */
    public BatchReader openPreview() {
        ResultSpool result = requireNonNull(spool);
        AtomicInteger pageIndex = new AtomicInteger(nextPageIndex);
        return () -> {
            byte[] page = result.peekPage(pageIndex.getAndIncrement());
            return page == null ? null : previewDecoder.decodeBatch(page);
        };
    }

    /** Waits until a write has succeeded, and transfers it to the caller. Calls {@code onQueued} on this thread. */
    public WriteResult awaitWrite(Consumer<QueueNotice> onQueued) {
        awaitResult(onQueued);
        return requireNonNull(takeWrite(), "the statement has no write to transfer");
    }

    /** Returns the measurements after the last batch or the write; null if the statement joined another ticket. */
    public synchronized @Nullable QueryStatistics getStatistics() {
        return statistics;
    }

    /** Frees the measurements, which refer to the catalog version, now or when they arrive. */
    public synchronized void discardStatistics() {
        keepsStatistics = false;
        statistics = null;
    }

    /** Returns the tables of the latest plan. If {@link #isJoined}, the statement read another version. */
    public ReadSet getReadSet() {
        return readSet;
    }

    /** Returns whether the result is that of a ticket that ran elsewhere, or earlier under the same request id. */
    public boolean isJoined() {
        return isJoined;
    }

    void markJoined() {
        isJoined = true;
    }

    void setReadSet(ReadSet reads) {
        readSet = reads;
    }

    /** Ends the statement with {@code error}, unless it has ended. Does not block. */
    public void cancel(SqlError error) {
        canceller.accept(error);
    }

    /** Cancels an unfinished statement, frees the result, and aborts a write that was not transferred. */
    @Override
    public void close() {
        boolean hasEnded;
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
            hasEnded = isEnded;
        }
        if (hasEnded) {
            releaseResources();
        } else {
            cancel(ABANDONED);
        }
    }

    void publishNotice(QueueNotice newNotice) {
        synchronized (this) {
            notice = newNotice;
        }
        changes.release();
    }

    /** Lets the client read from {@code result} before it is complete. */
    synchronized void publishSpool(ResultSpool result) {
        spool = result;
        changes.release();
    }

    void publishSuccess(
            ResultSpool result, @Nullable QueryStatistics measurements, @Nullable WriteResult pendingWrite) {
        synchronized (this) {
            statistics = keepsStatistics ? measurements : null;
            write = pendingWrite;
            canceller = _ -> {};
            isEnded = true;
            result.markComplete();
            spool = result;
        }
        releaseResources();
        changes.release();
    }

    void publishFailure(SqlError error) {
        ticketId.completeExceptionally(new SqlException(error));
        synchronized (this) {
            failure = error;
            canceller = _ -> {};
            isEnded = true;
            if (spool != null) {
                spool.markFailed(error);
                spool.removeListeners();
            }
        }
        releaseResources();
        changes.release();
    }

    private @Nullable QueueNotice awaitNoticeOrResult() {
        while (!hasNoticeOrResult()) {
            Blocking.acquirePermit(changes);
        }
        return takeNotice();
    }

    private synchronized boolean hasNoticeOrResult() {
        return notice != null || spool != null || failure != null;
    }

    /** Throws the statement's failure once no notice is left. */
    private synchronized @Nullable QueueNotice takeNotice() {
        QueueNotice next = notice;
        notice = null;
        if (next == null && failure != null) {
            throw new SqlException(failure);
        }
        return next;
    }

    private synchronized @Nullable WriteResult takeWrite() {
        WriteResult taken = write;
        write = null;
        return taken;
    }

    /** Frees what an ended statement holds, if the handle is closed. */
    private void releaseResources() {
        synchronized (this) {
            if (!isClosed) {
                return;
            }
            if (spool != null) {
                spool.close();
                spool = null;
                failure = ABANDONED;
            }
        }
        WriteResult abandoned = takeWrite();
        if (abandoned != null) {
            controlPlane.abortWrites(abandoned.writeIds(), ABANDONED);
        }
    }
}
