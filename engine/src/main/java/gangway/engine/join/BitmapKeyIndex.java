package gangway.engine.join;

import gangway.columnar.Batch;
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
final class BitmapKeyIndex implements KeyFinder {
    /** At this density the bitmap takes 64 bytes per key, about twice as much as a hash table. */
    private static final long MAX_SPAN_PER_KEY = 256;

    private static final long MIN_MAX_SPAN = 1 << 12;

    private final long minimum;
    /** An offset above that of every key, to which values outside the range are clamped. */
    private final long absentOffset;

    private final long[] words;
    private final int keyCount;

    BitmapKeyIndex(List<Batch> batches, int keyColumn, CodeRange range) {
        minimum = range.getMinimum();
        absentOffset = range.getSpan() + 1;
        words = new long[(int) (absentOffset / Integer.SIZE) + 1];
        for (Batch batch : batches) {
            setBits(words, minimum, ((LongVector) batch.getColumn(keyColumn)).values(), batch.rowCount());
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

    /** Ignores the NULL flags of {@code keys}. */
    @Override
    public void findKeys(Vector[] keys, int rowCount, int[] ids) {
        findRanks(words, minimum, absentOffset, ((LongVector) keys[0]).values(), rowCount, ids);
    }

    private static void findRanks(long[] words, long minimum, long absentOffset, long[] keys, int rowCount, int[] ids) {
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            // Adding MIN_VALUE to both operands makes the minimum unsigned, and the cast drops it again.
            int offset = (int) Math.min(keys[rowIndex] - minimum + Long.MIN_VALUE, absentOffset + Long.MIN_VALUE);
            long word = words[offset >>> 5];
            int bitsUpToKey = (int) word << ~offset;
            ids[rowIndex] = (((int) (word >>> Integer.SIZE) + Integer.bitCount(bitsUpToKey)) & (bitsUpToKey >> 31)) - 1;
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
