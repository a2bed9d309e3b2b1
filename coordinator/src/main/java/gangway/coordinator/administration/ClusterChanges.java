package gangway.coordinator.administration;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import gangway.columnar.ClusterVersion;
import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.coordinator.ManagerStatus;
import gangway.control.protocol.Command;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cluster.Blocking;
import gangway.coordinator.cluster.ControlPlane;
import gangway.coordinator.state.SessionState;
import gangway.coordinator.system.NodeStatus;
import gangway.rpc.managers.ManagerChange;
import gangway.transport.NodeAddress;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Runs {@code ALTER CLUSTER}, and {@code DROP NODE} for a manager. */
final class ClusterChanges {
    private static final String COMMAND = "ALTER CLUSTER";
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    /** A refusal can be temporary, because a new leader has yet to hear the other managers. */
    private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(3);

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
        session.getCancellation().awaitFuture(controlPlane.sendConfirmedCommand(new Command.FinalizeUpgrade(version)));
        if (!ClusterVersion.isActive(version)) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "a node that does not support cluster version %s has just registered".formatted(version),
                    "gangway.nodes shows it. Upgrade it, and run the statement again.");
        }
        return COMMAND;
    }

    /** Returns the command tag once the manager votes. */
    String addManager(String addressText) {
        checkPreconditions(COMMAND);
        String address;
        try {
            address = NodeAddress.parse(addressText).toString();
        } catch (IllegalArgumentException _) {
            throw new SqlException(
                    SqlState.INVALID_PARAMETER_VALUE,
                    "the address of a manager must be HOST:PORT, got \"%s\"".formatted(addressText));
        }
        for (NodeStatus node : listNodes()) {
            if (node.address().equals(address)
                    && !node.role().equals("manager")
                    && !node.state().equals("dead")) {
                throw new SqlException(
                        SqlState.INVALID_PARAMETER_VALUE,
                        "%s is the address of %s \"%s\"".formatted(address, node.role(), node.name()));
            }
        }
        changeManager(address, /* isRemoval= */ false);
        return COMMAND;
    }

    /** Removes the manager with the name or address {@code name}. Returns false if there is none, or if a worker has that name. */
    boolean tryDropManager(String name) {
        if (session.getTransaction().getCatalog().workers().stream()
                .anyMatch(worker -> worker.getName().equals(name))) {
            return false;
        }
        List<ManagerStatus> managers = listIdentifiedManagers(name).stream()
                .filter(manager ->
                        manager.name().equals(name) || manager.address().equals(name))
                .toList();
        if (managers.isEmpty()) {
            return false;
        }
        if (managers.size() > 1) {
            throw new SqlException(
                    SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                    "the managers at %s are all named \"%s\""
                            .formatted(Lists.transform(managers, ManagerStatus::address), name),
                    "Give the address in place of the name.");
        }
        checkPreconditions("DROP NODE");
        changeManager(managers.getFirst().address(), /* isRemoval= */ true);
        return true;
    }

    /** Throws if {@code name} is no manager's address, and may be the name of one that has never answered this coordinator. */
    private List<ManagerStatus> listIdentifiedManagers(String name) {
        Stopwatch waitTime = Stopwatch.createStarted();
        while (true) {
            List<ManagerStatus> managers = controlPlane.listManagers();
            ManagerStatus unnamed = Iterables.find(
                    managers, manager -> !manager.isAlive() && manager.name().equals(manager.address()), null);
            if (unnamed == null
                    || Iterables.any(managers, manager -> manager.address().equals(name))) {
                return managers;
            }
            if (waitTime.elapsed().compareTo(REFUSAL_TIMEOUT) > 0) {
                throw new SqlException(
                        SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE,
                        "\"%s\" may be the name of the manager at %s, which has not answered since this coordinator started"
                                .formatted(name, unnamed.address()),
                        "Give the address in place of the name.");
            }
            Blocking.sleep(POLL_INTERVAL);
            session.getCancellation().throwIfCanceled();
        }
    }

    /** Returns when the change is committed, and {@code gangway.nodes} shows it. */
    private void changeManager(String address, boolean isRemoval) {
        Stopwatch refusalTime = Stopwatch.createStarted();
        while (true) {
            try {
                if (requestStep(address, isRemoval)) {
                    return;
                }
                refusalTime.reset().start();
            } catch (SqlException refusal) {
                if (refusal.getError().state() != SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE
                        || refusalTime.elapsed().compareTo(REFUSAL_TIMEOUT) > 0) {
                    throw refusal;
                }
            }
            Blocking.sleep(POLL_INTERVAL);
            session.getCancellation().throwIfCanceled();
        }
    }

    private boolean requestStep(String address, boolean isRemoval) {
        List<ManagerStatus> managers = controlPlane.listManagers();
        ManagerStatus leader = Iterables.find(managers, ManagerStatus::isLeader, null);
        if (leader == null) {
            return false;
        }
        ManagerChange.Reply reply = session.getCancellation()
                .awaitFuture(controlPlane
                        .changeManager(NodeAddress.parse(leader.address()), address, isRemoval)
                        .exceptionally(failure -> {
                            Throwables.throwIfInstanceOf(Throwables.getRootCause(failure), SqlException.class);
                            return new ManagerChange.Reply(false);
                        }));
        ManagerStatus changed =
                Iterables.find(managers, manager -> manager.address().equals(address), null);
        return reply.isCommitted()
                && (isRemoval ? changed == null : changed != null && (changed.isCaughtUp() || !changed.isAlive()));
    }

    private void checkPreconditions(String command) {
        session.getCatalogView().getAccess().requireAdministrator("run " + command);

        session.getTransaction().requireSingleStatement(command);
        session.getTransaction().requireWritable(command);
    }

    /** Omits the dead coordinators, which keep no state and are refused if they return with an earlier release. */
    private List<NodeStatus> listNodes() {
        return NodeStatus.listNodes(
                session.getServices().queries(),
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
