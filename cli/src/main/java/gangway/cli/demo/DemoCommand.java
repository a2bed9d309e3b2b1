package gangway.cli.demo;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import gangway.benchmark.monthend.MonthEndClose;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.WorkloadSize;
import gangway.cli.cluster.ClusterSettings;
import gangway.cli.cluster.LocalCluster;
import gangway.cli.cluster.LocalNode;
import gangway.cli.cluster.NodeRole;
import gangway.node.options.ByteSizeConverter;
import gangway.node.options.StartupException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "demo",
        description = "Runs month-end close on a temporary local cluster, and checks every answer.",
        showDefaultValues = true)
public final class DemoCommand implements Callable<Integer> {
    private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();
    private static final int WORKER_COUNT = ClusterSettings.DEFAULT.workerCount();

    @Option(names = "--exit", description = "Stop the cluster after the report.")
    boolean shouldExit;

    @Option(names = "--scale", description = "The data size; 1 is 21 million rows.")
    double scale = CORE_COUNT >= 16 ? 1 : 0.1;

    @Option(names = "--clients", description = "The number of concurrent clients, each of which runs two queries.")
    int clientCount = 3000;

    @Option(names = "--seed", description = "The seed of the data and the queries.")
    long seed = new Random().nextInt(1_000_000);

    @Option(names = "--base-port", description = "The lowest port of the cluster.")
    int basePort = ClusterSettings.DEFAULT.basePort();

    @Option(
            names = "--worker-memory",
            paramLabel = "SIZE",
            converter = ByteSizeConverter.class,
            description =
                    "Each worker's memory for queries, such as 512MB. By default it follows the machine's memory.")
    @Nullable
    Long workerMemoryBytes;

    @Override
    public Integer call() throws Exception {
        if (scale <= 0 || clientCount <= 0) {
            throw new StartupException(
                    "--scale and --clients must be positive, got %s and %s".formatted(scale, clientCount));
        }
        Path directory = Files.createTempDirectory("gangway-demo-");
        LocalCluster cluster = new LocalCluster(directory);
        Runtime.getRuntime().addShutdownHook(new Thread(() -> deleteCluster(cluster, directory)));

        ClusterSettings defaults = ClusterSettings.DEFAULT;
        ClusterSettings settings = new ClusterSettings(
                defaults.managerCount(),
                defaults.coordinatorCount(),
                WORKER_COUNT,
                basePort,
                defaults.workerThreads(),
                workerMemoryBytes,
                defaults.audit(),
                defaults.pinWorkers(),
                defaults.rackCount());
        System.out.printf(
                "Starting %s managers, %s coordinators and %s workers in %s%n",
                settings.managerCount(), settings.coordinatorCount(), WORKER_COUNT, directory);
        List<LocalNode> coordinators = cluster.startCluster(settings).listNodes(NodeRole.COORDINATOR);

        System.out.printf("Month-end close at scale %s with %,d clients, seed %s%n", scale, clientCount, seed);
        // The timings are to be those of the engine, although the trace repeats some statements.
        List<String> urls = coordinators.stream()
                .map(node -> node.formatJdbcUrl() + "?options=-c%20gangway.result_cache=off")
                .toList();
        ReplayReport report = MonthEndClose.generate(new WorkloadSize(scale, WORKER_COUNT), seed, clientCount)
                .loadAndRun(urls, new ProgressPrinter());
        System.out.printf("%n%s%n", report.formatSummary());

        if (!shouldExit) {
            LocalNode coordinator = coordinators.getFirst();
            System.out.printf(
                    "%nConnect:  psql -h %s -p %s -U admin gangway%n", coordinator.host(), coordinator.sqlPort());
            System.out.printf("Console:  http://%s:%s/%n", coordinator.host(), coordinator.httpPort());
            System.out.println("Press Ctrl-C to stop the cluster and delete its data.");
            Thread.currentThread().join();
        }
        return report.isCorrect() ? 0 : 1;
    }

    private static void deleteCluster(LocalCluster cluster, Path directory) {
        try {
            if (cluster.findStoredCluster().isPresent()) {
                cluster.stopCluster();
            }
            MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException | InterruptedException exception) {
            System.err.printf("gangway: cannot delete the cluster in %s: %s%n", directory, exception);
        }
    }
}
