package gangway.coordinator.state;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.SnapshotPin;
import java.util.Set;

/** The catalog version of a {@code REPEATABLE READ} transaction. It keeps files on the workers, so it has a time limit. */
record TransactionSnapshot(SnapshotPin pin, SnapshotMemory.Reservation reservation) {
    /**
     * Waits for a version that includes every commit that preceded the call.
     *
     * @param changedTableIds the tables of the transaction's earlier writes, which need their write history
     */
    static TransactionSnapshot takeSnapshot(
            ControlPlane controlPlane,
            Cancellation cancellation,
            SessionMemory memory,
            String team,
            long maxDurationMillis,
            long writtenTableId,
            Set<Long> changedTableIds) {
        SnapshotPin pin = controlPlane.pinSnapshot(writtenTableId);
        SnapshotMemory.Reservation reservation;
        try {
            var _ = cancellation.awaitFuture(pin.getCatalog());
            Catalog catalog = pin.discardWriteHistories(changedTableIds);
            reservation = memory.reserveVersion(team, catalog, controlPlane::getCatalog);
        } catch (RuntimeException | Error exception) {
            pin.close();
            throw exception;
        }
        SqlError timeout = new SqlError(
                SqlState.SERIALIZATION_FAILURE,
                "the snapshot of the transaction is older than the team's max_run_time of %s ms"
                        .formatted(maxDurationMillis));
        pin.startTimeout(maxDurationMillis, timeout);
        return new TransactionSnapshot(pin, reservation);
    }

    void close() {
        pin.close();
        reservation.close();
    }
}
