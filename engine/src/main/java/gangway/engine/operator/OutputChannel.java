package gangway.engine.operator;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.BatchSink;
import gangway.engine.vector.BatchBuffer;
import java.util.List;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** Coalesces the rows for one receiver into batches. Confined to one driver. */
final class OutputChannel {
    private final BatchSink sink;
    private final int worker;
    private final IntSupplier flushBytes;
    private final BatchBuffer buffer;

    OutputChannel(List<DataType> types, BatchSink sink, int worker, IntSupplier flushBytes) {
        this.sink = sink;
        this.worker = worker;
        this.flushBytes = flushBytes;
        buffer = new BatchBuffer(types, 0);
    }

    /** Appends {@code count} rows from {@code offset}, which indexes {@code selection} or, if it is null, the rows. */
    void appendRows(Batch batch, int @Nullable [] selection, int offset, int count) {
        if (count == batch.rowCount() && count >= Batch.MAX_ROW_COUNT / 2) {
            flushRows();
            sink.writeBatch(worker, batch);
            return;
        }
        for (int appendedCount = 0; appendedCount < count; ) {
            appendedCount += buffer.appendRows(batch, selection, offset + appendedCount, count - appendedCount);
            if (buffer.isFull() || buffer.getByteCount() >= flushBytes.getAsInt()) {
                flushRows();
            }
        }
    }

    long getRetainedBytes() {
        // All channels refer to the same few dictionaries.
        return buffer.getRetainedBytes() - buffer.getSharedBytes();
    }

    void flushRows() {
        if (buffer.getRowCount() > 0) {
            sink.writeBatch(worker, buffer.build());
            buffer.clear();
        }
    }
}
