package gangway.coordinator.cluster;

import com.google.common.collect.Iterables;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.LayoutChange.WritePause;
import gangway.control.catalog.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Delays writes while a layout change copies its last rows. A pause only lets the swap succeed: the managers check the swap and
 * every commit regardless. A delayed statement holds no grant. Thread-safe.
 */
public final class WritePauses {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);
    private static final Duration POLL_INTERVAL_AFTER_TIMEOUT = Duration.ofSeconds(1);

    private record PauseId(long tableId, long pauseVersion) {}

    private final Supplier<Catalog> getCatalog;
    private final Map<PauseId, CompletableFuture<@Nullable Void>> endsByPause = new ConcurrentHashMap<>();

    WritePauses(Supplier<Catalog> getCatalog) {
        this.getCatalog = getCatalog;
    }

    /** Returns the end of the pause for which a new write to {@code tableId} waits, or null. {@code changes} are those of its transaction. */
    public @Nullable CompletableFuture<?> findPauseOfWrite(long tableId, List<CatalogChange> changes) {
        CompletableFuture<?> end = findPause(tableId, WritePause.NEW_WRITES);
        // The layout change waits for a transaction that has already written one of its tables.
        return end == null || findPause(changes, WritePause.NEW_WRITES) != null ? null : end;
    }

    /** Returns the end of the pause for which the commit of {@code changes} waits, or null. */
    public @Nullable CompletableFuture<?> findPauseOfCommit(List<CatalogChange> changes) {
        return findPause(changes, WritePause.ALL_WRITES);
    }

    private @Nullable CompletableFuture<?> findPause(List<CatalogChange> changes, WritePause minPause) {
        for (CatalogChange.AppendWrite write : Iterables.filter(changes, CatalogChange.AppendWrite.class)) {
            CompletableFuture<?> end = findPause(write.tableId(), minPause);
            if (end != null) {
                return end;
            }
        }
        return null;
    }

    private @Nullable CompletableFuture<?> findPause(long tableId, WritePause minPause) {
        LayoutChange.Progress progress = findProgress(tableId);
        if (progress == null || progress.pause().compareTo(minPause) < 0) {
            return null;
        }
        CompletableFuture<?> end = endsByPause.computeIfAbsent(
                new PauseId(tableId, progress.pauseVersion()), id -> watchPause(id, progress.pauseTimeoutMillis()));
        return end.isDone() ? null : end.copy();
    }

    /** A pause stays known after its timeout, so that it delays no further write if its coordinator is lost. */
    private CompletableFuture<@Nullable Void> watchPause(PauseId id, long timeoutMillis) {
        CompletableFuture<@Nullable Void> end =
                new CompletableFuture<@Nullable Void>().completeOnTimeout(null, timeoutMillis, TimeUnit.MILLISECONDS);
        Thread.startVirtualThread(() -> {
            while (isCurrent(id)) {
                Blocking.sleep(end.isDone() ? POLL_INTERVAL_AFTER_TIMEOUT : POLL_INTERVAL);
            }
            endsByPause.remove(id);
            end.complete(null);
        });
        return end;
    }

    private boolean isCurrent(PauseId id) {
        LayoutChange.Progress progress = findProgress(id.tableId());
        return progress != null && progress.pauseVersion() == id.pauseVersion();
    }

    private LayoutChange.@Nullable Progress findProgress(long tableId) {
        Table table = getCatalog.get().tables().get(tableId);
        LayoutChange change = table == null ? null : table.findActiveLayoutChange();
        return change == null ? null : change.progress();
    }
}
