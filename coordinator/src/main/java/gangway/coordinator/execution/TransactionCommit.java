package gangway.coordinator.execution;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.ticket.RequestRecord;
import gangway.coordinator.cluster.ControlPlane;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commit of a detached statement.
 *
 * @param changes the preconditions, schema changes and files, in the order in which they are applied
 * @param writeIds the open writes, whose tickets end with the commit
 * @param request the request ids that commit at most once, or null if there are none
 */
public record TransactionCommit(
        List<CatalogChange> changes,
        List<Long> writeIds,
        @Nullable RequestRecord request) {
    /** Completes with a catalog that includes the commit. The caller gives up {@link #writeIds}: any failure aborts them. */
    public CompletableFuture<Catalog> sendCommit(ControlPlane controlPlane) {
        CompletableFuture<?> pause = controlPlane.getWritePauses().findPauseOfCommit(changes);
        return pause == null
                ? controlPlane.commitTransaction(changes, writeIds, request)
                : pause.thenCompose(_ -> controlPlane.commitTransaction(changes, writeIds, request));
    }
}
