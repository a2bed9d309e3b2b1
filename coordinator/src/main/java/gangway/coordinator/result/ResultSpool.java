package gangway.coordinator.result;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.TeamCarriers;
import gangway.node.quota.ResourceOwner;
import gangway.node.spool.PageStore;
import gangway.node.spool.SpoolSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** The result pages of one attempt, in arrival order. Producers never wait for its readers. Thread-safe. */
public final class ResultSpool implements AutoCloseable {
    private final String team;
    private final @Nullable ResultSource source;
    private final PageStore store;
    private final List<PageStore.StoredPage> pages = new ArrayList<>();
    private final boolean isShared;
    private int referenceCount = 1;
    private long rowCount;
    private long byteCount;
    private boolean isComplete;
    private @Nullable SqlError failure;

    private volatile Consumer<SqlError> revocationListener = _ -> {};
    private ObjLongConsumer<List<byte[]>> pageListener = (_, _) -> {};

    private ResultSpool(
            SpoolSpace space, String team, @Nullable ResultSource source, boolean hasPriority, boolean isShared) {
        this.team = team;
        this.source = source;
        this.isShared = isShared;
        store = new PageStore(space.openAccounts(new ResourceOwner(team, hasPriority, this::discardPages)));
    }

    /** Returns a spool whose pages can be read once. */
    public static ResultSpool createExclusive(SpoolSpace space, String team, boolean hasPriority) {
        return new ResultSpool(space, team, null, hasPriority, /* isShared= */ false);
    }

    /** Returns a shared spool that {@link RetainedResults} accepts. */
    public static ResultSpool createRetainable(SpoolSpace space, ResultSource source, boolean hasPriority) {
        return new ResultSpool(space, source.submitter().team(), source, hasPriority, /* isShared= */ true);
    }

    /** Returns a spool that can be read more than once. */
    public static ResultSpool createShared(SpoolSpace space, String team) {
        return new ResultSpool(space, team, null, /* hasPriority= */ false, /* isShared= */ true);
    }

    ResultSource getSource() {
        return requireNonNull(source, "the spool is not retainable");
    }

    String getTeam() {
        return team;
    }

    /** Replaces the listener that learns when the result is discarded for lack of disk space. */
    public void setRevocationListener(Consumer<SqlError> listener) {
        revocationListener = listener;
    }

    /** {@code listener} gets the arguments of each later {@link #appendPages}, in order. It must not block. */
    public synchronized void setPageListener(ObjLongConsumer<List<byte[]>> listener) {
        pageListener = listener;
    }

    /** Removes both listeners, so that a finished result does not retain its attempt. */
    public synchronized void removeListeners() {
        revocationListener = _ -> {};
        pageListener = (_, _) -> {};
    }

    private void discardPages(SqlError error) {
        revocationListener.accept(error);
        synchronized (this) {
            markFailed(error);
            pages.clear();
            store.close();
        }
    }

    /** Appends without blocking. The future completes when the pages are within the node's quotas. */
    public synchronized CompletableFuture<?> appendPages(List<byte[]> newPages, long newRowCount) {
        pageListener.accept(newPages, newRowCount);
        if (failure != null) {
            return CompletableFuture.failedFuture(new SqlException(failure));
        }
        rowCount += newRowCount;
        newPages.forEach(page -> byteCount += page.length);
        notifyAll();
        return store.addPages(newPages, pages);
    }

    /** Starts to move all pages to disk. Those for which there is no space stay in memory. */
    synchronized void evictPages() {
        var _ = store.evictPages(List.copyOf(pages));
    }

    public synchronized void markComplete() {
        isComplete = true;
        notifyAll();
    }

    /** Makes every later read throw {@code error}. */
    public synchronized void markFailed(SqlError error) {
        failure = error;
        notifyAll();
    }

    public synchronized long getRowCount() {
        return rowCount;
    }

    public synchronized long getByteCount() {
        return byteCount;
    }

    synchronized int getPageCount() {
        return pages.size();
    }

    /** Waits for a page; returns null if the complete result has none. Unless shared, a page can be read only once. */
    public byte @Nullable [] readPage(int pageIndex) {
        TeamCarriers.runBlocking(() -> awaitPage(pageIndex));
        PageStore.StoredPage page;
        synchronized (this) {
            if (failure != null) {
                throw new SqlException(failure);
            }
            if (pageIndex >= pages.size()) {
                return null;
            }
            page = pages.get(pageIndex);
        }
        byte[] bytes = store.readPage(page);
        if (!isShared) {
            store.releasePage(page);
        }
        return bytes;
    }

    private synchronized void awaitPage(int pageIndex) {
        Blocking.waitUntil(this, () -> failure != null || isComplete || pageIndex < pages.size());
    }

    /** Returns a page that has not been read yet, or null if it has not arrived. */
    public byte @Nullable [] peekPage(int pageIndex) {
        PageStore.StoredPage page;
        synchronized (this) {
            if (failure != null || pageIndex >= pages.size()) {
                return null;
            }
            page = pages.get(pageIndex);
        }
        return store.readPage(page);
    }

    /** Adds an owner, who must also call {@link #close}. */
    synchronized void addReference() {
        referenceCount++;
    }

    @Override
    public synchronized void close() {
        if (--referenceCount == 0) {
            store.close();
        }
    }
}
