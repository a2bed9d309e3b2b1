package gangway.engine.partition;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.Codes;
import gangway.columnar.DataType;
import gangway.columnar.RowSelection;
import gangway.engine.key.RepeatFilter;
import gangway.engine.memory.ArrayPool;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.Step;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.KeyHasher;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;

/**
 * Holds back rows on their way to {@link PartitionedRows} while most of their keys are unique, and afterwards separates the rows that
 * a {@link RepeatFilter} proves to be so. Those need no partition and no table. Thread-safe. See journal/unique-keys.md.
 */
public final class UniqueRowFinder {
    /** An encoded batch, with the hash of each row's key. */
    private record Page(EncodedPage rows, int rowCount, int[] hashes, TextCoder coder) {
        long getRetainedBytes() {
            return rows.getRetainedBytes()
                    + (long) Integer.BYTES * hashes.length
                    + (RepeatFilter.BYTES_PER_HASH + 1L) * rowCount;
        }
    }

    private final List<DataType> types;
    private final int[] keyColumns;
    private final MemoryReservation memory;
    private final Queue<Page> finishedPages = new ConcurrentLinkedQueue<>();
    private final RepeatFilter.Sampler sampler = new RepeatFilter.Sampler();
    private long retainedBytes;
    private long rowCount;
    private volatile boolean isAbandoned;

    /** The number of distinct keys when too many of them repeated. */
    private volatile long repeatedKeyCount = Long.MAX_VALUE;

    public UniqueRowFinder(List<DataType> types, int[] keyColumns, TaskResources resources) {
        this.types = types;
        this.keyColumns = keyColumns;
        memory = resources.createReservation();
    }

    /** Returns an operator that holds back its input, or passes it to {@code fallback} once too many keys repeat or memory is refused. */
    public Operator createWriter(OperatorFactory fallback, Driver driver) {
        return new Writer(new Pipeline(fallback, driver));
    }

    /**
     * Starts the {@link Step} that follows the writers. It pushes the rows whose key no other row has to {@code uniqueConsumer}, and the
     * other rows that were held back to {@code fallback}.
     */
    public Step.SharedWork startOutput(OperatorFactory uniqueConsumer, OperatorFactory fallback, Driver driver) {
        RepeatFilter filter = isAbandoned ? null : createFilter(driver);
        return participant -> {
            Pipeline uniqueOutput = new Pipeline(uniqueConsumer, participant);
            Pipeline otherOutput = new Pipeline(fallback, participant);
            if (filter == null) {
                movePages(finishedPages, (rows, _) -> otherOutput.processBatch(rows));
            } else {
                movePages(finishedPages, new Separator(filter, uniqueOutput, otherOutput));
            }
            uniqueOutput.finish();
            otherOutput.finish();
        };
    }

    /** Returns whether so many keys have repeated that no rows are held back any longer, and up to {@code keyCount} have occurred. */
    public boolean hasEndedWithFewKeys(long keyCount) {
        return repeatedKeyCount <= keyCount;
    }

    public synchronized void release() {
        memory.release();
    }

    private RepeatFilter createFilter(Driver driver) {
        RepeatFilter filter = new RepeatFilter(rowCount);
        RepeatFilter.Workspace workspace = new RepeatFilter.Workspace();
        for (Page page : finishedPages) {
            filter.addHashes(page.hashes, page.rowCount, workspace);
            driver.checkpoint();
        }
        return filter;
    }

    /** Passes the rows and hashes of the pages that no other driver has taken to {@code consumer}. */
    private void movePages(Queue<Page> pages, BiConsumer<Batch, int[]> consumer) {
        BatchDecoder decoder = new BatchDecoder();
        TextCoder.Decoder textDecoder = new TextCoder.Decoder();
        for (Page page = pages.poll(); page != null; page = pages.poll()) {
            releasePage(page);
            consumer.accept(textDecoder.decodePage(page.rows.decodeBatch(decoder), page.coder), page.hashes);
            page.rows.recycleBytes();
            ArrayPool.INTS.recycleArray(page.hashes);
        }
    }

    private synchronized void releasePage(Page page) {
        retainedBytes -=
                page.getRetainedBytes() - (long) RepeatFilter.BYTES_PER_HASH * (isAbandoned ? 0 : page.rowCount);
        memory.shrink(retainedBytes);
    }

    private synchronized boolean tryAddPage(Page page, long addedCoderBytes) {
        long newBytes = retainedBytes + page.getRetainedBytes() + addedCoderBytes;
        if (!isAbandoned && !sampler.recordHashes(page.hashes, page.rowCount)) {
            repeatedKeyCount = sampler.estimateDistinctCount();
            isAbandoned = true;
        }
        // The extra quarter is free again when the pages are separated.
        isAbandoned = isAbandoned || !memory.tryResize(newBytes + newBytes / 4);
        if (!isAbandoned) {
            retainedBytes = newBytes;
            rowCount += page.rowCount;
        }
        return !isAbandoned;
    }

    private final class Writer extends StreamingOperator {
        private final KeyHasher hasher = new KeyHasher(types, keyColumns);
        private final TextCoder coder = new TextCoder(types);
        private final BatchEncoder encoder = new BatchEncoder();

        /** No other driver may decode them while {@link #coder} is in use. */
        private final Queue<Page> pages = new ArrayDeque<>();

        Writer(Operator fallback) {
            super(fallback);
        }

        @Override
        public void processBatch(Batch batch) {
            if (isAbandoned || !tryHoldBack(batch)) {
                if (!pages.isEmpty()) {
                    movePages(pages, (rows, _) -> downstream.processBatch(rows));
                }
                downstream.processBatch(batch);
            }
        }

        @Override
        public void finish() {
            finishedPages.addAll(pages);
            pages.clear();
            super.finish();
        }

        private boolean tryHoldBack(Batch batch) {
            int[] hashes = ArrayPool.INTS.takeArray(batch.rowCount());
            Codes.narrowCodes(hasher.hashKeys(batch), batch.rowCount(), hashes);
            long previousCoderBytes = coder.getRetainedBytes();
            Page page = new Page(
                    new EncodedPage(coder.encodeBatch(batch, /* hasMemory= */ true), encoder),
                    batch.rowCount(),
                    hashes,
                    coder);
            return tryAddPage(page, coder.getRetainedBytes() - previousCoderBytes) && pages.add(page);
        }
    }

    private final class Separator implements BiConsumer<Batch, int[]> {
        private final RepeatFilter filter;
        private final Operator uniqueOutput;
        private final Operator otherOutput;
        private final RepeatFilter.Workspace workspace = new RepeatFilter.Workspace();
        private final BatchGatherer gatherer = new BatchGatherer(types);
        private final RowSelection selection = new RowSelection();

        Separator(RepeatFilter filter, Operator uniqueOutput, Operator otherOutput) {
            this.filter = filter;
            this.uniqueOutput = uniqueOutput;
            this.otherOutput = otherOutput;
        }

        @Override
        public void accept(Batch rows, int[] hashes) {
            int rowCount = rows.rowCount();
            int[] results = filter.testHashes(hashes, rowCount, workspace);
            RepeatFilter.selectRepeated(results, rowCount, selection);
            otherOutput.processBatch(gatherer.gatherRows(rows.columns(), selection));
            if (uniqueOutput.needsInput()) {
                RepeatFilter.selectUnique(results, rowCount, selection);
                uniqueOutput.processBatch(gatherer.gatherRows(rows.columns(), selection));
            }
        }
    }
}
