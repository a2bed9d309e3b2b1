package gangway.migration;

import gangway.control.state.AdmissionPass;
import gangway.control.state.ClusterSnapshot;
import gangway.control.state.CoordinatorRegistry;
import java.util.List;
import java.util.Map;

/** Converts a snapshot of release 0.2.0 in which every lease has expired. */
final class SnapshotConverter {
    private SnapshotConverter() {}

    @SuppressWarnings("NullAway") // The class file omits the annotations of a compact constructor.
    static ClusterSnapshot convertSnapshot(gangway.migration.v2.state.ClusterSnapshot released) {
        return new ClusterSnapshot(
                released.clusterId(),
                released.stateIndex(),
                released.clusterTimeMillis(),
                CatalogConverter.convertCatalog(released.catalog()),
                released.fences(),
                new CoordinatorRegistry.Snapshot(released.coordinators().lastCoordinatorId(), List.of()),
                TicketConverter.convertScheduler(released),
                TicketConverter.convertTickets(released),
                List.of(),
                List.of(),
                List.of(),
                AdmissionPass.Snapshot.EMPTY,
                null,
                Map.of(),
                0,
                0,
                null);
    }
}
