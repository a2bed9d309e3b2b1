package gangway.engine.sort;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.DataType;
import gangway.columnar.Dictionary;
import gangway.columnar.DictionaryVector;
import gangway.columnar.DoubleVector;
import gangway.columnar.LongVector;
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
import java.util.function.IntToLongFunction;

/**
 * Computes the stable sort order of one batch of any size, a key at a time. The rows that tie in all keys so far form runs,
 * and each key divides them further: it radix-sorts a 64-bit image of its values within each run. Text is taken seven bytes
 * at a time, from the first byte in which a run differs. Not thread-safe.
 */
public final class BatchSorter {
    /** The memory that sorting needs for each row, beside the batch. */
    public static final int BYTES_PER_ROW = 56;
    /** Strings that tie in this many images are compared directly, which bounds the recursion depth. */
    private static final int MAX_TEXT_DEPTH = 16;
    /** Up to this many needless images cost less than a separate loop for the next run. */
    private static final int MAX_GAP = 16;

    private static final int NO_DIFFERENCE = Integer.MAX_VALUE;

    /** Tells which runs need sorting. If it rejects a run, it must reject every part of it. */
    @FunctionalInterface
    interface RunFilter {
        RunFilter ALL = (_, _) -> true;

        boolean needsSorting(int start, int end);
    }

    private final List<DataType> types;
    private final Batch batch;
    private final int[] rows;
    private final int count;
    private final RunFilter filter;
    private final Runnable checkpoint;
    private final long[] images;
    private final RadixSorter radixSorter;
    /** Has one more element for the end of the last run. */
    private final boolean[] isRunStart;
    /** The start and the end of each run that the current key must sort. */
    private final int[] runBounds;

    private int boundCount;
    private int comparisonCount;

    /** Creates a sorter of the first {@code count} elements of {@code rows}, which are row indexes of {@code batch}. */
    public BatchSorter(
            List<DataType> types, Batch batch, int[] rows, int count, SortBuffers buffers, Runnable checkpoint) {
        this(types, batch, rows, count, RunFilter.ALL, buffers, checkpoint);
    }

    BatchSorter(
            List<DataType> types,
            Batch batch,
            int[] rows,
            int count,
            RunFilter filter,
            SortBuffers buffers,
            Runnable checkpoint) {
        this.types = types;
        this.batch = batch;
        this.rows = rows;
        this.count = count;
        this.filter = filter;
        this.checkpoint = checkpoint;
        buffers.images = Longs.ensureCapacity(buffers.images, count, count / 16);
        buffers.runBounds = Ints.ensureCapacity(buffers.runBounds, count + 1, count / 16);
        images = buffers.images;
        runBounds = buffers.runBounds;
        radixSorter = new RadixSorter(images, rows, buffers, checkpoint);
        isRunStart = new boolean[count + 1];
        isRunStart[0] = true;
        isRunStart[count] = true;
    }

    /** Returns the rows of {@code batch} in the order of {@code keys}. */
    static BatchReader readSorted(List<DataType> types, List<SortKey> keys, Batch batch, Runnable checkpoint) {
        int[] order = Columns.createRange(0, batch.rowCount());
        sortRows(types, keys, batch, order, order.length, checkpoint);
        return readRows(types, batch, order, 0, order.length);
    }

    /** Returns the rows of {@code batch} whose indexes are in {@code order} from {@code start} up to {@code end}. */
    public static BatchReader readRows(List<DataType> types, Batch batch, int[] order, int start, int end) {
        BatchGatherer gatherer = new BatchGatherer(types);
        int[] selection = new int[Math.min(end - start, Batch.MAX_ROW_COUNT)];
        long byteCount = BatchSizes.estimateBytes(batch) / Math.max(1, batch.rowCount()) * (end - start);
        return new RangeReader(end - start, byteCount, (offset, count) -> {
            System.arraycopy(order, start + offset, selection, 0, count);
            return gatherer.gatherRows(batch.columns(), selection, count);
        });
    }

    /** Sorts the first {@code count} elements of {@code rows}, which are row indexes of {@code batch}. */
    public static void sortRows(
            List<DataType> types, List<SortKey> keys, Batch batch, int[] rows, int count, Runnable checkpoint) {
        new BatchSorter(types, batch, rows, count, new SortBuffers(), checkpoint).sortByKeys(keys);
    }

    /** Sorts the rows that tie in the keys of earlier calls. */
    public void sortByKeys(List<SortKey> keys) {
        for (SortKey key : keys) {
            listRuns();
            if (boundCount == 0) {
                return;
            }
            Vector column = batch.getColumn(key.column());
            boolean[] nulls = column.nulls();
            if (nulls != null) {
                separateNulls(nulls, key.isNullsFirst());
            }
            sortValues(key, column);
        }
    }

    /** Returns a flag for each position whose row differs from its predecessor in the keys so far, and for the end. */
    public boolean[] getRunStarts() {
        return isRunStart;
    }

    private void listRuns() {
        // A run of several rows begins where the flags fall, and ends where they rise.
        int listedCount = 0;
        for (int index = 0, flag = 1; index < count; index++) {
            int nextFlag = isRunStart[index + 1] ? 1 : 0;
            runBounds[listedCount] = index + nextFlag;
            listedCount += flag ^ nextFlag;
            flag = nextFlag;
        }
        boundCount = 0;
        for (int index = 0; index < listedCount; index += 2) {
            if (filter.needsSorting(runBounds[index], runBounds[index + 1])) {
                runBounds[boundCount++] = runBounds[index];
                runBounds[boundCount++] = runBounds[index + 1];
            }
        }
    }

    /** Stably moves the NULLs of each run to one end, and narrows the run to its other rows. */
    private void separateNulls(boolean[] nulls, boolean isNullsFirst) {
        for (int boundIndex = 0; boundIndex < boundCount; boundIndex += 2) {
            int start = runBounds[boundIndex];
            int frontEnd = start;
            int backCount = 0;
            for (int index = start; index < runBounds[boundIndex + 1]; index++) {
                int row = rows[index];
                int isFront = nulls[row] == isNullsFirst ? 1 : 0;
                rows[frontEnd] = row;
                images[start + backCount] = row;
                frontEnd += isFront;
                backCount += 1 - isFront;
            }
            for (int index = 0; index < backCount; index++) {
                rows[frontEnd + index] = (int) images[start + index];
            }
            isRunStart[frontEnd] = true;
            runBounds[boundIndex + (isNullsFirst ? 0 : 1)] = frontEnd;
        }
    }

    private void sortValues(SortKey key, Vector column) {
        int tiedCount = 0;
        for (int index = 0; index < boundCount; index += 2) {
            tiedCount += runBounds[index + 1] - runBounds[index];
        }
        long inversion = KeyImages.getInversion(key);
        if (column instanceof LongVector || column instanceof DoubleVector) {
            sortByImages((start, end) -> KeyImages.computeImages(column, rows, start, end, 0, inversion, images));
        } else if (column instanceof DictionaryVector(int[] codes, Dictionary dictionary, boolean[] _)
                && dictionary.getSize() <= tiedCount / 2) {
            int[] ranks = rankEntries(dictionary);
            sortByImages((start, end) -> {
                for (int index = start; index < end; index++) {
                    images[index] = ranks[codes[rows[index]]] ^ inversion;
                }
            });
        } else if (!trySortByWideImages(column, inversion)) {
            TextRows text =
                    column instanceof TextVector || column instanceof DictionaryVector ? TextRows.of(column) : null;
            for (int index = 0; index < boundCount; index += 2) {
                if (text == null) {
                    sortByComparison(key, runBounds[index], runBounds[index + 1]);
                } else {
                    sortText(key, text, runBounds[index], runBounds[index + 1], 0, 0);
                }
            }
        }
    }

    private boolean trySortByWideImages(Vector column, long inversion) {
        WideImages wide = WideImages.createIfPossible(column, rows, count);
        if (wide != null) {
            sortByWord(wide.upperWord(), inversion);
            listRuns();
            sortByWord(wide.lowerWord(), inversion);
        }
        return wide != null;
    }

    private void sortByWord(IntToLongFunction wordOfRow, long inversion) {
        sortByImages((start, end) -> {
            for (int index = start; index < end; index++) {
                images[index] = wordOfRow.applyAsLong(rows[index]) ^ inversion;
            }
        });
    }

    private interface ImageWriter {
        void writeImages(int start, int end);
    }

    /** Sorts each run by images that are equal only for equal values. */
    private void sortByImages(ImageWriter writer) {
        for (int first = 0, last; first < boundCount; first = last + 1) {
            last = first + 1;
            while (last + 1 < boundCount
                    && runBounds[last + 1] - runBounds[last] < MAX_GAP
                    && runBounds[last] - runBounds[first] < Batch.MAX_ROW_COUNT) {
                last += 2;
            }
            writer.writeImages(runBounds[first], runBounds[last]);
            for (int index = first; index < last; index += 2) {
                radixSorter.sortRange(runBounds[index], runBounds[index + 1]);
                markChanges(runBounds[index], runBounds[index + 1]);
            }
        }
    }

    private void markChanges(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long difference = images[index] ^ images[index - 1];
            isRunStart[index] = (int) ((difference | -difference) >>> 63) != 0;
        }
    }

    /** Returns a number for each entry that has the order of the strings. */
    private int[] rankEntries(Dictionary dictionary) {
        int[] order = Columns.createRange(0, dictionary.getSize());
        BatchSorter sorter = new BatchSorter(
                List.of(DataType.TEXT),
                new Batch(order.length, dictionary.getEntries()),
                order,
                order.length,
                new SortBuffers(),
                checkpoint);
        sorter.sortByKeys(List.of(new SortKey(0, false, false)));
        int[] ranks = new int[order.length];
        for (int index = 0, rank = 0; index < order.length; index++) {
            rank += sorter.isRunStart[index] ? 1 : 0;
            ranks[order[index]] = rank;
        }
        return ranks;
    }

    /** Sorts a run of non-null strings that are equal in their first {@code textOffset} bytes. */
    private void sortText(SortKey key, TextRows text, int start, int end, int textOffset, int depth) {
        if (end - start < 2 || !filter.needsSorting(start, end)) {
            return;
        }
        if (depth == MAX_TEXT_DEPTH) {
            sortByComparison(key, start, end);
            return;
        }
        int imageOffset = findFirstDifference(text, start, end, textOffset);
        if (imageOffset == NO_DIFFERENCE) {
            return;
        }
        long inversion = KeyImages.getInversion(key);
        KeyImages.computeTextImages(text, rows, start, end, imageOffset, inversion, images);
        radixSorter.sortRange(start, end);
        markChanges(start, end);
        for (int runStart = start, runEnd; runStart < end; runStart = runEnd) {
            runEnd = runStart + 1;
            while (!isRunStart[runEnd]) {
                runEnd++;
            }
            if (runEnd - runStart > 1 && KeyImages.hasMoreText(images[runStart] ^ inversion)) {
                sortText(key, text, runStart, runEnd, imageOffset + KeyImages.TEXT_BYTE_COUNT, depth + 1);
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

    private void sortByComparison(SortKey key, int start, int end) {
        RowComparator comparator = new RowComparator(types, List.of(key));
        Ints.asList(rows).subList(start, end).sort((left, right) -> {
            if (++comparisonCount % Batch.MAX_ROW_COUNT == 0) {
                checkpoint.run();
            }
            return comparator.compareRows(batch, left, batch, right);
        });
        for (int index = start + 1; index < end; index++) {
            isRunStart[index] = comparator.compareRows(batch, rows[index - 1], batch, rows[index]) != 0;
        }
    }
}
