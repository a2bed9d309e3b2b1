package gangway.engine.join;

import gangway.engine.vector.Prefetcher;
import gangway.columnar.KeyFilter;
import gangway.columnar.Batch;
import gangway.columnar.Buffers;
import gangway.columnar.LongVector;
import gangway.columnar.Vector;
import gangway.engine.key.CodeRange;
import gangway.engine.key.KeyFinder;
import java.util.List;

/**
 * Numbers integer keys by their rank in a bitmap of their range. A lookup is one load and a population count, with no
 * collision and no branch, and keys that are close in value are close in memory. Immutable.
 *
 * <p>Each word covers 32 values: the lower half is their bitmap, and the upper half counts the keys of earlier words.
 */
final class BitmapKeyIndex {
    /** At this density the bitmap takes 64 bytes per key, about twice as much as a hash table. */
    private static final long MAX_SPAN_PER_KEY = 256;

    private static final long MIN_MAX_SPAN = 1 << 12;

    private final long minimum;
    /** An offset above that of every key, to which values outside the range are clamped. */
    private final long absentOffset;

    private final long[] words;
    private final int keyCount;

    /** Indexes the only column of {@code batches}. */
    BitmapKeyIndex(List<Batch> batches, CodeRange range) {
        minimum = range.getMinimum();
        absentOffset = range.getSpan() + 1;
        words = new long[(int) (absentOffset / Integer.SIZE) + 1];
        for (Batch batch : batches) {
            setBits(words, minimum, ((LongVector) batch.getColumn(0)).values(), batch.rowCount());
        }
        keyCount = storeRanks(words);
    }

    static boolean isSuitable(CodeRange range, int rowCount) {
        return !range.isNullable()
                && Long.compareUnsigned(
                                range.getSpan(),
                                Math.min(Integer.MAX_VALUE, MIN_MAX_SPAN + MAX_SPAN_PER_KEY * rowCount))
                        < 0;
    }

    int getKeyCount() {
        return keyCount;
    }

    long getRetainedBytes() {
        return (long) Long.BYTES * words.length;
    }

    /** Requires a filter with the same minimum. */
    void addKeysTo(KeyFilter filter) {
        for (int wordIndex = 0; wordIndex < words.length; wordIndex++) {
            filter.addBits(wordIndex, (int) words[wordIndex]);
        }
    }

    /** Returns a finder that ignores NULL flags. */
    KeyFinder createFinder() {
        return new Finder();
    }

    /** Only the middle of its three loops is scalar, and being short, it keeps many cache misses in flight. */
    private final class Finder implements KeyFinder {
        private final Prefetcher prefetcher = new Prefetcher();
private int[] bitsUpToKey = {};

        @Override
        public void findKeys(Vector[] keys, int rowCount, int[] ids) {
            bitsUpToKey = Buffers.ensureCapacity(bitsUpToKey, rowCount);
            computeOffsets(((LongVector) keys[0]).values(), rowCount, minimum, absentOffset, ids);
            if (Prefetcher.exceedsCache(getRetainedBytes())) {
prefetcher.prefetchRange(words, Prefetcher.findMinimum(ids, rowCount) >>> 5, Prefetcher.findMaximum(ids, rowCount) >>> 5, rowCount); }
loadWords(words, ids, rowCount, bitsUpToKey);
            addRanks(bitsUpToKey, rowCount, ids);
        }
    }

    private static void computeOffsets(long[] keys, int rowCount, long minimum, long absentOffset, int[] offsets) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long offset = keys[rowIndex] - minimum;
            long outsideMask = (offset | (absentOffset - offset)) >> 63;
            offsets[rowIndex] = (int) (offset ^ ((offset ^ absentOffset) & outsideMask));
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

    private static void setBits(long[] words, long minimum, long[] keys, int rowCount) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            int offset = (int) (keys[rowIndex] - minimum);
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
