package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.Buffers;
import gangway.columnar.DataType;
import gangway.engine.vector.KeyHasher;
import gangway.engine.vector.RowRouter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/**
 * One driver's rows in a fixed number of hash partitions. Unlike {@link PartitionedRows} it never spills, so its owner
 * must bound it. One thread appends; afterwards each partition may be removed on its own thread.
 */
public final class PartitionBuffer {
    private final KeyHasher hasher;
    private final RowRouter router;
    private final PageBuffer[] buffers;
    private int[] partitionIndexes = {};

    public PartitionBuffer(List<DataType> types, int[] keyColumns, int partitionCount) {
        hasher = new KeyHasher(types, keyColumns);
        router = new RowRouter(partitionCount);
        buffers = new PageBuffer[partitionCount];
        BatchEncoder encoder = new BatchEncoder();
        Arrays.setAll(buffers, _ -> new PageBuffer(types, encoder, partitionCount));
    }

    public void appendBatch(Batch batch) {
        partitionIndexes = Buffers.ensureCapacity(partitionIndexes, batch.rowCount());
        hasher.computePartitions(batch, 0, buffers.length, partitionIndexes);
        int[] selection = router.groupRows(partitionIndexes, batch.rowCount());
        for (int index = 0; index < buffers.length; index++) {
            buffers[index].appendRows(batch, selection, router.getOffset(index), router.getRowCount(index));
        }
    }

    /** Makes all appended rows available to {@link #movePartition}. */
    public void flushRows() {
        for (PageBuffer buffer : buffers) {
            buffer.flushRows();
        }
    }

    /** Removes the rows of a partition, and passes them to {@code consumer} as borrowed batches. */
    public void movePartition(int partitionIndex, BatchDecoder decoder, Consumer<Batch> consumer) {
        for (byte[] page : buffers[partitionIndex].removePages()) {
            consumer.accept(decoder.decodeBatch(page));
        }
    }

    public long getRetainedBytes() {
        long retainedBytes = 0;
        for (PageBuffer buffer : buffers) {
            retainedBytes += buffer.getRetainedBytes();
        }
        return retainedBytes;
    }
}
