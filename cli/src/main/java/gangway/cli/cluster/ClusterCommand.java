package gangway.cli.cluster;

import gangway.columnar.ClusterVersion;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Objects;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code gangway cluster}. */
@Command(name = "cluster", description = "Runs a cluster on this machine.")
public final class ClusterCommand {
    private static final String STATUS_FORMAT = "%-16s %-8s %8s %6s %9s %10s%n";

    @SuppressWarnings("NullAway.Init") // picocli assigns the option.
    static final class DirectoryOption {
        @Option(
                names = "--directory",
                required = true,
                paramLabel = "DIRECTORY",
                description = "The cluster's data, logs and cluster.json.")
        Path path;
    }

    @Command(name = "start", description = "Creates or restarts the cluster, and returns when it answers queries.")
    void startCluster(@Mixin DirectoryOption directory, @Mixin StartOptions options)
            throws IOException, InterruptedException {
        LocalCluster cluster = new LocalCluster(directory.path);
        ClusterSettings settings = cluster.findStoredCluster()
                .map(stored -> options.updateSettings(stored.settings(), System.err::println))
                .orElseGet(options::createSettings);
        LocalNode coordinator =
                cluster.startCluster(settings).listNodes(NodeRole.COORDINATOR).getFirst();
        System.out.printf(
                "The cluster is running (managers: %s, coordinators: %s, workers: %s).%n",
                settings.managerCount(), settings.coordinatorCount(), settings.workerCount());
        System.out.printf("  SQL:      psql -h %s -p %s -U admin gangway%n", coordinator.host(), coordinator.sqlPort());
        System.out.printf("  Console:  http://%s:%s/%n", coordinator.host(), coordinator.httpPort());
    }

    @Command(name = "status", description = "Lists the nodes and their processes.")
    void printStatus(@Mixin DirectoryOption directory) throws IOException {
        ClusterFile cluster = ClusterFile.read(directory.path);
        System.out.printf(STATUS_FORMAT, "NAME", "PROCESS", "PID", "PORT", "SQL_PORT", "HTTP_PORT");
        for (LocalNode node : cluster.nodes()) {
            boolean isRunning = node.findProcess().isPresent();
            System.out.printf(
                    STATUS_FORMAT,
                    node.name(),
                    isRunning ? "running" : "stopped",
                    isRunning ? node.pid() : "-",
                    node.port(),
                    Objects.toString(node.sqlPort(), "-"),
                    Objects.toString(node.httpPort(), "-"));
        }
    }

    @Command(name = "stop", description = "Ends all nodes and keeps their data.")
    void stopCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException {
        new LocalCluster(directory.path).stopCluster();
        System.out.println("The cluster is stopped.");
    }

    @Command(
            name = "upgrade",
            description = "Restarts the nodes in turn with this installation, while the cluster serves.")
    void upgradeCluster(@Mixin DirectoryOption directory) throws IOException, InterruptedException, SQLException {
        int version = new RollingUpgrade(directory.path, System.out::println).restartNodes();
        System.out.printf("All nodes run this installation, at cluster version %s.%n", version);
        if (version < ClusterVersion.SUPPORTED.newest()) {
            System.out.printf(
                    "ALTER CLUSTER FINALIZE UPGRADE activates version %s. Until then, you can return to the earlier release.%n",
                    ClusterVersion.SUPPORTED.newest());
        }
    }

    @Command(name = "start-node", description = "Starts one stopped node again.")
    void startNode(
            @Mixin DirectoryOption directory,
            @Parameters(paramLabel = "NAME", description = "A node name, such as worker-0.") String name)
            throws IOException, InterruptedException {
        LocalNode node = new LocalCluster(directory.path).startNode(name);
        System.out.printf("%s is running as process %s.%n", name, node.pid());
    }
}
