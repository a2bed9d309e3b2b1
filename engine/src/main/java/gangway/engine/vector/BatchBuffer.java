package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.ColumnBuffer;
import gangway.columnar.DataType;
import gangway.columnar.Vector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A builder that is limited to the size of one batch, and keeps small dictionaries. Not thread-safe. */
public final class BatchBuffer extends BatchBuilder {
    private static final int MAX_ENTRY_COUNT = 1024;

    private final long fixedRowBytes;
    private final int maxRowCount;

    public BatchBuffer(List<DataType> types, int expectedRowCount) {
        super(types, MAX_ENTRY_COUNT, expectedRowCount);
        fixedRowBytes = (long) Long.BYTES * types.size();
        maxRowCount = BatchSizes.computeRowLimit(fixedRowBytes, 1);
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
        int appendedCount = Math.min(count, maxRowCount - getRowCount());
        appendSelected(batch, selection, offset, appendedCount);
        return appendedCount;
    }

    public long getByteCount() {
        return fixedRowBytes * getRowCount() + getTextBytes();
    }

    public boolean isFull() {
        return getRowCount() >= maxRowCount || getTextBytes() >= BatchSizes.TARGET_BYTES;
    }
}
