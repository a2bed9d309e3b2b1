package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.SpillFile;
import gangway.engine.pipeline.Driver;
import gangway.engine.vector.RowBuffer;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The rows of one hash partition, in memory and on disk. Confined to one driver once the writers have finished. */
public final class Partition {
    private final List<Batch> batches = new ArrayList<>();
    private final List<SpillFile.Block> blocks = new ArrayList<>();
    private long rowCount;
    private long retainedBytes;

    Partition() {}

    public long getRowCount() {
        return rowCount;
    }

    /** Returns a reader of all rows, which passes a checkpoint for each batch. May be called repeatedly. */
    public BatchReader openReader(Driver driver) {
        Iterator<SpillFile.Block> remainingBlocks = blocks.iterator();
        Iterator<Batch> remainingBatches = batches.iterator();
        BatchDecoder decoder = new BatchDecoder();
        return () -> {
            driver.checkpoint();
            if (remainingBlocks.hasNext()) {
                return remainingBlocks.next().readBatch(decoder);
            }
            return remainingBatches.hasNext() ? remainingBatches.next() : null;
        };
    }

    synchronized void addRows(RowBuffer rows) {
        rowCount += rows.getRowCount();
        retainedBytes += rows.getRetainedBytes();
        batches.addAll(rows.removeBatches());
    }

    void spillBatches(List<Batch> spilledBatches, SpillFile file) {
        for (Batch batch : spilledBatches) {
            SpillFile.Block block = file.appendBatch(batch);
            synchronized (this) {
                blocks.add(block);
                rowCount += batch.rowCount();
            }
        }
    }

    void moveToDisk(SpillFile file) {
        for (Batch batch : batches) {
            blocks.add(file.appendBatch(batch));
        }
        batches.clear();
        retainedBytes = 0;
    }

    /** Drops the rows, and returns the bytes of memory that they held. */
    long removeRows() {
        batches.clear();
        blocks.clear();
        return retainedBytes;
    }
}
