package gangway.tests.faults;

import com.google.common.base.Stopwatch;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.injector.ShapedHosts;
import gangway.tests.faults.injector.ShapedHosts.HostFault;
import gangway.tests.faults.workload.ShuffleClose;
import java.io.IOException;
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

    /** At a fifth of this rate, the queue delays each packet by a second. */
    private static final int LINK_MEGABITS = 20;

    private static final int QUEUE_KIB = 512;

    /** What stalls, in one worker or host after another. */
    enum Stall {
        /** A worker stops, as in a garbage collection. */
        PROCESS,
        /** A host's link has a fifth of its rate, as when its network is starved of CPU time. */
        LINK
    }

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

    @Option(names = "--closes", description = "The number of closes without --links.")
    int closeCount = 6;

    @Option(names = "--links", description = "Limit the rate of all links, and stall processes and links in turn.")
    boolean stallsLinks;

    @Option(names = "--rounds", description = "The number of closes with each kind of stall, with --links.")
    int roundCount = 4;

    @Option(names = "--stall-millis")
    long stallMillis = 1_200;

    @Override
    public Integer call() throws Exception {
        ProcessCluster.Shape shape = new ProcessCluster.Shape(
                3, hostCount * workersPerHost, 256, CongestionCommand.JVM_OPTIONS, workersPerHost, installation);
        boolean hasPassed = true;
        try (ProcessCluster cluster = new ProcessCluster(directory, shape)) {
            ShapedHosts hosts = new ShapedHosts(cluster);
            cluster.createHosts();
            if (stallsLinks) {
                hosts.limitLinks(LINK_MEGABITS, QUEUE_KIB);
            }
            cluster.startProcesses();
            ShuffleClose close = new ShuffleClose(cluster.getEndpoints(), seed, ROW_COUNT, ANALYST_COUNT);
            System.out.printf("Running %s with seed %s.%n", installation, seed);
            Random random = new Random(seed);
            for (int round = 0; round < (stallsLinks ? roundCount : closeCount); round++) {
                for (Stall stall : stallsLinks ? List.of(Stall.values()) : List.of(Stall.PROCESS)) {
                    hasPassed &= checkClose(close, stall, hosts, random);
                }
            }
        }
        return hasPassed ? 0 : 1;
    }

    private boolean checkClose(ShuffleClose close, Stall stall, ShapedHosts hosts, Random random) throws Exception {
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
            runStall(stall, hosts, random);
            stallCount++;
        }
        ShuffleClose.Outcome outcome = run.get();
        long errorCount = Stream.of(outcome.shuffles(), outcome.counts(), outcome.writes())
                .flatMap(List::stream)
                .filter(call -> !call.hasSucceeded())
                .count();
        int failedAttemptCount = hosts.listAttemptFailures(start).size();
        System.out.printf(
                "  %.1f s with %s stalls of a %s: %s failed attempts, %s failed statements, %s wrong answers%n",
                stopwatch.elapsed().toMillis() / 1e3,
                stallCount,
                stall,
                failedAttemptCount,
                errorCount,
                outcome.wrongAnswers().size());
        return failedAttemptCount == 0
                && errorCount == 0
                && outcome.wrongAnswers().isEmpty();
    }

    private void runStall(Stall stall, ShapedHosts hosts, Random random) throws IOException, InterruptedException {
        int hostIndex = random.nextInt(hostCount);
        if (stall == Stall.LINK) {
            hosts.startFault(HostFault.SLOW_LINK, hostIndex);
            Thread.sleep(stallMillis);
            hosts.endFault(HostFault.SLOW_LINK, hostIndex);
        } else {
            NodeProcess worker = hosts.listWorkers(hostIndex).get(random.nextInt(workersPerHost));
            worker.sendSignal("STOP");
            Thread.sleep(stallMillis);
            worker.sendSignal("CONT");
        }
    }
}
