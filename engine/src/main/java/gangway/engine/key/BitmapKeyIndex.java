package gangway.engine.key;

import com.google.common.math.IntMath;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.Codes;
import gangway.columnar.ExactDivisor;
import gangway.columnar.IntegerKeyFilter;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.columnar.simd.ReductionLoops;
import gangway.engine.context.BatchReader;
import gangway.engine.vector.Prefetcher;
import org.jspecify.annotations.Nullable;

/**
 * Numbers integer keys by their rank in a bitmap of their range. A lookup is one load and a population count, with no
 * collision and no branch, and keys that are close in value are close in memory. Immutable.
 *
 * <p>Each word covers 32 values: the lower half is their bitmap, and the upper half counts the keys of earlier words. With a
 * shift, the keys that differ only in that many low bits share a bit and an id. With a step, a bit stands for one multiple of it.
 */
public final class BitmapKeyIndex {
    /** At this density the bitmap takes 64 bytes per key, about twice as much as a hash table. */
    private static final long MAX_SPAN_PER_KEY = 256;

    private static final long MIN_MAX_SPAN = 1 << 12;

    private final long minimum;
    private final int shift;
    private final @Nullable ExactDivisor step;
    /** An offset above that of every key, to which values outside the range are clamped. */
    private final long absentOffset;

    private final long[] words;
    private final int keyCount;

    /** Indexes a column of {@code rows}, which has no NULL and lies between two inclusive bounds. */
    public BitmapKeyIndex(BatchReader rows, int keyColumn, long minimum, long maximum) {
        this(rows, keyColumn, minimum, maximum, 0);
    }

    public BitmapKeyIndex(BatchReader rows, int keyColumn, long minimum, long maximum, int shift) {
        this.minimum = minimum >> shift << shift;
        this.shift = shift;
        step = null;
        absentOffset = ((maximum - this.minimum) >>> shift) + 1;
        words = new long[(int) (absentOffset / Integer.SIZE) + 1];
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            setBits(words, this.minimum, shift, ((LongVector) batch.getColumn(keyColumn)).values(), batch.rowCount());
        }
        keyCount = storeRanks(words);
    }

    private BitmapKeyIndex(long minimum, ExactDivisor step, long absentOffset, long[] words) {
        this.minimum = minimum;
        shift = 0;
        this.step = step;
        this.absentOffset = absentOffset;
        this.words = words;
        keyCount = storeRanks(words);
    }

    /**
     * Indexes the first column of {@code rows}, or returns null unless each key is {@code minimum} plus a multiple of {@code step}.
     * No key may exceed {@code maxQuotient} steps, and that many steps must fit in a long.
     */
    public static @Nullable BitmapKeyIndex tryIndexMultiples(
            BatchReader rows, long minimum, ExactDivisor step, int maxQuotient) {
        int absentOffset = maxQuotient + 1;
        long[] words = new long[absentOffset / Integer.SIZE + 1];
        int[] offsets = new int[Batch.MAX_ROW_COUNT];
        for (Batch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
            step.divideDistances(
                    ((LongVector) batch.getColumn(0)).values(), batch.rowCount(), minimum, absentOffset, offsets);
            if (ReductionLoops.findBounds(offsets, batch.rowCount()).maximum() == absentOffset) {
                return null;
            }
            for (int rowIndex = 0; rowIndex < batch.rowCount(); rowIndex++) {
                words[offsets[rowIndex] >>> 5] |= 1L << (offsets[rowIndex] & 31);
            }
        }
        return new BitmapKeyIndex(minimum, step, absentOffset, words);
    }

    /** {@code span} is the unsigned difference between the bounds of the keys. */
    public static boolean isSuitable(long span, long rowCount) {
        return Long.compareUnsigned(span, Math.min(Integer.MAX_VALUE, MIN_MAX_SPAN + MAX_SPAN_PER_KEY * rowCount)) < 0;
    }

    public int getKeyCount() {
        return keyCount;
    }

    public long getRetainedBytes() {
        return (long) Long.BYTES * words.length;
    }

    public IntegerKeyFilter createFilter() {
        int[] bitmap = new int[IntMath.ceilingPowerOfTwo(words.length)];
        Codes.narrowCodes(words, words.length, bitmap);
        return new IntegerKeyFilter(minimum, shift, step, bitmap);
    }

    /** Writes the {@code count} keys from {@code startId} to {@code keys}. Requires a shift of 0, and no step. */
    public void listKeys(int startId, int count, long[] keys) {
        int wordIndex = 0;
        for (int stride = Integer.highestOneBit(words.length); stride > 0; stride >>>= 1) {
            if (wordIndex + stride < words.length && (words[wordIndex + stride] >>> Integer.SIZE) <= startId) {
                wordIndex += stride;
            }
        }
        for (int index = (int) (words[wordIndex] >>> Integer.SIZE) - startId; index < count; wordIndex++) {
            long firstKey = minimum + (long) Integer.SIZE * wordIndex;
            for (int bits = (int) words[wordIndex]; bits != 0 && index < count; bits &= bits - 1, index++) {
                if (index >= 0) {
                    keys[index] = firstKey + Integer.numberOfTrailingZeros(bits);
                }
            }
        }
    }

    /** Returns a finder that ignores NULL flags. */
    public KeyFinder createFinder() {
        return new Finder();
    }

    /** Only the middle of its three loops is scalar, and being short, it keeps many cache misses in flight. */
    private final class Finder implements KeyFinder {
        private final Prefetcher prefetcher = new Prefetcher();
        private int[] bitsUpToKey = {};

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            bitsUpToKey = Buffers.ensureCapacity(bitsUpToKey, rowCount);
            long[] values = ((LongVector) keys[0]).values();
            if (step == null) {
                computeOffsets(values, rowCount, minimum, shift, absentOffset, ids);
            } else {
                step.divideDistances(values, rowCount, minimum, absentOffset, ids);
            }
            if (keyCount == absentOffset) {
                replaceAbsentOffsets(ids, rowCount, keyCount);
                return;
            }
            if (rowCount > 0 && Prefetcher.exceedsCache(getRetainedBytes())) {
                ReductionLoops.Bounds offsets = prefetcher.estimateBounds(ids, rowCount, (int) absentOffset);
                prefetcher.prefetchRange(words, offsets.minimum() >>> 5, offsets.maximum() >>> 5, rowCount);
            }
            loadWords(words, ids, rowCount, bitsUpToKey);
            addRanks(bitsUpToKey, rowCount, ids);
        }
    }

    private static void computeOffsets(
            long[] keys, int rowCount, long minimum, int shift, long absentOffset, int[] offsets) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long offset = (keys[rowIndex] - minimum) >>> shift;
            long outsideMask = (offset | (absentOffset - offset)) >> 63;
            offsets[rowIndex] = (int) (offset ^ ((offset ^ absentOffset) & outsideMask));
        }
    }

    /** If every value of the range is a key, each offset but {@code absentOffset} is its own rank. */
    private static void replaceAbsentOffsets(int[] offsets, int rowCount, int absentOffset) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            offsets[rowIndex] |= (absentOffset - 1 - offsets[rowIndex]) >> 31;
        }
    }

    /** Replaces each offset by the key count of earlier words, and shifts its word's bitmap so that its bit is the sign. */
    private static void loadWords(long[] words, int[] offsets, int rowCount, int[] bitsUpToKey) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int offset = offsets[rowIndex];
            long word = words[offset >>> 5];
            bitsUpToKey[rowIndex] = (int) word << ~offset;
            offsets[rowIndex] = (int) (word >>> Integer.SIZE);
        }
    }

    private static void addRanks(int[] bitsUpToKey, int rowCount, int[] ids) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int bits = bitsUpToKey[rowIndex];
            ids[rowIndex] = ((ids[rowIndex] + Integer.bitCount(bits)) & (bits >> 31)) - 1;
        }
    }

    private static void setBits(long[] words, long minimum, int shift, long[] keys, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int offset = (int) ((keys[rowIndex] - minimum) >>> shift);
            words[offset >>> 5] |= 1L << (offset & 31);
        }
    }

    private static int storeRanks(long[] words) {
        int keyCount = 0;
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            long bits = words[wordIndex];
            words[wordIndex] = bits | ((long) keyCount << Integer.SIZE);
            keyCount += Long.bitCount(bits);
        }
        return keyCount;
    }
}
