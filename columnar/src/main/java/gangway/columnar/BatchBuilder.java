package gangway.columnar;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates copies of any number of rows. Not thread-safe. */
public class BatchBuilder {
    private final ColumnBuffer[] columns;
    private int rowCount;

    public BatchBuilder(List<DataType> types) {
        this(types, 0, 0);
    }

    /** Creates a builder whose text columns keep source dictionaries of up to {@code maxEntryCount} entries in total. */
    public BatchBuilder(List<DataType> types, int maxEntryCount, int expectedRowCount) {
        columns = new ColumnBuffer[types.size()];
        Arrays.setAll(
                columns, columnIndex -> new ColumnBuffer(types.get(columnIndex), maxEntryCount, expectedRowCount));
    }

    public void appendBatch(Batch batch) {
        appendRange(batch, 0, batch.rowCount());
    }

    public void appendRange(Batch batch, int startIndex, int count) {
        appendSelected(batch, null, startIndex, count);
    }

    /** Appends {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows. */
    public void appendSelected(Batch batch, int @Nullable [] selection, int offset, int count) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendRows(batch.getColumn(columnIndex), selection, offset, count);
        }
        rowCount += count;
    }

    public void appendRow(List<? extends @Nullable Object> row) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendValue(row.get(columnIndex));
        }
        rowCount++;
    }

    /** Grows the buffers in one step to {@code capacity} rows like the present ones, of which there must be some, with at most {@code maxTextBytes} for each column. */
    public void reserveCapacity(int capacity, int maxTextBytes) {
        for (ColumnBuffer column : columns) {
            column.reserveCapacity(capacity, maxTextBytes);
        }
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        long retainedBytes = 0;
        for (ColumnBuffer column : columns) {
            retainedBytes += column.getRetainedBytes();
        }
        return retainedBytes;
    }

    /** Returns the part of {@link #getRetainedBytes} that belongs to dictionaries of the sources. */
    public long getSharedBytes() {
        long sharedBytes = 0;
        for (ColumnBuffer column : columns) {
            sharedBytes += column.getSharedBytes();
        }
        return sharedBytes;
    }

    public long getTextBytes() {
        long textBytes = 0;
        for (ColumnBuffer column : columns) {
            textBytes += column.getTextBytes();
        }
        return textBytes;
    }

    /** Returns a view of the rows so far, which stays valid until {@link #clear}. */
    public Batch build() {
        Vector[] vectors = new Vector[columns.length];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            vectors[columnIndex] = columns[columnIndex].build();
        }
        return new Batch(rowCount, vectors);
    }

    /** Removes all rows and keeps the buffers. */
    public void clear() {
        for (ColumnBuffer column : columns) {
            column.clear();
        }
        rowCount = 0;
    }
}
