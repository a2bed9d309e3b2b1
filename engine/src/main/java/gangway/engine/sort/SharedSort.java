package gangway.engine.sort;

import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.SortBound;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Collects and sorts rows with all drivers, and emits them in order from one. Thread-safe.
 *
 * <p>With a row limit, each driver repeatedly cuts its rows down to the limit, and from then on drops the input that
 * sorts after the last row that it kept. If the first key is an integer, that alone decides for all rows but ties, so the
 * cut needs no sort of the rows. The drivers and the scan share the resulting {@link SortBound}.
 */
public final class SharedSort {
    public static final long NO_LIMIT = Long.MAX_VALUE;

    private static final int MIN_TRUNCATED_ROW_COUNT = 1024;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final long offset;
    private final long rowLimit;
    private final @Nullable SortBound bound;
    private final Queue<ExternalSorter> finishedSorters = new ConcurrentLinkedQueue<>();

    private @Nullable ParallelSort parallelSort;

    /** Creates a sort that emits the rows at the positions from {@code offset} up to {@code rowLimit}. */
    public SharedSort(List<DataType> types, List<SortKey> keys, long offset, long rowLimit) {
        this.offset = offset;
        this.types = types;
        this.keys = keys;
        this.rowLimit = rowLimit;
        bound = rowLimit != NO_LIMIT
                        && !keys.isEmpty()
                        && SortBound.isSuitable(types.get(keys.getFirst().column()))
                ? new SortBound(keys.getFirst().isDescending(), keys.getFirst().isNullsFirst())
                : null;
    }

    /** Returns the bound that the collectors maintain on the first key, if there is one. */
    public @Nullable SortBound getBound() {
        return bound;
    }

    public Operator createCollector(Driver driver) {
        return new Collector(driver);
    }

    /** Starts the {@link Step} that sorts the rows in memory, after every collector has finished. */
    public Step.@Nullable SharedWork startSorting(Driver driver) {
        ExternalSorter sorter = finishedSorters.poll();
        if (sorter == null) {
            return null;
        }
        boolean isShared = !finishedSorters.isEmpty();
        while (!finishedSorters.isEmpty()) {
            sorter.absorbRows(finishedSorters.remove(), driver);
        }
        finishedSorters.add(sorter);
        Batch rows = sorter.removeUnsortedRows();
        parallelSort = rows == null ? null : new ParallelSort(types, keys, rows, offset, rowLimit, isShared, driver);
        return parallelSort == null || parallelSort.isSorted() ? null : parallelSort::sortRanges;
    }

    /** Pushes the rows to {@code consumer}, after the step of {@link #startSorting}. */
    public void emitRows(OperatorFactory consumer, Driver driver) {
        ExternalSorter sorter = finishedSorters.poll();
        if (sorter != null) {
            Pipeline.runPipeline(
                    parallelSort == null ? readPositions(sorter, offset, driver) : parallelSort.readRows(),
                    consumer,
                    driver);
            parallelSort = null;
            sorter.release();
        }
    }

    /** Returns the sorted rows from {@code startPosition} up to the row limit. */
    private BatchReader readPositions(ExternalSorter sorter, long startPosition, Driver driver) {
        BatchReader sorted = sorter.readSorted(driver);
        BatchGatherer gatherer = new BatchGatherer(types);
        return new BatchReader() {
            private long position;

            @Override
            public @Nullable Batch readBatch() {
                Batch batch = position >= rowLimit ? null : sorted.readBatch();
                if (batch == null) {
                    return null;
                }
                int startRow = Math.clamp(startPosition - position, 0, batch.rowCount());
                int endRow = Math.clamp(rowLimit - position, 0, batch.rowCount());
                position += batch.rowCount();
                return gatherer.gatherRange(batch.columns(), startRow, endRow - startRow);
            }
        };
    }

    private void tightenBound(Vector firstKey, int rowIndex) {
        if (bound != null && firstKey instanceof LongVector integers && !firstKey.isNull(rowIndex)) {
            bound.tightenTo(integers.values()[rowIndex]);
        }
    }

    /** Tightens {@code firstKeyBound} to the first key of the row at the limit among {@code batches}, unless that is NULL or no long. */
    private boolean tryTightenBound(SortBound firstKeyBound, List<Batch> batches) {
        long[] values = new long[Columns.countRows(batches)];
        int valueCount = 0;
        for (Batch batch : batches) {
            if (!(batch.getColumn(keys.getFirst().column()) instanceof LongVector firstKey)) {
                return false;
            }
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                values[valueCount] = firstKey.values()[rowIndex];
                valueCount += firstKey.isNull(rowIndex) ? 0 : 1;
            }
        }
        long rank = rowLimit - 1 - (firstKeyBound.isNullsFirst() ? values.length - valueCount : 0);
        if (rank < 0 || rank >= valueCount) {
            return false;
        }
        Arrays.sort(values, 0, valueCount);
        firstKeyBound.tightenTo(values[(int) (firstKeyBound.isDescending() ? valueCount - 1 - rank : rank)]);
        return true;
    }

    private final class Collector implements Operator {
        private final Driver driver;
        private ExternalSorter sorter;

        /** The rows that the last truncation kept, and those that have passed the filter since. */
        private long rowCount;

        private @Nullable ThresholdFilter filter;
        private final RowSelection boundedRows = new RowSelection();
        private int[] selection = {};

        Collector(Driver driver) {
            this.driver = driver;
            sorter = new ExternalSorter(types, keys, driver.resources());
        }

        @Override
        public void processBatch(Batch batch) {
            if (selectBoundedRows(batch).getCount() == 0) {
                return;
            }
            if (filter == null && boundedRows.getCount() / 2 <= rowLimit) {
                addRows(batch, boundedRows.isWholeBatch() ? null : boundedRows.getRows(), boundedRows.getCount());
            } else {
                selection = Buffers.ensureCapacity(selection, batch.rowCount());
                addRows(batch, selection, selectCandidates(batch));
            }
            if (rowCount >= MIN_TRUNCATED_ROW_COUNT && rowCount / 2 > rowLimit && !tryTruncateByBound()) {
                truncateRows();
            }
        }

        @Override
        public boolean needsInput() {
            return rowLimit > 0;
        }

        @Override
        public void finish() {
            finishedSorters.add(sorter);
        }

        /** Writes the rows that may be among the first to {@link #selection}, and returns their count. */
        private int selectCandidates(Batch batch) {
            int count = boundedRows.getCount();
            if (filter == null) {
                System.arraycopy(boundedRows.getRows(), 0, selection, 0, count);
            } else {
                count = filter.selectRows(batch, selection);
            }
            if (count / 2 <= rowLimit) {
                return count;
            }
            // Input in the opposite order, such as a log that is asked for its latest rows, passes every threshold.
            BatchSorter.sortRows(types, keys, batch, selection, count, driver::checkpoint);
            rowCount += count - rowLimit;
            return (int) rowLimit;
        }

        private void addRows(Batch batch, int @Nullable [] rows, int count) {
            sorter.addRows(batch, rows, count, driver);
            rowCount += count;
        }

        private RowSelection selectBoundedRows(Batch batch) {
            boundedRows.selectAll(batch.rowCount());
            if (bound != null && batch.getColumn(keys.getFirst().column()) instanceof LongVector firstKey) {
                bound.retainRows(firstKey, boundedRows);
            }
            return boundedRows;
        }

        /** Drops rows by their first key alone, and returns whether few enough remain. */
        private boolean tryTruncateByBound() {
            List<Batch> batches = rowLimit < MIN_TRUNCATED_ROW_COUNT ? null : sorter.listUnsortedRows();
            if (bound == null || batches == null || !tryTightenBound(bound, batches)) {
                return false;
            }
            filter = null; // Its threshold may now be beyond the bound.
            rowCount = sorter.retainRows(this::selectBoundedRows, driver);
            return rowCount - rowLimit <= rowLimit / 2;
        }

        private void truncateRows() {
            ExternalSorter previous = sorter;
            sorter = new ExternalSorter(types, keys, driver.resources());
            rowCount = 0;
            BatchReader keptRows = readPositions(previous, 0, driver);
            for (Batch batch = keptRows.readBatch(); batch != null; batch = keptRows.readBatch()) {
                addRows(batch, null, batch.rowCount());
                if (rowCount == rowLimit && !keys.isEmpty()) {
                    filter = new ThresholdFilter(types, keys, batch, batch.rowCount() - 1);
                    tightenBound(batch.getColumn(keys.getFirst().column()), batch.rowCount() - 1);
                }
            }
            previous.release();
        }
    }
}
