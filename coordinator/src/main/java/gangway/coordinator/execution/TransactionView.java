package gangway.coordinator.execution;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.coordinator.cluster.SnapshotPin;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a transaction sees: its uncommitted changes on top of a committed catalog. Thread-safe.
 *
 * @param snapshot the completed pin of a {@code REPEATABLE READ} transaction, or null to read the latest version
 * @param areWritesOpen false once the managers have aborted one of the writes, whose files are then deleted
 * @param overlay applies changes to a committed catalog
 * @param tableSnapshot what a buffered write reads if its table has changed since, or null
 */
public record TransactionView(
        List<CatalogChange> changes,
        @Nullable SnapshotPin snapshot,
        BooleanSupplier areWritesOpen,
        BiFunction<Catalog, List<CatalogChange>, Catalog> overlay,
        @Nullable TableSnapshot tableSnapshot) {
    public static final TransactionView EMPTY = new TransactionView(List.of(), null, () -> true, Catalog::applyChanges);

    public TransactionView(
            List<CatalogChange> changes,
            @Nullable SnapshotPin snapshot,
            BooleanSupplier areWritesOpen,
            BiFunction<Catalog, List<CatalogChange>, Catalog> overlay) {
        this(changes, snapshot, areWritesOpen, overlay, null);
    }

    public TransactionView withTableSnapshot(@Nullable TableSnapshot newTableSnapshot) {
        return new TransactionView(changes, snapshot, areWritesOpen, overlay, newTableSnapshot);
    }

    /** Returns the changes that the transaction has once {@code write} is part of it. */
    List<CatalogChange> appendWrite(WriteResult write) {
        return Stream.concat(changes.stream(), write.changes().stream()).toList();
    }

    /** Returns the committed version that the transaction reads. Throws 40001 if its snapshot or a write has been lost. */
    public Catalog selectBase(Catalog latest) {
        if (!areWritesOpen.getAsBoolean()) {
            throw new SqlException(
                    SqlState.SERIALIZATION_FAILURE,
                    "an earlier write of the transaction was lost, because its ticket was cancelled or its coordinator's lease expired");
        }
        SnapshotPin pin = tableSnapshot != null && tableSnapshot.isOutdated(latest) ? tableSnapshot.pin() : snapshot;
        if (pin == null) {
            return latest;
        }
        pin.checkHeld();
        return pin.catalog.resultNow().withMembership(latest);
    }
}
