package gangway.engine.join;

import static java.util.Objects.requireNonNull;

import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.columnar.Vector;
import gangway.engine.context.TaskContext;
import gangway.engine.key.BitmapKeyIndex;
import gangway.engine.key.KeyFinder;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.PooledArrays;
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
import gangway.plan.node.JoinType;
import gangway.plan.node.PlanNode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The state of one join that all drivers share. Its steps are: collect the build rows, {@link #startBuild},
 * {@link #finishBuild}, probe, and {@link #startRemainingOutput}. Thread-safe.
 *
 * <p>If the build rows do not fit in memory, both sides are partitioned to disk, and all output comes from the last
 * step.
 */
public final class HashJoin {
    private record SpilledSides(PartitionedRows build, PartitionedRows probe) {}

    private final JoinLayout layout;

    /** The indexes of {@link #getFilteredColumns} by which some scan filters. */
    private final BitSet requestedSummaries = new BitSet();

    private final boolean buildsWholeTable;

    private final IntPredicate acceptsPositions;
    private final TaskResources resources;
    private final MemoryReservation tableMemory;
    private final Queue<BuildBuffer> finishedBuffers = new ConcurrentLinkedQueue<>();
    private volatile @Nullable SpilledSides spilled;

    /** One for each element of {@link #getFilteredColumns}, or none. */
    private final List<@Nullable BuildKeySummary> summaries = new ArrayList<>();

    private PooledArrays tableArrays = new PooledArrays();

    /** The rows of the table, from {@link #startBuild} until {@link #finishBuild}. */
    private @Nullable BuildRows buildRows;

    private boolean emitsPositions;
    private @Nullable CacheSlot cacheSlot;
    private CacheSlot.@Nullable Build cachedBuild;

    /** Null if the join has spilled. */
    private @Nullable JoinTable table;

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

        this.resources = resources;
        tableMemory = resources.createReservation();
    }

    /** Returns whether the host can cache the table of {@code build}, which must then get no runtime filter. */
    public boolean attachCache(PlanNode build, TaskContext context) {
        cacheSlot = CacheSlot.findSlot(build, layout.table, requestedSummaries, context);
        return cacheSlot != null;
    }

    /** Takes the table from the cache if it is there, and otherwise offers it later. */
    public void loadCachedTable() {
        CacheSlot.Build found = cacheSlot == null ? null : cacheSlot.findBuild();
        // The task counts the table too, because it keeps it after an eviction.
        cachedBuild = found != null && tableMemory.tryResize(found.getRetainedBytes()) ? found : null;
    }

    /** Returns whether {@link #loadCachedTable} has found the table, so that no build row is needed. */
    public boolean isCached() {
        return cachedBuild != null;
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
        buildRows = rows;
        tableMemory.absorbReservation(buffer.memory);
        KeyIndex index = KeyIndex.indexKeys(layout.table, layout.keys, rows, tableArrays, driver::checkpoint);
        JoinTable newTable = new JoinTable(layout.table, layout.keys, rows, index, tableArrays, driver::checkpoint);
        adoptTable(newTable);
        summarizeKeys(rows, index, driver);
        return participant -> newTable.storeRows(participant::checkpoint);
    }

    /** Frees the collected rows. */
    public void finishBuild(Driver driver) {
        if (cachedBuild == null && table != null) {
            table.finishTable(driver::checkpoint);
            if (cacheSlot != null) {
                cacheSlot.storeBuild(new CacheSlot.Build(table, new ArrayList<>(summaries)));
            }
        }
        // A null-aware table reads its rows again.
        if (buildRows != null && layout.type != JoinType.NULL_AWARE_MARK) {
            buildRows.recycleBlocks();
        }
        buildRows = null;
        tableMemory.shrink(table == null ? 0 : table.getRetainedBytes());
    }

    /** Makes {@link #findSummary} available for {@code index}. Called before the first step. */
    public void requestSummary(int index) {
        requestedSummaries.set(index);
    }

    /** Returns the probe column of each key, followed by that of each inequality; none if the join needs every probe row. */
    public int[] getFilteredColumns() {
        if (layout.type.emitsUnmatchedProbeRows()) {
            return new int[0];
        }
        int[] columns = Arrays.copyOf(
                JoinLayout.getColumns(layout.keys, JoinKey::probeColumn),
                layout.keys.size() + layout.table.inequalities().size());
        for (int index = 0; index < layout.table.inequalities().size(); index++) {
            columns[layout.keys.size() + index] =
                    JoinLayout.getProbeColumn(layout.table.inequalities().get(index));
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
        return table == null
                ? getSpilledSides().probe().createWriter()
                : new ProbeOperator(
                        layout,
                        table,
                        emitsPositions ? JoinProjection.replaceByPosition(layout) : layout.outputColumns,
                        driver,
                        consumer.createOperator(driver));
    }

    /** Starts the {@link Step} that emits the output that depends on all probe rows. */
    public Step.@Nullable SharedWork startRemainingOutput(OperatorFactory consumer) {
        JoinTable builtTable = table;
        if (builtTable == null) {
            SpilledSides sides = getSpilledSides();
            sides.probe().finishWriting();
            return driver -> {
                Pipeline output = new Pipeline(consumer, driver);
                new SpilledJoin(layout, driver, output).joinPartitions(sides.build(), sides.probe());
                output.finish();
            };
        }
        if (!layout.table.tracksBuildRows()) {
            return null;
        }
        return driver -> {
            Pipeline output = new Pipeline(consumer, driver);
            ProbeOperator operator = new ProbeOperator(layout, builtTable, driver, output);
            operator.emitBuildRows();
            operator.releaseMemory();
            output.finish();
        };
    }

    /** Returns whether the probe steps may run again, with other rows. Valid after {@link #finishBuild}. */
    public boolean isReusable() {
        return table != null && !layout.table.tracksBuildRows();
    }

    /** Returns whether positions replace output columns, which needs one table with unique keys. Valid after {@link #finishBuild}. */
    public boolean emitsPositions() {
        return emitsPositions;
    }

    /** Returns the number of build rows if they are in memory and have unique keys, otherwise 0. Valid after {@link #finishBuild}. */
    public int countUniqueRows() {
        return table == null || table.keyOffsets != null ? 0 : table.rowCount;
    }

    /** Returns a finder of the position of each key, if the keys are unique. It ignores the NULL flags. */
    public KeyFinder createPositionFinder() {
        return RowMatcher.createFinder(layout, requireNonNull(table));
    }

    /** Reads some build columns. Confined to one driver. */
    @FunctionalInterface
    public interface PositionReader {
        Vector[] readRows(int[] positions, int count);
    }

    public PositionReader createPositionReader(int[] buildColumns) {
        BuildPayload.Reader reader = requireNonNull(table).payload.createReader();
        return (positions, count) -> {
            reader.loadRows(positions, count);
            return Arrays.stream(buildColumns).mapToObj(reader::getColumn).toArray(Vector[]::new);
        };
    }

    public void releaseTable() {
        table = null;
        // Other queries may be using a table that was offered to the cache.
        if (cacheSlot == null) {
            tableArrays.recycleArrays();
        } else {
            tableArrays = new PooledArrays();
        }
        summaries.clear();
        tableMemory.release();
    }

    private void adoptTable(JoinTable newTable) {
        table = newTable;
        emitsPositions = newTable.keyOffsets == null && acceptsPositions.test(newTable.rowCount);
    }

    private void summarizeKeys(BuildRows rows, KeyIndex index, Driver driver) {
        if (requestedSummaries.isEmpty()) {
            return;
        }
        // A column that determines the others makes their filters redundant.
        boolean filtersByBitmap = index.bitmap() != null && requestedSummaries.get(index.bitmapKey());
        for (int keyIndex = 0; keyIndex < layout.keys.size(); keyIndex++) {
            JoinKey key = layout.keys.get(keyIndex);
            DataType type = layout.buildTypes.get(key.buildColumn());
            BitmapKeyIndex bitmap = keyIndex == index.bitmapKey() ? index.bitmap() : null;
            if (key.nullsEqual() || !requestedSummaries.get(keyIndex)) {
                summaries.add(null);
            } else if (filtersByBitmap && bitmap == null) {
                summaries.add(BuildKeySummary.summarizeRange(type, rows, key.buildColumn()));
            } else {
                summaries.add(BuildKeySummary.summarizeColumn(
                        type, rows, key.buildColumn(), bitmap, buildsWholeTable, driver::checkpoint));
            }
        }
        for (JoinInequality inequality : layout.table.inequalities()) {
            summaries.add(BuildKeySummary.summarizeBound(inequality, rows, layout.table.getBuildColumn(inequality)));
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

        /** Drops the rows that a NULL key makes irrelevant, so that an index can ignore the NULL flags. */
        private Batch dropNullKeys(Batch batch) {
            if (layout.type.emitsUnmatchedBuildRows()) {
                return batch;
            }
            Vector[] columns = batch.columns().clone();
            selection.selectAll(batch.rowCount());
            for (JoinKey key : layout.candidateKeys) {
                boolean[] nulls = columns[key.buildColumn()].nulls();
                if (nulls != null && !key.nullsEqual()) {
                    selection.retainFlags(nulls, false);
                    columns[key.buildColumn()] = columns[key.buildColumn()].withNulls(null);
                }
            }
            if (selection.isWholeBatch()) {
                return new Batch(batch.rowCount(), columns);
            }
            if (gatherer == null) {
                gatherer = new BatchGatherer(layout.buildTypes);
            }
            return gatherer.gatherRows(columns, selection);
        }
    }
}
