package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction sees: its uncommitted changes on top of a committed catalog. Thread-safe.
 *
 * @param snapshot the completed pin of a {@code REPEATABLE READ} transaction, or null to read the latest version
 */
public record TransactionView(
        List<CatalogChange> changes, @Nullable SnapshotPin snapshot) {
    public static final TransactionView EMPTY = new TransactionView(List.of(), null);

    /** Returns the committed version that the transaction reads. Throws 40001 if its snapshot has been lost. */
    public Catalog selectBase(Catalog latest) {
        if (snapshot == null) {
            return latest;
        }
        snapshot.checkHeld();
        return snapshot.catalog.resultNow().withMembership(latest);
    }
}
