package gangway.engine.sort;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import gangway.columnar.TextVector;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.BatchSizes;
import gangway.engine.vector.Columns;
import gangway.expression.text.TextRows;
import gangway.plan.node.SortKey;
import java.util.Arrays;
import java.util.List;

/**
 * Computes the stable sort order of one batch of any size, a key at a time: it radix-sorts a 64-bit image of the key,
 * and then sorts each run of ties by the next key. Text is taken seven bytes at a time, from the first byte in
 * which the ties differ.
 */
public final class BatchSorter {
    /** The memory that sorting needs for each row, beside the batch. */
    static final int BYTES_PER_ROW = 2 * (Long.BYTES + Integer.BYTES);

    /** Strings that tie in this many images are compared directly, which bounds the recursion depth. */
    private static final int MAX_TEXT_DEPTH = 16;

    private static final int NO_DIFFERENCE = Integer.MAX_VALUE;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final Batch batch;
    private final int[] rows;
    private final long[] images;
    private final RadixSorter radixSorter;
    private final Runnable checkpoint;
    private int comparisonCount;

    private BatchSorter(
            List<DataType> types, List<SortKey> keys, Batch batch, int[] rows, int count, Runnable checkpoint) {
        this.types = types;
        this.keys = keys;
        this.batch = batch;
        this.checkpoint = checkpoint;
        this.rows = rows;
        images = new long[count];
        radixSorter = new RadixSorter(images, rows, checkpoint);
    }

    /** Returns the rows of {@code batch} in the order of {@code keys}. */
    static BatchReader readSorted(List<DataType> types, List<SortKey> keys, Batch batch, Runnable checkpoint) {
        int[] order = Columns.createRange(0, batch.rowCount());
        sortRows(types, keys, batch, order, order.length, checkpoint);
        BatchGatherer gatherer = new BatchGatherer(types);
        int[] selection = new int[Math.min(order.length, Batch.MAX_ROW_COUNT)];
        return new RangeReader(order.length, BatchSizes.estimateBytes(batch), (startIndex, count) -> {
            System.arraycopy(order, startIndex, selection, 0, count);
            return gatherer.gatherRows(batch.columns(), selection, count);
        });
    }

    /** Sorts the first {@code count} elements of {@code rows}, which are row indexes of {@code batch}. */
    public static void sortRows(
            List<DataType> types, List<SortKey> keys, Batch batch, int[] rows, int count, Runnable checkpoint) {
        new BatchSorter(types, keys, batch, rows, count, checkpoint).sortByKey(0, 0, count);
    }

    private void sortByKey(int keyIndex, int start, int end) {
        if (keyIndex == keys.size() || end - start < 2) {
            return;
        }
        SortKey key = keys.get(keyIndex);
        boolean[] nulls = batch.getColumn(key.column()).nulls();
        if (nulls == null) {
            sortValues(keyIndex, start, end, 0, 0);
        } else if (key.isNullsFirst()) {
            int boundary = moveToFront(nulls, true, start, end);
            sortByKey(keyIndex + 1, start, boundary);
            sortValues(keyIndex, boundary, end, 0, 0);
        } else {
            int boundary = moveToFront(nulls, false, start, end);
            sortValues(keyIndex, start, boundary, 0, 0);
            sortByKey(keyIndex + 1, boundary, end);
        }
    }

    /** Stably moves the rows whose flag equals {@code frontFlag} to the front, and returns where they end. */
    private int moveToFront(boolean[] flags, boolean frontFlag, int start, int end) {
        int frontEnd = start;
        int backCount = 0;
        for (int index = start; index < end; index++) {
            if (flags[rows[index]] == frontFlag) {
                rows[frontEnd++] = rows[index];
            } else {
                images[start + backCount++] = rows[index];
            }
        }
        for (int index = 0; index < backCount; index++) {
            rows[frontEnd + index] = (int) images[start + index];
        }
        return frontEnd;
    }

    /** Sorts non-null rows that are equal in all earlier keys and, for text, in the first {@code textOffset} bytes. */
    private void sortValues(int keyIndex, int start, int end, int textOffset, int textDepth) {
        if (end - start < 2) {
            return;
        }
        SortKey key = keys.get(keyIndex);
        Vector column = batch.getColumn(key.column());
        if (!KeyImages.hasImages(column) || textDepth == MAX_TEXT_DEPTH) {
            sortByComparison(keyIndex, start, end);
            return;
        }
        boolean isText = column instanceof TextVector || column instanceof DictionaryVector;
        int imageOffset = isText ? findFirstDifference(TextRows.of(column), start, end, textOffset) : 0;
        if (imageOffset == NO_DIFFERENCE) {
            sortByKey(keyIndex + 1, start, end);
            return;
        }
        long inversion = KeyImages.getInversion(key);
        KeyImages.computeImages(column, rows, start, end, imageOffset, inversion, images);
        radixSorter.sortRange(start, end);
        if (!isText && keyIndex + 1 == keys.size()) {
            return;
        }
        for (int runStart = start, runEnd; runStart < end; runStart = runEnd) {
            long image = images[runStart];
            runEnd = runStart + 1;
            while (runEnd < end && images[runEnd] == image) {
                runEnd++;
            }
            if (isText && KeyImages.hasMoreText(image ^ inversion)) {
                sortValues(keyIndex, runStart, runEnd, imageOffset + KeyImages.TEXT_BYTE_COUNT, textDepth + 1);
            } else {
                sortByKey(keyIndex + 1, runStart, runEnd);
            }
        }
    }

    /** Returns the length of the strings' common prefix, which is at least {@code textOffset}, unless all are equal. */
    private int findFirstDifference(TextRows text, int start, int end, int textOffset) {
        byte[] bytes = text.bytes();
        int firstStart = text.getStart(rows[start]) + textOffset;
        int firstEnd = text.getEnd(rows[start]);
        int offset = NO_DIFFERENCE;
        for (int index = start + 1; index < end && offset > textOffset; index++) {
            int mismatch = Arrays.mismatch(
                    bytes,
                    firstStart,
                    firstEnd,
                    bytes,
                    text.getStart(rows[index]) + textOffset,
                    text.getEnd(rows[index]));
            offset = mismatch < 0 ? offset : Math.min(offset, textOffset + mismatch);
        }
        return offset;
    }

    private void sortByComparison(int keyIndex, int start, int end) {
        RowComparator comparator = new RowComparator(types, keys.subList(keyIndex, keys.size()));
        Ints.asList(rows).subList(start, end).sort((left, right) -> {
            if (++comparisonCount % Batch.MAX_ROW_COUNT == 0) {
                checkpoint.run();
            }
            return comparator.compareRows(batch, left, batch, right);
        });
    }
}
