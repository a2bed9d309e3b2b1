package gangway.columnar;

import com.google.common.math.IntMath;
import org.jspecify.annotations.Nullable;

/**
 * A superset of some integers: a bitmap, indexed by the distance from the least integer modulo the bitmap's size. It is
 * exact within their range if that fits, and otherwise a Bloom filter whose one hash keeps nearby keys in one cache
 * line. With a shift, it ignores that many low bits of the distance. With a step, it divides the distance by that.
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
    private final int shift;
    private final @Nullable ExactDivisor step;
    private final int[] words;

    /** Creates an empty filter for a positive {@code keyCount} of keys between two inclusive bounds. */
    public IntegerKeyFilter(long minimum, long maximum, int keyCount) {
        this.minimum = minimum;
        shift = 0;
        step = null;
        long maxBitCount = Math.min(MAX_BIT_COUNT, (long) MAX_BITS_PER_KEY * keyCount);
        long bitCount = Long.compareUnsigned(maximum - minimum, maxBitCount) < 0
                ? maximum - minimum + 1
                : Math.min(maxBitCount, Math.max(CACHED_BIT_COUNT, (long) INEXACT_BITS_PER_KEY * keyCount));
        words = new int[IntMath.ceilingPowerOfTwo((int) Math.ceilDiv(bitCount, Integer.SIZE))];
    }

    /** Creates a filter that owns {@code words}, whose length is a power of two. With a {@code step}, {@code shift} must be 0. */
    public IntegerKeyFilter(long minimum, int shift, @Nullable ExactDivisor step, int[] words) {
        this.minimum = minimum;
        this.step = step;
        this.shift = shift;
        this.words = words;
    }

    public void addKeys(long[] keys, int count) {
        for (int index = 0; index < count; index++) {
            int offset = (int) ((keys[index] - minimum) >>> shift);
            words[(offset >>> 5) & (words.length - 1)] |= 1 << offset;
        }
    }

    /** Returns whether the lower 32 bits of a value decide the test, as {@link #testDistances} requires. */
    public boolean acceptsDistances() {
        return shift == 0 && step == null;
    }

    /** Returns false only if no key lies between two inclusive bounds, where {@code lower <= upper}. */
    public boolean mayOverlap(long lower, long upper) {
        if (upper < minimum) {
            return false;
        }
        long start = Math.max(lower, minimum);
        long span = (upper - start) >>> shift;
        if (step != null) {
            return mayOverlapCells(
                    Long.divideUnsigned(start - minimum, step.value()), Long.divideUnsigned(span, step.value()));
        }
        return mayOverlapCells((start - minimum) >>> shift, span);
    }

    private boolean mayOverlapCells(long firstCell, long span) {
        if (Long.compareUnsigned(span, MAX_SEARCHED_SPAN) > 0) {
            return true;
        }
        int firstWord = (int) firstCell >>> 5;
        int lastWord = firstWord + (int) span / Integer.SIZE + 1;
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

    /** Writes 1 to {@code results} for each of {@code values} that may be a key, otherwise 0. */
    public void testValues(long[] values, int count, int[] results) {
        if (step != null) {
            // The last bit belongs to no key.
            step.divideDistances(values, count, minimum, Integer.SIZE * (long) words.length - 1, results);
        } else {
            for (int index = 0; index < count; index++) {
                results[index] = (int) ((values[index] - minimum) >>> shift);
            }
        }
        loadBits(words, results, count);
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
