package gangway.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import gangway.node.options.ByteSizeConverter;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code gangway cluster start}. An absent option keeps its stored or default value. */
final class StartOptions {
    @Option(names = "--managers", paramLabel = "COUNT", description = "Default: 3. An existing cluster can grow.")
    @Nullable
    Integer managerCount;

    @Option(names = "--coordinators", paramLabel = "COUNT", description = "Default: 2. An existing cluster can grow.")
    @Nullable
    Integer coordinatorCount;

    @Option(names = "--workers", paramLabel = "COUNT", description = "Default: 4. An existing cluster can grow.")
    @Nullable
    Integer workerCount;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "The lowest port, which serves SQL. Default: 5430.")
    @Nullable
    Integer basePort;

    @Option(
            names = "--worker-threads",
            paramLabel = "COUNT",
            description = "Each worker's thread capacity. Default: one per 2 MiB of its memory, from 256 to 320.")
    @Nullable
    Integer workerThreads;

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description = "Each worker's memory for queries, such as 512MB. Default: a share of the machine's.")
    @Nullable
    Long workerMemoryBytes;

    @Option(names = "--audit", negatable = true, description = "Makes each worker log its reservations.")
    @Nullable
    Boolean audit;

    @Option(
            names = "--pin-workers",
            negatable = true,
            description =
                    "Divides three quarters of the cores among the workers, and runs the other nodes on the rest.")
    @Nullable
    Boolean pinWorkers;

    @Option(
            names = "--racks",
            paramLabel = "COUNT",
            description = "Puts worker i in rack-<i mod COUNT> when it next starts. Default: no racks.")
    @Nullable
    Integer rackCount;

    ClusterSettings createSettings() {
        return overrideSettings(ClusterSettings.DEFAULT);
    }

    /** Applies the options to a stored cluster, and reports those that would remove nodes or change their ports. */
    ClusterSettings updateSettings(ClusterSettings stored, Consumer<String> warningSink) {
        ClusterSettings requested = overrideSettings(stored);
        ClusterSettings effective = new ClusterSettings(
                Math.max(stored.managerCount(), requested.managerCount()),
                Math.max(stored.coordinatorCount(), requested.coordinatorCount()),
                Math.max(stored.workerCount(), requested.workerCount()),
                stored.basePort(),
                requested.workerThreads(),
                requested.workerMemoryBytes(),
                requested.audit(),
                requested.pinWorkers(),
                requested.rackCount());
        if (!effective.equals(requested)) {
            warningSink.accept(
                    "gangway: the existing cluster keeps --managers %s --coordinators %s --workers %s --base-port %s"
                            .formatted(
                                    effective.managerCount(),
                                    effective.coordinatorCount(),
                                    effective.workerCount(),
                                    effective.basePort()));
        }
        return effective;
    }

    private ClusterSettings overrideSettings(ClusterSettings base) {
        return new ClusterSettings(
                requireNonNullElse(managerCount, base.managerCount()),
                requireNonNullElse(coordinatorCount, base.coordinatorCount()),
                requireNonNullElse(workerCount, base.workerCount()),
                requireNonNullElse(basePort, base.basePort()),
                workerThreads == null ? base.workerThreads() : workerThreads,
                workerMemoryBytes == null ? base.workerMemoryBytes() : workerMemoryBytes,
                requireNonNullElse(audit, base.audit()),
                requireNonNullElse(pinWorkers, base.pinWorkers()),
                rackCount == null ? base.rackCount() : rackCount);
    }
}
