package gangway.engine.sort;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import java.math.RoundingMode;

/**
 * A stable sort of signed 64-bit keys, each with a row index. It packs the differing bits of each key above its position,
 * so that a {@link WordSorter} moves one word for each row.
 */
public final class RadixSorter {
    private static final int MAX_INSERTION_SORT_LENGTH = 8;

    private final long[] keys;
    private final int[] rows;
    private final Runnable checkpoint;
    private final SortBuffers buffers;

    public RadixSorter(long[] keys, int[] rows, Runnable checkpoint) {
        this(keys, rows, new SortBuffers(), checkpoint);
    }

    RadixSorter(long[] keys, int[] rows, SortBuffers buffers, Runnable checkpoint) {
        this.buffers = buffers;
        this.keys = keys;
        this.rows = rows;
        this.checkpoint = checkpoint;
    }

    public void sortRange(int start, int end) {
        if (end - start <= MAX_INSERTION_SORT_LENGTH) {
            sortByInsertion(start, end);
        } else if (!isSorted(start, end)) {
            sortByWords(start, end);
        }
    }

    private void sortByWords(int start, int end) {
        int length = end - start;
        if (length >= Batch.MAX_ROW_COUNT) {
            checkpoint.run();
        }
        buffers.words = Buffers.ensureCapacity(buffers.words, length);
        buffers.sortedRows = Buffers.ensureCapacity(buffers.sortedRows, length);
        long[] words = buffers.words;
        int positionBitCount = IntMath.log2(length, RoundingMode.CEILING);
        System.arraycopy(keys, start, words, 0, length);
        long minimum = findMinimum(words, length);
        int droppedBitCount = packWords(words, length, minimum, positionBitCount);
        buffers.wordSorter.sortWords(words, 0, length, positionBitCount);
        permuteRange(start, length, (1 << positionBitCount) - 1);
        for (int index = start + 1; droppedBitCount > 0 && index < end; index++) {
            if (keys[index] < keys[index - 1]) {
                index = sortSharedPrefix(start, end, index, minimum, droppedBitCount);
            }
        }
    }

    /** Sorts the keys around {@code index} that differ from its key only in the dropped bits, and returns their end. */
    private int sortSharedPrefix(int start, int end, int index, long minimum, int droppedBitCount) {
        long prefix = (keys[index] - minimum) >>> droppedBitCount;
        int runStart = index;
        int runEnd = index;
        while (runStart > start && (keys[runStart - 1] - minimum) >>> droppedBitCount == prefix) {
            runStart--;
        }
        while (runEnd < end && (keys[runEnd] - minimum) >>> droppedBitCount == prefix) {
            runEnd++;
        }
        sortRange(runStart, runEnd);
        return runEnd;
    }

    private static long findMinimum(long[] values, int length) {
        long minimum = Long.MAX_VALUE;
        for (int index = 0; index < length; index++) {
            minimum = Math.min(minimum, values[index]);
        }
        return minimum;
    }

    /** Replaces each key by its word, and returns the number of the keys' lowest bits that did not fit. */
    private static int packWords(long[] words, int length, long minimum, int positionBitCount) {
        long allBits = 0;
        for (int index = 0; index < length; index++) {
            allBits |= words[index] - minimum;
        }
        int droppedBitCount = Math.max(0, positionBitCount + 1 - Long.numberOfLeadingZeros(allBits));
        for (int index = 0; index < length; index++) {
            words[index] = (((words[index] - minimum) >>> droppedBitCount) << positionBitCount) | index;
        }
        return droppedBitCount;
    }

    private void permuteRange(int start, int length, int positionMask) {
        long[] sorted = buffers.words;
        int[] sortedRows = buffers.sortedRows;
        for (int index = 0; index < length; index++) {
            int position = start + ((int) sorted[index] & positionMask);
            sorted[index] = keys[position];
            sortedRows[index] = rows[position];
        }
        System.arraycopy(sorted, 0, keys, start, length);
        System.arraycopy(sortedRows, 0, rows, start, length);
    }

    private boolean isSorted(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            if (keys[index] < keys[index - 1]) {
                return false;
            }
        }
        return true;
    }

    private void sortByInsertion(int start, int end) {
        for (int index = start + 1; index < end; index++) {
            long key = keys[index];
            int row = rows[index];
            int target = index;
            for (; target > start && keys[target - 1] > key; target--) {
                keys[target] = keys[target - 1];
                rows[target] = rows[target - 1];
            }
            keys[target] = key;
            rows[target] = row;
        }
    }
}
