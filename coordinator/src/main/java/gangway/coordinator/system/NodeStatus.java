package gangway.coordinator.system;

import com.google.common.base.Ascii;
import gangway.columnar.ClusterVersion;
import gangway.control.catalog.Worker;
import gangway.control.coordinator.ManagerStatus;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.ControlPlane;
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
    public static List<NodeStatus> listNodes(ControlPlane controlPlane, ReadResult.Coordinators coordinators) {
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
                String state = worker.isAlive() && !worker.isActive()
                        ? Ascii.toLowerCase(worker.membership().name())
                        : formatLiveness(worker.isAlive());
                nodes.add(new NodeStatus(
                        worker.getName(),
                        "worker",
                        state,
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

    private static String formatLiveness(boolean isAlive) {
        return isAlive ? "live" : "dead";
    }
}
