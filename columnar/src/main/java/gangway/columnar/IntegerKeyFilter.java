package gangway.columnar;

import com.google.common.math.IntMath;

/**
 * A superset of some integers: a bitmap, indexed by the distance from the least integer modulo the bitmap's size. It is
 * exact within their range if that fits, and otherwise a Bloom filter whose one hash keeps nearby keys in one cache
 * line.
 */
public final class IntegerKeyFilter implements KeyFilter {
    /** With more bits, a filter would cost more in cache misses than it saves in false positives. */
    private static final int MAX_BIT_COUNT = 1 << 27;

    private static final int MAX_BITS_PER_KEY = 512;

    /** A filter that cannot be exact exceeds {@link #CACHED_BIT_COUNT} only to keep this many bits per key. */
    private static final int INEXACT_BITS_PER_KEY = 8;

    private static final int CACHED_BIT_COUNT = 1 << 21;

    /** A range is searched for keys only if that costs far less than testing the rows of a batch. */
    private static final int MAX_SEARCHED_SPAN = 32 * Batch.MAX_ROW_COUNT;

    private final long minimum;
    private final int[] words;

    /** Creates an empty filter for a positive {@code keyCount} of keys between two inclusive bounds. */
    public IntegerKeyFilter(long minimum, long maximum, int keyCount) {
        this.minimum = minimum;
        long maxBitCount = Math.min(MAX_BIT_COUNT, (long) MAX_BITS_PER_KEY * keyCount);
        long bitCount = Long.compareUnsigned(maximum - minimum, maxBitCount) < 0
                ? maximum - minimum + 1
                : Math.min(maxBitCount, Math.max(CACHED_BIT_COUNT, (long) INEXACT_BITS_PER_KEY * keyCount));
        words = new int[IntMath.ceilingPowerOfTwo((int) Math.ceilDiv(bitCount, Integer.SIZE))];
    }

    public void addKeys(long[] keys, int count) {
        for (int index = 0; index < count; index++) {
            int offset = (int) (keys[index] - minimum);
            addBits(offset >>> 5, 1 << offset);
        }
    }

    /** Adds the key {@code minimum + 32 * wordIndex + i} for each bit {@code i} that is set in {@code bits}. */
    public void addBits(int wordIndex, int bits) {
        words[wordIndex & (words.length - 1)] |= bits;
    }

    /** Returns false only if no key lies between two inclusive bounds, where {@code lower <= upper}. */
    public boolean mayOverlap(long lower, long upper) {
        if (Long.compareUnsigned(upper - lower, MAX_SEARCHED_SPAN) > 0) {
            return true;
        }
        int firstWord = (int) (lower - minimum) >>> 5;
        int lastWord = firstWord + (int) (upper - lower) / Integer.SIZE + 1;
        for (int wordIndex = firstWord; wordIndex <= lastWord; wordIndex++) {
            if (words[wordIndex & (words.length - 1)] != 0) {
                return true;
            }
        }
        return false;
    }

    /** Replaces each distance by 1 if {@code base + step * distance} may be a key, and by 0 if it is none. */
    public void testDistances(int[] distances, int count, long base, long step) {
        int firstOffset = (int) (base - minimum);
        int offsetStep = (int) step;
        for (int index = 0; index < count; index++) {
            distances[index] = firstOffset + offsetStep * distances[index];
        }
        loadBits(words, distances, count);
    }

    private static void loadBits(int[] words, int[] offsets, int count) {
        for (int index = 0; index < count; index++) {
            int offset = offsets[index];
            offsets[index] = (words[(offset >>> 5) & (words.length - 1)] >>> offset) & 1;
        }
    }

    @Override
    public long getRetainedBytes() {
        return (long) Integer.BYTES * words.length;
    }
}
