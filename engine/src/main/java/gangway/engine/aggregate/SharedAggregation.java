package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.key.KeyFinder;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.KeyQuotient;
import gangway.engine.partition.Partition;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Selections;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A single or final aggregation step over the rows of all drivers. Thread-safe.
 *
 * <p>Each driver groups its own rows. One driver merges small tables. Large or spilled tables are divided by key into
 * partitions of state rows, which the drivers merge in parallel. If a call has no mergeable state, the input rows
 * themselves are partitioned.
 */
public final class SharedAggregation {
    private static final int MAX_SERIAL_MERGE_GROUP_COUNT = 1 << 15;

    private final AggregationLayout layout;
    private final TaskResources resources;
    private final List<DataType> partitionedTypes;
    private final int[] partitionedKeyColumns;
    private final AtomicInteger collectorCount = new AtomicInteger();
    private final Queue<GroupTable> finishedTables = new ConcurrentLinkedQueue<>();
    private volatile @Nullable PartitionedRows partitions;
    /** The group count of the last partition, which predicts that of the next. */
    private volatile int partitionGroupCount;

    public SharedAggregation(AggregationLayout layout, TaskResources resources) {
        this.layout = layout;
        this.resources = resources;
        partitionedTypes = layout.isMergeable ? layout.stateRowTypes : layout.inputTypes;
        partitionedKeyColumns = layout.isMergeable ? layout.stateKeyColumns : layout.inputKeyColumns;
    }

    public Operator createCollector(Driver driver) {
        collectorCount.incrementAndGet();
        return layout.isMergeable ? new Collector(driver) : getPartitions().createWriter();
    }

    /** Starts the {@link Step} that pushes the results to {@code consumer}, after every collector has finished. */
    public Step.@Nullable SharedWork startOutput(OperatorFactory consumer, Driver driver) {
        GroupTable merged = partitions == null ? mergeTables(driver) : null;
        if (merged != null) {
            Pipeline.runPipeline(merged.readResults(), consumer, driver);
            merged.release();
            return null;
        }
        PartitionedRows rows = getPartitions();
        Pipeline writer = new Pipeline(_ -> rows.createWriter(), driver);
        while (!finishedTables.isEmpty()) {
            finishedTables.remove().moveGroups(writer);
        }
        writer.finish();
        rows.finishWriting();
        return participant -> {
            Pipeline output = new Pipeline(consumer, participant);
            aggregatePartitions(rows, output, participant);
            output.finish();
        };
    }

    /** Merges the finished tables into the largest. Returns null, and leaves the rest queued, if memory is refused. */
    private @Nullable GroupTable mergeTables(Driver driver) {
        if (finishedTables.isEmpty()) {
            return new GroupTable(layout, driver);
        }
        GroupTable merged = Collections.max(finishedTables, Comparator.comparingInt(GroupTable::getGroupCount));
        finishedTables.remove(merged);
        while (!finishedTables.isEmpty()) {
            GroupTable table = finishedTables.remove();
            BatchReader stateRows = table.readStateRows();
            for (Batch batch = stateRows.readBatch(); batch != null; batch = stateRows.readBatch()) {
                merged.addStateRows(batch);
                driver.checkpoint();
            }
            table.release();
            if (!merged.tryReserveMemory()) {
                finishedTables.add(merged);
                return null;
            }
        }
        return merged;
    }

    private void aggregatePartitions(PartitionedRows rows, Operator output, Driver driver) {
        // Holds the previous partition's table, whose arrays have the right size and are still in the CPU cache.
        Queue<GroupTable> emptyTables = new ArrayDeque<>(1);
        rows.consumePartitions(partitionIndex -> {
            Partition partition = rows.getPartition(partitionIndex);
            if ((partition.getRowCount() > 0 || partitionedKeyColumns.length == 0) && output.needsInput()) {
                BatchReader reader = partition.openReader(driver);
                Operator results = output;
                if (layout.isMergeable && rows.hasKeyQuotients()) {
                    reader = KeyQuotient.divideKeys(reader);
                    results = KeyQuotient.restoreKeys(partitionIndex, output);
                }
                PartitionedRows overflow = aggregatePartition(reader, rows.getLevel(), emptyTables, results, driver);
                if (overflow != null) {
                    aggregatePartitions(overflow, results, driver);
                }
            }
        });
        emptyTables.forEach(GroupTable::release);
    }

    /** Emits the groups that fit in memory, which is at least one batch, and returns the rows of the others. */
    private @Nullable PartitionedRows aggregatePartition(
            BatchReader reader, int level, Queue<GroupTable> emptyTables, Operator output, Driver driver) {
        GroupTable table = emptyTables.isEmpty() ? new GroupTable(layout, driver) : emptyTables.remove();
        table.expectGroups(partitionGroupCount);
        PartitionedRows overflow = null;
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            addPartitionedRows(table, batch);
            if (!table.tryReserveMemory() && partitionedKeyColumns.length > 0) {
                overflow = PartitionedRows.createOnDisk(partitionedTypes, partitionedKeyColumns, level + 1, resources);
                divertNewGroups(reader, table, overflow, driver);
            }
        }
        partitionGroupCount = overflow == null ? table.getGroupCount() : 0;
        Pipeline.transferBatches(table.readResults(), output);
        if (overflow == null && layout.isMergeable) {
            table.clear();
            emptyTables.add(table);
        } else {
            table.release();
        }
        return overflow;
    }

    /** Adds the remaining rows of existing groups to {@code table}, and writes all others to {@code overflow}. */
    private void divertNewGroups(BatchReader reader, GroupTable table, PartitionedRows overflow, Driver driver) {
        KeyFinder finder = table.createFinder();
        Pipeline writer = new Pipeline(_ -> overflow.createWriter(), driver);
        BatchGatherer gatherer = new BatchGatherer(partitionedTypes);
        int[] groups = new int[Batch.MAX_ROW_COUNT];
        int[] selection = new int[Batch.MAX_ROW_COUNT];
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            finder.findKeys(Columns.selectColumns(batch, partitionedKeyColumns), batch.rowCount(), groups);
            int existingCount = Selections.selectNonNegative(groups, batch.rowCount(), selection);
            addPartitionedRows(table, gatherer.gatherRows(batch.columns(), selection, existingCount));
            int newCount = Selections.selectNegative(groups, batch.rowCount(), selection);
            writer.processBatch(gatherer.gatherRows(batch.columns(), selection, newCount));
        }
        writer.finish();
        overflow.finishWriting();
    }

    private void addPartitionedRows(GroupTable table, Batch batch) {
        if (layout.isMergeable) {
            table.addStateRows(batch);
        } else {
            table.addInput(batch);
        }
    }

    private synchronized PartitionedRows getPartitions() {
        if (partitions == null) {
            partitions = new PartitionedRows(partitionedTypes, partitionedKeyColumns, 0, resources);
        }
        return partitions;
    }

    private final class Collector extends LocalAggregation {
        Collector(Driver driver) {
            super(layout, driver, _ -> getPartitions().createWriter());
        }

        @Override
        boolean isMergeLocal() {
            return true;
        }

        @Override
        boolean isMergeExpected() {
            return collectorCount.get() > 1;
        }

        @Override
        public void finish() {
            GroupTable groups = removeGroups();
            if (groups != null) {
                if (partitions != null
                        || (isMergeExpected() && groups.getGroupCount() > MAX_SERIAL_MERGE_GROUP_COUNT)) {
                    groups.moveGroups(stateConsumer);
                } else {
                    finishedTables.add(groups);
                }
            }
            stateConsumer.finish();
        }
    }
}
