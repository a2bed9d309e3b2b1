package gangway.coordinator.execution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.node.quota.ResourceOwner;
import gangway.node.spool.PageStore;
import gangway.node.spool.SpoolSpace;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps the pages that have left an {@link InputBuffer} in a temporary file, for another attempt. The write can do without them, so
 * the spool closes when it or a result lacks space, or when its disk fails or hangs. Thread-safe, for one appending thread.
 */
final class InputSpool implements AutoCloseable {
    private static final long WRITE_TIMEOUT_MILLIS = 2_000;

    private final SpoolSpace.Accounts accounts;
    private final PageStore store;
    private final List<PageStore.StoredPage> pages = new ArrayList<>();
    private final List<Integer> rowCounts = new ArrayList<>();
    private CompletableFuture<?> pendingWrites = CompletableFuture.allOf();
    private volatile boolean isClosed;

    InputSpool(SpoolSpace space, String team) {
        accounts = space.openOptionalAccounts(new ResourceOwner(team, _ -> close()));
        // The pages are rarely read again, so they take no memory from results.
        accounts.memory().close();
        store = new PageStore(accounts);
    }

    boolean isClosed() {
        return isClosed;
    }

    /** Starts to write the page. */
    synchronized void addPage(InputBuffer.Page page) {
        if (!isClosed) {
            rowCounts.add(page.rowCount());
            pendingWrites = CompletableFuture.allOf(pendingWrites, store.addPages(List.of(page.bytes()), pages));
        }
    }

    /** Waits for the earlier pages, which bounds their memory. */
    void awaitWrites() {
        if (!pendingWrites
                .thenApply(_ -> true)
                .exceptionally(_ -> false)
                .completeOnTimeout(false, WRITE_TIMEOUT_MILLIS, MILLISECONDS)
                .join()) {
            close();
        }
        pendingWrites = CompletableFuture.allOf();
    }

    InputBuffer.Page readPage(int pageIndex) {
        PageStore.StoredPage page;
        int rowCount;
        synchronized (this) {
            if (isClosed) {
                throw new SqlException(
                        SqlState.SERIALIZATION_FAILURE,
                        "the write must be repeated, but the coordinator could not keep its input in a temporary file");
            }
            page = pages.get(pageIndex);
            rowCount = rowCounts.get(pageIndex);
        }
        return new InputBuffer.Page(store.readPage(page), rowCount);
    }

    @Override
    public void close() {
        isClosed = true;
        store.close();
        accounts.close();
    }
}
