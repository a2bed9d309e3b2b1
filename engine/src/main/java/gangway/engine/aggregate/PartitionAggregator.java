package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.KeyFinder;
import gangway.engine.partition.KeyQuotient;
import gangway.engine.partition.Partition;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Computes the results of hash partitions or key slices, which share no group, one at a time. Confined to one driver. */
final class PartitionAggregator {

    /** Limits the bitmap of a slice, whose memory is not reserved, to 4 MiB. */
    private static final int MAX_RANKED_ROW_COUNT = 1 << 16;

    private final AggregationLayout layout;
    private final boolean hasStateRows;
    private final List<DataType> types;
    private final int[] keyColumns;
    private final Driver driver;

    /** The previous partition's table, whose arrays have the right size and are still in the CPU cache. */
    private @Nullable GroupTable emptyTable;

    /** The group count of the previous partition, which predicts that of the next. */
    private int expectedGroupCount;

    /** The partitions hold state rows if {@code hasStateRows}, and otherwise rows of the plan node's input. */
    PartitionAggregator(AggregationLayout layout, boolean hasStateRows, Driver driver) {
        this.layout = layout;
        this.hasStateRows = hasStateRows;
        this.driver = driver;
        types = layout.getRowTypes(hasStateRows);
        keyColumns = layout.getKeyColumns(hasStateRows);
    }

    /** Aggregates the slices that no other driver has taken. */
    void aggregateSlices(Queue<KeySlice> slices, Operator output) {
        for (KeySlice slice = slices.poll(); slice != null && output.needsInput(); slice = slices.poll()) {
            GroupTable table = takeTable();
            table.expectGroups(expectedGroupCount);
            if (keyColumns.length == 1
                    && layout.hasFixedSizeStates()
                    && BitmapKeyIndex.isSuitable(
                            slice.maximum() - slice.minimum(), Math.min(slice.countRows(), MAX_RANKED_ROW_COUNT))) {
                // A second pass costs less than the cache misses of an index with four bytes for each value of the
                // range.
                BatchReader keys = slice.openReader(types.subList(0, slice.keyColumn() + 1), driver);
                table.presetGroups(new BitmapKeyIndex(keys, slice.keyColumn(), slice.minimum(), slice.maximum()));
            }
            aggregateRows(slice.openReader(types, driver), table, 0, output);
        }
        releaseEmptyTable();
    }

    /** Aggregates the partitions that no other driver has claimed. */
    void aggregatePartitions(PartitionedRows rows, Operator output) {
        rows.consumePartitions(partitionIndex -> {
            Partition partition = rows.getPartition(partitionIndex);
            if ((partition.getRowCount() > 0 || keyColumns.length == 0) && output.needsInput()) {
                BatchReader reader = partition.openReader(driver);
                Operator results = output;
                KeyQuotient quotient = rows.getKeyQuotient();
                if (hasStateRows && !layout.isDisjoint && quotient != null) {
                    reader = quotient.divideKeys(reader);
                    results = quotient.restoreKeys(partitionIndex, output);
                }
                GroupTable table = takeTable();
                table.expectGroups(expectedGroupCount);
                aggregateRows(reader, table, rows.getLevel(), results);
            }
        });
        releaseEmptyTable();
    }

    /** Emits the groups that fit in memory, which is at least one batch, and partitions the rows of the others again. */
    private void aggregateRows(BatchReader reader, GroupTable table, int level, Operator output) {
        PartitionedRows overflow = null;
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            addRows(table, batch);
            if (!table.tryReserveMemory() && !table.trySortValues(driver) && keyColumns.length > 0) {
                overflow = PartitionedRows.createOnDisk(types, keyColumns, level + 1, driver.resources());
                divertNewGroups(reader, table, overflow);
            }
        }
        expectedGroupCount = overflow == null ? table.getGroupCount() : 0;
        Pipeline.transferBatches(table.readResults(driver), output);
        if (overflow == null && layout.isMergeable) {
            table.clear();
            emptyTable = table;
        } else {
            table.release();
        }
        if (overflow != null) {
            aggregatePartitions(overflow, output);
        }
    }

    /** Adds the remaining rows of existing groups to {@code table}, and writes all others to {@code overflow}. */
    private void divertNewGroups(BatchReader reader, GroupTable table, PartitionedRows overflow) {
        KeyFinder finder = table.createFinder();
        Pipeline writer = new Pipeline(_ -> overflow.createWriter(), driver);
        BatchGatherer gatherer = new BatchGatherer(types);
        int[] groups = new int[Batch.MAX_ROW_COUNT];
        int[] selection = new int[Batch.MAX_ROW_COUNT];
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            finder.findKeys(Columns.selectColumns(batch, keyColumns), batch.rowCount(), groups);
            int existingCount = Selections.selectNonNegative(groups, batch.rowCount(), selection);
            addRows(table, gatherer.gatherRows(batch.columns(), selection, existingCount));
            var _ = table.trySortValues(driver);
            int newCount = Selections.selectNegative(groups, batch.rowCount(), selection);
            writer.processBatch(gatherer.gatherRows(batch.columns(), selection, newCount));
        }
        writer.finish();
        overflow.finishWriting();
    }

    private void addRows(GroupTable table, Batch batch) {
        if (hasStateRows) {
            table.addStateRows(batch);
        } else {
            table.addInput(batch);
        }
    }

    private GroupTable takeTable() {
        GroupTable table = emptyTable == null ? new GroupTable(layout, driver) : emptyTable;
        emptyTable = null;
        return table;
    }

    private void releaseEmptyTable() {
        if (emptyTable != null) {
            takeTable().release();
        }
    }
}
