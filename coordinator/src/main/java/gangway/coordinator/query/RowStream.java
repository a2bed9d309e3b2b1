package gangway.coordinator.query;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.DataType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The unread rows of a result. An open stream holds no worker threads beyond the query's own run time. */
public interface RowStream extends AutoCloseable {
    long ALL_ROWS = Long.MAX_VALUE;

    /** Receives rows of borrowed batches. */
    @FunctionalInterface
    interface RowConsumer {
        void acceptRow(Batch batch, int rowIndex);
    }

    /** Passes on the next rows and returns their number, which is below {@code maxRowCount} only at the end. Blocks. */
    long readRows(long maxRowCount, RowConsumer consumer);

    /** Returns some of the next rows without consuming them. The preview never waits, and is valid until the next read. */
    default RowStream openPreview() {
        return new BatchRowStream(new Batch(0));
    }

    /** Returns whether reading the rows can neither wait nor fail. */
    default boolean isInMemory() {
        return false;
    }

    /** Waits until the coordinator has stored all unread rows. Throws if the query fails. */
    default void awaitStoredRows() {}

    /** Cancels the query if it is still running, and frees the rows. */
    @Override
    void close();

    /** Returns a view of the next {@code rowCount} rows. Closing it leaves this stream open. */
    default RowStream limitRows(long rowCount) {
        RowStream source = this;
        return new RowStream() {
            private long remainingRowCount = rowCount;

            @Override
            public long readRows(long maxRowCount, RowConsumer consumer) {
                long readCount = source.readRows(Math.min(maxRowCount, remainingRowCount), consumer);
                remainingRowCount -= readCount;
                return readCount;
            }

            @Override
            public void close() {}
        };
    }

    /** Returns the remaining rows, which have {@code types}, as boxed values. */
    default List<List<@Nullable Object>> collectRows(List<DataType> types) {
        BatchBuilder rows = new BatchBuilder(types);
        readRows(ALL_ROWS, (batch, rowIndex) -> rows.appendRange(batch, rowIndex, 1));
        return rows.build().toRows(types);
    }
}
