package gangway.engine.aggregate;

import gangway.columnar.Batch;
import gangway.columnar.BatchDecoder;
import gangway.columnar.BatchEncoder;
import gangway.columnar.DataType;
import gangway.columnar.LongVector;
import gangway.columnar.RowSelection;
import gangway.columnar.TypeKind;
import gangway.engine.key.CodeRange;
import gangway.engine.memory.MemoryReservation;
import gangway.engine.memory.TaskResources;
import gangway.engine.pipeline.Driver;
import gangway.engine.pipeline.Operator;
import gangway.engine.pipeline.OperatorFactory;
import gangway.engine.pipeline.Pipeline;
import gangway.engine.pipeline.StreamingOperator;
import gangway.engine.vector.BatchGatherer;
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
    private static final long MAX_SPAN = 4096L * Batch.MAX_ROW_COUNT;

    /** A narrower batch is typical of a small set of groups. */
    private static final long MIN_SPAN = 4096;

    /** With more rows for each value of the range, a driver's own table removes enough of them. */
    private static final int MAX_ROWS_PER_VALUE = 8;

    /** This many rows are held back before the keys must have advanced. */
    private static final int TRIAL_ROW_COUNT = 16 * Batch.MAX_ROW_COUNT;

    /** An encoded batch with the bounds of its keys. */
    record Page(byte[] bytes, int rowCount, long minimum, long maximum) {}

    private final List<DataType> types;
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
        types = layout.inputTypes;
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

    /** Counts a batch or a part of one, and returns whether the input still looks clustered. */
    private synchronized boolean recordBatch(CodeRange range, int batchRowCount, boolean isPart) {
        totalRange.includeRange(range);
        rowCount += batchRowCount;
        long span = range.getSpan();
        if ((isPart || isLargeBatch(span, batchRowCount)) && span <= MAX_SPAN) {
            narrowBatchCount++;
            narrowSpanSum += span;
        }
        isAbandoned |= range.isNullable()
                || 2 * narrowBatchCount <= pages.size()
                || totalRange.getSpan() < 0
                || totalRange.getSpan() - narrowSpanSum / narrowBatchCount
                        < (rowCount - TRIAL_ROW_COUNT) / MAX_ROWS_PER_VALUE;
        return !isAbandoned;
    }

    private static boolean isLargeBatch(long span, int rowCount) {
        return rowCount >= MIN_BATCH_ROW_COUNT && span >= MIN_SPAN;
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
        private final RowSelection selection = new RowSelection();
        private final BatchGatherer gatherer = new BatchGatherer(types);
        private boolean isHoldingBack = true;

        Writer(Operator fallback) {
            super(fallback);
        }

        @Override
        public void processBatch(Batch batch) {
            if (!isHoldingBack) {
                downstream.processBatch(batch);
                return;
            }
            measureKeys(batch);
            long minimum = range.getMinimum();
            long maximum = range.getMaximum();
            long third = range.getSpan() / 3;
            if (range.isNullable()
                    || !isLargeBatch(range.getSpan(), batch.rowCount())
                    || selectKeys(batch, minimum + third, maximum - third).getCount() > 0) {
                addRows(batch, false);
            } else {
                // The batch joins two distant runs of keys, so as one page it would be read by every slice between
                // them.
                addPart(batch, minimum, minimum + third);
                addPart(batch, maximum - third, maximum);
            }
        }

        private void addPart(Batch batch, long lower, long upper) {
            Batch part = gatherer.gatherRows(batch.columns(), selectKeys(batch, lower, upper));
            measureKeys(part);
            addRows(part, true);
        }

        /** Holds back or passes on {@code rows}, whose keys {@link #range} describes. */
        private void addRows(Batch rows, boolean isPart) {
            isHoldingBack = recordBatch(range, rows.rowCount(), isPart)
                    && tryAddPage(new Page(
                            encoder.encodeBatch(rows), rows.rowCount(), range.getMinimum(), range.getMaximum()));
            if (!isHoldingBack) {
                movePages(downstream);
                downstream.processBatch(rows);
            }
        }

        private void measureKeys(Batch batch) {
            LongVector keys = (LongVector) batch.getColumn(keyColumn);
            boolean[] nulls = keys.nulls();
            if (nulls != null) {
                // A filter or a join may have removed every NULL and left the flags.
                selection.selectAll(batch.rowCount()).retainFlags(nulls, true);
                keys = selection.getCount() == 0 ? keys.withNulls(null) : keys;
            }
            range.clear();
            range.includeCodes(keys, batch.rowCount());
        }

        private RowSelection selectKeys(Batch batch, long lower, long upper) {
            selection
                    .selectAll(batch.rowCount())
                    .retainBetween(((LongVector) batch.getColumn(keyColumn)).values(), lower, upper);
            return selection;
        }
    }
}
