package gangway.coordinator.layout;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.LayoutChange;
import gangway.control.catalog.Table;
import gangway.control.layout.RunPolicy;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.Cancellation;
import gangway.plan.catalog.Distribution;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Requests layout changes, which this coordinator's {@link LayoutScheduler} then runs. The methods block. Thread-safe. */
public record LayoutChanges(ControlPlane controlPlane) {
    private static final Logger LOG = LoggerFactory.getLogger(LayoutChanges.class);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    /**
     * Requests that the tables of {@code targetsByTableId} get those layouts, in one commit. It returns false, and requests nothing,
     * if one of them no longer has its layout of {@code catalog} or {@link LayoutRules#allowsAutomaticChange} refuses it.
     */
    public boolean requestAutomaticChange(Catalog catalog, Map<Long, Distribution> targetsByTableId, String reason) {
        List<CatalogChange> requests = new ArrayList<>();
        targetsByTableId.forEach((tableId, target) ->
                requests.add(createRequest(catalog.getTable(tableId), target, reason, /* isAutomatic= */ true)));
        try {
            // A refusal that the replica can foresee costs no log entry.
            var _ = controlPlane.getCatalog().applyChanges(requests);
            Blocking.awaitFuture(controlPlane.commitTransaction(requests, List.of()));
            return true;
        } catch (SqlException exception) {
            LOG.debug("An automatic layout change was refused: {}", exception.getMessage());
            return false;
        }
    }

    /** Returns once {@code table} has the layout {@code target}. Throws the error of the change, which a cancel request or a timeout also ends. */
    public void changeLayout(Table table, Distribution target, String reason, Cancellation cancellation) {
        Catalog catalog = controlPlane.getCatalog();
        LayoutChange change = table.findActiveLayoutChange();
        // A statement that is repeated after the loss of its connection waits for the change of the first.
        if (change == null
                || change.request().isAutomatic()
                || !change.request().target().equals(target)) {
            cancellation.throwIfCanceled();
            catalog = cancellation.awaitFuture(controlPlane.commitTransaction(
                    List.of(
                            new CatalogChange.RequireRelationOwner(
                                    table.getId(), table.attributes().owner()),
                            createRequest(table, target, reason, /* isAutomatic= */ false)),
                    List.of()));
        }
        long changeId = requireChange(catalog, table).id();
        while (!hasSucceeded(requireChange(controlPlane.getCatalog(), table), changeId, target)) {
            try {
                cancellation.throwIfCanceled();
                Blocking.sleep(POLL_INTERVAL);
            } catch (SqlException exception) {
                if (exception.getState() != SqlState.QUERY_CANCELED || cancellation.isTerminated()) {
                    // The session ends, as when its coordinator stops, and the change continues.
                    throw exception;
                }
                cancelChange(table, changeId, exception.getError(), cancellation);
                if (!hasSucceeded(requireChange(controlPlane.getCatalog(), table), changeId, target)) {
                    throw exception;
                }
            }
        }
    }

    /** Returns once the change has ended, which it may have done with success. Throws 08007 if it may still continue. */
    private void cancelChange(Table table, long changeId, SqlError cause, Cancellation cancellation) {
        try {
            cancellation.awaitFuture(controlPlane.commitTransaction(
                    RunPolicy.planFailure(List.of(table), changeId, cause, System.currentTimeMillis()), List.of()));
        } catch (SqlException exception) {
            throw new SqlException(
                    new SqlError(
                                    SqlState.TRANSACTION_RESOLUTION_UNKNOWN,
                                    "the outcome of the layout change is unknown; gangway.layout_changes will show it")
                            .withDetail(cause.message()),
                    exception);
        }
    }

    /** Returns once the table has no unfinished layout change that a statement has requested. */
    public void awaitManualChange(long tableId, Cancellation cancellation) {
        while (hasManualChange(controlPlane.getCatalog().tables().get(tableId))) {
            cancellation.throwIfCanceled();
            Blocking.sleep(POLL_INTERVAL);
        }
    }

    private static boolean hasManualChange(@Nullable Table table) {
        LayoutChange change = table == null ? null : table.findActiveLayoutChange();
        return change != null && !change.request().isAutomatic();
    }

    private static LayoutChange requireChange(Catalog catalog, Table table) {
        Table current = catalog.tables().get(table.getId());
        if (current == null) {
            throw new SqlException(
                    SqlState.UNDEFINED_TABLE,
                    "table %s was dropped during its layout change"
                            .formatted(table.definition().name()));
        }
        return requireNonNull(current.layoutChange());
    }

    private static boolean hasSucceeded(LayoutChange latest, long changeId, Distribution target) {
        if (latest.id() != changeId) {
            if (!latest.request().source().equals(latest.outcome() == null ? target : target.withoutHotKeys())) {
                throw new SqlException(SqlState.OBJECT_IN_USE, "the layout change has failed, and another has started");
            }
            return true;
        }
        LayoutChange.Outcome outcome = latest.outcome();
        if (outcome != null && outcome.error() != null) {
            throw new SqlException(outcome.error());
        }
        return outcome != null;
    }

    private CatalogChange createRequest(Table table, Distribution target, String reason, boolean isAutomatic) {
        return new CatalogChange.RequestLayoutChange(
                table.getId(),
                table.definition().distribution(),
                target,
                reason,
                isAutomatic,
                controlPlane.getCoordinatorName(),
                System.currentTimeMillis());
    }
}
