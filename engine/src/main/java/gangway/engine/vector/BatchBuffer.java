package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates copies of rows into one batch, and keeps small dictionaries. Not thread-safe. */
public final class BatchBuffer {
    private static final int MAX_ENTRY_COUNT = 1024;
    private static final int MAX_TEXT_BYTES = 1 << 20;

    private final ColumnBuffer[] columns;
    private int rowCount;

    public BatchBuffer(List<DataType> types, int expectedRowCount) {
        columns = new ColumnBuffer[types.size()];
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex] = new ColumnBuffer(types.get(columnIndex), MAX_ENTRY_COUNT, expectedRowCount);
        }
    }

    /** Returns a copy of one row. */
    public static Batch copyRow(List<DataType> types, Batch batch, int rowIndex) {
        BatchBuilder builder = new BatchBuilder(types);
        builder.appendRange(batch, rowIndex, 1);
        return builder.build();
    }

    /** Returns the rows of {@code batches} as one batch of any size, which may share their arrays. */
    public static Batch concatenateBatches(List<DataType> types, List<Batch> batches) {
        if (batches.size() == 1) {
            return batches.getFirst();
        }
        int totalRowCount = Columns.countRows(batches);
        Vector[] vectors = new Vector[types.size()];
        for (int columnIndex = 0; columnIndex < vectors.length; columnIndex++) {
            vectors[columnIndex] = ColumnBuffer.concatenateColumn(
                            types.get(columnIndex), batches, columnIndex, totalRowCount)
                    .build();
        }
        return new Batch(totalRowCount, vectors);
    }

    /**
     * Appends up to {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows.
     *
     * @return the number of rows that fitted
     */
    public int appendRows(Batch batch, int @Nullable [] selection, int offset, int count) {
        int appendedCount = Math.min(count, Batch.MAX_ROW_COUNT - rowCount);
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendRows(batch.getColumn(columnIndex), selection, offset, appendedCount);
        }
        rowCount += appendedCount;
        return appendedCount;
    }

    public int getRowCount() {
        return rowCount;
    }

    public boolean isFull() {
        long textBytes = 0;
        for (ColumnBuffer column : columns) {
            textBytes += column.getTextBytes();
        }
        return rowCount == Batch.MAX_ROW_COUNT || textBytes >= MAX_TEXT_BYTES;
    }

    public long getRetainedBytes() {
        long retainedBytes = 0;
        for (ColumnBuffer column : columns) {
            retainedBytes += column.getRetainedBytes();
        }
        return retainedBytes;
    }

    /** Returns a view of the rows, which stays valid until {@link #clear}. */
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
