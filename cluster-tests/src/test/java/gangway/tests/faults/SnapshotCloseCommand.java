package gangway.tests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.math.Quantiles;
import gangway.benchmark.comparison.ScriptedClose;
import gangway.benchmark.feed.FeedCommand;
import gangway.benchmark.monthend.ReplayReport;
import gangway.cli.cluster.NodeRole;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.injector.Racks;
import gangway.tests.faults.workload.ClusterEndpoints;
import gangway.tests.faults.workload.SnapshotClose;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** All nodes share one address, so a rack stands for a machine. */
@Command(
        name = "snapshot-close",
        description =
                "Runs the full close on a snapshot with hot keys, beside a feed, alternately without and with the loss of a machine.")
final class SnapshotCloseCommand implements Callable<Integer> {
    private static final int MACHINE_COUNT = 4;
    private static final double MAX_RATIO = 1.5;

    enum Loss {
        /** The machine's workers are killed. */
        KILL,
        /** They stop with their connections open, and lose their disks. */
        POWER_LOSS,
        /** Like {@code POWER_LOSS}, while the leading manager and a coordinator are killed. */
        ALL_ROLES
    }

    @Option(names = "--directory", required = true, description = "A new directory for the logs and data.")
    Path directory;

    @Option(
            names = "--workload",
            required = true,
            description = "The output directory of benchmark/workloads/full_close.py with --hot-key-share.")
    Path workloadDirectory;

    @Option(names = "--workers")
    int workerCount = 8;

    @Option(names = "--feed-rate", description = "The upserts per second that the feed offers.")
    int feedRate = 50_000;

    @Option(names = "--losses", split = ",", description = "Any of ${COMPLETION-CANDIDATES}.")
    List<Loss> losses = List.of(Loss.values());

    private ProcessCluster cluster;
    private SnapshotClose close;
    private boolean hasIncorrectRun;

    @Override
    public Integer call() throws Exception {
        List<Double> timeRatios = new ArrayList<>();
        List<Double> p99Ratios = new ArrayList<>();
        cluster = new ProcessCluster(directory, new ProcessCluster.Shape(3, workerCount, 256, List.of()));
        try (ProcessCluster _ = cluster) {
            close = new SnapshotClose(cluster.getEndpoints(), new ScriptedClose(workloadDirectory));
            Racks machines = new Racks(cluster, MACHINE_COUNT);
            machines.nameRacks();
            cluster.startNodes();
            close.loadTables();
            System.out.println("Tables with spread keys: " + cluster.awaitValue("""
                    SELECT string_agg(DISTINCT table_name, ', ') FROM gangway.hot_keys WHERE shard_count > 1
                    HAVING bool_or(table_name = 'charge_lines') AND bool_or(table_name = 'consignments')"""));
            close.createSnapshot();
            // The first feed creates its table.
            verifyFeed(startFeed(1));
            double seconds = runClose("warm-up", 1, () -> null).getElapsedSeconds();
            for (int index = 0; index < losses.size(); index++) {
                ReplayReport baseline = runClose("no fault", seconds, () -> null);
                seconds = baseline.getElapsedSeconds();
                ReplayReport faulty = runCloseWithLoss(losses.get(index), machines, index % MACHINE_COUNT, seconds);
                timeRatios.add(faulty.getElapsedSeconds() / seconds);
                p99Ratios.add(faulty.getLatencyMillis(99, _ -> true) / baseline.getLatencyMillis(99, _ -> true));
            }
        }
        double timeRatio = Quantiles.median().compute(timeRatios);
        double p99Ratio = Quantiles.median().compute(p99Ratios);
        System.out.printf(
                "In the median, the loss costs %.2f times the time and %.2f times the p99.%n", timeRatio, p99Ratio);
        return !hasIncorrectRun && Math.max(timeRatio, p99Ratio) <= MAX_RATIO ? 0 : 1;
    }

    private ReplayReport runCloseWithLoss(Loss loss, Racks machines, int machine, double expectedSeconds)
            throws Exception {
        List<NodeProcess> controlNodes = loss == Loss.ALL_ROLES
                ? List.of(
                        cluster.findLeader(),
                        cluster.listNodes(NodeRole.COORDINATOR).getLast())
                : List.of();
        long earlierVerdictCount = machines.countFalseVerdicts(machine);
        ReplayReport report = runClose(loss.toString(), expectedSeconds, () -> {
            machines.stopWorkers(machine, /* isSilent= */ loss != Loss.KILL);
            controlNodes.forEach(NodeProcess::killProcess);
            return null;
        });
        long falseVerdictCount = machines.countFalseVerdicts(machine) - earlierVerdictCount;
        System.out.printf("  %s healthy workers were marked dead%n", falseVerdictCount);
        hasIncorrectRun |= falseVerdictCount > 0;
        if (loss != Loss.KILL) {
            machines.wipeDisks(machine);
        }
        for (List<NodeProcess> nodes : List.of(controlNodes, machines.listWorkers(machine))) {
            for (NodeProcess node : nodes) {
                node.startProcess();
                node.awaitStart();
            }
        }
        cluster.awaitLiveNodes();
        machines.awaitPlacement(3);
        // The restarted nodes compile their code before the next baseline.
        runClose("after the return", expectedSeconds, () -> null);
        return report;
    }

    /** The feed starts with the close, and lasts for {@code feedSeconds}. */
    private ReplayReport runClose(String label, double feedSeconds, Callable<?> fault) throws Exception {
        AtomicBoolean isFinished = new AtomicBoolean();
        FutureTask<Process> feed = new FutureTask<>(() -> startFeed((int) Math.ceil(feedSeconds)));
        FutureTask<?> injection = new FutureTask<>(fault);
        FutureTask<List<String>> corrections = new FutureTask<>(() -> close.correctCharges(isFinished::get));
        Thread.startVirtualThread(corrections);
        ReplayReport report;
        try {
            report = close.replayClose(feed, injection);
        } finally {
            isFinished.set(true);
        }
        injection.get();
        System.out.printf(
                "%s: %.1f s, p99 %.1f s; of %s queries, %s were wrong and %s failed; %s clients reconnected%n",
                label,
                report.getElapsedSeconds(),
                report.getLatencyMillis(99, _ -> true) / 1e3,
                report.outcomes().size(),
                report.wrongAnswers().size(),
                report.errors().size(),
                close.takeReconnectCount());
        verifyFeed(feed.get());
        if (!report.isCorrect() || !corrections.get().isEmpty()) {
            hasIncorrectRun = true;
            System.out.printf("FAILED: %s%n%s%n", corrections.get(), report.formatSummary());
        }
        return report;
    }

    /** Starts {@code bin/feed} without its build. A process has one run id, by which the feed finds its rows. */
    private Process startFeed(int seconds) throws IOException {
        ClusterEndpoints.Coordinator coordinator =
                cluster.getEndpoints().coordinators().getFirst();
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Xmx1g",
                        "--class-path=" + System.getProperty("java.class.path"),
                        FeedCommand.class.getName(),
                        "--url=jdbc:postgresql://%s:%s/gangway?user=feed"
                                .formatted(coordinator.host(), coordinator.sqlPort()),
                        "--connections=4",
                        "--rate=" + feedRate,
                        "--seconds=" + seconds)
                .redirectErrorStream(true)
                .start();
    }

    private void verifyFeed(Process feed) throws IOException, InterruptedException {
        System.out.print("  " + new String(feed.getInputStream().readAllBytes(), UTF_8));
        hasIncorrectRun |= feed.waitFor() != 0;
    }
}
