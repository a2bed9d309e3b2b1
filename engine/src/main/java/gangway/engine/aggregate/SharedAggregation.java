package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.partition.UniqueRowFinder;
import gangway.engine.pipeline.BlockingOperation;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.pipeline.StreamingOperator;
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
 * themselves are partitioned. A {@link ClusteredInput} needs neither, and is aggregated slice by slice.
 * Neither do the state rows that a {@link UniqueRowFinder} proves to be whole groups.
 */
public final class SharedAggregation {
    private static final int MAX_SERIAL_MERGE_GROUP_COUNT = 1 << 15;
    /** Collected values cost several times as much to partition as to merge, so more of them are merged by one driver. */
    private static final int MAX_SERIAL_MERGE_ROW_COUNT = 1 << 21;

    private final AggregationLayout layout;
    private final TaskResources resources;
    private final ClusteredInput clusteredInput;
    private final Queue<KeySlice> slices = new ConcurrentLinkedQueue<>();
    private final AtomicInteger collectorCount = new AtomicInteger();
    private final Queue<GroupTable> finishedTables = new ConcurrentLinkedQueue<>();
    private volatile @Nullable PartitionedRows partitions;
    private volatile @Nullable UniqueRowFinder uniqueRows;

    private SharedAggregation(AggregationLayout layout, TaskResources resources) {
        this.layout = layout;
        this.resources = resources;
        clusteredInput = new ClusteredInput(layout, resources);
    }

    /** Returns an aggregation that pushes its results to {@code consumer}. */
    public static BlockingOperation create(
            AggregationLayout layout, TaskResources resources, OperatorFactory consumer) {
        SharedAggregation aggregation = new SharedAggregation(layout, resources);
        return new BlockingOperation(
                aggregation::createCollector,
                List.of(
                        _ -> aggregation.finishInput(),
                        driver -> aggregation.startUniqueOutput(consumer, driver),
                        driver -> aggregation.startOutput(consumer, driver),
                        Step.createSerial(_ -> aggregation.clusteredInput.release())));
    }

    private Operator createCollector(Driver driver) {
        return clusteredInput.createWriter(this::createHashCollector, driver);
    }

    /** Starts the {@link Step} that follows the collectors. It groups the rows that were held back in vain. */
    private Step.@Nullable SharedWork finishInput() {
        slices.addAll(clusteredInput.divideIntoSlices());
        if (!clusteredInput.hasPages()) {
            return null;
        }
        return driver -> {
            Pipeline collector = new Pipeline(this::createHashCollector, driver);
            clusteredInput.movePages(collector);
            collector.finish();
        };
    }

    /** Starts the {@link Step} that pushes the results of unique keys to {@code consumer}, after that of {@link #finishInput}. */
    private Step.@Nullable SharedWork startUniqueOutput(OperatorFactory consumer, Driver driver) {
        UniqueRowFinder finder = uniqueRows;
        if (finder == null) {
            return null;
        }
        moveFinishedTables(this::createStateWriter, driver);
        return finder.startOutput(
                participant -> new StreamingOperator(consumer.createOperator(participant)) {
                    private final GroupTable converter = new GroupTable(layout, participant);

                    @Override
                    public void processBatch(Batch stateRows) {
                        downstream.processBatch(converter.convertToResults(stateRows));
                    }
                },
                _ -> getPartitions().createWriter(),
                driver);
    }

    /** Starts the {@link Step} that pushes the other results to {@code consumer}, after that of {@link #startUniqueOutput}. */
    private Step.@Nullable SharedWork startOutput(OperatorFactory consumer, Driver driver) {
        if (uniqueRows != null) {
            uniqueRows.release();
        }
        if (!slices.isEmpty()) {
            return participant -> {
                Pipeline output = new Pipeline(consumer, participant);
                new PartitionAggregator(layout, false, participant).aggregateSlices(slices, output);
                output.finish();
            };
        }
        GroupTable merged = partitions == null ? mergeTables(driver) : null;
        if (merged != null) {
            Pipeline.runPipeline(merged.readResults(driver), consumer, driver);
            merged.release();
            return null;
        }
        PartitionedRows rows = getPartitions();
        moveFinishedTables(_ -> rows.createWriter(), driver);
        rows.finishWriting();
        return participant -> {
            Pipeline output = new Pipeline(consumer, participant);
            new PartitionAggregator(layout, layout.isMergeable, participant).aggregatePartitions(rows, output);
            output.finish();
        };
    }

    private void moveFinishedTables(OperatorFactory consumer, Driver driver) {
        Pipeline writer = new Pipeline(consumer, driver);
        while (!finishedTables.isEmpty()) {
            finishedTables.remove().moveGroups(driver, writer::processBatch);
        }
        writer.finish();
    }

    private Operator createStateWriter(Driver driver) {
        PartitionedRows rows = getPartitions();
        return layout.canConvertStates()
                ? getUniqueRows().createWriter(_ -> rows.createWriter(), driver)
                : rows.createWriter();
    }

    private synchronized UniqueRowFinder getUniqueRows() {
        if (uniqueRows == null) {
            uniqueRows = new UniqueRowFinder(layout.stateRowTypes, layout.stateKeyColumns, resources);
        }
        return uniqueRows;
    }

    private Operator createHashCollector(Driver driver) {
        collectorCount.incrementAndGet();
        return layout.isMergeable ? new Collector(driver) : getPartitions().createWriter();
    }

    /** Merges the finished tables into the largest. Returns null, and leaves the rest queued, if memory is refused. */
    private @Nullable GroupTable mergeTables(Driver driver) {
        if (finishedTables.isEmpty()) {
            return new GroupTable(layout, driver);
        }
        GroupTable merged = Collections.max(finishedTables, Comparator.comparingLong(GroupTable::getStateRowCount));
        finishedTables.remove(merged);
        while (!finishedTables.isEmpty()) {
            merged.absorbGroups(finishedTables.remove(), driver);
            if (!merged.tryReserveMemory()) {
                finishedTables.add(merged);
                return null;
            }
        }
        return merged;
    }

    private synchronized PartitionedRows getPartitions() {
        if (partitions == null) {
            partitions = new PartitionedRows(
                    layout.getRowTypes(layout.isMergeable), layout.getPartitionColumns(), 0, resources);
        }
        return partitions;
    }

    private final class Collector extends LocalAggregation {
        Collector(Driver driver) {
            super(layout, driver, SharedAggregation.this::createStateWriter);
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
        boolean hasFewRepeatedKeys(long keyCount) {
            UniqueRowFinder finder = uniqueRows;
            return finder != null && finder.hasEndedWithFewKeys(keyCount);
        }

        @Override
        public void finish() {
            GroupTable groups = removeGroups();
            if (groups != null) {
                if (partitions != null
                        || (isMergeExpected()
                                && layout.getPartitionColumns().length > 0
                                && (groups.getGroupCount() > MAX_SERIAL_MERGE_GROUP_COUNT
                                        || groups.estimateMergeRowCount() * collectorCount.get()
                                                > MAX_SERIAL_MERGE_ROW_COUNT))) {
                    groups.moveGroups(driver, stateConsumer::processBatch);
                } else {
                    finishedTables.add(groups);
                }
            }
            stateConsumer.finish();
        }
    }
}
