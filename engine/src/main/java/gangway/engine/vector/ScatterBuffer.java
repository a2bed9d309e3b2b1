package gangway.engine.vector;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import java.util.List;
import java.util.function.ObjIntConsumer;

/**
 * Divides rows among destinations. It stages many batches in their order and divides them together, so the cost of a row does
 * not grow with the number of destinations, as it would with a buffer for each. Not thread-safe.
 */
public final class ScatterBuffer {
    private static final int MAX_DICTIONARY_ENTRY_COUNT = 1 << 14;

    private final BatchBuilder rows;
    private final BatchGatherer gatherer;
    private final RowRouter router;
    private final int destinationCount;
    private final long fixedRowBytes;
    private int[] destinations = {};
    private int[] selection = {};

    public ScatterBuffer(List<DataType> types, int destinationCount) {
        this.destinationCount = destinationCount;
        rows = new BatchBuilder(types, MAX_DICTIONARY_ENTRY_COUNT, 0);
        gatherer = new BatchGatherer(types);
        router = new RowRouter(destinationCount);
        fixedRowBytes = Long.BYTES * (types.size() + 1L);
    }

    public void appendBatch(Batch batch, int[] rowDestinations) {
        destinations = Ints.ensureCapacity(destinations, getRowCount() + batch.rowCount(), getRowCount());
        System.arraycopy(rowDestinations, 0, destinations, getRowCount(), batch.rowCount());
        rows.appendBatch(batch);
    }

    public int getRowCount() {
        return rows.getRowCount();
    }

    /** Returns the size of the staged rows. */
    public long getByteCount() {
        return fixedRowBytes * getRowCount() + rows.getTextBytes();
    }

    public long getRetainedBytes() {
        return rows.getRetainedBytes() - rows.getSharedBytes() + 2L * Integer.BYTES * destinations.length;
    }

    /** Removes all rows, and passes those of each destination to {@code consumer} in their order, as borrowed batches. */
    public void flushRows(ObjIntConsumer<Batch> consumer) {
        Batch staged = rows.build();
        int maxRowCount = BatchSizes.computeRowLimit(getByteCount(), staged.rowCount());
        int[] order = router.groupRows(destinations, staged.rowCount());
        for (int destination = 0; destination < destinationCount; destination++) {
            int start = router.getOffset(destination);
            int end = start + router.getRowCount(destination);
            for (int batchCount = Math.ceilDiv(end - start, maxRowCount); batchCount > 0; batchCount--) {
                int count = (end - start) / batchCount;
                selection = Buffers.ensureCapacity(selection, count);
                System.arraycopy(order, start, selection, 0, count);
                consumer.accept(gatherer.gatherRows(staged.columns(), selection, count), destination);
                start += count;
            }
        }
        rows.clear();
    }
}
