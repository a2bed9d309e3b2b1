package gangway.engine.vector;

import gangway.columnar.Batch;
import gangway.columnar.DecimalVector;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.IntervalVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;

/** Bounds batches by bytes as well as rows, so that the memory of a pipeline does not grow with the width of its rows. */
public final class BatchSizes {
    /** The size at which a producer ends a batch. A batch of one row may have any size. */
    public static final int TARGET_BYTES = 1 << 20;

    private static final int ESTIMATED_OBJECT_BYTES = 48;

    private BatchSizes() {}

    /** Returns how many of {@code rowCount} rows with {@code byteCount} bytes in total make one batch. */
    public static int computeRowLimit(long byteCount, long rowCount) {
        return Math.clamp(TARGET_BYTES * rowCount / Math.max(1, byteCount), 1, Batch.MAX_ROW_COUNT);
    }

    /** Returns the bytes that a copy of {@code batch} takes if it keeps no dictionary, and each row has an entry of mean length. */
    public static long estimateBytes(Batch batch) {
        long rowCount = batch.rowCount();
        long byteCount = Long.BYTES * rowCount * batch.columns().length;
        for (Vector column : batch.columns()) {
            if (column instanceof TextVector text) {
                byteCount += countTextBytes(text, batch.rowCount());
            } else if (column instanceof DictionaryVector(int[] _, Dictionary dictionary, boolean[] _)) {
                byteCount += estimateEntryBytes(dictionary, rowCount);
            } else if (column instanceof DecimalVector || column instanceof IntervalVector) {
                byteCount += Long.BYTES * rowCount;
            } else if (column instanceof ObjectVector objects) {
                byteCount += ESTIMATED_OBJECT_BYTES * rowCount + objects.estimateVariableBytes(batch.rowCount());
            }
        }
        return byteCount;
    }

    /** Like {@link #estimateBytes}, but reads each row, and counts no more for a dictionary column than its values have. */
    public static long estimateValueBytes(Batch batch) {
        long byteCount = estimateBytes(batch);
        for (Vector column : batch.columns()) {
            if (column instanceof DictionaryVector text) {
                long valueBytes = 0;
                for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                    valueBytes += text.getValueLength(rowIndex);
                }
                byteCount -= Math.max(0, estimateEntryBytes(text.dictionary(), batch.rowCount()) - valueBytes);
            }
        }
        return byteCount;
    }

    private static long estimateEntryBytes(Dictionary dictionary, long rowCount) {
        return rowCount * countTextBytes(dictionary.getEntries(), dictionary.getSize()) / dictionary.getSize();
    }

    private static int countTextBytes(TextVector text, int rowCount) {
        return text.offsets()[rowCount] - text.offsets()[0];
    }
}
