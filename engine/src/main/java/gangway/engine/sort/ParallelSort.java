package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.Columns;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Sorts one batch with any number of drivers, and needs no merge. One driver sorts until no run of ties is long, and all
 * then sort ranges of whole runs. Runs outside the requested positions stay unsorted. Thread-safe.
 */
final class ParallelSort {
    private static final int MIN_RANGE_ROW_COUNT = 1 << 16;
    private static final int RANGE_COUNT = 8;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final Batch batch;
    private final int startPosition;
    private final int endPosition;
    private final int[] order;
    private final BitSet runStarts;
    private int claimedEnd;

    /** Runs the first part of a sort whose caller needs the rows from {@code offset} up to {@code rowLimit}. */
    ParallelSort(
            List<DataType> types,
            List<SortKey> keys,
            Batch batch,
            long offset,
            long rowLimit,
            boolean isShared,
            Driver driver) {
        this.types = types;
        this.keys = keys;
        this.batch = batch;
        int rowCount = batch.rowCount();
        startPosition = (int) Math.min(offset, rowCount);
        endPosition = (int) Math.min(rowLimit, rowCount);
        order = Columns.createRange(0, rowCount);
        int rangeRowCount = isShared && endPosition - startPosition > MIN_RANGE_ROW_COUNT
                ? Math.max(MIN_RANGE_ROW_COUNT, rowCount / RANGE_COUNT)
                : 0;
        BatchSorter sorter = new BatchSorter(
                types,
                batch,
                order,
                rowCount,
                new BatchSorter.Scope(startPosition, endPosition, rangeRowCount),
                new SortBuffers(),
                driver::checkpoint);
        sorter.sortByKeys(keys);
        runStarts = sorter.getRunStarts();
        claimedEnd = rangeRowCount == 0 ? rowCount : 0;
    }

    synchronized boolean isSorted() {
        return claimedEnd == order.length;
    }

    /** Sorts the ranges that no other driver has claimed. */
    void sortRanges(Driver driver) {
        SortBuffers buffers = new SortBuffers();
        while (true) {
            int start;
            int end;
            synchronized (this) {
                if (isSorted()) {
                    return;
                }
                start = claimedEnd;
                end = runStarts.nextSetBit(Math.min(order.length, start + MIN_RANGE_ROW_COUNT / 2));
                claimedEnd = end;
            }
            sortRange(start, end, buffers, driver);
        }
    }

    /** Returns the requested rows, after all drivers have left {@link #sortRanges}. */
    BatchReader readRows() {
        return BatchSorter.readRows(types, batch, order, startPosition, endPosition);
    }

    private void sortRange(int rangeStart, int rangeEnd, SortBuffers buffers, Driver driver) {
        int[] rows = Arrays.copyOfRange(order, rangeStart, rangeEnd);
        BatchSorter sorter = new BatchSorter(
                types,
                batch,
                rows,
                rows.length,
                new BatchSorter.Scope(
                        Math.clamp((long) startPosition - rangeStart, 0, rows.length),
                        Math.clamp((long) endPosition - rangeStart, 0, rows.length),
                        0),
                buffers,
                driver::checkpoint);
        runStarts.get(rangeStart, rangeEnd).stream().forEach(sorter::startRun);
        sorter.sortByKeys(keys);
        System.arraycopy(rows, 0, order, rangeStart, rows.length);
    }
}
