package gangway.coordinator.ddl;

import gangway.columnar.SqlException;
import gangway.control.catalog.CatalogChange;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.CatalogView;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The schemas that hold temporary tables, one per session that has any. A name contains the id of the coordinator's
 * boot, so that the tables of a crashed coordinator can be dropped when it starts again. Thread-safe.
 */
public final class TemporarySchemas {
    private static final Logger LOG = LoggerFactory.getLogger(TemporarySchemas.class);

    private final ControlPlane controlPlane;
    private final AtomicLong lastNumber = new AtomicLong();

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
            Blocking.awaitFuture(controlPlane.commitTransaction(changes, List.of()));
        } catch (SqlException exception) {
            LOG.warn("Cannot drop temporary schema {}: {}", schema, exception.getMessage());
        }
    }

    /** Waits for this coordinator's registration, and drops the schemas of every boot that a later one has replaced. */
    public void dropSchemasOfEndedBoots() {
        Blocking.awaitFuture(controlPlane.getRegistration());
        // The schemas are listed first, so that the boot of each is known to the read that follows.
        List<String> schemas = controlPlane.getCatalog().schemas().keySet().stream()
                .filter(CatalogView::isTemporarySchema)
                .toList();
        List<ReadResult.CoordinatorStatus> latestBoots = Blocking.awaitFuture(
                        controlPlane.readState(new ReadRequest.ListCoordinators(), ReadResult.Coordinators.class))
                .coordinators();
        for (String schema : schemas) {
            if (latestBoots.stream().noneMatch(boot -> schema.startsWith(getNamePrefix(boot.coordinatorId())))) {
                dropSchema(schema);
            }
        }
    }

    private static String getNamePrefix(int coordinatorId) {
        return CatalogView.TEMPORARY_SCHEMA + "_" + coordinatorId + "_";
    }
}
