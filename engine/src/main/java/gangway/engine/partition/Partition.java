package gangway.engine.partition;

import gangway.columnar.BatchDecoder;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.SpillFile;
import gangway.engine.pipeline.Driver;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/** The rows of one hash partition, in memory and on disk. Confined to one driver once the writers have finished. */
public final class Partition {
    private final List<byte[]> pages = new ArrayList<>();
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
        Iterator<byte[]> remainingPages = pages.iterator();
        BatchDecoder decoder = new BatchDecoder();
        return () -> {
            driver.checkpoint();
            if (remainingBlocks.hasNext()) {
                return remainingBlocks.next().readBatch(decoder);
            }
            return remainingPages.hasNext() ? decoder.decodeBatch(remainingPages.next()) : null;
        };
    }

    /** Takes over the remaining pages of a writer's flushed buffer, and counts all of its rows. */
    synchronized void addRows(PageBuffer rows) {
        rowCount += rows.getTotalRowCount();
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
