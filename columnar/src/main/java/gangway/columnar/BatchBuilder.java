package gangway.columnar;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates copies of any number of rows. Not thread-safe. */
public final class BatchBuilder {
    private final VectorBuilder[] columns;
    private int rowCount;

    public BatchBuilder(List<DataType> types) {
        columns = types.stream().map(VectorBuilder::new).toArray(VectorBuilder[]::new);
    }

    public void appendBatch(Batch batch) {
        appendRange(batch, 0, batch.rowCount());
    }

    public void appendRange(Batch batch, int startIndex, int count) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendRange(batch.getColumn(columnIndex), startIndex, count);
        }
        rowCount += count;
    }

    /** Appends the rows whose indexes are the {@code count} elements of {@code selection} from {@code offset}. */
    public void appendSelected(Batch batch, int[] selection, int offset, int count) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendSelected(batch.getColumn(columnIndex), selection, offset, count);
        }
        rowCount += count;
    }

    public void appendRow(List<? extends @Nullable Object> row) {
        for (int columnIndex = 0; columnIndex < columns.length; columnIndex++) {
            columns[columnIndex].appendValue(row.get(columnIndex));
        }
        rowCount++;
    }

    public int getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        long retainedBytes = 0;
        for (VectorBuilder column : columns) {
            retainedBytes += column.getRetainedBytes();
        }
        return retainedBytes;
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
        for (VectorBuilder column : columns) {
            column.clear();
        }
        rowCount = 0;
    }
}
