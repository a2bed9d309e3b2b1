package gangway.tests.faults;

import com.google.common.base.Stopwatch;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.injector.ShapedHosts;
import gangway.tests.faults.workload.ShuffleClose;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "stalls",
        description = "Runs shuffles on cold, busy workers that stall as in a garbage collection. No attempt may fail."
                + " Needs --isolated.")
final class StallsCommand implements Callable<Integer> {
    private static final int ROW_COUNT = 30_000;
    private static final int ANALYST_COUNT = 12;
    private static final long STALL_INTERVAL_MILLIS = 3_000;

    @Option(names = "--directory", required = true, description = "A new directory for the logs and data.")
    Path directory;

    @Option(names = "--installation", description = "The built checkout whose nodes run.")
    Path installation = ProcessCluster.HOME;

    @Option(names = "--seed")
    long seed = System.currentTimeMillis();

    @Option(names = "--hosts")
    int hostCount = 8;

    @Option(names = "--workers-per-host")
    int workersPerHost = 8;

    @Option(names = "--closes")
    int closeCount = 6;

    @Option(names = "--stall-millis", description = "The time for which one worker after another is stopped.")
    long stallMillis = 1_200;

    @Override
    public Integer call() throws Exception {
        ProcessCluster.Shape shape = new ProcessCluster.Shape(
                3, hostCount * workersPerHost, 256, CongestionCommand.JVM_OPTIONS, workersPerHost, installation);
        boolean hasPassed = true;
        try (ProcessCluster cluster = new ProcessCluster(directory, shape)) {
            ShapedHosts hosts = new ShapedHosts(cluster);
            cluster.startNodes();
            ShuffleClose close = new ShuffleClose(cluster.getEndpoints(), seed, ROW_COUNT, ANALYST_COUNT);
            System.out.printf("Running %s with seed %s.%n", installation, seed);
            Random random = new Random(seed);
            for (int index = 0; index < closeCount; index++) {
                hasPassed &= checkClose(close, hosts, random);
            }
        }
        return hasPassed ? 0 : 1;
    }

    private boolean checkClose(ShuffleClose close, ShapedHosts hosts, Random random) throws Exception {
        Instant start = Instant.now();
        Stopwatch stopwatch = Stopwatch.createStarted();
        FutureTask<ShuffleClose.Outcome> run = new FutureTask<>(() -> {
            try {
                return close.runClose();
            } finally {
                stopwatch.stop();
            }
        });
        Thread.startVirtualThread(run);
        int stallCount = 0;
        for (Thread.sleep(STALL_INTERVAL_MILLIS); !run.isDone(); Thread.sleep(STALL_INTERVAL_MILLIS)) {
            NodeProcess worker = hosts.listWorkers(random.nextInt(hostCount)).get(random.nextInt(workersPerHost));
            worker.sendSignal("STOP");
            Thread.sleep(stallMillis);
            worker.sendSignal("CONT");
            stallCount++;
        }
        ShuffleClose.Outcome outcome = run.get();
        long errorCount = Stream.of(outcome.shuffles(), outcome.counts(), outcome.writes())
                .flatMap(List::stream)
                .filter(call -> !call.hasSucceeded())
                .count();
        int failedAttemptCount = hosts.listAttemptFailures(start).size();
        System.out.printf(
                "  %.1f s with %s stalls: %s failed attempts, %s failed statements, %s wrong answers%n",
                stopwatch.elapsed().toMillis() / 1e3,
                stallCount,
                failedAttemptCount,
                errorCount,
                outcome.wrongAnswers().size());
        return failedAttemptCount == 0
                && errorCount == 0
                && outcome.wrongAnswers().isEmpty();
    }
}
