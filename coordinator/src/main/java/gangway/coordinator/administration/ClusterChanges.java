package gangway.coordinator.administration;

import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.Command;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.system.NodeStatus;
import java.util.List;
import java.util.Objects;

/** Runs {@code ALTER CLUSTER}. */
final class ClusterChanges {
    private static final String COMMAND = "ALTER CLUSTER";

    private final SessionState session;
    private final ControlPlane controlPlane;

    ClusterChanges(SessionState session) {
        this.session = session;
        controlPlane = session.getServices().getControlPlane();
    }

    /** Raises the cluster version to the newest that any node supports. Returns the command tag. */
    String finalizeUpgrade() {
        checkPreconditions(COMMAND);
        List<NodeStatus> nodes = listNodes();
        int version = nodes.stream()
                .map(NodeStatus::maxClusterVersion)
                .filter(Objects::nonNull)
                .reduce(ClusterVersion.SUPPORTED.newest(), Math::max);
        if (ClusterVersion.isActive(version)) {
            session.sendNotice(
                    "the cluster is already at version %s, the newest that its nodes support".formatted(version));
            return COMMAND;
        }
        nodes.forEach(node -> requireSupport(node, version));
        controlPlane.sendCommand(new Command.FinalizeUpgrade(version));
        session.getCancellation().awaitFuture(controlPlane.synchronizeCatalog());
        if (!ClusterVersion.isActive(version)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a node that does not support cluster version %s has just registered".formatted(version),
                    "gangway.nodes shows it. Upgrade it, and run the statement again.");
        }
        return COMMAND;
    }

    private void checkPreconditions(String command) {
        session.getCatalogView().getAccess().requireAdministrator("run " + command);
        session.getTransaction().requireSingleStatement(command);
        session.getTransaction().requireWritable(command);
    }

    /** Omits the dead coordinators, which keep no state and are refused if they return with an earlier release. */
    private List<NodeStatus> listNodes() {
        return NodeStatus.listNodes(
                controlPlane,
                new ReadResult.Coordinators(
                        session.getCancellation().awaitFuture(controlPlane.listLiveCoordinators())));
    }

    private static void requireSupport(NodeStatus node, int version) {
        Integer maxVersion = node.maxClusterVersion();
        if (maxVersion == null || (node.role().equals("manager") && node.state().equals("dead"))) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot finalize cluster version %s while manager \"%s\" is down".formatted(version, node.name()),
                    "Start it with the new release, or remove it with DROP NODE.");
        }
        if (maxVersion < version) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "cannot finalize cluster version %s, because %s \"%s\" supports only version %s"
                            .formatted(version, node.role(), node.name(), maxVersion),
                    "Restart it with the new release, or remove it. gangway.nodes shows each node's max_cluster_version.");
        }
    }
}
