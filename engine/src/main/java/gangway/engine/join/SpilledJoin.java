package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.TaskResources;
import gangway.engine.partition.Partition;
import gangway.engine.partition.PartitionedRows;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.Pipeline;
import gangway.plan.node.JoinKey;
import org.jspecify.annotations.Nullable;

/**
 * Joins partitions that are on disk, one at a time. Confined to one driver.
 *
 * <p>A build partition that is far too large for memory is partitioned again. If it is only a few times too large, or if
 * partitioning does not shrink it because one key dominates, it is loaded in chunks, and the probe partition is read
 * once for each chunk.
 */
final class SpilledJoin {
    private static final int MAX_PREFERRED_CHUNK_COUNT = 3;

    private final JoinLayout layout;
    private final Driver driver;
    private final Operator output;

    SpilledJoin(JoinLayout layout, Driver driver, Operator output) {
        this.layout = layout;
        this.driver = driver;
        this.output = output;
    }

    static PartitionedRows createBuildPartitions(JoinLayout layout, int level, TaskResources resources) {
        return PartitionedRows.createOnDisk(
                layout.buildTypes, JoinLayout.getColumns(layout.candidateKeys, JoinKey::buildColumn), level, resources);
    }

    static PartitionedRows createProbePartitions(JoinLayout layout, int level, TaskResources resources) {
        return PartitionedRows.createOnDisk(
                layout.probeTypes, JoinLayout.getColumns(layout.candidateKeys, JoinKey::probeColumn), level, resources);
    }

    /** Joins the pairs of partitions that no other driver has claimed. */
    void joinPartitions(PartitionedRows build, PartitionedRows probe) {
        build.consumePartitions(partitionIndex -> {
            Partition buildPartition = build.getPartition(partitionIndex);
            Partition probePartition = probe.getPartition(partitionIndex);
            boolean isDivisible = buildPartition.getRowCount() < build.getRowCount() / 2;
            if (output.needsInput() && !tryJoinInChunks(buildPartition, probePartition, isDivisible)) {
                int level = build.getLevel() + 1;
                joinPartitions(
                        copyRows(buildPartition, createBuildPartitions(layout, level, driver.resources())),
                        copyRows(probePartition, createProbePartitions(layout, level, driver.resources())));
            }
            probe.releasePartition(partitionIndex);
        });
    }

    private PartitionedRows copyRows(Partition source, PartitionedRows target) {
        Pipeline.runPipeline(source.openReader(driver), _ -> target.createWriter(), driver);
        target.finishWriting();
        return target;
    }

    /** Returns false, having emitted nothing, if {@code build} is divisible and needs too many chunks. */
    private boolean tryJoinInChunks(Partition build, Partition probe, boolean isDivisible) {
        BatchReader buildReader = build.openReader(driver);
        BuildBuffer chunk = new BuildBuffer(layout, driver.resources());
        loadChunk(buildReader, chunk);
        if (isDivisible && chunk.getRowCount() * MAX_PREFERRED_CHUNK_COUNT < build.getRowCount()) {
            chunk.memory.release();
            return false;
        }
        long remainingCount = build.getRowCount() - chunk.getRowCount();
        try (ProbeFlagQueue flags = new ProbeFlagQueue(layout, driver.resources())) {
            joinChunk(chunk, probe, null, remainingCount == 0 ? null : flags);
            while (remainingCount > 0 && output.needsInput()) {
                loadChunk(buildReader, chunk);
                remainingCount -= chunk.getRowCount();
                joinChunk(chunk, probe, flags, remainingCount == 0 ? null : flags);
            }
        }
        return true;
    }

    private static void loadChunk(BatchReader buildReader, BuildBuffer chunk) {
        Batch batch = buildReader.readBatch();
        while (batch != null && chunk.appendBatch(batch)) {
            batch = buildReader.readBatch();
        }
    }

    /** Empties {@code chunk}. {@code earlierFlags} is null for the first chunk, and {@code laterFlags} for the last. */
    private void joinChunk(
            BuildBuffer chunk,
            Partition probe,
            @Nullable ProbeFlagQueue earlierFlags,
            @Nullable ProbeFlagQueue laterFlags) {
        ProbeOperator operator = new ProbeOperator(
                layout,
                JoinTable.buildTable(layout.table, layout.keys, chunk.removeRows(), driver::checkpoint),
                driver,
                output);

        BatchReader reader = probe.openReader(driver);
        for (Batch batch = reader.readBatch(); batch != null && operator.needsInput(); batch = reader.readBatch()) {
            ProbeOperator.ProbeFlags flags = earlierFlags == null
                    ? new ProbeOperator.ProbeFlags(layout, batch.rowCount())
                    : earlierFlags.removeFlags();
            operator.matchRows(batch, flags);
            if (laterFlags == null) {
                operator.emitProbeRows(batch, flags);
            } else {
                laterFlags.addFlags(flags, batch.rowCount());
            }
        }
        operator.emitBuildRows();
        operator.releaseMemory();
        chunk.memory.release();
    }
}
