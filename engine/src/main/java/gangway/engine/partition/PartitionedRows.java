package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.SpillFile;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Operator;
import gangway.engine.vector.KeyHasher;
import gangway.engine.vector.RowRouter;
import java.util.ArrayDeque;
import java.util.ArrayList;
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
 * that the memory is free when the partitions are processed. The partition count grows with the input: a few rows stay
 * together, and rows on disk are divided finely enough that few partitions need another pass.
 *
 * <p>Thread-safe. Every writer finishes before {@link #finishWriting}, which precedes every read.
 */
public final class PartitionedRows {
    private static final int MAX_UNPARTITIONED_ROW_COUNT = 1 << 15;
    private static final int MEMORY_PARTITION_COUNT = 32;
    private static final int DISK_PARTITION_COUNT = 128;
    /** The memory that processing a partition needs, as a multiple of its decoded size. */
    private static final int WORKING_SET_FACTOR = 4;

    private final List<DataType> types;
    private final int[] keyColumns;
    private final int level;

    private final TaskResources resources;
    /** Covers the rows after {@link #finishWriting}. */
    private final MemoryReservation memory;

    private final MemoryReservation dictionaryMemory;
    private final Queue<SpillFile> files = new ConcurrentLinkedQueue<>();
    private final AtomicInteger claimedCount = new AtomicInteger();
    private final Queue<Writer> finishedWriters = new ConcurrentLinkedQueue<>();
    private final AtomicLong rowCount = new AtomicLong();
    private final AtomicInteger freeConsumerCount = new AtomicInteger(DISK_PARTITION_COUNT);
    private final List<Partition> partitions = new ArrayList<>();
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
        dictionaryMemory = resources.createReservation();
        memory = resources.createReservation();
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
        finishedWriters.forEach(Writer::flushRows);
        if (isSpilling) {
            // The first pass may itself have been refused memory.
            finishedWriters.forEach(Writer::flushRows);
        }
        long decodedBytes = 0;
        for (Writer writer : finishedWriters) {
            memory.absorbReservation(writer.bufferMemory);
            dictionaryMemory.absorbReservation(writer.coderMemory);
            retainedBytes += writer.getBufferedBytes();
            for (int index = 0; index < writer.buffers.length; index++) {
                getPartition(index).addRows(writer.buffers[index], writer.coder);
                decodedBytes += writer.buffers[index].getTotalDecodedBytes();
            }
        }
        finishedWriters.clear();
        if (isSpilling && level == 0) {
            freeConsumerCount.set(countAffordableConsumers(decodedBytes));
        }
    }

    /** Returns the function that chose the partitions, or null if a hash did. */
    public @Nullable KeyQuotient getKeyQuotient() {
        return createKeyQuotient(getPartitionCount());
    }

    public int getLevel() {
        return level;
    }

    public long getRowCount() {
        return rowCount.get();
    }

    public synchronized Partition getPartition(int partitionIndex) {
        while (partitions.size() <= partitionIndex) {
            partitions.add(new Partition());
        }
        return partitions.get(partitionIndex);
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
                index < getPartitionCount();
                index = claimedCount.getAndIncrement()) {
            action.accept(index);
            releasePartition(index);
        }
    }

    /** Frees the memory of a partition. The files are deleted with the last partition. */
    public synchronized void releasePartition(int partitionIndex) {
        retainedBytes -= getPartition(partitionIndex).removeRows();
        memory.shrink(retainedBytes);
        if (++releasedCount == getPartitionCount()) {
            dictionaryMemory.release();
            files.forEach(SpillFile::close);
        }
    }

    /** Returns how many partitions fit in memory at once, and at least 1. More consumers would each spill again. */
    private int countAffordableConsumers(long decodedBytes) {
        long workingSetBytes = WORKING_SET_FACTOR * decodedBytes / getPartitionCount();
        MemoryReservation trial = resources.createReservation();
        int consumerCount = 0;
        while (consumerCount < getPartitionCount() && trial.tryResize((consumerCount + 1) * workingSetBytes)) {
            consumerCount++;
        }
        trial.release();
        memory.release();
        return Math.max(1, consumerCount);
    }

    private int getPartitionCount() {
        if (keyColumns.length == 0) {
            return 1;
        }
        if (isSpilling) {
            return DISK_PARTITION_COUNT;
        }
        return rowCount.get() <= MAX_UNPARTITIONED_ROW_COUNT ? 1 : MEMORY_PARTITION_COUNT;
    }

    private @Nullable KeyQuotient createKeyQuotient(int partitionCount) {
        return partitionCount > 1
                        && level == 0
                        && keyColumns.length == 1
                        && types.get(keyColumns[0]).getRepresentation() == TypeKind.Representation.LONG
                ? new KeyQuotient(Integer.numberOfTrailingZeros(partitionCount))
                : null;
    }

    private final class Writer implements Operator {
        private final KeyHasher hasher = new KeyHasher(types, keyColumns);
        private final BatchEncoder encoder = new BatchEncoder();
        private final MemoryReservation bufferMemory = resources.createReservation();
        private final TextCoder coder = new TextCoder(types);
        private final MemoryReservation coderMemory = resources.createReservation();
        private PageBuffer[] buffers = {};
        private RowRouter router = new RowRouter(0);
        private int[] partitionIndexes = {};
        private @Nullable SpillFile file;

        @Override
        public void processBatch(Batch batch) {
            rowCount.addAndGet(batch.rowCount());
            adoptPartitionCount();
            appendBatch(batch);
        }

        @Override
        public void finish() {
            flushRows();
            finishedWriters.add(this);
        }

        /** Encodes the staged rows, and leaves all rows either reserved or on disk. */
        private void flushRows() {
            adoptPartitionCount();
            flushBuffers();
            if (isSpilling || !bufferMemory.tryResize(getBufferedBytes())) {
                spillAllRows();
            }
        }

        /** Divides the rows again if the partition count has grown. None is on disk then, because that count is final. */
        private void adoptPartitionCount() {
            int partitionCount = getPartitionCount();
            if (partitionCount == buffers.length) {
                return;
            }
            flushBuffers();
            Queue<EncodedPage> pages = new ArrayDeque<>();
            for (PageBuffer buffer : buffers) {
                pages.addAll(buffer.removePages());
            }
            MemoryReservation pageMemory = resources.createReservation();
            pageMemory.absorbReservation(bufferMemory);
            buffers = new PageBuffer[partitionCount];
            Arrays.setAll(buffers, _ -> new PageBuffer(coder.getEncodedTypes(), encoder, partitionCount));
            router = new RowRouter(partitionCount);
            BatchDecoder decoder = new BatchDecoder();
            TextCoder.Decoder textDecoder = new TextCoder.Decoder();
            while (!pages.isEmpty()) {
                EncodedPage page = pages.remove();
                appendBatch(textDecoder.decodePage(page.decodeBatch(decoder), coder));
                page.recycleBytes();
            }
            pageMemory.release();
        }

        private void appendBatch(Batch batch) {
            if (buffers.length == 1) {
                // Rows with a key are divided again if there are many, and few rows do not pay for a table of their
                // strings.
                boolean encodesText = keyColumns.length == 0 && rowCount.get() > MAX_UNPARTITIONED_ROW_COUNT;
                buffers[0].appendRows(encodesText ? encodeText(batch) : batch, null, 0, batch.rowCount());
            } else {
                int[] selection = groupRows(batch);
                Batch encoded = encodeText(batch);
                for (int index = 0; index < buffers.length; index++) {
                    buffers[index].appendRows(encoded, selection, router.getOffset(index), router.getRowCount(index));
                }
            }
            if (isSpilling && buffers.length == getPartitionCount()) {
                spillPages();
            }
            // The extra quarter is free again when the partitions are processed.
            long bufferedBytes = getBufferedBytes();
            if (!bufferMemory.tryResize(bufferedBytes + bufferedBytes / 4)) {
                spillAllRows();
            }
        }

        private Batch encodeText(Batch batch) {
            List<DataType> previousTypes = coder.getEncodedTypes();
            Batch encoded = coder.encodeBatch(batch, coderMemory.tryResize(coder.getRetainedBytes()));
            if (!coder.getEncodedTypes().equals(previousTypes)) {
                for (PageBuffer buffer : buffers) {
                    buffer.setTypes(coder.getEncodedTypes());
                }
            }
            return encoded;
        }

        private void spillAllRows() {
            isSpilling = true;
            adoptPartitionCount();
            flushBuffers();
            spillPages();
            bufferMemory.release();
        }

        private int[] groupRows(Batch batch) {
            partitionIndexes = Buffers.ensureCapacity(partitionIndexes, batch.rowCount());
            KeyQuotient quotient = createKeyQuotient(buffers.length);
            if (quotient != null) {
                quotient.computePartitions(
                        (LongVector) batch.getColumn(keyColumns[0]), batch.rowCount(), partitionIndexes);
            } else {
                hasher.computePartitions(batch, level, buffers.length, partitionIndexes);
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
                file = resources.createSpillFile();
                files.add(file);
            }
            for (int index = 0; index < buffers.length; index++) {
                List<EncodedPage> pages = buffers[index].removePages();
                if (!pages.isEmpty()) {
                    getPartition(index).spillPages(pages, coder, file);
                }
            }
        }
    }
}
