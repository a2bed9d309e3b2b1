package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchEncoder;
import gangway.columnar.DataType;
import gangway.engine.vector.BatchBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Accumulates rows as encoded batches. One reused buffer stages them, so only the narrow encoding is written to new
 * memory. Not thread-safe.
 */
final class PageBuffer {
    private final List<DataType> types;
    private final BatchEncoder encoder;
    private final List<byte[]> pages = new ArrayList<>();
    private @Nullable BatchBuffer stagedRows;
    private long pageBytes;
    private long totalRowCount;
    private long totalDecodedBytes;

    PageBuffer(List<DataType> types, BatchEncoder encoder) {
        this.types = types;
        this.encoder = encoder;
    }

    /** Appends {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows. */
    void appendRows(Batch batch, int @Nullable [] selection, int offset, int count) {
        totalRowCount += count;
        for (int appendedCount = 0; appendedCount < count; ) {
            if (stagedRows == null) {
                stagedRows = new BatchBuffer(types, 0);
            }
            appendedCount += stagedRows.appendRows(batch, selection, offset + appendedCount, count - appendedCount);
            if (stagedRows.isFull()) {
                encodePage(stagedRows);
            }
        }
    }

    /** Encodes the staged rows as a last page, and frees their buffer. */
    void flushRows() {
        if (stagedRows != null && stagedRows.getRowCount() > 0) {
            encodePage(stagedRows);
        }
        stagedRows = null;
    }

    /** Removes and returns the pages, which exclude the staged rows. */
    List<byte[]> removePages() {
        List<byte[]> removedPages = List.copyOf(pages);
        pages.clear();
        pageBytes = 0;
        return removedPages;
    }

    long getRetainedBytes() {
        return pageBytes + (stagedRows == null ? 0 : stagedRows.getRetainedBytes());
    }

    /** Returns the number of appended rows, including those of removed pages. */
    long getTotalRowCount() {
        return totalRowCount;
    }

    /** Returns the size before encoding of all pages, including the removed ones. */
    long getTotalDecodedBytes() {
        return totalDecodedBytes;
    }

    private void encodePage(BatchBuffer rows) {
        byte[] page = encoder.encodeBatch(rows.build());
        pages.add(page);
        pageBytes += page.length;
        totalDecodedBytes += rows.getRetainedBytes();
        rows.clear();
    }
}
