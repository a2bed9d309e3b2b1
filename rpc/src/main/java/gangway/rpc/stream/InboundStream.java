package gangway.rpc.stream;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.rpc.stream.StreamMessage.EndMarker;
import gangway.rpc.stream.StreamMessage.StreamClose;
import gangway.rpc.stream.StreamMessage.StreamCredit;
import gangway.rpc.stream.StreamMessage.StreamData;

/** The consumer's end of a stream: it checks completeness and returns credit. Thread-safe. */
public final class InboundStream {
    private final StreamId id;
    private final long windowBytes;
    private final StreamLink link;
    private long pageCount;
    private long rowCount;
    private long unreturnedCreditBytes;
    private volatile boolean isOpen = true;

    public InboundStream(StreamId id, long windowBytes, StreamLink link) {
        this.id = id;
        this.windowBytes = windowBytes;
        this.link = link;
    }

    public StreamId getId() {
        return id;
    }

    /** Returns false once the end marker has arrived or the consumer has closed the stream. */
    public boolean isOpen() {
        return isOpen;
    }

    /**
     * Counts the pages of {@code data}.
     *
     * @throws SqlException with SQLSTATE 40001 if pages were lost or duplicated
     */
    public synchronized void verifyData(StreamData data) {
        if (!isOpen) {
            throw createIncompleteError("data arrived after the end marker");
        }
        if (data.firstPageIndex() != pageCount) {
            throw createIncompleteError("expected page %s, got page %s".formatted(pageCount, data.firstPageIndex()));
        }
        pageCount += data.pages().size();
        rowCount += data.rowCount();
        EndMarker endMarker = data.endMarker();
        if (endMarker != null) {
            if (endMarker.pageCount() != pageCount || endMarker.rowCount() != rowCount) {
                throw createIncompleteError(
                        "received %s pages with %s rows, expected %s".formatted(pageCount, rowCount, endMarker));
            }
            isOpen = false;
        }
    }

    /** Returns whether {@code data} only repeats the end marker that has arrived. */
    public synchronized boolean isRepeatedEnd(StreamData data) {
        return !isOpen && data.pages().isEmpty() && new EndMarker(pageCount, rowCount).equals(data.endMarker());
    }

    /** Returns credit in units of half a window, so that a short stream needs no credit message. */
    public void returnCredit(long byteCount) {
        long creditBytes;
        synchronized (this) {
            unreturnedCreditBytes += byteCount;
            if (!isOpen || unreturnedCreditBytes < windowBytes / 2) {
                return;
            }
            creditBytes = unreturnedCreditBytes;
            unreturnedCreditBytes = 0;
        }
        link.sendMessage(id.producerIndex(), new StreamCredit(id, creditBytes));
    }

    /** Tells the producer to stop, unless it has finished. */
    public void close() {
        if (isOpen) {
            isOpen = false;
            link.sendMessage(id.producerIndex(), new StreamClose(id));
        }
    }

    private SqlException createIncompleteError(String cause) {
        return new SqlException(SqlState.SERIALIZATION_FAILURE, "%s is incomplete: %s".formatted(id, cause));
    }
}
