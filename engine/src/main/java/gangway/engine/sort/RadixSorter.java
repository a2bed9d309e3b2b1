package gangway.engine.sort;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import java.math.RoundingMode;

/** A stable most-significant-digit radix sort of signed 64-bit keys, each with a row index. */
public final class RadixSorter {
    private static final int MAX_INSERTION_SORT_LENGTH = 24;
    private static final int MAX_DIGIT_BIT_COUNT = 10;

    private final long[] keys;
    private final int[] rows;
    private final Runnable checkpoint;
    private long[] scatteredKeys = {};
    private int[] scatteredRows = {};

    public RadixSorter(long[] keys, int[] rows, Runnable checkpoint) {
        this.keys = keys;
        this.rows = rows;
        this.checkpoint = checkpoint;
    }

    public void sortRange(int start, int end) {
        int length = end - start;
        if (length <= MAX_INSERTION_SORT_LENGTH) {
            sortByInsertion(start, end);
            return;
        }
        long minimum = Long.MAX_VALUE;
        long maximum = Long.MIN_VALUE;
        for (int index = start; index < end; index++) {
            minimum = Math.min(minimum, keys[index]);
            maximum = Math.max(maximum, keys[index]);
        }
        if (minimum == maximum) {
            return;
        }
        if (length >= Batch.MAX_ROW_COUNT) {
            checkpoint.run();
        }
        // The digit is the highest bits in which the keys of this range differ.
        int digitBitCount = Math.min(MAX_DIGIT_BIT_COUNT, IntMath.log2(length, RoundingMode.CEILING));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum) - digitBitCount);
        int[] endOffsets = scatterByDigit(start, end, minimum, shift, (int) ((maximum - minimum) >>> shift) + 1);
        int offset = 0;
        for (int digit = 0; shift > 0 && digit < endOffsets.length; digit++) {
            if (endOffsets[digit] - offset > 1) {
                sortRange(start + offset, start + endOffsets[digit]);
            }
            offset = endOffsets[digit];
        }
    }

    /** Orders the range by one digit, and returns the end of each digit's keys relative to {@code start}. */
    private int[] scatterByDigit(int start, int end, long minimum, int shift, int digitCount) {
        if (scatteredKeys.length == 0) {
            scatteredKeys = new long[keys.length];
            scatteredRows = new int[keys.length];
        }
        int[] offsets = new int[digitCount];
        for (int index = start; index < end; index++) {
            offsets[(int) ((keys[index] - minimum) >>> shift)]++;
        }
        for (int digit = 0, offset = 0; digit < digitCount; digit++) {
            int count = offsets[digit];
            offsets[digit] = offset;
            offset += count;
        }
        for (int index = start; index < end; index++) {
            int target = offsets[(int) ((keys[index] - minimum) >>> shift)]++;
            scatteredKeys[target] = keys[index];
            scatteredRows[target] = rows[index];
        }
        System.arraycopy(scatteredKeys, 0, keys, start, end - start);
        System.arraycopy(scatteredRows, 0, rows, start, end - start);
        return offsets;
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
