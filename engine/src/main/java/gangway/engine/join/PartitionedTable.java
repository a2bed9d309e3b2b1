package gangway.engine.join;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.partition.PartitionBuffer;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.Columns;
import gangway.plan.node.JoinKey;
import gangway.plan.node.JoinType;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * A large build side with hashed keys, as one {@link JoinTable} per hash partition. Drivers build the tables in parallel,
 * and probe one at a time, so that their random accesses stay within the reach of the CPU caches and the TLB.
 *
 * <p>Thread-safe. Its steps are {@link #partitionRows}, {@link #buildTables} and the probes.
 */
final class PartitionedTable {
    /** Partitioning copies each probe column, which pays off from this many build rows for each, except for text. */
    private static final int MIN_ROWS_PER_PROBE_COLUMN = 1 << 17;

    private static final int ROWS_PER_PARTITION = 28_000;
    private static final int MAX_PARTITION_COUNT = 64;
    private static final long MAX_PROBE_BUFFER_BYTES = 64 << 20;

    private final JoinLayout layout;
    private final JoinTable[] tables;
    private final Queue<PartitionBuffer> buildBuffers = new ConcurrentLinkedQueue<>();
    private final AtomicInteger claimedBatchCount = new AtomicInteger();
    private final AtomicInteger claimedTableCount = new AtomicInteger();

    PartitionedTable(JoinLayout layout, int rowCount) {
        this.layout = layout;
        tables = new JoinTable[Math.min(MAX_PARTITION_COUNT, rowCount / ROWS_PER_PARTITION)];
    }

    static boolean isSuitable(JoinLayout layout, BuildRows rows) {
        return !layout.keys.isEmpty()
                && rows.getRowCount() / layout.probeTypes.size() >= MIN_ROWS_PER_PROBE_COLUMN
                && Columns.haveFixedSize(layout.probeTypes)
                && layout.type != JoinType.NULL_AWARE_MARK;
    }

    /** Partitions the batches of {@code rows} that no other driver has claimed. */
    void partitionRows(BuildRows rows, Driver driver) {
        PartitionBuffer buffer = new PartitionBuffer(
                layout.buildTypes, JoinLayout.getColumns(layout.keys, JoinKey::buildColumn), tables.length);
        List<Batch> batches = rows.getBatches();
        for (int index = claimedBatchCount.getAndIncrement();
                index < batches.size();
                index = claimedBatchCount.getAndIncrement()) {
            buffer.appendBatch(batches.get(index));
            driver.checkpoint();
        }
        buffer.flushRows();
        buildBuffers.add(buffer);
    }

    /** Builds the tables that no other driver has claimed. */
    void buildTables(Driver driver) {
        BatchDecoder decoder = new BatchDecoder();
        for (int index = claimedTableCount.getAndIncrement();
                index < tables.length;
                index = claimedTableCount.getAndIncrement()) {
            BuildRows rows = new BuildRows(layout.buildTypes);
            for (PartitionBuffer buffer : buildBuffers) {
                buffer.movePartition(index, decoder, rows::appendBatch);
            }
            tables[index] = JoinTable.buildTable(
                    layout,
                    layout.keys,
                    rows,
                    KeyIndex.indexByHash(layout, layout.keys, rows, driver::checkpoint),
                    driver::checkpoint);
        }
    }

    List<JoinTable> getTables() {
        return List.of(tables);
    }

    Operator createProbe(Driver driver, Operator downstream) {
        return new Probe(driver, downstream);
    }

    private final class Probe extends StreamingOperator {
        private final Driver driver;
        private final PartitionBuffer buffer = new PartitionBuffer(
                layout.probeTypes, JoinLayout.getColumns(layout.keys, JoinKey::probeColumn), tables.length);
        private final BatchDecoder decoder = new BatchDecoder();
        private final MemoryReservation memory;

        Probe(Driver driver, Operator downstream) {
            super(downstream);
            this.driver = driver;
            memory = driver.resources().createReservation();
        }

        @Override
        public void processBatch(Batch batch) {
            buffer.appendBatch(batch);
            long bufferedBytes = buffer.getRetainedBytes();
            if (bufferedBytes > MAX_PROBE_BUFFER_BYTES || !memory.tryResize(bufferedBytes)) {
                joinBufferedRows();
            }
        }

        @Override
        public void finish() {
            joinBufferedRows();
            super.finish();
        }

        private void joinBufferedRows() {
            buffer.flushRows();
            for (int index = 0; index < tables.length && needsInput(); index++) {
                JoinTable table = tables[index];
                Pipeline probe = new Pipeline(_ -> new ProbeOperator(layout, table, driver, downstream), driver);
                buffer.movePartition(index, decoder, batch -> {
                    if (needsInput()) {
                        probe.processBatch(batch);
                    }
                });
            }
            memory.release();
        }
    }
}
