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
    /** The rows that all buffers of a writer stage together, few enough to stay in the CPU cache. */
    private static final int STAGED_ROW_COUNT = 1 << 14;

    private static final int MIN_PAGE_ROW_COUNT = 512;

    private final int maxRowCount;
    private final BatchEncoder encoder;
    private final List<EncodedPage> pages = new ArrayList<>();
    private List<DataType> types;
    private @Nullable BatchBuffer stagedRows;
    private long pageBytes;
    private long totalRowCount;
    private long totalDecodedBytes;

    /** Creates one of {@code bufferCount} buffers that are filled together. */
    PageBuffer(List<DataType> types, BatchEncoder encoder, int bufferCount) {
        maxRowCount = Math.clamp(STAGED_ROW_COUNT / bufferCount, MIN_PAGE_ROW_COUNT, Batch.MAX_ROW_COUNT);
        this.types = types;
        this.encoder = encoder;
    }

    /** Appends {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows. */
    void appendRows(Batch batch, int @Nullable [] selection, int offset, int count) {
        totalRowCount += count;
        for (int appendedCount = 0; appendedCount < count; ) {
            if (stagedRows == null) {
                stagedRows = new BatchBuffer(
                        types, maxRowCount < Batch.MAX_ROW_COUNT && count >= maxRowCount / 32 ? maxRowCount : 0);
            }
            appendedCount += stagedRows.appendRows(
                    batch,
                    selection,
                    offset + appendedCount,
                    Math.min(count - appendedCount, maxRowCount - stagedRows.getRowCount()));
            if (stagedRows.getRowCount() == maxRowCount || stagedRows.isFull()) {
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

    /** Sets the column types of the following rows. */
    void setTypes(List<DataType> newTypes) {
        flushRows();
        types = newTypes;
    }

    /** Removes and returns the pages, which exclude the staged rows. */
    List<EncodedPage> removePages() {
        List<EncodedPage> removedPages = List.copyOf(pages);
        pages.clear();
        pageBytes = 0;
        return removedPages;
    }

    long getRetainedBytes() {
        return pageBytes + (stagedRows == null ? 0 : stagedRows.getRetainedBytes() - stagedRows.getSharedBytes());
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
        EncodedPage page = new EncodedPage(rows.build(), encoder);
        pages.add(page);
        pageBytes += page.getRetainedBytes();
        totalDecodedBytes += rows.getRetainedBytes() - Math.max(0, rows.getSharedBytes() - page.getRetainedBytes());
        rows.clear();
    }
}
