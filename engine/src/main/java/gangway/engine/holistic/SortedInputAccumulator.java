package gangway.engine.holistic;

import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.ConstantVectors;
import gangway.columnar.DataType;
import gangway.columnar.Gatherer;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.accumulator.Accumulator;
import gangway.engine.accumulator.Accumulators;
import gangway.engine.accumulator.ArgumentBinding;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.pipeline.Driver;
import gangway.engine.sort.ExternalSorter;
import gangway.engine.sort.RowComparator;
import gangway.engine.vector.BatchBuffer;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.expression.AggregateFunction;
import gangway.plan.node.AggregateCall;
import gangway.plan.node.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a call that needs all rows of a group together: {@code DISTINCT}, {@code ORDER BY}, or a function without
 * a bounded state. It sorts the rows by group, on disk if necessary, and passes them to the function's accumulator one
 * batch of groups at a time. Results must therefore be requested once, in group order.
 */
public final class SortedInputAccumulator implements Accumulator {
    private static final int NO_COLUMN = -1;

    private final AggregateCall call;
    private final Driver driver;
    private final int argumentCount;
    private final int countColumn;
    /** The bound columns, and the group id. */
    private final List<DataType> rowTypes;

    private final ExternalSorter sorter;
    private final RowComparator comparator;
    private final Accumulator function;

    private final MemoryReservation functionMemory;
    private final BatchGatherer argumentGatherer;
    private long[] groupSizes = {};
    private long[] rowValues = {};
    private int[] selection = {};
    private int[] selectedGroups = {};
    private @Nullable BatchReader sortedRows;
    private @Nullable Batch currentBatch;
    private int currentRow;
    private @Nullable Batch lastRowOfPreviousBatch;

    /** {@code boundTypes} are those of {@link ArgumentBinding#listColumns}, optionally followed by that of a row count. */
    public SortedInputAccumulator(AggregateCall call, List<DataType> boundTypes, Driver driver) {
        this.call = call;
        this.driver = driver;
        argumentCount = call.argumentColumns().size();
        rowTypes = Columns.concatenateTypes(boundTypes, List.of(DataType.INTEGER));
        List<SortKey> keys = new ArrayList<>(List.of(new SortKey(boundTypes.size(), false, false)));
        List<Integer> boundColumns = ArgumentBinding.listColumns(call);
        countColumn = boundTypes.size() > boundColumns.size() ? boundColumns.size() : NO_COLUMN;
        for (SortKey key : call.orderBy()) {
            keys.add(new SortKey(boundColumns.indexOf(key.column()), key.isDescending(), key.isNullsFirst()));
        }
        for (int index = 0; call.isDistinct() && index < argumentCount; index++) {
            keys.add(new SortKey(index, false, false));
        }
        sorter = new ExternalSorter(rowTypes, keys, driver.resources());
        comparator = new RowComparator(rowTypes, keys);
        function = Accumulators.create(call);

        functionMemory = driver.resources().createReservation();
        argumentGatherer = new BatchGatherer(boundTypes.subList(0, argumentCount));
    }

    @Override
    public void growGroups(int groupCount) {
        groupSizes = Longs.ensureCapacity(groupSizes, groupCount, groupCount);
    }

    @Override
    public void addValues(int[] groups, Vector[] arguments, int rowCount) {
        long[] counts = countColumn == NO_COLUMN ? null : ((LongVector) arguments[countColumn]).values();
        boolean skipsNulls = argumentCount > 0 && call.function() != AggregateFunction.ARRAY_AGG;
        rowValues = Buffers.ensureCapacity(rowValues, rowCount);
        selection = Buffers.ensureCapacity(selection, rowCount);
        int selectedCount = 0;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            if (!skipsNulls || !arguments[0].isNull(rowIndex)) {
                rowValues[rowIndex] = groups[rowIndex];
                groupSizes[groups[rowIndex]] += counts == null ? 1 : counts[rowIndex];
                selection[selectedCount++] = rowIndex;
            }
        }
        Batch rows = new Batch(rowCount, Columns.concatenateColumns(arguments, new LongVector(rowValues, null)));
        sorter.addRows(rows, selection, selectedCount, driver);
    }

    @Override
    public Vector getResults(int startGroup, int count) {
        return accumulateGroups(startGroup, count, null).getResults(0, count);
    }

    /**
     * Returns the function's accumulator with the next {@code count} groups, numbered from 0.
     *
     * @param fractions a percentile's fraction for each of these groups, unless it is a bound column
     */
    Accumulator accumulateGroups(int startGroup, int count, @Nullable Vector fractions) {
        if (sortedRows == null) {
            sortedRows = sorter.readSorted(driver);
            currentBatch = sortedRows.readBatch();
        }
        function.clear();
        function.growGroups(count);
        while (currentBatch != null && addSortedRows(currentBatch, startGroup, count, fractions)) {
            lastRowOfPreviousBatch = BatchBuffer.copyRow(rowTypes, currentBatch, currentRow - 1);
            currentBatch = sortedRows.readBatch();
            currentRow = 0;
            driver.checkpoint();
        }
        return function;
    }

    @Override
    public void clear() {
        sorter.release();
        functionMemory.release();
    }

    /** Excludes the sorter and the function, which have their own reservations. */
    @Override
    public long getRetainedBytes() {
        return (long) Long.BYTES * groupSizes.length;
    }

    /** Passes on the next rows of the {@code count} groups, and returns whether that exhausted {@code batch}. */
    private boolean addSortedRows(Batch batch, int startGroup, int count, @Nullable Vector fractions) {
        long[] groups = ((LongVector) batch.getColumn(rowTypes.size() - 1)).values();
        selection = Buffers.ensureCapacity(selection, batch.rowCount());
        selectedGroups = Buffers.ensureCapacity(selectedGroups, batch.rowCount());
        rowValues = Buffers.ensureCapacity(rowValues, batch.rowCount());
        int selectedCount = 0;
        for (; currentRow < batch.rowCount() && groups[currentRow] < (long) startGroup + count; currentRow++) {
            if (!call.isDistinct() || !isDuplicate(batch, currentRow)) {
                int group = (int) groups[currentRow];
                selectedGroups[selectedCount] = group - startGroup;
                rowValues[selectedCount] = groupSizes[group];
                selection[selectedCount++] = currentRow;
            }
        }
        Vector[] arguments = argumentGatherer
                .gatherRows(batch.columns(), selection, selectedCount)
                .columns();
        if (fractions != null) {
            arguments = Columns.concatenateColumns(
                    arguments, new Gatherer(DataType.DOUBLE).gather(fractions, selectedGroups, selectedCount));
        }
        if (call.function().isOrderedSet()) {
            Vector counts = countColumn == NO_COLUMN
                    ? ConstantVectors.ONES
                    : new Gatherer(DataType.BIGINT).gather(batch.getColumn(countColumn), selection, selectedCount);
            arguments = Columns.concatenateColumns(arguments, counts, new LongVector(rowValues, null));
        }
        function.addValues(selectedGroups, arguments, selectedCount);
        functionMemory.resize(function.getRetainedBytes());
        return currentRow == batch.rowCount();
    }

    private boolean isDuplicate(Batch batch, int rowIndex) {
        return rowIndex > 0
                ? comparator.compareRows(batch, rowIndex - 1, batch, rowIndex) == 0
                : lastRowOfPreviousBatch != null && comparator.compareRows(lastRowOfPreviousBatch, 0, batch, 0) == 0;
    }
}
