package gangway.coordinator.monitoring;

import gangway.control.protocol.ReadResult;
import gangway.coordinator.security.AccessControl;
import gangway.coordinator.system.NodeStatus;
import java.util.List;

/** The teams, nodes and replicas at about {@code timeMillis}. The console receives it as JSON. */
public record ClusterOverview(
        long timeMillis,
        List<ReadResult.TeamActivity> teams,
        List<NodeStatus> nodes,
        List<WorkerLoad> workers,
        List<TeamThreads> threads,
        List<TableHealth> tables) {
    /** {@code reservedThreads} is from the managers' ledger. The later counters are 0 unless {@code hasReplied}. */
    public record WorkerLoad(
            int index,
            String name,
            String host,
            int threadCapacity,
            boolean hasReplied,
            int reservedThreads,
            int runningThreads,
            int queryCount,
            long reservedMemoryBytes,
            long temporaryFileBytes,
            long violationCount) {}

    /** The threads of a team that has any. The lists are parallel to {@link #workers}. */
    public record TeamThreads(String team, List<Integer> reserved, List<Integer> running) {}

    /** Returns the overview without the tables that {@code access} may not read, whose sizes are private. */
    public ClusterOverview filterReadableTables(AccessControl access) {
        List<TableHealth> readableTables = tables.stream()
                .filter(health -> access.canReadTable(health.id()))
                .toList();
        return new ClusterOverview(timeMillis, teams, nodes, workers, threads, readableTables);
    }
}
