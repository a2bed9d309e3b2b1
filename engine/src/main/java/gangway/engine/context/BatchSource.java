package gangway.engine.context;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.KeyFilter;
import gangway.columnar.SortBound;
import gangway.columnar.ValueDomain;
import gangway.engine.vector.RowBuffer;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** The rows of a plan leaf, which the drivers of a task share. Thread-safe. */
@FunctionalInterface
public interface BatchSource {
    /** Returns a source of {@code batches}, which may have any row count and must not change afterwards. */
    static BatchSource fromBatches(List<DataType> types, List<Batch> batches) {
        Queue<Batch> queue = new ConcurrentLinkedQueue<>();
        for (Batch batch : batches) {
            if (batch.rowCount() <= Batch.MAX_ROW_COUNT) {
                queue.add(batch);
            } else {
                RowBuffer rows = new RowBuffer(types);
                rows.appendBatch(batch);
                queue.addAll(rows.removeBatches());
            }
        }
        return _ -> queue::poll;
    }

    /**
     * Permits the source to drop the rows whose value at {@code columnIndex} is NULL or not among {@code keys}. Called
     * before any reader is opened.
     */
    default void addKeyFilter(int columnIndex, KeyFilter keys) {}

    /** Like {@link #addKeyFilter}, for the values outside {@code domain}. A table scan gets its domains in its node instead. */
    default void addDomain(int columnIndex, ValueDomain domain) {}

    /**
     * Permits the source to drop the rows whose integer at {@code columnIndex} sorts after {@code bound}, and to read in any
     * order. Called at most once, before any reader is opened.
     */
    default void setSortBound(int columnIndex, SortBound bound) {}

    /**
     * Returns a reader for the calling driver. Each row goes to exactly one reader. Any number of drivers may open one,
     * so a reader ends only when every remaining row belongs to another open reader.
     */
    BatchReader openReader(DriverContext driver);

    /**
     * Called once when no reader will be used again, unless the task fails. Rows that are still unread are not needed,
     * because a limit is reached or a join cannot match.
     */
    default void finishReading() {}
}
