package gangway.columnar;

import gangway.columnar.simd.BitmapLoops;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A subset of the rows of one batch: a bitmap, and on demand a list of indexes. Not thread-safe.
 *
 * <p>The target of a gather may be its source. It must have room for all rows of the batch, not only the selected ones.
 */
public final class RowSelection {
    /** Below one row in this many, visiting the selected rows is faster than a vector loop over the batch. */
    private static final int SPARSE_RATIO = 6;

    private static final int[] ALL_ROWS =
            IntStream.range(0, Batch.MAX_ROW_COUNT).toArray();

    private final long[] bitmap = new long[Batch.MAX_ROW_COUNT / Long.SIZE];

    /** All zero except between {@link #markBetween} and {@link #retainMarked}. The last word is padding. */
    private final long[] marks = new long[bitmap.length + 1];

    private int[] rows = {};
    private boolean areRowsCurrent;
    private int batchRowCount;
    private int count;

    /** Selects all {@code rowCount} rows of a new batch. */
    public RowSelection selectAll(int rowCount) {
        int fullWordCount = rowCount / Long.SIZE;
        Arrays.fill(bitmap, 0, fullWordCount, -1L);
        if (rowCount % Long.SIZE != 0) {
            bitmap[fullWordCount] = (1L << (rowCount % Long.SIZE)) - 1;
        }
        batchRowCount = rowCount;
        count = rowCount;
        return this;
    }

    /** Returns the indexes of the selected rows in ascending order. The caller must not change them. */
    public int[] getRows() {
        if (isWholeBatch()) {
            return ALL_ROWS;
        }
        if (!areRowsCurrent) {
            listRows();
            areRowsCurrent = true;
        }
        return rows;
    }

    public int getCount() {
        return count;
    }

    public int getBatchRowCount() {
        return batchRowCount;
    }

    public boolean isWholeBatch() {
        return count == batchRowCount;
    }

    public boolean isSparse() {
        return count * SPARSE_RATIO < batchRowCount;
    }

    public void gatherInts(int[] source, int[] target) {
        if (isSparse()) {
            Gatherer.gatherInts(source, getRows(), 0, count, target, 0);
        } else {
            BitmapLoops.compactValues(source, batchRowCount, bitmap, target);
        }
    }

    public void gatherLongs(long[] source, long[] target) {
        if (isSparse()) {
            Gatherer.gatherLongs(source, getRows(), 0, count, target, 0);
        } else {
            BitmapLoops.compactValues(source, batchRowCount, bitmap, target);
        }
    }

    public void gatherFlags(boolean[] source, boolean[] target) {
        BitmapLoops.compactFlags(source, batchRowCount, bitmap, target);
    }

    /** Marks the rows whose element of {@code batchValues} lies between two inclusive bounds. */
    public void markBetween(int[] batchValues, int lower, int upper) {
        if (lower <= upper) {
            BitmapLoops.markBetween(batchValues, batchRowCount, lower, upper, marks);
        }
    }

    public void markBetween(long[] batchValues, long lower, long upper) {
        if (lower <= upper) {
            BitmapLoops.markBetween(batchValues, batchRowCount, lower, upper, marks);
        }
    }

    public void markFlags(boolean[] batchFlags, boolean expected) {
        BitmapLoops.markFlags(batchFlags, batchRowCount, expected, marks);
    }

    public void retainMarked() {
        int retainedCount = 0;
        for (int wordIndex = 0; wordIndex < getWordCount(); wordIndex++) {
            bitmap[wordIndex] &= marks[wordIndex];
            marks[wordIndex] = 0;
            retainedCount += Long.bitCount(bitmap[wordIndex]);
        }
        count = retainedCount;
        areRowsCurrent = false;
    }

    /** Retains the rows whose element of {@code batchValues} is at least {@code lower}. */
    public void retainAtLeast(int[] batchValues, int lower) {
        markBetween(batchValues, lower, Integer.MAX_VALUE);
        retainMarked();
    }

    /** Retains the rows whose element of {@code batchValues} lies between two inclusive bounds. */
    public void retainBetween(long[] batchValues, long lower, long upper) {
        markBetween(batchValues, lower, upper);
        retainMarked();
    }

    /** Retains the rows whose element of {@code batchFlags} equals {@code expected}. */
    public void retainFlags(boolean[] batchFlags, boolean expected) {
        markFlags(batchFlags, expected);
        retainMarked();
    }

    /** Retains the rows in which the boolean {@code condition} is true. */
    public void retainTrue(LongVector condition) {
        retainBetween(condition.values(), 1, 1);
        boolean[] nulls = condition.nulls();
        if (nulls != null) {
            retainFlags(nulls, false);
        }
    }

    /** Retains the rows whose result is 1. {@code results} has one element for each selected row. */
    public void retainAccepted(int[] results) {
        BitmapLoops.markBetween(results, count, 1, 1, marks);
        // A word's marks are at or before its own position, so they can be spread in place from the last word on.
        for (int wordIndex = getWordCount() - 1, position = count; wordIndex >= 0; wordIndex--) {
            position -= Long.bitCount(bitmap[wordIndex]);
            long bits = (marks[position >>> 6] >>> position) | ((marks[(position >>> 6) + 1] << 1) << ~position);
            marks[wordIndex] = Long.expand(bits, bitmap[wordIndex]);
        }
        retainMarked();
    }

    /** Removes the row at {@code rowIndex} of the batch, if it is selected. */
    public void removeRow(int rowIndex) {
        count -= (int) (bitmap[rowIndex >>> 6] >>> rowIndex) & 1;
        bitmap[rowIndex >>> 6] &= ~(1L << rowIndex);
        areRowsCurrent = false;
    }

    /** Retains the rows whose index in the selection passes {@code predicate}. */
    public void retainIf(IntPredicate predicate) {
        int[] selectedRows = getRows();
        for (int index = 0; index < count; index++) {
            marks[selectedRows[index] >>> 6] |= (predicate.test(index) ? 1L : 0L) << selectedRows[index];
        }
        retainMarked();
    }

    private int getWordCount() {
        return (batchRowCount + Long.SIZE - 1) >>> 6;
    }

    private void listRows() {
        // The scalar loop mispredicts a branch for most words that have a bit set.
        if (count > getWordCount() / 2) {
            rows = Buffers.ensureCapacity(rows, batchRowCount);
            BitmapLoops.compactValues(ALL_ROWS, batchRowCount, bitmap, rows);
            return;
        }
        rows = Buffers.ensureCapacity(rows, count);
        int index = 0;
        for (int wordIndex = 0; index < count; wordIndex++) {
            for (long word = bitmap[wordIndex]; word != 0; word &= word - 1) {
                rows[index++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
    }
}
