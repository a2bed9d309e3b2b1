package gangway.engine.sort;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.simd.ReductionLoops;
import java.math.RoundingMode;
import java.util.Arrays;

/**
 * A stable sort of signed 64-bit keys, each with a row index. One pass scatters a range that fits in the CPU cache into
 * about as many buckets as it has keys, by their leading bits. A {@link ShortRunSorter} finishes the short buckets, and
 * the long ones are scattered again. Not thread-safe.
 */
public final class RadixSorter {
    private static final int MAX_INSERTION_SORT_LENGTH = 8;

    /** A longer range exceeds the L2 cache, so each of its buckets needs a cache line and a TLB entry of its own. */
    private static final int MAX_CACHED_LENGTH = 1 << 16;

    private static final int UNCACHED_DIGIT_BIT_COUNT = 9;
    private static final int MAX_DIGIT_BIT_COUNT = 14;

    private final long[] keys;
    private final int[] rows;
    private final Runnable checkpoint;
    private final SortBuffers buffers;

    /** A stack of the start and the end of each range that remains to be sorted. */
    private int[] pendingBounds = new int[2];

    private int pendingCount;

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
            return;
        }
        pushRange(start, end);
        while (pendingCount > 0) {
            pendingCount -= 2;
            if (!isSorted(pendingBounds[pendingCount], pendingBounds[pendingCount + 1])) {
                sortByLeadingDigit(pendingBounds[pendingCount], pendingBounds[pendingCount + 1]);
            }
        }
    }

    private void sortByLeadingDigit(int start, int end) {
        int length = end - start;
        if (length >= Batch.MAX_ROW_COUNT) {
            checkpoint.run();
        }
        ReductionLoops.LongBounds bounds = ReductionLoops.findBounds(keys, start, end);
        long minimum = bounds.minimum();
        long span = bounds.maximum() - minimum;
        int digitBitCount = length > MAX_CACHED_LENGTH
                ? UNCACHED_DIGIT_BIT_COUNT
                : Math.min(MAX_DIGIT_BIT_COUNT, IntMath.log2(length, RoundingMode.FLOOR));
        int shift = Math.max(0, Long.SIZE - Long.numberOfLeadingZeros(span) - digitBitCount);
        int bucketCount = (int) (span >>> shift) + 1;

        buffers.scatteredKeys = Longs.ensureCapacity(buffers.scatteredKeys, length, length / 8);
        buffers.scatteredRows = Ints.ensureCapacity(buffers.scatteredRows, length, length / 8);
        buffers.bucketEnds = Buffers.ensureCapacity(buffers.bucketEnds, bucketCount);
        Arrays.fill(buffers.bucketEnds, 0, bucketCount, 0);
        countDigits(keys, start, end, minimum, shift, buffers.bucketEnds);
        int firstLongBucket = pendingCount;
        locateBuckets(start, bucketCount, shift == 0 ? Integer.MAX_VALUE : ShortRunSorter.MAX_RUN_LENGTH);
        scatterKeys(start, end, minimum, shift);
        if (shift == 0) {
            copyBack(start, start, end);
            return;
        }
        int position = start;
        for (int index = firstLongBucket; index < pendingCount; index += 2) {
            sortShortBuckets(start, position, pendingBounds[index], minimum, shift);
            position = pendingBounds[index + 1];
            copyBack(start, pendingBounds[index], position);
        }
        sortShortBuckets(start, position, end, minimum, shift);
    }

    /** Replaces the size of each bucket by its offset, and pushes the buckets that exceed {@code maxLength}. */
    private void locateBuckets(int origin, int bucketCount, int maxLength) {
        int[] offsets = buffers.bucketEnds;
        for (int digit = 0, offset = 0; digit < bucketCount; digit++) {
            int size = offsets[digit];
            offsets[digit] = offset;
            if (size > maxLength) {
                pushRange(origin + offset, origin + offset + size);
            }
            offset += size;
        }
    }

    private void scatterKeys(int start, int end, long minimum, int shift) {
        int[] offsets = buffers.bucketEnds;
        long[] targetKeys = buffers.scatteredKeys;
        int[] targetRows = buffers.scatteredRows;
        for (int index = start; index < end; index++) {
            long key = keys[index];
            int target = offsets[(int) ((key - minimum) >>> shift)]++;
            targetKeys[target] = key;
            targetRows[target] = rows[index];
        }
    }

    /** Moves whole buckets from the scattered arrays, which begin at the position {@code origin}, and sorts each. */
    private void sortShortBuckets(int origin, int start, int end, long minimum, int shift) {
        for (int offset = start - origin, endOffset; offset < end - origin; offset = endOffset) {
            long lastKey = buffers.scatteredKeys[Math.min(end - origin, offset + ShortRunSorter.BLOCK_LENGTH) - 1];
            endOffset = buffers.bucketEnds[(int) ((lastKey - minimum) >>> shift)];
            buffers.shortRuns.loadBlock(buffers.scatteredKeys, buffers.scatteredRows, offset, endOffset);
            buffers.shortRuns.defineRunsByDigit(minimum, shift);
            buffers.shortRuns.storeSorted(keys, rows, origin + offset);
        }
    }

    private void copyBack(int origin, int start, int end) {
        System.arraycopy(buffers.scatteredKeys, start - origin, keys, start, end - start);
        System.arraycopy(buffers.scatteredRows, start - origin, rows, start, end - start);
    }

    private void pushRange(int start, int end) {
        pendingBounds = Ints.ensureCapacity(pendingBounds, pendingCount + 2, pendingCount);
        pendingBounds[pendingCount++] = start;
        pendingBounds[pendingCount++] = end;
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

    private static void countDigits(long[] keys, int start, int end, long minimum, int shift, int[] counts) {
        for (int index = start; index < end; index++) {
            counts[(int) ((keys[index] - minimum) >>> shift)]++;
        }
    }
}
