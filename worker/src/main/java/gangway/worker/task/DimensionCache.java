package gangway.worker.task;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.primitives.ImmutableLongArray;
import gangway.engine.context.BuildCache;
import org.jspecify.annotations.Nullable;

/**
 * The hash tables that joins have built from replicated tables. An entry names the writes that it was built from, so it is never
 * stale; the least recently used ones are evicted. Thread-safe.
 */
public final class DimensionCache {
    /** The cache gets this part of the worker's query memory. */
    public static final int MEMORY_DIVISOR = 64;

    /** Covers the objects of an entry, and the plan fragments in its key. */
    private static final int ENTRY_OVERHEAD_BYTES = 8 << 10;

    /** No entry takes more than this part of the cache, so that one large table does not evict all others. */
    private static final int MIN_ENTRY_COUNT = 4;

    private final long maxEntryBytes;
    private final Cache<Key, Entry> entries;

    private record Key(long tableId, ImmutableLongArray writeIds, Object buildKey) {}

    private record Entry(Object value, int byteCount) {}

    public DimensionCache(long capacityBytes) {
        maxEntryBytes = Math.min(Integer.MAX_VALUE, capacityBytes / MIN_ENTRY_COUNT);
        entries = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(capacityBytes)
                .<Key, Entry>weigher((_, entry) -> entry.byteCount)
                .build();
    }

    /** Returns the part of the cache for the version of a table that consists of {@code writeIds}. */
    BuildCache openVersion(long tableId, long[] writeIds) {
        ImmutableLongArray version = ImmutableLongArray.copyOf(writeIds);
        return new BuildCache() {
            @Override
            public @Nullable Object findValue(Object key) {
                Entry entry = entries.getIfPresent(new Key(tableId, version, key));
                return entry == null ? null : entry.value;
            }

            @Override
            public void storeValue(Object key, Object value, long byteCount) {
                if (ENTRY_OVERHEAD_BYTES + byteCount <= maxEntryBytes) {
                    entries.put(
                            new Key(tableId, version, key), new Entry(value, (int) (ENTRY_OVERHEAD_BYTES + byteCount)));
                }
            }
        };
    }
}
