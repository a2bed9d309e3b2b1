package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.engine.context.BatchReader;
import gangway.engine.memory.SpillFile;
import gangway.engine.pipeline.Driver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;

/** The rows of one hash partition, in memory and on disk. Confined to one driver once the writers have finished. */
public final class Partition {
    /** A batch in memory or on disk, with the coder of the writer that produced it. */
    private record Page(Function<BatchDecoder, Batch> reader, TextCoder coder) {}

    private final List<Page> pages = new ArrayList<>();
    private final List<EncodedPage> residentPages = new ArrayList<>();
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

    /** Returns a reader of all rows, which passes a checkpoint for each batch. May be called repeatedly. */
    public BatchReader openReader(Driver driver) {
        return openReader(driver, new AtomicInteger());
    }

    /** Returns a reader that divides the batches with all other readers of {@code nextBatchIndex}, on any drivers. */
    public BatchReader openReader(Driver driver, AtomicInteger nextBatchIndex) {
        BatchDecoder decoder = new BatchDecoder();
        TextCoder.Decoder textDecoder = new TextCoder.Decoder();
        return () -> {
            driver.checkpoint();
            int pageIndex = nextBatchIndex.getAndIncrement();
            if (pageIndex >= pages.size()) {
                return null;
            }
            Page page = pages.get(pageIndex);
            return textDecoder.decodePage(page.reader.apply(decoder), page.coder);
        };
    }

    /** Takes over the remaining pages of a writer's flushed buffer, and counts all of its rows. */
    synchronized void addRows(PageBuffer rows, TextCoder coder) {
        rowCount += rows.getTotalRowCount();
        decodedBytes += rows.getTotalDecodedBytes();
        retainedBytes += rows.getRetainedBytes();
        for (EncodedPage page : rows.removePages()) {
            pages.add(new Page(page::decodeBatch, coder));
            residentPages.add(page);
        }
    }

    void spillPages(List<EncodedPage> spilledPages, TextCoder coder, SpillFile file) {
        for (EncodedPage page : spilledPages) {
            SpillFile.Block block = file.appendPage(page.removeBytes());
            synchronized (this) {
                pages.add(new Page(block::readBatch, coder));
            }
        }
    }

    /** Drops the rows, and returns the bytes of memory that they held. */
    long removeRows() {
        pages.clear();
        residentPages.forEach(EncodedPage::recycleBytes);
        residentPages.clear();
        return retainedBytes;
    }
}
