package gangway.coordinator.ddl;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.CatalogView;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The schemas that hold temporary tables, one per session that has any. A name contains the id of the coordinator's
 * boot, so that the tables of a crashed coordinator can be dropped when it starts again. Thread-safe.
 */
public final class TemporarySchemas {
    private static final Logger LOG = LoggerFactory.getLogger(TemporarySchemas.class);
    private static final Duration CLEANUP_INTERVAL = Duration.ofSeconds(10);

    private final ControlPlane controlPlane;
    private final AtomicLong lastNumber = new AtomicLong();
    private final CountDownLatch stopSignal = new CountDownLatch(1);

    public TemporarySchemas(ControlPlane controlPlane) {
        this.controlPlane = controlPlane;
    }

    /** Returns a name that no other session ever has. The coordinator must be registered. */
    public String allocateName() {
        return getNamePrefix(controlPlane.getRegistration().join()) + lastNumber.incrementAndGet();
    }

    /** Drops {@code schema} with its tables, if it exists. Blocks. */
    public void dropSchema(String schema) {
        List<CatalogChange> changes = DropPlanner.planSchemaDrop(controlPlane.getCatalog(), schema);
        if (changes.isEmpty()) {
            return;
        }
        try {
            Blocking.awaitFuture(controlPlane.commitUnderAnyLease(changes));
        } catch (SqlException exception) {
            LOG.warn("Cannot drop temporary schema {}: {}", schema, exception.getMessage());
        }
    }

    /**
     * Waits for this coordinator's registration, and drops the schemas of every boot that a later one has replaced. Until
     * {@link #stopCleanup}, it then drops those of restores whose coordinators have no lease, which are as large as a backup.
     */
    public void dropAbandonedSchemas() {
        Blocking.awaitFuture(controlPlane.getRegistration());
        dropSchemas(_ -> true, _ -> true);
        while (!Uninterruptibles.awaitUninterruptibly(stopSignal, CLEANUP_INTERVAL)) {
            try {
                dropSchemas(this::hasStagedTable, ReadResult.CoordinatorStatus::hasLease);
            } catch (SqlException exception) {
                LOG.warn("Cannot drop the tables of lost restores: {}", exception.getMessage());
            }
        }
    }

    public void stopCleanup() {
        stopSignal.countDown();
    }

    /** The owner of a table that a restore has staged is the name of its schema. */
    private boolean hasStagedTable(String schema) {
        Catalog catalog = controlPlane.getCatalog();
        return catalog.hasSchema(schema)
                && catalog.getRelationIdsInSchema(schema).values().stream()
                        .anyMatch(
                                id -> catalog.getRelationAttributes(id).owner().equals(schema));
    }

    private void dropSchemas(Predicate<String> isCandidate, Predicate<ReadResult.CoordinatorStatus> keepsSchemas) {
        // The schemas are listed first, so that the boot of each is known to the read that follows.
        List<String> schemas = controlPlane.getCatalog().schemas().keySet().stream()
                .filter(CatalogView::isTemporarySchema)
                .filter(isCandidate)
                .toList();
        if (schemas.isEmpty()) {
            return;
        }
        List<ReadResult.CoordinatorStatus> latestBoots = Blocking.awaitFuture(
                        controlPlane.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class))
                .coordinators();
        for (String schema : schemas) {
            if (latestBoots.stream()
                    .filter(keepsSchemas)
                    .noneMatch(boot -> schema.startsWith(getNamePrefix(boot.coordinatorId())))) {
                dropSchema(schema);
            }
        }
    }

    private static String getNamePrefix(int coordinatorId) {
        return CatalogView.TEMPORARY_SCHEMA + "_" + coordinatorId + "_";
    }
}
