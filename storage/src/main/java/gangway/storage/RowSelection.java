package gangway.storage;

import gangway.columnar.Buffers;
import gangway.columnar.simd.BitmapLoops;
import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The rows of the current block that have passed the filters so far: a bitmap, and on demand a list of indexes. */
final class RowSelection {
    /** Below one row in this many, visiting the selected rows is faster than a vector loop over the block. */
    private static final int SPARSE_RATIO = 6;

    private static final int[] ALL_ROWS =
            IntStream.range(0, RowGroup.BLOCK_ROW_COUNT).toArray();

    private final long[] bitmap = new long[RowGroup.BLOCK_ROW_COUNT / Long.SIZE];
    /** All zero except between {@link #markBetween} and {@link #retainMarked}. */
    private final long[] marks = new long[bitmap.length];

    private int[] rows = {};
    private boolean areRowsCurrent;
    private int blockRowCount;
    private int count;

    void selectAll(int rowCount) {
        for (int wordIndex = 0; wordIndex < bitmap.length; wordIndex++) {
            int bitCount = Math.clamp(rowCount - wordIndex * (long) Long.SIZE, 0, Long.SIZE);
            bitmap[wordIndex] = bitCount == 0 ? 0 : -1L >>> (Long.SIZE - bitCount);
        }
        blockRowCount = rowCount;
        count = rowCount;
    }

    /** Returns the indexes of the selected rows in ascending order. */
    int[] getRows() {
        if (isWholeBlock()) {
            return ALL_ROWS;
        }
        if (!areRowsCurrent) {
            listRows();
            areRowsCurrent = true;
        }
        return rows;
    }

    int getCount() {
        return count;
    }

    int getBlockRowCount() {
        return blockRowCount;
    }

    boolean isWholeBlock() {
        return count == blockRowCount;
    }

    boolean isSparse() {
        return count * SPARSE_RATIO < blockRowCount;
    }

    /** Moves the elements of the selected rows to the start of {@code blockValues}, which has one for every row. */
    void compactValues(int[] blockValues) {
        if (!isWholeBlock()) {
            BitmapLoops.compactValues(blockValues, blockRowCount, bitmap, blockValues);
        }
    }

    /** Marks the rows whose element of {@code blockValues} lies between two inclusive bounds. */
    void markBetween(int[] blockValues, int lower, int upper) {
        if (lower <= upper) {
            BitmapLoops.markBetween(blockValues, blockRowCount, lower, upper, marks);
        }
    }

    void retainMarked() {
        count = 0;
        for (int wordIndex = 0; wordIndex < bitmap.length; wordIndex++) {
            bitmap[wordIndex] &= marks[wordIndex];
            count += Long.bitCount(bitmap[wordIndex]);
        }
        Arrays.fill(marks, 0);
        areRowsCurrent = false;
    }

    /**
     * Retains the rows whose value, modulo the power-of-two length of {@code flags}, has the flag 1.
     *
     * @param values one for each selected row
     */
    void retainFlagged(int[] values, byte[] flags) {
        int[] selectedRows = getRows();
        for (int index = 0; index < count; index++) {
            marks[selectedRows[index] >>> 6] |= (long) flags[values[index] & (flags.length - 1)] << selectedRows[index];
        }
        retainMarked();
    }

    /** Retains the rows whose index in the selection passes {@code predicate}. */
    void retainIf(IntPredicate predicate) {
        int[] selectedRows = getRows();
        for (int index = 0; index < count; index++) {
            marks[selectedRows[index] >>> 6] |= (predicate.test(index) ? 1L : 0L) << selectedRows[index];
        }
        retainMarked();
    }

    private void listRows() {
        if (!isSparse()) {
            rows = Buffers.ensureCapacity(rows, blockRowCount);
            BitmapLoops.compactValues(ALL_ROWS, blockRowCount, bitmap, rows);
            return;
        }
        rows = Buffers.ensureCapacity(rows, count);
        int index = 0;
        for (int wordIndex = 0; wordIndex < bitmap.length; wordIndex++) {
            for (long word = bitmap[wordIndex]; word != 0; word &= word - 1) {
                rows[index++] = wordIndex * Long.SIZE + Long.numberOfTrailingZeros(word);
            }
        }
    }
}
