package gangway.coordinator.system;

import com.google.common.base.Ascii;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Worker;
import gangway.control.coordinator.ManagerStatus;
import gangway.control.health.WorkerHealth;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.execution.QueryService;
import gangway.node.NodeTimer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A row of {@code gangway.nodes}. */
public record NodeStatus(
        String name,
        String role,
        String state,
        boolean isLeader,
        String address,
        @Nullable String version,
        @Nullable String rack,
        int clusterVersion,
        @Nullable Integer maxClusterVersion) {
    /** Lists the managers, the coordinators, and the workers in index order. */
    public static List<NodeStatus> listNodes(QueryService queries, ReadResult.Coordinators coordinators) {
        ControlPlane controlPlane = queries.getControlPlane();
        WorkerHealth health = queries.getWorkers().getHealth();
        List<NodeStatus> nodes = new ArrayList<>();
        int clusterVersion = ClusterVersion.getActive();
        for (ManagerStatus manager : controlPlane.listManagers()) {
            nodes.add(new NodeStatus(
                    manager.name(),
                    "manager",
                    manager.isAlive() && !manager.isCaughtUp() && !manager.isLeader()
                            ? "joining"
                            : formatLiveness(manager.isAlive()),
                    manager.isLeader(),
                    manager.address(),
                    manager.version(),
                    /* rack= */ null,
                    clusterVersion,
                    manager.supportedVersions() == null
                            ? null
                            : manager.supportedVersions().newest()));
        }
        for (ReadResult.CoordinatorStatus coordinator : coordinators.coordinators()) {
            nodes.add(new NodeStatus(
                    coordinator.identity().name(),
                    "coordinator",
                    coordinator.hasLease() && coordinator.isDraining()
                            ? "draining"
                            : formatLiveness(coordinator.hasLease()),
                    false,
                    coordinator.identity().address(),
                    coordinator.identity().version(),
                    /* rack= */ null,
                    clusterVersion,
                    coordinator.identity().supportedVersions().newest()));
        }
        for (Worker worker : controlPlane.getCatalog().workers()) {
            if (worker.membership() != Worker.Membership.DROPPED) {
                nodes.add(new NodeStatus(
                        worker.getName(),
                        "worker",
                        formatState(worker, health),
                        false,
                        worker.getAddress(),
                        worker.identity().version(),
                        worker.identity().rack(),
                        clusterVersion,
                        worker.identity().supportedVersions().newest()));
            }
        }
        return nodes;
    }

    private static String formatState(Worker worker, WorkerHealth health) {
        if (!worker.isAlive()) {
            return "dead";
        }
        if (!worker.isActive()) {
            return Ascii.toLowerCase(worker.membership().name());
        }
        return health.isAwaitingWarmUp(worker.index(), NodeTimer.readClockMillis()) ? "joining" : "live";
    }

    private static String formatLiveness(boolean isAlive) {
        return isAlive ? "live" : "dead";
    }
}
