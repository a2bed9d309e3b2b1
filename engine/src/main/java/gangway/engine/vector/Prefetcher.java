package gangway.engine.vector;

import gangway.columnar.simd.ReductionLoops;
import java.util.Arrays;

/**
 * Loads the part of a large array that a batch is about to access at random, if that part is narrow. Keys that correlate
 * with load order give such batches, and loads in address order cost a fraction of random cache misses. An instance
 * serves one array. Not thread-safe.
 */
public final class Prefetcher {
    /** A smaller array is likely to stay in the L2 cache. */
    private static final int MIN_ARRAY_BYTES = 256 << 10;

    private static final int CACHE_LINE_BYTES = 64;
    private static final long MAX_BYTES_PER_ROW = 4 * CACHE_LINE_BYTES;

    private final int[] samples = new int[24];

    /** The elements that the previous batch accessed, which are probably still in the cache. */
    private int previousStart;

    private int previousEnd;

    /** Keeps the JIT compiler from removing the loads. */
    private long loadedBits;

    /** Prefetches the elements from {@code start} up to {@code end} for {@code rowCount} accesses. */
    public void prefetchRange(long[] array, int start, int end, int rowCount) {
        long bits = loadedBits;
        for (int index = skipCached(start, end, Long.BYTES, rowCount);
                index < end;
                index += CACHE_LINE_BYTES / Long.BYTES) {
            bits |= array[index];
        }
        loadedBits = bits;
    }

    public void prefetchRange(int[] array, int start, int end, int rowCount) {
        long bits = loadedBits;
        for (int index = skipCached(start, end, Integer.BYTES, rowCount);
                index < end;
                index += CACHE_LINE_BYTES / Integer.BYTES) {
            bits |= array[index];
        }
        loadedBits = bits;
    }

    /**
     * Estimates the range that holds most of the first {@code count} {@code indexes}, of which there is at least one. It ignores
     * negative indexes, those from {@code limit}, and outliers such as the keys of late rows.
     */
    public ReductionLoops.Bounds estimateBounds(int[] indexes, int count, int limit) {
        int sampleCount = 0;
        for (int sampleIndex = 0; sampleIndex < samples.length; sampleIndex++) {
            int index = indexes[sampleIndex * count / samples.length];
            samples[sampleCount] = index;
            sampleCount += index >= 0 && index < limit ? 1 : 0;
        }
        Arrays.sort(samples, 0, sampleCount);
        return sampleCount < 3
                ? new ReductionLoops.Bounds(0, 0)
                : new ReductionLoops.Bounds(samples[1], samples[sampleCount - 2]);
    }

    public static boolean exceedsCache(long arrayBytes) {
        return arrayBytes >= MIN_ARRAY_BYTES;
    }

    /** Returns the first element to load, or {@code end} if the loads would cost more than the misses. */
    private int skipCached(int start, int end, int elementBytes, int rowCount) {
        int first = start >= previousStart - (end - start) / 8 ? Math.max(start, previousEnd) : start;
        previousStart = start;
        previousEnd = end;
        return (long) (end - first) * elementBytes <= rowCount * MAX_BYTES_PER_ROW ? first : end;
    }
}
