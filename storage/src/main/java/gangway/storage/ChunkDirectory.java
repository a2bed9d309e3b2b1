package gangway.storage;

import static java.util.Objects.requireNonNull;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.ImmutableSortedMap;
import com.google.common.primitives.Ints;
import java.lang.ref.SoftReference;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The chunks of one segment's row groups. Its size grows with the column count and belongs to no query's memory, so the collector
 * may free it. Thread-safe.
 */
final class ChunkDirectory {
    /** The ids of a row group's stored columns in ascending order, and the chunk of each. */
    record Columns(int[] columnIds, List<Extent> extents, AtomicReferenceArray<SoftReference<Chunk>> cachedChunks) {}

    /** A cached chunk of a small segment takes about a tenth of this. */
    private static final long HEAP_BYTES_PER_CHUNK = 4096;

    /**
     * The chunk count of each cached directory of a small segment. It clears the oldest, because the collector would let a backlog of
     * such segments fill the heap first, and then run continuously.
     */
    private static final Cache<SoftReference<?>, Integer> SMALL_DIRECTORIES = CacheBuilder.newBuilder()
            .maximumWeight(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_CHUNK)
            .weigher((SoftReference<?> _, Integer chunkCount) -> chunkCount)
            .removalListener(removal -> requireNonNull(removal.getKey()).clear())
            .build();

    private final SegmentFile file;
    private volatile SoftReference<List<Columns>> cachedRowGroups;

    ChunkDirectory(SegmentFile file, SegmentFooter footer) {
        this.file = file;
        cachedRowGroups = createReference(listRowGroups(footer));
    }

    Columns loadColumns(int rowGroupIndex) {
        List<Columns> rowGroups = cachedRowGroups.get();
        if (rowGroups == null) {
            rowGroups = listRowGroups(SegmentFooter.readFrom(file));
            cachedRowGroups = createReference(rowGroups);
        }
        return rowGroups.get(rowGroupIndex);
    }

    void releaseMemory() {
        SMALL_DIRECTORIES.invalidate(cachedRowGroups);
    }

    private SoftReference<List<Columns>> createReference(List<Columns> rowGroups) {
        SoftReference<List<Columns>> reference = new SoftReference<>(rowGroups);
        if (file.getByteCount() <= SmallSegment.MAX_BYTES && !rowGroups.isEmpty()) {
            SMALL_DIRECTORIES.put(
                    reference, 1 + rowGroups.size() * rowGroups.getFirst().columnIds().length);
        }
        return reference;
    }

    private static List<Columns> listRowGroups(SegmentFooter footer) {
        return footer.rowGroups().stream()
                .map(entry -> ImmutableSortedMap.copyOf(entry.chunksByColumnId()))
                .map(chunks -> new Columns(
                        Ints.toArray(chunks.keySet()),
                        chunks.values().asList(),
                        new AtomicReferenceArray<>(chunks.size())))
                .toList();
    }
}
