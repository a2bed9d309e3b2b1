package gangway.manager;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import gangway.control.protocol.ManagerMessage;
import gangway.manager.raft.KnownGroup;
import gangway.manager.raft.Membership;
import gangway.manager.raft.MembershipChanges.Outcome;
import gangway.manager.raft.RaftReplica;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.managers.ManagerChange;
import gangway.rpc.managers.ManagerList;
import gangway.transport.NodeAddress;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers requests to change the managers, and tells the other nodes the result. Confined to the manager's lock. */
final class MembershipService {
    private static final Logger LOG = LoggerFactory.getLogger(MembershipService.class);
    private static final long DEAD_WORKER_INTERVAL_MILLIS = 10_000;

    private final RpcEndpoint endpoint;

    /** The workers and coordinators that have sent to this manager on their current connection. */
    private final Set<NodeAddress> connectedNodes = new HashSet<>();

    private final Set<NodeAddress> informedNodes = new HashSet<>();

    /** The list that each node has sent on its current connection. */
    private final Map<NodeAddress, KnownGroup> groupsByNode = new HashMap<>();

    private final Set<NodeAddress> refusedNodes = new HashSet<>();
    private @Nullable ManagerList announcedList;
    private long nextDeadWorkerMillis;

    MembershipService(RpcEndpoint endpoint) {
        this.endpoint = endpoint;
    }

    void onMessage(NodeAddress sender, ManagerMessage message, long clusterId) {
        long senderClusterId = switch (message) {
            case ManagerMessage.Heartbeat heartbeat -> heartbeat.clusterId();
            case ManagerMessage.Renewal renewal -> renewal.clusterId();
            default -> -1;
        };
        if (senderClusterId == 0 || senderClusterId == clusterId) {
            connectedNodes.add(sender);
        }
    }

    void onNodeList(NodeAddress sender, ManagerList list) {
        groupsByNode.put(
                sender, new KnownGroup(list.clusterId(), list.generation(), list.logIndex(), list.addresses()));
    }

    /** Returns whether to handle {@code message}. A node's list precedes only its heartbeats and renewals, which it needs for all else. */
    boolean admitMessage(RaftReplica raft, NodeAddress sender, ManagerMessage message) {
        if (!(message instanceof ManagerMessage.Heartbeat || message instanceof ManagerMessage.Renewal)) {
            return !refusedNodes.contains(sender);
        }
        KnownGroup group = groupsByNode.get(sender);
        if (raft.admitNode(group)) {
            refusedNodes.remove(sender);
            return true;
        }
        if (refusedNodes.add(sender)) {
            LOG.warn(
                    "Not acting as the only manager for node {}, which knows the later managers {}. Start them, or force a recovery if they are lost. For a new cluster, give that node an empty data directory, and restart this manager.",
                    sender,
                    requireNonNull(group).addresses());
        }
        return false;
    }

    /** Tells a replica that has just opened what the connected nodes know, before one that knows nothing could activate it. */
    void replayNodeLists(RaftReplica raft) {
        groupsByNode.values().forEach(group -> {
            var _ = raft.admitNode(group);
        });
    }

    void onConnectionLost(NodeAddress peer) {
        groupsByNode.remove(peer);
        refusedNodes.remove(peer);
        connectedNodes.remove(peer);
        informedNodes.remove(peer);
    }

    /** Call it only while the manager has caught up. The founders are in the nodes' options, which may name proxies. */
    void announceManagers(ManagerReplica replica, long nowMillis) {
        Membership membership = replica.raft().getMembership();
        int generation = replica.raft().getGeneration();
        if (membership.index() == 0 && generation == 0) {
            return;
        }
        ManagerList list = new ManagerList(
                replica.controller().getClusterId(), generation, membership.index(), membership.listAddresses());
        if (!list.equals(announcedList)) {
            announcedList = list;
            informedNodes.clear();
        }
        for (NodeAddress node : connectedNodes) {
            if (informedNodes.add(node)) {
                endpoint.send(node, list);
            }
        }
        if (replica.raft().getStatus() == RaftReplica.Status.LEADING && nowMillis >= nextDeadWorkerMillis) {
            nextDeadWorkerMillis = nowMillis + DEAD_WORKER_INTERVAL_MILLIS;
            replica.controller().listDeadWorkerAddresses().forEach(worker -> endpoint.send(worker, list));
        }
    }

    static CompletableFuture<ManagerChange.Reply> changeManager(
            ManagerReplica replica, ManagerChange change, long nowMillis) {
        String address = change.address();
        Outcome outcome = Outcome.NOT_LEADER;
        if (change.clusterId() == replica.controller().getClusterId()) {
            outcome = change.isRemoval()
                    ? replica.raft().requestRemoval(address, nowMillis)
                    : replica.raft().requestAddition(address, nowMillis);
        }
        return switch (outcome) {
            case COMMITTED, PENDING, NOT_LEADER ->
                CompletableFuture.completedFuture(new ManagerChange.Reply(outcome == Outcome.COMMITTED));
            case UNREACHABLE ->
                refuseChange(
                        "no manager at %s answers the leader".formatted(address),
                        "Start it first, with an empty data directory, this address as its --advertise and --port, and the current managers and itself as --managers.");
            case TOO_FEW_VOTERS ->
                refuseChange(
                        "cannot drop the manager at %s, because fewer than three would remain".formatted(address),
                        "Add its replacement first, with ALTER CLUSTER ADD MANAGER.");
            case NO_MAJORITY ->
                refuseChange(
                        "cannot drop the manager at %s, because no majority of the others is running"
                                .formatted(address),
                        "Start or drop the managers that are down first.");
        };
    }

    private static CompletableFuture<ManagerChange.Reply> refuseChange(String message, String hint) {
        return CompletableFuture.failedFuture(
                new SqlException(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, message, hint));
    }
}
