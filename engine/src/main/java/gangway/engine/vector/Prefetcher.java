package gangway.engine.vector;

/**
 * Loads the part of a large array that a batch is about to access at random, if that part is narrow. Keys that correlate
 * with load order give such batches, and loads in address order cost a fraction of random cache misses. Not thread-safe.
 */
public final class Prefetcher {
    /** A smaller array is likely to stay in the L2 cache. */
    private static final int MIN_ARRAY_BYTES = 256 << 10;

    private static final int CACHE_LINE_BYTES = 64;
    private static final long MAX_BYTES_PER_ROW = 4 * CACHE_LINE_BYTES;

    /** Keeps the JIT compiler from removing the loads. */
    private long loadedBits;

    /** Prefetches the elements {@code indexes[i] * stride}, for each {@code i} below {@code count}. */
    public void prefetchLongs(long[] array, int stride, int[] indexes, int count) {
        if (array.length < MIN_ARRAY_BYTES / Long.BYTES || count == 0) {
            return;
        }
        int minimum = Integer.MAX_VALUE;
        int maximum = 0;
        for (int index = 0; index < count; index++) {
            minimum = Math.min(minimum, indexes[index]);
            maximum = Math.max(maximum, indexes[index]);
        }
        if ((long) (maximum - minimum) * stride * Long.BYTES <= count * MAX_BYTES_PER_ROW) {
            long bits = loadedBits;
            for (int index = minimum * stride; index < maximum * stride; index += CACHE_LINE_BYTES / Long.BYTES) {
                bits |= array[index];
            }
            loadedBits = bits;
        }
    }
}
