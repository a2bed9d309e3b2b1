package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.columnar.ValueDomain;
import gangway.columnar.Vector;
import gangway.engine.context.TaskContext;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.BatchGatherer;
import gangway.plan.node.JoinInequality;
import gangway.plan.node.JoinKey;
import gangway.plan.node.PlanNode;
import gangway.plan.node.PlanNodes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one join that all drivers share. Its steps are: collect the build rows, {@link #startBuild},
 * {@link #continueBuild}, {@link #finishBuild}, probe, and {@link #startRemainingOutput}. Thread-safe.
 *
 * <p>If the build rows do not fit in memory, both sides are partitioned to disk, and all output comes from the last
 * step.
 */
public final class HashJoin {
    private record SpilledSides(PartitionedRows build, PartitionedRows probe) {}

    private final JoinLayout layout;

    /** Whether a scan on the probe side may drop the rows that have no build key. */
    private final boolean filtersScan;

    private final boolean buildsWholeTable;

    private final IntPredicate acceptsPositions;
    private final TaskResources resources;
    private final MemoryReservation tableMemory;
    private final Queue<BuildBuffer> finishedBuffers = new ConcurrentLinkedQueue<>();
    private volatile @Nullable SpilledSides spilled;

    /** One for each element of {@link #getFilteredColumns}, or none. */
    private final List<@Nullable BuildKeySummary> summaries = new ArrayList<>();

    private @Nullable PartitionedTable partitionedTable;
    private boolean emitsPositions;
    private @Nullable CacheSlot cacheSlot;
    private CacheSlot.@Nullable Build cachedBuild;

    /** One table, those of {@link #partitionedTable}, or none if the join has spilled. */
    private List<JoinTable> tables = List.of();

    public HashJoin(PlanNode.Join node, TaskResources resources) {
        this(node, new int[0], new int[0], _ -> false, resources);
    }

    /**
     * Creates an inner join that may {@linkplain #emitsPositions emit positions}.
     *
     * @param replacedOutputs indexes of output columns; the first then holds the position of the build row, and the others 0
     * @param retainedColumns the build columns that can be read by position
     * @param acceptsPositions decides, from the row count of a table with unique keys, whether to emit its positions
     */
    public HashJoin(
            PlanNode.Join node,
            int[] replacedOutputs,
            int[] retainedColumns,
            IntPredicate acceptsPositions,
            TaskResources resources) {
        this.acceptsPositions = acceptsPositions;
        layout = new JoinLayout(node, replacedOutputs, retainedColumns);
        buildsWholeTable = node.build() instanceof PlanNode.TableScan scan
                && scan.domains().isEmpty();
        filtersScan = !node.type().emitsUnmatchedProbeRows()
                && !PlanNodes.findNodes(node.probe(), PlanNode.TableScan.class).isEmpty();
        this.resources = resources;
        tableMemory = resources.createReservation();
    }

    /** Takes the table from the host's cache if it is there, and otherwise offers it later. The build side must have no runtime filter. */
    public void useCache(PlanNode build, TaskContext context) {
        cacheSlot = CacheSlot.findSlot(build, layout, filtersScan, context);
        CacheSlot.Build found = cacheSlot == null ? null : cacheSlot.findBuild();
        // The task counts the table too, because it keeps it after an eviction.
        cachedBuild = found != null && tableMemory.tryResize(found.getRetainedBytes()) ? found : null;
    }

    /** Returns a filter that drops every build row if the table came from the cache, otherwise null. */
    public @Nullable BuildKeySummary findBuildFilter() {
        return cachedBuild == null ? null : new BuildKeySummary(new ValueDomain.AnyOf(List.of()), null);
    }

    public Operator createBuildCollector(Driver driver) {
        return new BuildCollector(driver);
    }

    /** Starts the {@link Step} that turns the collected rows into a table. */
    public Step.@Nullable SharedWork startBuild(Driver driver) {
        if (cachedBuild != null) {
            adoptTable(cachedBuild.table());
            summaries.addAll(cachedBuild.summaries());
            return null;
        }
        BuildBuffer buffer = new BuildBuffer(layout, resources);
        // Keys that are dense in each driver's rows need not be dense in all of them.
        if (!buffer.absorbBuffers(finishedBuffers) || spilled != null) {
            Pipeline writer = createSpillWriter(driver);
            buffer.moveRows(writer);
            writer.finish();
            getSpilledSides().build().finishWriting();
            return null;
        }
        BuildRows rows = buffer.removeRows();
        tableMemory.absorbReservation(buffer.memory);
        KeyIndex index = null;
        if (!PartitionedTable.isSuitable(layout, rows)) {
            index = KeyIndex.indexKeys(layout, layout.keys, rows, driver::checkpoint);
        } else if (KeyIndex.hasLocality(layout, rows)) {
            index = KeyIndex.tryIndexInOrder(layout, layout.keys, rows, driver::checkpoint);
        }
        if (index == null) {
            PartitionedTable partitions = new PartitionedTable(layout, rows.getRowCount());
            partitionedTable = partitions;
            summarizeKeys(rows, null);
            return participant -> partitions.partitionRows(rows, participant);
        }
        JoinTable table = new JoinTable(layout, layout.keys, rows, index, driver::checkpoint);
        adoptTable(table);
        summarizeKeys(rows, index.bitmap());
        return participant -> table.storeRows(participant::checkpoint);
    }

    /** Starts the second {@link Step} of a partitioned build. */
    public Step.@Nullable SharedWork continueBuild() {
        return partitionedTable == null ? null : partitionedTable::buildTables;
    }

    /** Frees the collected rows. */
    public void finishBuild(Driver driver) {
        if (partitionedTable != null) {
            tables = partitionedTable.getTables();
        } else if (cachedBuild == null && !tables.isEmpty()) {
            tables.getFirst().finishTable(driver::checkpoint);
            if (cacheSlot != null) {
                cacheSlot.storeBuild(new CacheSlot.Build(tables.getFirst(), new ArrayList<>(summaries)));
            }
        }
        long retainedBytes = 0;
        for (JoinTable table : tables) {
            retainedBytes += table.getRetainedBytes();
        }
        tableMemory.shrink(retainedBytes);
    }

    /** Returns the probe column of each key, followed by that of each inequality. */
    public int[] getFilteredColumns() {
        int[] columns = Arrays.copyOf(
                JoinLayout.getColumns(layout.keys, JoinKey::probeColumn),
                layout.keys.size() + layout.inequalities.size());
        for (int index = 0; index < layout.inequalities.size(); index++) {
            columns[layout.keys.size() + index] = JoinLayout.getProbeColumn(layout.inequalities.get(index));
        }
        return columns;
    }

    /**
     * Returns the values outside which the column at {@code index} of {@link #getFilteredColumns} cannot affect the output, or null
     * if unknown. Valid after {@link #finishBuild}.
     */
    public @Nullable BuildKeySummary findSummary(int index) {
        return summaries.isEmpty() ? null : summaries.get(index);
    }

    public Operator createProbe(OperatorFactory consumer, Driver driver) {
        if (partitionedTable != null) {
            return partitionedTable.createProbe(driver, consumer.createOperator(driver));
        }
        return tables.isEmpty()
                ? getSpilledSides().probe().createWriter()
                : new ProbeOperator(
                        layout,
                        tables.getFirst(),
                        emitsPositions ? JoinProjection.replaceByPosition(layout) : layout.outputColumns,
                        driver,
                        consumer.createOperator(driver));
    }

    /** Starts the {@link Step} that emits the output that depends on all probe rows. */
    public Step.@Nullable SharedWork startRemainingOutput(OperatorFactory consumer) {
        if (tables.isEmpty()) {
            SpilledSides sides = getSpilledSides();
            sides.probe().finishWriting();
            return driver -> {
                Pipeline output = new Pipeline(consumer, driver);
                new SpilledJoin(layout, driver, output).joinPartitions(sides.build(), sides.probe());
                output.finish();
            };
        }
        if (!layout.tracksBuildRows()) {
            return null;
        }
        return driver -> {
            Pipeline output = new Pipeline(consumer, driver);
            tables.forEach(table -> new ProbeOperator(layout, table, driver, output).emitBuildRows());
            output.finish();
        };
    }

    /** Returns whether the probe steps may run again, with other rows. Valid after {@link #finishBuild}. */
    public boolean isReusable() {
        return !tables.isEmpty() && !layout.tracksBuildRows();
    }

    /** Returns whether positions replace output columns, which needs one table with unique keys. Valid after {@link #finishBuild}. */
    public boolean emitsPositions() {
        return emitsPositions;
    }

    /** Reads some build columns. Confined to one driver. */
    @FunctionalInterface
    public interface PositionReader {
        Vector[] readRows(int[] positions, int count);
    }

    public PositionReader createPositionReader(int[] buildColumns) {
        BuildPayload.Reader reader = tables.getFirst().payload.createReader();
        return (positions, count) -> {
            reader.loadRows(positions, count);
            return Arrays.stream(buildColumns).mapToObj(reader::getColumn).toArray(Vector[]::new);
        };
    }

    public void releaseTable() {
        tables = List.of();
        partitionedTable = null;
        summaries.clear();
        tableMemory.release();
    }

    private void adoptTable(JoinTable table) {
        tables = List.of(table);
        emitsPositions = table.keyOffsets == null && acceptsPositions.test(table.rowCount);
    }

    private void summarizeKeys(BuildRows rows, @Nullable BitmapKeyIndex bitmap) {
        if (!filtersScan) {
            return;
        }
        for (JoinKey key : layout.keys) {
            DataType type = layout.buildTypes.get(key.buildColumn());
            summaries.add(
                    key.nullsEqual()
                            ? null
                            : BuildKeySummary.summarizeColumn(type, rows, key.buildColumn(), bitmap, buildsWholeTable));
        }
        for (JoinInequality inequality : layout.inequalities) {
            summaries.add(BuildKeySummary.summarizeBound(inequality, rows.getRange(layout.getBuildColumn(inequality))));
        }
    }

    private Pipeline createSpillWriter(Driver driver) {
        return new Pipeline(_ -> getSpilledSides().build().createWriter(), driver);
    }

    private synchronized SpilledSides getSpilledSides() {
        if (spilled == null) {
            spilled = new SpilledSides(
                    SpilledJoin.createBuildPartitions(layout, 0, resources),
                    SpilledJoin.createProbePartitions(layout, 0, resources));
        }
        return spilled;
    }

    private final class BuildCollector implements Operator {
        private final BuildBuffer buffer = new BuildBuffer(layout, resources);
        private final Pipeline spillWriter;
        private @Nullable BatchGatherer gatherer;
        private final RowSelection selection = new RowSelection();

        BuildCollector(Driver driver) {
            spillWriter = createSpillWriter(driver);
        }

        @Override
        public void processBatch(Batch batch) {
            Batch rows = dropNullKeys(batch);
            if (spilled != null) {
                buffer.moveRows(spillWriter);
                spillWriter.processBatch(rows);
            } else if (!buffer.appendBatch(rows)) {
                buffer.moveRows(spillWriter);
            }
        }

        @Override
        public void finish() {
            finishedBuffers.add(buffer);
            spillWriter.finish();
        }

        /** Drops the rows that a NULL in the first key makes irrelevant, which keeps that key fit for a bitmap. */
        private Batch dropNullKeys(Batch batch) {
            if (layout.candidateKeys.isEmpty() || layout.type.emitsUnmatchedBuildRows()) {
                return batch;
            }
            JoinKey key = layout.candidateKeys.getFirst();
            boolean[] nulls = batch.getColumn(key.buildColumn()).nulls();
            if (nulls == null || key.nullsEqual()) {
                return batch;
            }
            if (gatherer == null) {
                gatherer = new BatchGatherer(layout.buildTypes);
            }
            selection.selectAll(batch.rowCount()).retainFlags(nulls, false);
            Batch rows = gatherer.gatherRows(batch.columns(), selection);
            rows.columns()[key.buildColumn()] =
                    rows.getColumn(key.buildColumn()).withNulls(null);
            return rows;
        }
    }
}
