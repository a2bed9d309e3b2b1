package gangway.control.protocol;

import gangway.columnar.SinceVersion;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.WorkerIdentity;
import java.util.List;
import java.util.Map;

/** One element of a {@link LogEntry}. Applying a record twice has the effect of applying it once. */
public sealed interface LogRecord
        permits CommandBatch,
                LogRecord.RegisterCoordinator,
                LogRecord.ExpireLease,
                LogRecord.RegisterWorker,
                LogRecord.ChangeCatalog,
                LogRecord.ReportLostHistory,
                LogRecord.SetAbsentManagers,
                LogRecord.SetAuditLimit,
                LogRecord.SetStateLimits {

    record RegisterCoordinator(CoordinatorIdentity identity) implements LogRecord {}

    /** Expires the coordinator's lease, if it is still the one that started at {@code leaseIndex}. */
    record ExpireLease(int coordinatorId, long leaseIndex) implements LogRecord {}

    record RegisterWorker(WorkerIdentity identity) implements LogRecord {}

    /** The leader's own changes: liveness, storage reports and replica assignments. */
    record ChangeCatalog(List<CatalogChange> changes) implements LogRecord {}

    /** A worker has seen a state, or stores a write, that the leader does not find in its log. */
    record ReportLostHistory(String workerName, HistoryPosition position, long maxWriteId) implements LogRecord {}

    /** Tells later leaders where these managers' logs end. The keys are the managers' ids in their group. */
    record SetAbsentManagers(Map<Integer, AbsentManager> managersByMember) implements LogRecord {}

    /** The most bytes of query history that a team may have stored. */
    record SetAuditLimit(long limitBytes) implements LogRecord {}

    @SinceVersion(2)
    record SetStateLimits(StateLimits limits) implements LogRecord {}
}
