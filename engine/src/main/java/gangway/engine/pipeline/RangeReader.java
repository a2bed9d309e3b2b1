package gangway.engine.pipeline;

import gangway.columnar.Batch;
import gangway.engine.context.BatchReader;
import gangway.engine.vector.BatchSizes;
import org.jspecify.annotations.Nullable;

/** Reads a sequence of rows as consecutive ranges of up to one batch each. */
public final class RangeReader implements BatchReader {
    /** Produces the rows of one range. */
    @FunctionalInterface
    public interface RangeFunction {
        Batch readRange(int startIndex, int count);
    }

    private final int rowCount;
    private final int batchRowCount;
    private final RangeFunction function;
    private int position;

    public RangeReader(int rowCount, RangeFunction function) {
        this(rowCount, 0, function);
    }

    /** Creates a reader of rows that take about {@code byteCount} bytes in total. */
    public RangeReader(int rowCount, long byteCount, RangeFunction function) {
        this.rowCount = rowCount;
        batchRowCount = BatchSizes.computeRowLimit(byteCount, rowCount);
        this.function = function;
    }

    @Override
    public @Nullable Batch readBatch() {
        int count = Math.min(batchRowCount, rowCount - position);
        position += count;
        return count == 0 ? null : function.readRange(position - count, count);
    }
}
