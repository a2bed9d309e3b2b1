package gangway.tests.faults;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.injector.Racks;
import gangway.tests.faults.injector.ShapedHosts;
import gangway.tests.faults.workload.ShuffleClose;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "repair",
        description =
                "Runs shuffles on saturated links, alternately before and during the repair of a lost rack. Needs --isolated.")
final class RepairTrafficCommand implements Callable<Integer> {
    private static final double MAX_RATIO = 1.2;
    private static final int RACK_COUNT = 10;
    private static final int TRIAL_COUNT = 3;
    private static final int QUEUE_KIB = 128;
    private static final int SHUFFLED_ROW_COUNT = 30_000;

    @Option(names = "--directory", required = true, description = "A new directory for the logs and data.")
    Path directory;

    @Option(names = "--seed")
    long seed = System.currentTimeMillis();

    @Option(names = "--link-mbit", description = "The rate of each direction of a worker's link, in Mbit/s.")
    int linkMegabits = 50;

    @Option(names = "--analysts", description = "The number of clients that each send three shuffles.")
    int analystCount = 36;

    @Option(names = "--archived-rows", description = "The rows, at 256 bytes each, of a table that only repair reads.")
    int archivedRowCount = 1_000_000;

    private boolean hasIncorrectRun;

    @Override
    public Integer call() throws Exception {
        List<Double> ratios = new ArrayList<>();
        try (ProcessCluster cluster = new ProcessCluster(
                directory, new ProcessCluster.Shape(3, RACK_COUNT, 256, CongestionCommand.JVM_OPTIONS))) {
            Racks racks = new Racks(cluster, RACK_COUNT);
            racks.nameRacks();
            cluster.startNodes();
            String body = IntStream.range(0, 8)
                    .mapToObj("md5('%s:' || id)"::formatted)
                    .collect(Collectors.joining(" || "));
            executeSql(
                    cluster,
                    "CREATE TABLE archive AS SELECT id, %s AS body FROM generate_series(1, %s) id"
                            .formatted(body, archivedRowCount));
            new ShapedHosts(cluster).limitLinks(linkMegabits, QUEUE_KIB);
            ShuffleClose close = new ShuffleClose(cluster.getEndpoints(), seed, SHUFFLED_ROW_COUNT, analystCount);
            measureSeconds("warm-up", close);
            for (int trial = 0; trial < TRIAL_COUNT; trial++) {
                int rack = Math.floorMod(seed + trial, RACK_COUNT);
                racks.wipeDisks(rack);
                double baselineSeconds = measureSeconds("without rack-" + rack, close);
                for (NodeProcess worker : racks.listWorkers(rack)) {
                    // This starts the repair without the delay of 60 s.
                    executeSql(cluster, "DROP NODE \"%s\"".formatted(worker.getName()));
                }
                Stopwatch stopwatch = Stopwatch.createStarted();
                ratios.add(measureSeconds("during its repair", close) / baselineSeconds);
                racks.awaitPlacement(3);
                System.out.printf(
                        "  repaired within %s s%n", stopwatch.elapsed().toSeconds());
            }
        }
        double medianRatio = Quantiles.median().compute(ratios);
        System.out.printf("Seed %s: in the median, repair costs %.2f times the time.%n", seed, medianRatio);
        return !hasIncorrectRun && medianRatio <= MAX_RATIO ? 0 : 1;
    }

    private double measureSeconds(String label, ShuffleClose close) throws Exception {
        Stopwatch stopwatch = Stopwatch.createStarted();
        ShuffleClose.Outcome outcome = close.runClose();
        double seconds = stopwatch.elapsed().toMillis() / 1e3;
        List<Call> failures = Stream.of(outcome.shuffles(), outcome.counts(), outcome.writes())
                .flatMap(List::stream)
                .filter(call -> !call.hasSucceeded())
                .toList();
        hasIncorrectRun |= !failures.isEmpty() || !outcome.wrongAnswers().isEmpty();
        System.out.printf(
                "%s: %.1f s, %s retries, failures %s, wrong answers %s%n",
                label, seconds, outcome.retryCount(), failures, outcome.wrongAnswers());
        return seconds;
    }

    private static void executeSql(ProcessCluster cluster, String sql) throws SQLException {
        try (Connection connection = cluster.getEndpoints().openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
