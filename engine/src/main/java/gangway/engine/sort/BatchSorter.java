package gangway.engine.sort;

import com.google.common.primitives.Ints;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
import gangway.columnar.ObjectVector;
import gangway.columnar.TextVector;
import gangway.columnar.Values;
import gangway.columnar.Vector;
import gangway.engine.context.BatchReader;
import gangway.engine.pipeline.RangeReader;
import gangway.engine.vector.BatchGatherer;
import gangway.engine.vector.Columns;
import gangway.engine.vector.Texts;
import gangway.plan.node.SortKey;
import java.util.List;

/**
 * Computes the stable sort order of one batch of any size, a key at a time: it radix-sorts a 64-bit image of the key,
 * and then sorts each run of ties by the next key. Text is taken seven bytes at a time.
 */
final class BatchSorter {
    /** The memory that sorting needs for each row, beside the batch. */
    static final int BYTES_PER_ROW = 2 * (Long.BYTES + Integer.BYTES);

    private static final int TEXT_BYTES_PER_IMAGE = 7;
    /** Strings with a longer common prefix are compared directly, which bounds the recursion depth. */
    private static final int MAX_TEXT_OFFSET = 8 * TEXT_BYTES_PER_IMAGE;

    private final List<DataType> types;
    private final List<SortKey> keys;
    private final Batch batch;
    private final int[] rows;
    private final long[] images;
    private final RadixSorter radixSorter;
    private final Runnable checkpoint;
    private int comparisonCount;

    private BatchSorter(List<DataType> types, List<SortKey> keys, Batch batch, Runnable checkpoint) {
        this.types = types;
        this.keys = keys;
        this.batch = batch;
        this.checkpoint = checkpoint;
        rows = Columns.createRange(0, batch.rowCount());
        images = new long[batch.rowCount()];
        radixSorter = new RadixSorter(images, rows, checkpoint);
    }

    /** Returns the rows of {@code batch} in the order of {@code keys}. */
    static BatchReader readSorted(List<DataType> types, List<SortKey> keys, Batch batch, Runnable checkpoint) {
        BatchSorter sorter = new BatchSorter(types, keys, batch, checkpoint);
        sorter.sortByKey(0, 0, batch.rowCount());
        int[] order = sorter.rows;
        BatchGatherer gatherer = new BatchGatherer(types);
        int[] selection = new int[Math.min(order.length, Batch.MAX_ROW_COUNT)];
        return new RangeReader(order.length, (startIndex, count) -> {
            System.arraycopy(order, startIndex, selection, 0, count);
            return gatherer.gatherRows(batch.columns(), selection, count);
        });
    }

    private void sortByKey(int keyIndex, int start, int end) {
        if (keyIndex == keys.size() || end - start < 2) {
            return;
        }
        SortKey key = keys.get(keyIndex);
        boolean[] nulls = batch.getColumn(key.column()).nulls();
        if (nulls == null) {
            sortValues(keyIndex, start, end, 0);
        } else if (key.isNullsFirst()) {
            int boundary = moveToFront(nulls, true, start, end);
            sortByKey(keyIndex + 1, start, boundary);
            sortValues(keyIndex, boundary, end, 0);
        } else {
            int boundary = moveToFront(nulls, false, start, end);
            sortValues(keyIndex, start, boundary, 0);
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
    private void sortValues(int keyIndex, int start, int end, int textOffset) {
        SortKey key = keys.get(keyIndex);
        Vector column = batch.getColumn(key.column());
        if (column instanceof ObjectVector || textOffset > MAX_TEXT_OFFSET) {
            sortByComparison(keyIndex, start, end);
            return;
        }
        long inversion = key.isDescending() ? -1 : 0;
        computeImages(column, start, end, textOffset, inversion);
        radixSorter.sortRange(start, end);
        boolean isText = column instanceof TextVector || column instanceof DictionaryVector;
        if (!isText && keyIndex + 1 == keys.size()) {
            return;
        }
        for (int runStart = start, runEnd; runStart < end; runStart = runEnd) {
            long image = images[runStart];
            runEnd = runStart + 1;
            while (runEnd < end && images[runEnd] == image) {
                runEnd++;
            }
            if (runEnd - runStart > 1 && isText && ((image ^ inversion) & 0xFF) > TEXT_BYTES_PER_IMAGE) {
                sortValues(keyIndex, runStart, runEnd, textOffset + TEXT_BYTES_PER_IMAGE);
            } else {
                sortByKey(keyIndex + 1, runStart, runEnd);
            }
        }
    }

    private void computeImages(Vector column, int start, int end, int textOffset, long inversion) {
        if (column instanceof LongVector longs) {
            for (int index = start; index < end; index++) {
                images[index] = longs.values()[rows[index]] ^ inversion;
            }
        } else if (column instanceof DoubleVector doubles) {
            for (int index = start; index < end; index++) {
                images[index] = Values.toSortableBits(doubles.values()[rows[index]]) ^ inversion;
            }
        } else {
            TextVector entries = Texts.getEntries(column);
            for (int index = start; index < end; index++) {
                images[index] =
                        computeTextImage(entries, Texts.getEntryIndex(column, rows[index]), textOffset) ^ inversion;
            }
        }
    }

    /** Returns seven zero-padded bytes and then the remaining length, which is capped at 8 if more bytes follow. */
    private static long computeTextImage(TextVector text, int entryIndex, int textOffset) {
        int start = text.offsets()[entryIndex] + textOffset;
        int remainingLength = text.offsets()[entryIndex + 1] - start;
        long image = Math.min(remainingLength, TEXT_BYTES_PER_IMAGE + 1);
        for (int index = 0; index < Math.min(remainingLength, TEXT_BYTES_PER_IMAGE); index++) {
            image |= (text.bytes()[start + index] & 0xFFL) << (Byte.SIZE * (TEXT_BYTES_PER_IMAGE - index));
        }
        return image ^ Long.MIN_VALUE;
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
