package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.RowBuffer;
import gangway.plan.node.SortKey;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A stable sort of any number of rows. It sorts its buffer into runs when that is very large or memory is
 * refused, and merges the runs at the end. Not thread-safe.
 */
public final class ExternalSorter {
    private static final long MAX_BUFFER_BYTES = 256 << 20;
    /** Rows that must be merged anyway are sorted in parts that fit in the CPU cache. */
    private static final long RUN_BYTES = 16 << 20;

    private final List<DataType> types;
    private final List<SortKey> keys;

    private final MemoryReservation memory;
    private final RowBuffer rows;
    private final SortedRuns runs;

    public ExternalSorter(List<DataType> types, List<SortKey> keys, TaskResources resources) {
        this.types = types;
        this.keys = keys;

        memory = resources.createReservation();
        rows = new RowBuffer(types);
        runs = new SortedRuns(types, keys, resources);
    }

    /** Copies the rows at the first {@code count} elements of {@code selection}, or the first rows if it is null. */
    public void addRows(Batch batch, int @Nullable [] selection, int count, Driver driver) {
        rows.appendRows(batch, selection, 0, count);
        reserveBuffer(driver);
    }

    private void reserveBuffer(Driver driver) {
        // Sorting concatenates the buffered batches, so two copies exist for a moment.
        if (!memory.tryResize(2 * rows.getRetainedBytes() + BatchSorter.BYTES_PER_ROW * rows.getRowCount())) {
            if (rows.getRetainedBytes() <= RUN_BYTES) {
                runs.moveToDisk(driver);
            }
            finishRuns(driver);
        } else if (rows.getRetainedBytes() > MAX_BUFFER_BYTES) {
            finishRuns(driver);
        }
    }

    /** Takes over the rows of {@code other}, which must not be used again. */
    void absorbRows(ExternalSorter other, Driver driver) {
        runs.absorbRuns(other.runs);
        memory.absorbReservation(other.memory);
        rows.absorbRows(other.rows);
        reserveBuffer(driver);
    }

    /** Returns all rows, unsorted, or null if some are in runs. */
    @Nullable
    List<Batch> listUnsortedRows() {
        return runs.isEmpty() ? rows.listBatches() : null;
    }

    /** Keeps the rows that {@code selector} chooses from each batch, and returns their count. Requires that none is in a run. */
    long retainRows(Function<Batch, RowSelection> selector, Driver driver) {
        Queue<Batch> batches = new ArrayDeque<>(rows.removeBatches());
        for (Batch batch = batches.poll(); batch != null; batch = batches.poll()) {
            RowSelection selection = selector.apply(batch);
            rows.appendRows(batch, selection.isWholeBatch() ? null : selection.getRows(), 0, selection.getCount());
            driver.checkpoint();
        }
        long rowCount = rows.getRowCount();
        reserveBuffer(driver);
        return rowCount;
    }

    /** Removes and returns all rows, unsorted, or returns null if some are in runs. The memory to sort them stays reserved. */
    @Nullable
    Batch removeUnsortedRows() {
        return runs.isEmpty() ? BatchBuffer.concatenateBatches(types, rows.removeBatches()) : null;
    }

    /** Returns all rows in order. No rows may be added afterwards. */
    public BatchReader readSorted(Driver driver) {
        if (runs.isEmpty()) {
            long sortedBytes = rows.getRetainedBytes() + Integer.BYTES * rows.getRowCount();
            BatchReader sorted = sortBatches(rows.removeBatches(), driver);
            memory.resize(sortedBytes);
            return sorted;
        }
        finishRuns(driver);
        return runs.readMerged(driver);
    }

    /** Frees the memory and files, after the last read. */
    public void release() {
        memory.release();
        runs.release();
    }

    private BatchReader sortBatches(List<Batch> batches, Driver driver) {
        Batch batch = BatchBuffer.concatenateBatches(types, batches);
        return BatchSorter.readSorted(types, keys, batch, driver::checkpoint);
    }

    private void finishRuns(Driver driver) {
        long remainingBytes = rows.getRetainedBytes();
        Queue<Batch> batches = new ArrayDeque<>(rows.removeBatches());
        while (!batches.isEmpty()) {
            memory.shrink(remainingBytes + 4 * RUN_BYTES);
            List<Batch> part = new ArrayList<>();
            long partBytes = 0;
            while (partBytes < RUN_BYTES && !batches.isEmpty()) {
                part.add(batches.remove());
                partBytes += BatchSizes.estimateBytes(part.getLast());
            }
            runs.addRun(sortBatches(part, driver), driver);
            remainingBytes -= remainingBytes * part.size() / (part.size() + batches.size());
        }
        memory.release();
    }
}
