package gangway.worker.task;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import gangway.columnar.KeyHash;
import gangway.engine.context.BuildCache;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The hash tables that joins have built from replicated tables and from the shards of small tables. An entry names the writes that it was built from, so it is never
 * stale; the least recently used ones are evicted. Thread-safe.
 */
public final class DimensionCache {
    /** The cache gets this part of the worker's query memory. */
    public static final int MEMORY_DIVISOR = 64;

    /** Covers the objects of an entry, and the plan fragments in its key. */
    private static final int ENTRY_OVERHEAD_BYTES = 8 << 10;

    /** No entry takes more than this part of the cache, so that one large table does not evict all others. */
    private static final int MIN_ENTRY_COUNT = 4;

    /** A table is stored when it is offered again, so that those of literals which never repeat evict nothing. */
    private static final int OFFERED_HASH_COUNT = 1 << 12;

    private final long maxEntryBytes;
    private final Cache<Key, Entry> entries;

    /** The hashes of recently offered keys. A lost update only delays an entry. */
    private final int[] offeredHashes = new int[OFFERED_HASH_COUNT];

    private record Key(long tableId, ImmutableIntArray shards, List<ImmutableLongArray> writeIds, Object buildKey) {}

    private record Entry(Object value, int byteCount) {}

    public DimensionCache(long capacityBytes) {
        maxEntryBytes = Math.min(Integer.MAX_VALUE, capacityBytes / MIN_ENTRY_COUNT);
        entries = CacheBuilder.newBuilder()
                .concurrencyLevel(1)
                .maximumWeight(capacityBytes)
                .<Key, Entry>weigher((_, entry) -> entry.byteCount)
                .build();
    }

    /** Returns the part of the cache for the version of a table's {@code shards} that consists of their {@code writeIds}. */
    BuildCache openVersion(long tableId, int[] shards, List<long[]> writeIds) {
        ImmutableIntArray shardIds = ImmutableIntArray.copyOf(shards);
        List<ImmutableLongArray> version = List.copyOf(Lists.transform(writeIds, ImmutableLongArray::copyOf));
        return new BuildCache() {
            @Override
            public @Nullable Object findValue(Object key) {
                Entry entry = entries.getIfPresent(new Key(tableId, shardIds, version, key));
                return entry == null ? null : entry.value;
            }

            @Override
            public void storeValue(Object key, Object value, long byteCount) {
                Key entryKey = new Key(tableId, shardIds, version, key);
                int hash = entryKey.hashCode();
                int index = KeyHash.getPartition(KeyHash.hashLong(hash), offeredHashes.length);
                boolean isRepeated = offeredHashes[index] == hash;
                offeredHashes[index] = hash;
                if (isRepeated && ENTRY_OVERHEAD_BYTES + byteCount <= maxEntryBytes) {
                    entries.put(entryKey, new Entry(value, (int) (ENTRY_OVERHEAD_BYTES + byteCount)));
                }
            }
        };
    }
}
