package gangway.coordinator.cache;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the pages of a result while they arrive, within the cache's memory. It gives up on a large result. Thread-safe. */
public final class PageRecorder implements AutoCloseable {
    private final ResultStore store;
    private final String team;
    private final long maxBytes;
    private @Nullable List<byte[]> pages = new ArrayList<>();
    private long rowCount;
    private long reservedBytes;

    PageRecorder(ResultStore store, String team, long maxBytes) {
        this.store = store;
        this.team = team;
        this.maxBytes = maxBytes;
    }

    public synchronized void addPages(List<byte[]> newPages, long newRowCount) {
        if (pages == null) {
            return;
        }
        long byteCount = CachedResult.countBytes(newPages);
        if (reservedBytes + byteCount > maxBytes || !store.tryReserve(team, byteCount)) {
            close();
            return;
        }
        reservedBytes += byteCount;
        rowCount += newRowCount;
        pages.addAll(newPages);
    }

    /** Returns the recorded pages, or null if some are missing. */
    public synchronized @Nullable List<byte[]> findPages() {
        return pages == null ? null : List.copyOf(pages);
    }

    /** Returns the recorded rows, or null if some are missing. */
    public synchronized @Nullable CachedResult createResult(List<TableVersion> versions) {
        return pages == null ? null : new CachedResult(versions, List.copyOf(pages), rowCount, null);
    }

    @Override
    public synchronized void close() {
        pages = null;
        store.releaseBytes(team, reservedBytes);
        reservedBytes = 0;
    }
}
