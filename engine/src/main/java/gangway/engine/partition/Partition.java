package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchBuilder;
import gangway.columnar.BatchDecoder;
import gangway.columnar.DataType;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.SpillFile;
import gangway.engine.pipeline.Driver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** The rows of one hash partition, in memory and on disk. Confined to one driver once the writers have finished. */
public final class Partition {
    private final List<byte[]> pages = new ArrayList<>();
    private final List<SpillFile.Block> blocks = new ArrayList<>();
    private long rowCount;
    private long retainedBytes;
    private long decodedBytes;

    Partition() {}

    public long getRowCount() {
        return rowCount;
    }

    public long getDecodedBytes() {
        return decodedBytes;
    }

    /** Returns all rows as one batch of any size. */
    public Batch readAllRows(List<DataType> types, Driver driver) {
        BatchBuilder rows = new BatchBuilder(types, Integer.MAX_VALUE, Math.toIntExact(rowCount));
        BatchReader reader = openReader(driver);
        for (Batch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
            rows.appendBatch(batch);
        }
        return rows.build();
    }

    /** Returns a reader of all rows, which passes a checkpoint for each batch. May be called repeatedly. */
    public BatchReader openReader(Driver driver) {
        return openReader(driver, new AtomicInteger());
    }

    /** Returns a reader that divides the batches with all other readers of {@code nextBatchIndex}, on any drivers. */
    public BatchReader openReader(Driver driver, AtomicInteger nextBatchIndex) {
        BatchDecoder decoder = new BatchDecoder();
        return () -> {
            driver.checkpoint();
            int batchIndex = nextBatchIndex.getAndIncrement();
            if (batchIndex < blocks.size()) {
                return blocks.get(batchIndex).readBatch(decoder);
            }
            int pageIndex = batchIndex - blocks.size();
            return pageIndex < pages.size() ? decoder.decodeBatch(pages.get(pageIndex)) : null;
        };
    }

    /** Takes over the remaining pages of a writer's flushed buffer, and counts all of its rows. */
    synchronized void addRows(PageBuffer rows) {
        rowCount += rows.getTotalRowCount();
        decodedBytes += rows.getTotalDecodedBytes();
        retainedBytes += rows.getRetainedBytes();
        pages.addAll(rows.removePages());
    }

    void spillPages(List<byte[]> spilledPages, SpillFile file) {
        for (byte[] page : spilledPages) {
            SpillFile.Block block = file.appendPage(page);
            synchronized (this) {
                blocks.add(block);
            }
        }
    }

    /** Drops the rows, and returns the bytes of memory that they held. */
    long removeRows() {
        pages.clear();
        blocks.clear();
        return retainedBytes;
    }
}
