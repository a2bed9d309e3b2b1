package gangway.tests.faults;

import com.google.common.math.Quantiles;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import gangway.benchmark.monthend.AnswerChecker;
import gangway.benchmark.monthend.MonthEndClose;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.WorkloadSize;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.injector.Racks;
import gangway.tests.faults.workload.ShuffleClose;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "rack-peak",
        description =
                "Runs month-end close beside writers: without a fault, while a rack is lost, and during its repair.")
final class RackPeakCommand implements Callable<Integer> {
    private static final double MAX_LOSS_RATIO = 1.5;
    private static final double MAX_REPAIR_RATIO = 1.2;

    /** The limits on times apply if the lost rack has at most one of this many workers. */
    private static final int MIN_TIMED_RACK_COUNT = 10;

    private static final int WARMUP_COUNT = 3;

    /** A restarted worker has its full share of the queries only after this time. */
    private static final Duration MIN_WARMUP = Duration.ofSeconds(30);

    /** Repair starts 60 s after the loss, so the last close without it starts within this time. */
    private static final Duration UNREPAIRED_PERIOD = Duration.ofSeconds(35);

    @Option(names = "--directory", required = true, description = "A new directory for the logs and data.")
    Path directory;

    @Option(names = "--seed")
    long seed = System.currentTimeMillis();

    @Option(names = "--workers")
    int workerCount = 20;

    @Option(names = "--racks")
    int rackCount = MIN_TIMED_RACK_COUNT;

    @Option(names = "--silent", description = "The rack's connections stay open, as after a power loss.")
    boolean isSilent;

    @Option(names = "--scale")
    double scale = 1;

    @Option(names = "--clients")
    int clientCount = 3000;

    @Option(
            names = "--extra-rows",
            description = "The rows of a further table, at 256 bytes each, that prolongs the repair.")
    int extraRowCount = 2_000_000;

    @Option(names = "--trials")
    int trialCount = 3;

    private final List<Double> timeRatios = new ArrayList<>();
    private final List<Double> p99Ratios = new ArrayList<>();
    private final List<Double> repairRatios = new ArrayList<>();
    private boolean hasIncorrectRun;

    /** Runs one close, with {@code fault} when a quarter of its queries have finished. */
    private interface Close {
        ReplayReport runClose(String label, Runnable fault) throws Exception;
    }

    @Override
    public Integer call() throws Exception {
        MonthEndClose workload = MonthEndClose.generate(new WorkloadSize(scale, workerCount), seed, clientCount);
        AnswerChecker answers =
                AnswerChecker.computeAnswers(workload.tables(), workload.trace(), ProgressListener.SILENT);
        try (ProcessCluster cluster =
                new ProcessCluster(directory, new ProcessCluster.Shape(3, workerCount, 256, List.of()))) {
            Racks racks = new Racks(cluster, rackCount);
            racks.nameRacks();
            cluster.startNodes();
            TableLoader.GANGWAY.loadTables(
                    () -> cluster.getEndpoints().openConnection(0, "admin"),
                    workload.tables(),
                    ProgressListener.SILENT);
            ShuffleClose writers = new ShuffleClose(cluster.getEndpoints(), seed, extraRowCount, /* analystCount= */ 0);
            Close close = (label, fault) -> runBesideWriters(
                    label,
                    writers,
                    new FutureTask<>(
                            () -> PeakFailureCommand.replayClose(cluster.getEndpoints(), workload, answers, fault)));
            for (int trial = 0; trial < trialCount; trial++) {
                runTrial(cluster, racks, Math.floorMod(seed + trial, rackCount), close);
            }
        }
        double timeRatio = Quantiles.median().compute(timeRatios);
        double p99Ratio = Quantiles.median().compute(p99Ratios);
        double repairRatio = Quantiles.median().compute(repairRatios);
        System.out.printf(
                "Seed %s: in the median, the loss costs %.2f times the time and %.2f times the p99, and repair %.2f times the time.%n",
                seed, timeRatio, p99Ratio, repairRatio);
        boolean isFast = Math.max(timeRatio, p99Ratio) <= MAX_LOSS_RATIO && repairRatio <= MAX_REPAIR_RATIO;
        return !hasIncorrectRun && (isFast || rackCount < MIN_TIMED_RACK_COUNT) ? 0 : 1;
    }

    private void runTrial(ProcessCluster cluster, Racks racks, int rack, Close close) throws Exception {
        for (int count = 1; count < WARMUP_COUNT; count++) {
            close.runClose("warm-up", () -> {});
        }
        repeatClose(close, "warm-up", System.nanoTime() + MIN_WARMUP.toNanos());
        long earlierVerdictCount = racks.countFalseVerdicts(rack);
        ReplayReport baseline = close.runClose("no fault", () -> {});
        long repairStartNanos = System.nanoTime() + UNREPAIRED_PERIOD.toNanos();
        ReplayReport faulty = close.runClose("loss of rack-" + rack, () -> stopRack(racks, rack));
        timeRatios.add(faulty.getElapsedSeconds() / baseline.getElapsedSeconds());
        p99Ratios.add(faulty.getLatencyMillis(99, _ -> true) / baseline.getLatencyMillis(99, _ -> true));
        racks.wipeDisks(rack);

        ReplayReport unrepaired = repeatClose(close, "before the repair", repairStartNanos);
        cluster.awaitValue("SELECT 1 FROM gangway.shards GROUP BY table_name, shard HAVING count(*) = 4 LIMIT 1");
        repairRatios.add(
                close.runClose("during the repair", () -> {}).getElapsedSeconds() / unrepaired.getElapsedSeconds());
        System.out.printf(
                "  %s replicas are still being copied%n",
                cluster.awaitValue("SELECT count(*) FROM gangway.shards WHERE state = 'recovering'"));
        racks.awaitPlacement(Math.min(3, rackCount - 1));
        long falseVerdictCount = racks.countFalseVerdicts(rack) - earlierVerdictCount;
        System.out.printf("  %s healthy workers were marked dead%n", falseVerdictCount);
        hasIncorrectRun |= falseVerdictCount > 0;

        for (NodeProcess worker : racks.listWorkers(rack)) {
            worker.startProcess();
        }
        cluster.awaitLiveNodes();
        close.runClose("during the return", () -> {});
        racks.awaitPlacement(Math.min(3, rackCount));
    }

    /** Runs at least one close, and returns the last. */
    private static ReplayReport repeatClose(Close close, String label, long endNanos) throws Exception {
        ReplayReport report;
        do {
            report = close.runClose(label, () -> {});
        } while (System.nanoTime() < endNanos);
        return report;
    }

    private void stopRack(Racks racks, int rack) {
        try {
            racks.stopWorkers(rack, isSilent);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    private ReplayReport runBesideWriters(String label, ShuffleClose writers, FutureTask<ReplayReport> replay)
            throws Exception {
        ShuffleClose.Outcome outcome = writers.runClose(replay);
        ReplayReport report = replay.get();
        List<Call> failures = Stream.concat(outcome.writes().stream(), outcome.counts().stream())
                .filter(call -> !call.hasSucceeded())
                .toList();
        System.out.printf(
                "%s: %.1f s, p99 %.0f ms, %s retries; %s writes, the slowest in %s ms%n",
                label,
                report.getElapsedSeconds(),
                report.getLatencyMillis(99, _ -> true),
                outcome.retryCount(),
                outcome.writes().size(),
                outcome.writes().stream()
                        .mapToLong(call -> call.endMillis() - call.startMillis())
                        .max()
                        .orElse(0));
        if (!report.isCorrect()
                || !failures.isEmpty()
                || !outcome.wrongAnswers().isEmpty()) {
            hasIncorrectRun = true;
            System.out.printf("FAILED: %s%n%s%n%s%n", failures, outcome.wrongAnswers(), report.formatSummary());
        }
        return report;
    }
}
