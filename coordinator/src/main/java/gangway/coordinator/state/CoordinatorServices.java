package gangway.coordinator.state;

import gangway.coordinator.audit.AuditReporter;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.cluster.SegmentFetcher;
import gangway.coordinator.execution.QueryService;
import gangway.coordinator.local.VirtualTables;
import gangway.coordinator.security.Authenticator;
import gangway.objectstore.ObjectStores;
import gangway.planner.Planner;

/** The thread-safe services that all sessions of a coordinator share. */
public record CoordinatorServices(
        QueryService queries,
        Planner planner,
        VirtualTables virtualTables,
        Authenticator authenticator,
        SegmentFetcher segmentFetcher,
        ObjectStores objectStores,
        SessionMemory.Resources sessionMemory) {
    public ControlPlane getControlPlane() {
        return queries.getControlPlane();
    }

    public AuditReporter getAuditReporter() {
        return queries.getAuditReporter();
    }
}
