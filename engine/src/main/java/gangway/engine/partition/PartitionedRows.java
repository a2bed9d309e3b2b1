package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchEncoder;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.KeyHash;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Operator;
import gangway.engine.vector.KeyHasher;
import gangway.engine.vector.RowRouter;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Rows divided by the hash of a key. They stay in memory until a reservation is refused, and then all move to disk, so
 * that the memory is free when the partitions are processed.
 *
 * <p>Thread-safe. Every writer finishes before {@link #finishWriting}, which precedes every read.
 */
public final class PartitionedRows {
    private static final int PARTITION_COUNT = 1 << KeyQuotient.PARTITION_BIT_COUNT;
    /** The memory that processing a partition needs, as a multiple of its decoded size. */
    private static final int WORKING_SET_FACTOR = 4;

    private final List<DataType> types;
    private final int[] keyColumns;
    private final int level;
    private final Partition[] partitions;
    private final TaskResources resources;
    /** Covers the rows of the writers that have finished. */
    private final MemoryReservation memory;

    private final Queue<SpillFile> files = new ConcurrentLinkedQueue<>();
    private final AtomicInteger claimedCount = new AtomicInteger();
    private final AtomicLong decodedBytes = new AtomicLong();
    private final AtomicInteger freeConsumerCount = new AtomicInteger(PARTITION_COUNT);
    private volatile boolean isSpilling;
    private long retainedBytes;
    private int releasedCount;

    /**
     * Creates empty partitions.
     *
     * @param level how often these rows were partitioned before; equal keys meet only at the same level
     */
    public PartitionedRows(List<DataType> types, int[] keyColumns, int level, TaskResources resources) {
        this.types = types;
        this.keyColumns = keyColumns;
        this.level = level;
        this.resources = resources;
        memory = resources.createReservation();
        partitions = new Partition[keyColumns.length == 0 ? 1 : PARTITION_COUNT];
        Arrays.setAll(partitions, _ -> new Partition());
    }

    /** Creates partitions that go to disk from the first row, for a caller that has been refused memory. */
    public static PartitionedRows createOnDisk(
            List<DataType> types, int[] keyColumns, int level, TaskResources resources) {
        PartitionedRows rows = new PartitionedRows(types, keyColumns, level, resources);
        rows.isSpilling = true;
        return rows;
    }

    public Operator createWriter() {
        return new Writer();
    }

    public synchronized void finishWriting() {
        if (isSpilling && retainedBytes > 0) {
            SpillFile file = createFile();
            for (Partition partition : partitions) {
                partition.moveToDisk(file);
            }
            retainedBytes = 0;
            memory.release();
        }
        if (isSpilling && level == 0) {
            freeConsumerCount.set(countAffordableConsumers());
        }
    }

    /** Returns whether {@link KeyQuotient} chose the partitions. */
    public boolean hasKeyQuotients() {
        return level == 0
                && keyColumns.length == 1
                && types.get(keyColumns[0]).getRepresentation() == TypeKind.Representation.LONG;
    }

    public int getLevel() {
        return level;
    }

    public long getRowCount() {
        return Arrays.stream(partitions).mapToLong(Partition::getRowCount).sum();
    }

    public Partition getPartition(int partitionIndex) {
        return partitions[partitionIndex];
    }

    /**
     * Passes the index of each partition that no other caller has claimed to {@code action}, and then releases it. Does
     * nothing if there is no memory for this caller beside the earlier ones, which then consume all partitions.
     */
    public void consumePartitions(IntConsumer action) {
        if (freeConsumerCount.decrementAndGet() < 0) {
            return;
        }
        for (int index = claimedCount.getAndIncrement();
                index < partitions.length;
                index = claimedCount.getAndIncrement()) {
            action.accept(index);
            releasePartition(index);
        }
    }

    /** Frees the memory of a partition. The files are deleted with the last partition. */
    public synchronized void releasePartition(int partitionIndex) {
        retainedBytes -= partitions[partitionIndex].removeRows();
        memory.resize(retainedBytes);
        if (++releasedCount == partitions.length) {
            files.forEach(SpillFile::close);
        }
    }

    /** Returns how many partitions fit in memory at once, and at least 1. More consumers would each spill again. */
    private int countAffordableConsumers() {
        long workingSetBytes = WORKING_SET_FACTOR * decodedBytes.get() / partitions.length;
        MemoryReservation trial = resources.createReservation();
        int consumerCount = 0;
        for (; consumerCount < partitions.length && trial.tryResize(workingSetBytes); consumerCount++) {
            memory.absorbReservation(trial);
        }
        memory.release();
        return Math.max(1, consumerCount);
    }

    private SpillFile createFile() {
        SpillFile file = resources.createSpillFile();
        files.add(file);
        return file;
    }

    private synchronized boolean tryRetain(long byteCount) {
        if (isSpilling || !memory.tryResize(retainedBytes + byteCount)) {
            isSpilling = true;
            return false;
        }
        retainedBytes += byteCount;
        return true;
    }

    private final class Writer implements Operator {
        private final KeyHasher hasher = new KeyHasher(types, keyColumns);
        private final RowRouter router = new RowRouter(partitions.length);
        private int[] partitionIndexes = {};
        private final PageBuffer[] buffers = new PageBuffer[partitions.length];
        private final MemoryReservation bufferMemory = resources.createReservation();
        private @Nullable SpillFile file;

        Writer() {
            BatchEncoder encoder = new BatchEncoder();
            Arrays.setAll(buffers, _ -> new PageBuffer(types, encoder));
        }

        @Override
        public void processBatch(Batch batch) {
            if (buffers.length == 1) {
                buffers[0].appendRows(batch, null, 0, batch.rowCount());
            } else {
                int[] selection = groupRows(batch);
                for (int index = 0; index < buffers.length; index++) {
                    buffers[index].appendRows(batch, selection, router.getOffset(index), router.getRowCount(index));
                }
            }
            if (isSpilling) {
                spillPages();
            }
            // The extra quarter is free again when the partitions are processed.
            long bufferedBytes = getBufferedBytes();
            if (!bufferMemory.tryResize(bufferedBytes + bufferedBytes / 4)) {
                isSpilling = true;
                flushBuffers();
                spillPages();
                bufferMemory.release();
            }
        }

        @Override
        public void finish() {
            bufferMemory.release();
            flushBuffers();
            if (!tryRetain(getBufferedBytes())) {
                spillPages();
            }
            for (int index = 0; index < buffers.length; index++) {
                partitions[index].addRows(buffers[index]);
                decodedBytes.addAndGet(buffers[index].getTotalDecodedBytes());
            }
        }

        private int[] groupRows(Batch batch) {
            partitionIndexes = Buffers.ensureCapacity(partitionIndexes, batch.rowCount());
            if (hasKeyQuotients()) {
                KeyQuotient.computePartitions(
                        (LongVector) batch.getColumn(keyColumns[0]), batch.rowCount(), partitionIndexes);
                return router.groupRows(partitionIndexes, batch.rowCount());
            }
            long[] hashes = hasher.hashKeys(batch);
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                // Hashing again makes the result independent of the exchange's partitioning and of other levels.
                partitionIndexes[rowIndex] =
                        KeyHash.getPartition(KeyHash.hashLong(hashes[rowIndex] + level), PARTITION_COUNT);
            }
            return router.groupRows(partitionIndexes, batch.rowCount());
        }

        private long getBufferedBytes() {
            long bufferedBytes = 0;
            for (PageBuffer buffer : buffers) {
                bufferedBytes += buffer.getRetainedBytes();
            }
            return bufferedBytes;
        }

        private void flushBuffers() {
            for (PageBuffer buffer : buffers) {
                buffer.flushRows();
            }
        }

        private void spillPages() {
            if (file == null) {
                file = createFile();
            }
            for (int index = 0; index < buffers.length; index++) {
                partitions[index].spillPages(buffers[index].removePages(), file);
            }
        }
    }
}
