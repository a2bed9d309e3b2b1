package gangway.control.protocol;

import gangway.columnar.SinceVersion;

/**
 * The {@link gangway.control.catalog.StateSizes sizes} that the nodes' heaps can hold.
 *
 * @param stateBytes the limit of the whole replicated state, which every manager has
 * @param catalogBytes the limit of the catalog, which every coordinator has too
 */
@SinceVersion(2)
public record StateLimits(long stateBytes, long catalogBytes) {
    /** Sums of sizes can be added to it without an overflow. */
    public static final long NO_LIMIT = 1L << 56;

    public static final StateLimits NONE = new StateLimits(NO_LIMIT, NO_LIMIT);

    /** A node needs this much heap without any state. */
    private static final long BASE_HEAP_BYTES = 64 << 20;

    /** The rest is for the log, messages, commits in transit and the collector. */
    private static final int USABLE_HEAP_PERCENT = 75;

    /** A snapshot is one array of under 2 GiB, and takes at most two fifths of the state's size. */
    private static final long MAX_BYTES = 4_608L << 20;

    /** Returns the limit for a node with a heap of {@code heapBytes}. */
    public static long computeLimitBytes(long heapBytes) {
        return Math.min(MAX_BYTES, Math.max(heapBytes / 2, heapBytes - BASE_HEAP_BYTES) / 100 * USABLE_HEAP_PERCENT);
    }

    /** Returns the lower of each limit. */
    public StateLimits intersectWith(StateLimits other) {
        return new StateLimits(Math.min(stateBytes, other.stateBytes), Math.min(catalogBytes, other.catalogBytes));
    }
}
