package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.RowSelection;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.vector.BatchGatherer;
import gangway.plan.node.JoinKey;
import gangway.plan.node.PlanNode;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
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
    private final TaskResources resources;
    private final MemoryReservation tableMemory;
    private final Queue<BuildBuffer> finishedBuffers = new ConcurrentLinkedQueue<>();
    private volatile @Nullable SpilledSides spilled;
    private final Map<JoinKey, @Nullable KeySummary> keySummaries = new HashMap<>();
    private @Nullable JoinTable table;

    public HashJoin(PlanNode.Join node, TaskResources resources) {
        layout = new JoinLayout(node);
        this.resources = resources;
        tableMemory = resources.createReservation();
    }

    public Operator createBuildCollector(Driver driver) {
        return new BuildCollector(driver);
    }

    /** Starts the {@link Step} that turns the collected rows into a table. */
    public Step.@Nullable SharedWork startBuild(Driver driver) {
        SpilledSides sides = spilled;
        if (sides != null) {
            Pipeline writer = createSpillWriter(driver);
            finishedBuffers.forEach(buffer -> buffer.moveRows(writer));
            writer.finish();
            sides.build().finishWriting();
            return null;
        }
        BuildRows rows = new BuildRows(layout.buildTypes);
        finishedBuffers.forEach(buffer -> rows.absorbRows(buffer.removeRows()));
        JoinTable newTable = new JoinTable(layout, layout.keys, rows, driver::checkpoint);
        table = newTable;
        for (JoinKey key : layout.keys) {
            if (!key.nullsEqual() && !layout.type.emitsUnmatchedProbeRows()) {
                keySummaries.put(
                        key,
                        KeySummary.summarizeColumn(
                                layout.buildTypes.get(key.buildColumn()), rows, key.buildColumn(), newTable.bitmap));
            }
        }
        finishedBuffers.forEach(buffer -> tableMemory.absorbReservation(buffer.memory));
        return participant -> newTable.storeRows(participant::checkpoint);
    }

    /** Frees the collected rows. */
    public void finishBuild(Driver driver) {
        if (table != null) {
            table.finishTable(driver::checkpoint);
            // The buffers reserved more than the table needs, so only rounding can make this an increase.
            var _ = tableMemory.tryResize(table.getRetainedBytes());
        }
    }

    /**
     * Returns the values outside which the probe column of {@code key} cannot affect the output, or null if unknown.
     * Valid after {@link #finishBuild}.
     */
    public @Nullable KeySummary getKeySummary(JoinKey key) {
        return keySummaries.get(key);
    }

    public Operator createProbe(OperatorFactory consumer, Driver driver) {
        return table == null
                ? getSpilledSides().probe().createWriter()
                : new ProbeOperator(layout, table, driver, consumer.createOperator(driver));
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
        if (!layout.tracksBuildRows()) {
            return null;
        }
        AtomicInteger nextBuildRow = new AtomicInteger();
        return driver -> {
            ProbeOperator operator = new ProbeOperator(layout, builtTable, driver, new Pipeline(consumer, driver));
            operator.emitBuildRows(nextBuildRow);
            operator.finish();
        };
    }

    /** Returns whether the probe steps may run again, with other rows. Valid after {@link #finishBuild}. */
    public boolean isReusable() {
        return table != null && !layout.tracksBuildRows();
    }

    public void releaseTable() {
        table = null;
        keySummaries.clear();
        tableMemory.release();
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
