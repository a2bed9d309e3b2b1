package gangway.cli.cluster;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import gangway.node.options.StartupException;
import org.jspecify.annotations.Nullable;

/**
 * The options of {@code gangway cluster start}.
 *
 * @param workerThreads each worker's thread capacity, or null to derive it from the worker's memory
 * @param workerMemoryBytes each worker's memory for queries, or null to derive it from the machine's memory
 * @param pinWorkers whether each worker has its own cores, as {@link CoreAssignment} divides them
 * @param rackCount the number of racks to which the workers are assigned in turn, or null if they name none
 */
public record ClusterSettings(
        int managerCount,
        int coordinatorCount,
        int workerCount,
        int basePort,
        @Nullable Integer workerThreads,
        @Nullable Long workerMemoryBytes,
        boolean audit,
        @JsonSetter(nulls = Nulls.AS_EMPTY) boolean pinWorkers,
        @Nullable Integer rackCount) {
    public static final ClusterSettings DEFAULT = new ClusterSettings(3, 2, 4, 5430, null, null, false, false, null);

    private static final int MAX_PORT = 65_535;

    public ClusterSettings {
        requirePositive("--managers", managerCount);
        if (managerCount % 2 == 0 && managerCount != 2) {
            // It would tolerate no more failures than one manager fewer.
            throw new StartupException("--managers must give 2 or an odd number of managers, got " + managerCount);
        }
        requirePositive("--coordinators", coordinatorCount);
        requirePositive("--workers", workerCount);
        requirePositive("--base-port", basePort);
        if (workerThreads != null) {
            requirePositive("--worker-threads", workerThreads);
        }
        if (workerMemoryBytes != null) {
            requirePositive("--worker-memory", workerMemoryBytes);
        }
        if (rackCount != null) {
            requirePositive("--racks", rackCount);
        }
        long portCount = 3L * coordinatorCount + managerCount + workerCount;
        if (basePort + portCount - 1 > MAX_PORT) {
            throw new StartupException("%s ports from --base-port %s exceed the highest port, %s"
                    .formatted(portCount, basePort, MAX_PORT));
        }
    }

    int getNodeCount(NodeRole role) {
        return switch (role) {
            case MANAGER -> managerCount;
            case COORDINATOR -> coordinatorCount;
            case WORKER -> workerCount;
        };
    }

    private static void requirePositive(String option, long value) {
        if (value < 1) {
            throw new StartupException("%s must be at least 1, got %s".formatted(option, value));
        }
    }
}
