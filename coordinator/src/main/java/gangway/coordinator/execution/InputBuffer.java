package gangway.coordinator.execution;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.DataType;
import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.node.spool.SpoolSpace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The rows that a client sends to a write. Thread-safe, for one appending thread.
 *
 * <p>An input that fits the capacity is kept whole, so that another attempt can read it again. A larger one passes
 * through: pages move to an {@link InputSpool} once they are sent, and the client waits while the buffer is full.
 */
public final class InputBuffer {
    public static final long STREAM_CAPACITY_BYTES = 8 << 20;

    record Page(byte[] bytes, int rowCount) {}

    private final List<DataType> types;
    private final long capacityBytes;
    private final BatchEncoder encoder = new BatchEncoder();
    private final Map<Long, Page> pagesByIndex = new HashMap<>();
    private long appendedPageCount;
    private long readPageCount;
    private long droppedPageCount;
    private long bufferedBytes;
    private boolean isFinished;
    private @Nullable SqlError failure;
    private @Nullable Reader currentReader;
    private volatile @Nullable InputSpool spool;

    /** Creates a buffer for a stream of batches with columns of {@code types}. Submit its query before appending. */
    public InputBuffer(List<DataType> types) {
        this(types, STREAM_CAPACITY_BYTES);
    }

    InputBuffer(List<DataType> types, long capacityBytes) {
        this.types = types;
        this.capacityBytes = capacityBytes;
    }

    /** Returns a finished buffer with the rows of {@code batches}. */
    public static InputBuffer fromBatches(List<DataType> types, List<Batch> batches) {
        InputBuffer buffer = new InputBuffer(types, Long.MAX_VALUE);
        batches.forEach(buffer::appendBatch);
        buffer.finishInput();
        return buffer;
    }

    /** Copies a borrowed batch of any size. Blocks while the buffer is full, and throws if the query has failed. */
    public void appendBatch(Batch batch) {
        if (batch.rowCount() > Batch.MAX_ROW_COUNT) {
            BatchBuilder slice = new BatchBuilder(types);
            for (int startIndex = 0; startIndex < batch.rowCount(); startIndex += Batch.MAX_ROW_COUNT) {
                slice.clear();
                slice.appendRange(batch, startIndex, Math.min(Batch.MAX_ROW_COUNT, batch.rowCount() - startIndex));
                appendBatch(slice.build());
            }
        } else if (batch.rowCount() > 0) {
            Page page = new Page(encoder.encodeBatch(batch), batch.rowCount());
            TeamCarriers.runBlocking(() -> {
                InputSpool currentSpool = spool;
                if (currentSpool != null) {
                    currentSpool.awaitWrites();
                }
                appendPage(page);
            });
        }
    }

    public synchronized void finishInput() {
        isFinished = true;
        notifyAll();
    }

    /** Discards all present and future rows. If {@code error} is not null, appending throws it. */
    synchronized void discardInput(@Nullable SqlError error) {
        failure = error;
        isFinished = true;
        currentReader = null;
        pagesByIndex.clear();
        notifyAll();
    }

    synchronized long getBufferedBytes() {
        return bufferedBytes;
    }

    synchronized boolean isReplayable() {
        return droppedPageCount == 0 || (spool != null && !spool.isClosed());
    }

    /** Keeps the pages beyond the capacity in {@code space}. It must precede the first reader. */
    synchronized void enableSpool(SpoolSpace space, String team) {
        if (spool == null && !isFinished) {
            spool = new InputSpool(space, team);
        }
    }

    synchronized void closeSpool() {
        if (spool != null) {
            spool.close();
        }
    }

    /** Starts reading from the first page. */
    synchronized Reader openReader() {
        checkState(droppedPageCount == 0 || spool != null, "%s input pages were dropped", droppedPageCount);
        currentReader = new Reader();
        return currentReader;
    }

    /** Ends the current reader. No page is dropped until the next one has read it. */
    synchronized void closeReader() {
        currentReader = null;
        readPageCount = 0;
        notifyAll();
    }

    private synchronized void appendPage(Page page) {
        Blocking.waitUntil(this, () -> isFinished || freeSpace());
        if (failure != null) {
            throw new SqlException(failure);
        }
        if (!isFinished) {
            pagesByIndex.put(appendedPageCount++, page);
            bufferedBytes += page.bytes().length;
            notifyAll();
        }
    }

    /** Drops sent pages while the buffer is full, and returns whether it has space. */
    private boolean freeSpace() {
        while (bufferedBytes >= capacityBytes && droppedPageCount < readPageCount) {
            Page page = requireNonNull(pagesByIndex.remove(droppedPageCount++));
            bufferedBytes -= page.bytes().length;
            if (spool != null) {
                spool.addPage(page);
            }
        }
        return bufferedBytes < capacityBytes;
    }

    /** One attempt's pass over the input. */
    final class Reader implements PageReader {
        @Override
        public void close() {
            closeReader();
        }

        @Override
        public boolean isRepeatable() {
            return isReplayable();
        }

        @Override
        public @Nullable Page readPage() {
            long pageIndex;
            synchronized (InputBuffer.this) {
                Blocking.waitUntil(
                        InputBuffer.this,
                        () -> !equals(currentReader) || isFinished || readPageCount < appendedPageCount);
                if (!equals(currentReader)) {
                    throw new SqlException(SqlState.QUERY_CANCELED, "the attempt that read this input has ended");
                }
                InputBuffer.this.notifyAll();
                if (readPageCount == appendedPageCount) {
                    return null;
                }
                pageIndex = readPageCount++;
                if (pageIndex >= droppedPageCount) {
                    return requireNonNull(pagesByIndex.get(pageIndex));
                }
            }
            return requireNonNull(spool).readPage(Math.toIntExact(pageIndex));
        }
    }
}
