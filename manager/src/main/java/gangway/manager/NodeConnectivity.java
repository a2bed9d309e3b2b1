package gangway.manager;

import gangway.control.protocol.ManagerMessage;
import gangway.control.protocol.Timeouts;
import gangway.manager.raft.RaftReplica;
import gangway.transport.NodeAddress;
import java.util.HashMap;
import java.util.Map;

/** Counts the coordinators and workers that reach this manager. Each of them sends to all managers. */
final class NodeConnectivity {
    /** With the time that a transfer of leadership takes, it is below a lease and the timeout of a worker. */
    static final long MAX_SILENCE_MILLIS = 2_500;

    private final Map<NodeAddress, Long> expiryMillisByCoordinator = new HashMap<>();
    private final Map<NodeAddress, Long> expiryMillisByWorker = new HashMap<>();

    void onMessage(NodeAddress sender, ManagerMessage message, long nowMillis) {
        if (message instanceof ManagerMessage.Renewal) {
            expiryMillisByCoordinator.put(sender, nowMillis + MAX_SILENCE_MILLIS);
        } else if (message instanceof ManagerMessage.Heartbeat) {
            expiryMillisByWorker.put(sender, nowMillis + MAX_SILENCE_MILLIS * Timeouts.WORKER_TIMEOUT_FACTOR);
        }
    }

    /**
     * Returns this manager's priority as a leader. A query needs a coordinator and workers, so the number of such pairs
     * decides. Without any pair, the number of nodes does.
     */
    long computePriority(long nowMillis) {
        long coordinatorCount = countNodes(expiryMillisByCoordinator, nowMillis);
        long workerCount = countNodes(expiryMillisByWorker, nowMillis);
        return coordinatorCount * workerCount * RaftReplica.MIN_SERVING_PRIORITY + coordinatorCount + workerCount;
    }

    private static int countNodes(Map<NodeAddress, Long> expiryMillisByNode, long nowMillis) {
        expiryMillisByNode.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
        return expiryMillisByNode.size();
    }
}
