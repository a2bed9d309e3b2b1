package gangway.tests.faults;

import com.google.common.math.Quantiles;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.MonthEndClose;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.TraceReplayer;
import gangway.benchmark.monthend.WorkloadSize;
import gangway.cli.cluster.NodeRole;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.workload.ClusterEndpoints;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "peak", description = "Runs month-end close alternately with and without a kill of one worker of 16.")
final class PeakFailureCommand implements Callable<Integer> {
    private static final int WORKER_COUNT = 16;
    private static final int WARMUP_COUNT = 3;
    /** A restarted worker has its full share of the queries only after this time. */
    private static final Duration MIN_WARMUP = Duration.ofSeconds(30);

    private static final double MAX_P99_RATIO = 1.5;

    @Option(names = "--directory", required = true, description = "A new directory for the logs and data.")
    Path directory;

    @Option(names = "--seed")
    long seed = System.currentTimeMillis();

    @Option(names = "--scale")
    double scale = 1;

    @Option(names = "--clients")
    int clientCount = 3000;

    @Option(names = "--pairs")
    int pairCount = 5;

    private boolean hasIncorrectRun;

    @Override
    public Integer call() throws Exception {
        MonthEndClose workload = MonthEndClose.generate(new WorkloadSize(scale, WORKER_COUNT), seed, clientCount);
        AnswerChecker answers =
                AnswerChecker.computeAnswers(workload.tables(), workload.trace(), ProgressListener.SILENT);
        List<Double> ratios = new ArrayList<>();
        List<Double> rejoinRatios = new ArrayList<>();
        try (ProcessCluster cluster =
                new ProcessCluster(directory, new ProcessCluster.Shape(3, WORKER_COUNT, 256, List.of()))) {
            cluster.startNodes();
            ClusterEndpoints endpoints = cluster.getEndpoints();
            TableLoader.GANGWAY.loadTables(
                    () -> endpoints.openConnection(0, "admin"), workload.tables(), ProgressListener.SILENT);
            for (int pair = 0; pair < pairCount; pair++) {
                long warmupEndNanos = System.nanoTime() + MIN_WARMUP.toNanos();
                for (int count = 0; count < WARMUP_COUNT || System.nanoTime() < warmupEndNanos; count++) {
                    measureP99Millis("warm-up", endpoints, workload, answers, () -> {});
                }
                NodeProcess worker = cluster.listNodes(NodeRole.WORKER).get(pair % WORKER_COUNT);
                double baselineMillis = measureP99Millis("no fault", endpoints, workload, answers, () -> {});
                ratios.add(measureP99Millis(
                                "kill of " + worker.getName(), endpoints, workload, answers, worker::killProcess)
                        / baselineMillis);
                worker.startProcess();
                worker.awaitStart();
                cluster.awaitValue("SELECT count(*) FROM gangway.shards WHERE state <> 'in_sync' HAVING count(*) = 0");
                rejoinRatios.add(measureP99Millis("first run after its restart", endpoints, workload, answers, () -> {})
                        / baselineMillis);
            }
        }
        double medianRatio = Quantiles.median().compute(ratios);
        System.out.printf(
                "Seed %s: the median ratio of p99 is %.2f with the kill, and %.2f after the restart.%n",
                seed, medianRatio, Quantiles.median().compute(rejoinRatios));
        return !hasIncorrectRun && medianRatio <= MAX_P99_RATIO ? 0 : 1;
    }

    /** Replays the trace, and runs {@code fault} when a quarter of the queries have finished. */
    static ReplayReport replayClose(
            ClusterEndpoints endpoints, MonthEndClose workload, AnswerChecker answers, Runnable fault)
            throws Exception {
        int queryCount = workload.trace().size();
        ProgressListener trigger = (_, completedCount, totalCount) -> {
            if (totalCount == queryCount && completedCount == queryCount / 4) {
                fault.run();
            }
        };
        return ReplayReport.checkOutcomes(
                TraceReplayer.replayTrace(
                        workload.trace(),
                        (client, team) -> endpoints.openConnection(
                                client % endpoints.coordinators().size(), team),
                        trigger),
                answers);
    }

    private double measureP99Millis(
            String label, ClusterEndpoints endpoints, MonthEndClose workload, AnswerChecker answers, Runnable fault)
            throws Exception {
        ReplayReport report = replayClose(endpoints, workload, answers, fault);
        double p99Millis = report.getLatencyMillis(99, _ -> true);
        System.out.printf("%s: p99 %.0f ms, trace %.1f s%n", label, p99Millis, report.getElapsedSeconds());
        if (!report.isCorrect()) {
            hasIncorrectRun = true;
            System.out.println(report.formatSummary());
        }
        return p99Millis;
    }
}
