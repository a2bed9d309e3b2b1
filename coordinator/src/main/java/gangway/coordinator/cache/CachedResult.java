package gangway.coordinator.cache;

import gangway.control.catalog.Catalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The encoded rows of a read, and the version of each table that it scanned. The pages never change.
 *
 * @param states if not null, a later run can continue them after an append
 */
public record CachedResult(
        List<TableVersion> versions,
        List<byte[]> pages,
        long rowCount,
        @Nullable AggregateStates states) {
    /** Covers the key, the versions and the map's entry. */
    private static final long ENTRY_OVERHEAD_BYTES = 1 << 10;

    private static final long PAGE_OVERHEAD_BYTES = 32;

    public CachedResult withStates(@Nullable AggregateStates newStates) {
        return new CachedResult(versions, pages, rowCount, newStates);
    }

    long countBytes() {
        return ENTRY_OVERHEAD_BYTES + countBytes(pages) + (states == null ? 0 : countBytes(states.pages()));
    }

    static long countBytes(List<byte[]> pages) {
        return pages.stream()
                .mapToLong(page -> PAGE_OVERHEAD_BYTES + page.length)
                .sum();
    }

    /** Returns whether the result may hold values that have been erased in {@code catalog}. */
    boolean isErased(Catalog catalog) {
        return versions.stream().anyMatch(version -> !version.mark().isCurrent(catalog));
    }
}
