package gangway.control.protocol;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.WorkerIdentity;
import org.jspecify.annotations.Nullable;

/** A message to a manager. A {@code clusterId} is 0 until the sender has first registered. */
public sealed interface ManagerMessage
        permits CommandBatch,
                ManagerMessage.Renewal,
                ManagerMessage.Read,
                ManagerMessage.CatalogRequest,
                ManagerMessage.Heartbeat,
                ManagerMessage.StorageReport {

    /**
     * Registers a coordinator or renews its lease.
     *
     * @param hasEventGap whether events arrived out of order, so that the leader should send them again
     */
    record Renewal(
            CoordinatorIdentity identity,
            long clusterId,
            int coordinatorId,
            long receivedEventNumber,
            boolean hasEventGap)
            implements ManagerMessage {}

    /** A read, which a manager answers only if its state has reached {@code minStateIndex}. */
    record Read(long bootId, long requestId, long minStateIndex, ReadRequest request) implements ManagerMessage {}

    /**
     * Requests a chunk of the catalog's {@code version}. If the manager is not sending that version to the coordinator, it
     * replies with the first chunk of a version that is at least as new.
     */
    record CatalogRequest(long bootId, int coordinatorId, long version, int chunkIndex) implements ManagerMessage {}

    /**
     * Registers a worker or shows that it is alive.
     *
     * @param rejectIndex the index of the newest list of live grants that the worker has
     */
    record Heartbeat(
            WorkerIdentity identity,
            long clusterId,
            long rejectIndex,
            boolean requestsLiveGrants,
            @Nullable ManifestRequest manifestRequest)
            implements ManagerMessage {}

    /** The differences between a worker's disk and a {@link StorageManifest}. */
    record StorageReport(long bootId, CatalogChange.ReportFiles report) implements ManagerMessage {}
}
