package gangway.coordinator.cache;

import gangway.control.catalog.Catalog;
import java.util.List;

/** The encoded rows of a read, and the version of each table that it scanned. The pages never change. */
public record CachedResult(List<TableVersion> versions, List<byte[]> pages, long rowCount) {
    /** Covers the key, the versions and the map's entry. */
    private static final long ENTRY_OVERHEAD_BYTES = 1 << 10;

    private static final long PAGE_OVERHEAD_BYTES = 32;

    long countBytes() {
        return ENTRY_OVERHEAD_BYTES + countBytes(pages);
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
