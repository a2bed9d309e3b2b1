package gangway.migration.v2.state;

import gangway.migration.v2.catalog.CatalogChange;
import gangway.migration.v2.catalog.WorkerIdentity;
import java.util.List;

/** One element of a {@link LogEntry}. Applying a record twice has the effect of applying it once. */
public sealed interface LogRecord
        permits CommandBatch,
                LogRecord.RegisterCoordinator,
                LogRecord.ExpireLease,
                LogRecord.RegisterWorker,
                LogRecord.ChangeCatalog {

    record RegisterCoordinator(CoordinatorIdentity identity) implements LogRecord {}

    /** Expires the coordinator's lease, if it is still the one that started at {@code leaseIndex}. */
    record ExpireLease(int coordinatorId, long leaseIndex) implements LogRecord {}

    record RegisterWorker(WorkerIdentity identity) implements LogRecord {}

    /** The leader's own changes: liveness, storage reports and replica assignments. */
    record ChangeCatalog(List<CatalogChange> changes) implements LogRecord {}
}
