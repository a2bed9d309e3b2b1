package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accumulates copies of any number of rows as a list of full batches. Not thread-safe. */
public final class RowBuffer {
    private final List<DataType> types;
    private List<Batch> fullBatches = new ArrayList<>();
    private @Nullable BatchBuffer openBatch;
    private long fullBatchBytes;
    private long rowCount;
    private int expectedBatchRowCount;

    public RowBuffer(List<DataType> types) {
        this.types = types;
    }

    public void appendBatch(Batch batch) {
        appendRows(batch, null, 0, batch.rowCount());
    }

    /** Appends {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows. */
    public void appendRows(Batch batch, int @Nullable [] selection, int offset, int count) {
        rowCount += count;
        int appendedCount = 0;
        while (appendedCount < count) {
            if (openBatch == null) {
                openBatch = new BatchBuffer(types, expectedBatchRowCount);
            }
            appendedCount += openBatch.appendRows(batch, selection, offset + appendedCount, count - appendedCount);
            if (openBatch.isFull()) {
                expectedBatchRowCount = openBatch.getRowCount();
                closeBatch();
            }
        }
    }

    /** Takes over the rows of {@code other} without copying them. */
    public void absorbRows(RowBuffer other) {
        closeBatch();
        rowCount += other.rowCount;
        fullBatchBytes += other.getRetainedBytes();
        fullBatches.addAll(other.removeBatches());
    }

    /** Returns the rows, which stay in this buffer. */
    public List<Batch> listBatches() {
        closeBatch();
        return fullBatches;
    }

    public long getRowCount() {
        return rowCount;
    }

    public long getRetainedBytes() {
        return fullBatchBytes + (openBatch == null ? 0 : openBatch.getRetainedBytes());
    }

    /** Removes all rows and transfers their ownership to the caller. */
    public List<Batch> removeBatches() {
        closeBatch();
        expectedBatchRowCount = 0;
        List<Batch> batches = fullBatches;
        fullBatches = new ArrayList<>();
        fullBatchBytes = 0;
        rowCount = 0;
        return batches;
    }

    private void closeBatch() {
        if (openBatch != null) {
            Batch batch = openBatch.build();
            fullBatchBytes += openBatch.getRetainedBytes() - countRepeatedDictionaryBytes(batch);
            fullBatches.add(batch);
            openBatch = null;
        }
    }

    /** Returns the size of the dictionaries that {@code batch} shares with the last full batch. */
    private long countRepeatedDictionaryBytes(Batch batch) {
        long byteCount = 0;
        for (int index = 0; index < types.size() && !fullBatches.isEmpty(); index++) {
            if (batch.getColumn(index) instanceof DictionaryVector text
                    && fullBatches.getLast().getColumn(index) instanceof DictionaryVector previous
                    && previous.dictionary().equals(text.dictionary())) {
                byteCount += text.dictionary().getByteCount();
            }
        }
        return byteCount;
    }
}
