package gangway.tests.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import gangway.plan.ResourceVector;
import gangway.plan.ResourceVector.Run;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures three manager processes with fsync. It runs only on request:
 * {@code ./mvnw package -pl cluster-tests -am -Dtest=ManagerBenchmark}.
 */
final class ManagerBenchmark {
    private static final int TEAM_COUNT = 500;
    private static final int COORDINATOR_COUNT = 8;
    private static final int FAILOVER_COUNT = 10;
    private static final Duration WARMUP = Duration.ofSeconds(8);
    private static final Duration MEASUREMENT = Duration.ofSeconds(10);

    @TempDir
    Path directory;

    private final List<SyntheticCoordinator> coordinators = new ArrayList<>();
    private final Recorder latencyMicros = new Recorder(2);
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private ManagerProcesses managers;
    private SyntheticNodes nodes;
    private int workerCount;

    private void startNodes(int workerCount) throws IOException {
        this.workerCount = workerCount;
        managers = new ManagerProcesses(directory, 3);
        nodes = new SyntheticNodes(managers.listAddresses(), workerCount);
        for (int index = 0; index < COORDINATOR_COUNT; index++) {
            coordinators.add(nodes.addCoordinator());
        }
        coordinators
                .getFirst()
                .commitChanges(IntStream.range(0, TEAM_COUNT)
                        .mapToObj(index -> new CatalogChange.CreateTeam("team-" + index, TeamOptions.NONE, false))
                        .toArray(CatalogChange[]::new));
    }

    @AfterEach
    void stopNodes() throws IOException {
        managers.close();
        nodes.close();
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 300, 30_000})
    void measureGrants(int clientCount) throws Exception {
        startNodes(1000);
        for (int client = 0; client < clientCount; client++) {
            submitContinuously(coordinators.get(client % COORDINATOR_COUNT), "team-" + client % TEAM_COUNT);
        }
        Thread.sleep(WARMUP);
        latencyMicros.reset();
        double coreCount = measureLeaderCores();
        Histogram latencies = latencyMicros.getIntervalHistogram();
        System.out.printf(
                "%s in flight: %s grants/s; submit to grant p50 %s, p99 %s, max %s microseconds; leader uses %.2f cores%n",
                clientCount,
                latencies.getTotalCount() / MEASUREMENT.toSeconds(),
                latencies.getValueAtPercentile(50),
                latencies.getValueAtPercentile(99),
                latencies.getMaxValue(),
                coreCount);
    }

    @Test
    void measureIdleCpu() throws Exception {
        startNodes(4);
        Thread.sleep(WARMUP);
        System.out.printf("idle leader uses %.3f cores%n", measureLeaderCores());
    }

    @ParameterizedTest
    @ValueSource(strings = {"KILL", "STOP"})
    void measureFailover(String signal) throws Exception {
        startNodes(400);
        SyntheticCoordinator coordinator = coordinators.getFirst();
        coordinator.commitChanges(new CatalogChange.SetTeamPaused("team-0", true));
        for (int count = 0; count < 3000; count++) {
            coordinator.submitQuery("team-0", generateVector());
        }
        List<Long> outageMillis = new ArrayList<>();
        for (int count = 0; count < FAILOVER_COUNT; count++) {
            Thread.sleep(Duration.ofSeconds(3));
            int leader = coordinator.findLeaderIndex();
            long startNanos = System.nanoTime();
            managers.sendSignal(leader, signal);
            coordinator.submitQuery("team-1", generateVector()).grant().join();
            outageMillis.add((System.nanoTime() - startNanos) / 1_000_000);
            managers.killManager(leader);
            managers.startAndAwaitRejoin(leader);
        }
        System.out.printf(
                "SIG%s to next grant, 3000 queued: %s ms%n",
                signal, outageMillis.stream().sorted().toList());
    }

    private double measureLeaderCores() throws InterruptedException {
        int leader = coordinators.getFirst().findLeaderIndex();
        Duration initialCpuTime = managers.getCpuTime(leader);
        Thread.sleep(MEASUREMENT);
        return (double) managers.getCpuTime(leader).minus(initialCpuTime).toMillis() / MEASUREMENT.toMillis();
    }

    private void submitContinuously(SyntheticCoordinator coordinator, String team) {
        long startNanos = System.nanoTime();
        var _ = coordinator.submitQuery(team, generateVector()).grant().whenComplete((_, failure) -> {
            if (failure == null) {
                latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
                submitContinuously(coordinator, team);
            } else {
                failures.add(failure);
            }
        });
    }

    /** Returns a vector of 4 workers with probability 0.8, of 64 with 0.15, and otherwise of all. */
    private ResourceVector generateVector() {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int percentile = random.nextInt(100);
        int width = percentile < 80 ? 4 : percentile < 95 ? 64 : workerCount;
        return new ResourceVector(List.of(new Run(random.nextInt(workerCount - width + 1), width, 2)));
    }
}
