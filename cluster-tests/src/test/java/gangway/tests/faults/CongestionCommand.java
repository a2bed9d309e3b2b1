package gangway.tests.faults;

import static java.util.stream.Collectors.summarizingLong;

import com.google.common.base.Stopwatch;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.common.math.Quantiles;
import gangway.tests.faults.history.Call;
import gangway.tests.faults.injector.NodeProcess;
import gangway.tests.faults.injector.ProcessCluster;
import gangway.tests.faults.injector.ShapedHosts;
import gangway.tests.faults.injector.ShapedHosts.HostFault;
import gangway.tests.faults.injector.ShapedHosts.LinkCounters;
import gangway.tests.faults.workload.ShuffleClose;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "congestion",
        description =
                "Runs shuffles on saturated links, alternately without and with a fault of one host. Needs --isolated.")
final class CongestionCommand implements Callable<Integer> {
    private static final double MAX_RATIO = 1.5;
    private static final double MAX_P99_RATIO_OF_SLOWDOWN = 1.3;

    /** They keep the use of cores and memory low, so that the links are the limit. See also {@link LocalRun}. */
    static final List<String> JVM_OPTIONS = List.of(
            "-XX:+UnlockDiagnosticVMOptions",
            "-XX:CompilerDirectivesFile="
                    + ProcessCluster.HOME.resolve("cluster-tests/src/test/resources/cipher-compiler-directives.json"),
            "-XX:MaxVectorSize=16",
            "-XX:ActiveProcessorCount=1",
            "-Xmx512m",
            "-Xmn48m");

    /** {@code isCorrect} means no failed statement, no wrong answer and no death verdict on a healthy worker. */
    private record Measurement(double seconds, double p99Seconds, long retryCount, boolean isCorrect) {}

    @Option(names = "--directory", required = true, description = "A new directory for the logs and data.")
    Path directory;

    @Option(names = "--installation", description = "The built checkout whose nodes run.")
    Path installation = ProcessCluster.HOME;

    @Option(names = "--seed")
    long seed = System.currentTimeMillis();

    @Option(
            names = "--faults",
            split = ",",
            description = "Any of ${COMPLETION-CANDIDATES}. Each lasts until its close ends. Default: all.")
    List<HostFault> faults = List.of(HostFault.values());

    @Option(names = "--hosts")
    int hostCount = 8;

    @Option(names = "--workers-per-host")
    int workersPerHost = 3;

    @Option(names = "--link-mbit", description = "The rate of each direction of a host's link, in Mbit/s.")
    int linkMegabits = 50;

    @Option(names = "--queue-kib", description = "The queue of each direction of a host's link.")
    int queueKib = 128;

    @Option(names = "--rows")
    int rowCount = 30_000;

    @Option(names = "--analysts", description = "The number of clients that each send three shuffles.")
    int analystCount = 36;

    @Override
    public Integer call() throws Exception {
        ProcessCluster.Shape shape =
                new ProcessCluster.Shape(3, hostCount * workersPerHost, 256, JVM_OPTIONS, workersPerHost, installation);
        boolean hasPassed = true;
        try (ProcessCluster cluster = new ProcessCluster(directory, shape)) {
            ShapedHosts hosts = new ShapedHosts(cluster);
            cluster.createHosts();
            hosts.limitLinks(linkMegabits, queueKib);
            cluster.startProcesses();
            ShuffleClose close = new ShuffleClose(cluster.getEndpoints(), seed, rowCount, analystCount);
            System.out.printf("Running %s with seed %s.%n", installation, seed);
            measureClose("warm-up", close, hosts, List.of());
            for (int index = 0; index < faults.size(); index++) {
                hasPassed &= compareCloses(faults.get(index), Math.floorMod(seed + index, hostCount), close, hosts);
                cluster.awaitLiveNodes();
                cluster.awaitValue("SELECT count(*) FROM gangway.shards WHERE state <> 'in_sync' HAVING count(*) = 0");
                // Connections leave their backoff, and restarted workers regain their share, before the next baseline.
                hasPassed &= measureClose("recovery", close, hosts, List.of()).isCorrect();
            }
        }
        return hasPassed ? 0 : 1;
    }

    /** Injects the fault after a quarter of the time that the close takes without it. */
    private boolean compareCloses(HostFault fault, int hostIndex, ShuffleClose close, ShapedHosts hosts)
            throws Exception {
        Measurement baseline = measureClose("no fault", close, hosts, List.of());
        FutureTask<Instant> injection = new FutureTask<>(() -> {
            Thread.sleep(Math.round(1000 * baseline.seconds() / 4));
            hosts.startFault(fault, hostIndex);
            return Instant.now();
        });
        Thread.startVirtualThread(injection);
        Measurement faulty = measureClose(
                fault.toString(), close, hosts, fault.stopsHeartbeats() ? hosts.listWorkers(hostIndex) : List.of());
        List<Duration> failureDelays = hosts.listAttemptFailures(injection.get());
        if (!failureDelays.isEmpty()) {
            System.out.printf(
                    "  the first, median and last attempt failed %s, %s and %s ms after the fault%n",
                    failureDelays.getFirst().toMillis(),
                    failureDelays.get(failureDelays.size() / 2).toMillis(),
                    failureDelays.getLast().toMillis());
        }
        hosts.endFault(fault, hostIndex);
        double timeRatio = faulty.seconds() / baseline.seconds();
        double p99Ratio = faulty.p99Seconds() / baseline.p99Seconds();
        // The ratios mean nothing if the close without a fault has collapsed too.
        boolean hasPassed = baseline.isCorrect()
                && baseline.retryCount() == 0
                && faulty.isCorrect()
                && timeRatio <= MAX_RATIO
                && p99Ratio <= (fault.isSlowdown() ? MAX_P99_RATIO_OF_SLOWDOWN : MAX_RATIO);
        System.out.printf(
                "%s %s: %.2f times the time, %.2f times the p99%n",
                fault, hasPassed ? "passed" : "FAILED", timeRatio, p99Ratio);
        return hasPassed;
    }

    private Measurement measureClose(String label, ShuffleClose close, ShapedHosts hosts, List<NodeProcess> lostWorkers)
            throws Exception {
        LinkCounters initialCounters = hosts.readCounters();
        Multiset<String> earlierVerdicts = HashMultiset.create(hosts.listDeathVerdicts());
        int earlierSlowVerdictCount = hosts.listSlowVerdicts().size();
        Stopwatch stopwatch = Stopwatch.createStarted();
        ShuffleClose.Outcome outcome = close.runClose();
        LinkCounters counters = hosts.readCounters().subtractCounters(initialCounters);
        double capacityBytes = linkMegabits / 8.0 * stopwatch.elapsed().toMillis() * 1000;
        LongSummaryStatistics linkBytes = counters.sentBytes().stream().collect(summarizingLong(bytes -> bytes));
        Multiset<String> falseVerdicts = HashMultiset.create(hosts.listDeathVerdicts());
        Multisets.removeOccurrences(falseVerdicts, earlierVerdicts);
        falseVerdicts.removeAll(lostWorkers.stream().map(NodeProcess::getName).toList());
        List<Call> failures = Stream.of(outcome.shuffles(), outcome.counts(), outcome.writes())
                .flatMap(List::stream)
                .filter(call -> !call.hasSucceeded())
                .toList();
        long elapsedMillis = outcome.shuffles().stream()
                        .mapToLong(Call::endMillis)
                        .max()
                        .orElseThrow()
                - outcome.shuffles().stream().mapToLong(Call::startMillis).min().orElseThrow();
        Measurement measurement = new Measurement(
                elapsedMillis / 1e3,
                computeLatencySeconds(outcome.shuffles(), 99),
                outcome.retryCount(),
                failures.isEmpty() && outcome.wrongAnswers().isEmpty() && falseVerdicts.isEmpty());
        System.out.printf(
                "  %s: %.1f s; p50/p99 of shuffles %s, counts %s, writes %s; %s failed, %s wrong, %s retries,"
                        + " %s healthy workers marked dead, %s found slow; %s MB, links %.0f%% busy (max %.0f%%), %s packets dropped, %s sent%n",
                label,
                measurement.seconds(),
                formatLatencies(outcome.shuffles()),
                formatLatencies(outcome.counts()),
                formatLatencies(outcome.writes()),
                failures.size(),
                outcome.wrongAnswers().size(),
                outcome.retryCount(),
                falseVerdicts.size(),
                hosts.listSlowVerdicts().size() - earlierSlowVerdictCount,
                linkBytes.getSum() / 2_000_000,
                100 * linkBytes.getAverage() / capacityBytes,
                100 * linkBytes.getMax() / capacityBytes,
                counters.droppedPacketCount(),
                counters.sentPacketCount());
        Stream.concat(outcome.wrongAnswers().stream(), failures.stream())
                .limit(3)
                .forEach(example -> System.out.println("    " + example));
        return measurement;
    }

    private static String formatLatencies(List<Call> calls) {
        return "%.2f/%.2f s".formatted(computeLatencySeconds(calls, 50), computeLatencySeconds(calls, 99));
    }

    private static double computeLatencySeconds(List<Call> calls, int percentile) {
        return Quantiles.percentiles()
                .index(percentile)
                .compute(calls.stream()
                        .map(call -> (call.endMillis() - call.startMillis()) / 1e3)
                        .toList());
    }
}
