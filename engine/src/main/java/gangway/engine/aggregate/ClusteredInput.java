package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.LongVector;
import gangway.columnar.TypeKind;
import gangway.engine.key.CodeRange;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.Columns;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Holds back the input of an aggregation while its first key advances through a range of integers, as keys that correlate
 * with load order do. Each page then covers a small part of the range, so the pages' bounds already partition the rows:
 * a {@link KeySlice} reads only the pages that overlap it. No row is hashed to a partition, and no state is merged.
 *
 * <p>Thread-safe. See journal/engine-speed.md.
 */
final class ClusteredInput {
    private static final int MIN_BATCH_ROW_COUNT = Batch.MAX_ROW_COUNT / 8;
    private static final long MAX_SPAN_PER_ROW = 4096;

    /** A narrower batch is typical of a small set of groups. */
    private static final long MIN_SPAN = 4096;

    /** With more rows for each value of the range, a driver's own table removes enough of them. */
    private static final int MAX_ROWS_PER_VALUE = 8;

    /** This many rows are held back before the keys must have advanced. */
    private static final int TRIAL_ROW_COUNT = 16 * Batch.MAX_ROW_COUNT;

    /** An encoded batch with the bounds of its keys. */
    record Page(byte[] bytes, int rowCount, long minimum, long maximum) {}

    private final int keyColumn;
    private final Queue<Page> pages = new ArrayDeque<>();
    private final CodeRange totalRange = new CodeRange();
    private final MemoryReservation memory;
    private volatile boolean isAbandoned;
    private long retainedBytes;
    private long rowCount;
    private int narrowBatchCount;
    private long narrowSpanSum;

    ClusteredInput(AggregationLayout layout, TaskResources resources) {
        // Text would lose its dictionary in a page.
        isAbandoned = layout.keyTypes.isEmpty()
                || !Columns.haveFixedSize(layout.inputTypes)
                || layout.keyTypes.getFirst().getRepresentation() != TypeKind.Representation.LONG;
        keyColumn = isAbandoned ? 0 : layout.inputKeyColumns[0];
        memory = resources.createReservation();
    }

    /** Returns an operator that holds back its input, or passes it to {@code fallback} once that is abandoned. */
    Operator createWriter(OperatorFactory fallback, Driver driver) {
        Pipeline output = new Pipeline(fallback, driver);
        return isAbandoned ? output : new Writer(output);
    }

    /** Returns slices that cover all input, or none if the input must be aggregated in the ordinary way. */
    synchronized List<KeySlice> divideIntoSlices() {
        List<KeySlice> slices =
                isAbandoned || pages.isEmpty() ? List.of() : KeySlice.dividePages(List.copyOf(pages), keyColumn);
        if (!slices.isEmpty()) {
            pages.clear();
            memory.resize(retainedBytes);
        }
        return slices;
    }

    synchronized boolean hasPages() {
        return !pages.isEmpty();
    }

    /** Pushes the pages that no other driver has taken to {@code output}. */
    void movePages(Operator output) {
        BatchDecoder decoder = new BatchDecoder();
        for (Page page = removePage(); page != null; page = removePage()) {
            output.processBatch(decoder.decodeBatch(page.bytes));
        }
    }

    synchronized void release() {
        memory.release();
    }

    private synchronized @Nullable Page removePage() {
        Page page = pages.poll();
        if (page != null) {
            retainedBytes -= page.bytes.length;
            memory.resize(retainedBytes);
        }
        return page;
    }

    /** Counts a batch, and returns whether the input still looks clustered. */
    private synchronized boolean recordBatch(CodeRange range, int batchRowCount) {
        totalRange.includeRange(range);
        rowCount += batchRowCount;
        long span = range.getSpan();
        if (batchRowCount >= MIN_BATCH_ROW_COUNT && span >= MIN_SPAN && span <= MAX_SPAN_PER_ROW * batchRowCount) {
            narrowBatchCount++;
            narrowSpanSum += span;
        }
        isAbandoned |= range.isNullable()
                || 4 * narrowBatchCount < 3 * (pages.size() + 1)
                || totalRange.getSpan() < 0
                || totalRange.getSpan() - narrowSpanSum / narrowBatchCount
                        < (rowCount - TRIAL_ROW_COUNT) / MAX_ROWS_PER_VALUE;
        return !isAbandoned;
    }

    private synchronized boolean tryAddPage(Page page) {
        // The second half of the reservation is free again when the pages are aggregated.
        isAbandoned = isAbandoned || !memory.tryResize(2 * (retainedBytes + page.bytes.length));
        if (!isAbandoned) {
            retainedBytes += page.bytes.length;
            pages.add(page);
        }
        return !isAbandoned;
    }

    private final class Writer extends StreamingOperator {
        private final CodeRange range = new CodeRange();
        private final BatchEncoder encoder = new BatchEncoder();
        private boolean isHoldingBack = true;

        Writer(Operator fallback) {
            super(fallback);
        }

        @Override
        public void processBatch(Batch batch) {
            if (isHoldingBack && !tryHoldBack(batch)) {
                isHoldingBack = false;
                movePages(downstream);
            }
            if (!isHoldingBack) {
                downstream.processBatch(batch);
            }
        }

        private boolean tryHoldBack(Batch batch) {
            range.clear();
            range.includeCodes((LongVector) batch.getColumn(keyColumn), batch.rowCount());
            return recordBatch(range, batch.rowCount())
                    && tryAddPage(new Page(
                            encoder.encodeBatch(batch), batch.rowCount(), range.getMinimum(), range.getMaximum()));
        }
    }
}
