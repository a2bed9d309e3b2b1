package gangway.tests.manager;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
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
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Measures three manager processes with fsync. It runs only on request:
 * {@code ./mvnw package -pl cluster-tests -am -Dtest=ManagerBenchmark}.
 */
final class ManagerBenchmark {
    private static final int WORKER_COUNT = 1000;
    private static final int QUEUED_COUNT = 30_000;
    private static final int TEAM_COUNT = 500;
    private static final int COORDINATOR_COUNT = 8;
    private static final int FAILOVER_COUNT = 5;
    private static final int REFUSAL_COUNT = 1000;
    private static final Duration WARMUP = Duration.ofSeconds(8);
    private static final Duration MEASUREMENT = Duration.ofSeconds(10);

    @TempDir
    Path directory;

    private final List<SyntheticCoordinator> coordinators = new ArrayList<>();
    private final Recorder latencyMicros = new Recorder(2);
    private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
    private ManagerProcesses managers;
    private SyntheticNodes nodes;

    private void startNodes(int workerCount) throws IOException {
        managers = new ManagerProcesses(directory, 3);
        nodes = new SyntheticNodes(managers.listAddresses(), workerCount);
        for (int index = 0; index < COORDINATOR_COUNT; index++) {
            coordinators.add(nodes.addCoordinator());
        }
        changeTeams(team -> new CatalogChange.CreateTeam(team, TeamOptions.NONE, false));
    }

    private void changeTeams(Function<String, CatalogChange> change) {
        coordinators
                .getFirst()
                .commitChanges(IntStream.range(0, TEAM_COUNT)
                        .mapToObj(ManagerBenchmark::getTeam)
                        .map(change)
                        .toArray(CatalogChange[]::new));
    }

    @AfterEach
    void stopNodes() throws IOException {
        managers.close();
        nodes.close();
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "300, false", "33000, false", "30200, true"})
    void measureGrants(int clientCount, boolean isFullWidth) throws Exception {
        startNodes(WORKER_COUNT);
        ResourceVector fullWidth = new ResourceVector(List.of(new Run(0, WORKER_COUNT, 2)));
        for (int client = 0; client < clientCount; client++) {
            submitContinuously(
                    getCoordinator(client),
                    getTeam(client),
                    isFullWidth ? () -> fullWidth : ManagerBenchmark::generateVector);
        }
        Thread.sleep(WARMUP);
        latencyMicros.reset();
        double coreCount = measureLeaderCores();
        Histogram latencies = latencyMicros.getIntervalHistogram();
        System.out.printf(
                "%s in flight, %s: %s grants/s; submit to grant p50 %s, p99 %s, max %s microseconds; leader uses %.2f cores%n",
                clientCount,
                isFullWidth ? "full width" : "month-end widths",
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
        fillQueues();
        SyntheticCoordinator coordinator = coordinators.getFirst();
        coordinator.commitChanges(new CatalogChange.CreateTeam("active", TeamOptions.NONE, false));
        List<Long> outageMillis = new ArrayList<>();
        for (int count = 0; count < FAILOVER_COUNT; count++) {
            Thread.sleep(Duration.ofSeconds(3));
            int leader = coordinator.findLeaderIndex();
            long startNanos = System.nanoTime();
            managers.sendSignal(leader, signal);
            coordinator.submitQuery("active", generateVector()).grant().join();
            outageMillis.add((System.nanoTime() - startNanos) / 1_000_000);
            managers.killManager(leader);
            managers.startAndAwaitRejoin(leader);
        }
        System.out.printf(
                "SIG%s to next grant, %s queued: %s ms%n",
                signal, QUEUED_COUNT, outageMillis.stream().sorted().toList());
    }

    @Test
    void measureRefusal() throws Exception {
        fillQueues();
        for (int index = 0; index < REFUSAL_COUNT; index++) {
            long startNanos = System.nanoTime();
            Throwable failure = getCoordinator(index)
                    .submitQuery(getTeam(index), generateVector())
                    .grant()
                    .handle((_, cause) -> cause)
                    .join();
            latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
            assertThat(SqlError.fromThrowable(failure).state()).isEqualTo(SqlState.INSUFFICIENT_RESOURCES);
        }
        Histogram latencies = latencyMicros.getIntervalHistogram();
        System.out.printf(
                "submit to 53000, %s queued: p50 %s, p99 %s, max %s microseconds%n",
                QUEUED_COUNT,
                latencies.getValueAtPercentile(50),
                latencies.getValueAtPercentile(99),
                latencies.getMaxValue());
    }

    /** Pauses every team, and fills its queue to {@code max_queued_count}. */
    private void fillQueues() throws IOException {
        startNodes(WORKER_COUNT);
        changeTeams(team -> new CatalogChange.SetTeamPaused(team, true));
        changeTeams(team -> new CatalogChange.AlterTeam(
                team, new TeamOptions(null, null, null, QUEUED_COUNT / TEAM_COUNT, null, null)));
        IntStream.range(0, QUEUED_COUNT)
                .mapToObj(index -> getCoordinator(index).submitQuery(getTeam(index), generateVector()))
                .toList()
                .forEach(query -> query.ticketId().join());
    }

    private SyntheticCoordinator getCoordinator(int client) {
        return coordinators.get(client % COORDINATOR_COUNT);
    }

    private static String getTeam(int client) {
        return "team-" + client % TEAM_COUNT;
    }

    private double measureLeaderCores() throws InterruptedException {
        int leader = coordinators.getFirst().findLeaderIndex();
        Duration initialCpuTime = managers.getCpuTime(leader);
        Thread.sleep(MEASUREMENT);
        return (double) managers.getCpuTime(leader).minus(initialCpuTime).toMillis() / MEASUREMENT.toMillis();
    }

    private void submitContinuously(SyntheticCoordinator coordinator, String team, Supplier<ResourceVector> vectors) {
        long startNanos = System.nanoTime();
        var _ = coordinator.submitQuery(team, vectors.get()).grant().whenComplete((_, failure) -> {
            if (failure == null) {
                latencyMicros.recordValue((System.nanoTime() - startNanos) / 1000);
                submitContinuously(coordinator, team, vectors);
            } else {
                failures.add(failure);
            }
        });
    }

    private static ResourceVector generateVector() {
        return generateVector(WORKER_COUNT);
    }

    /** Draws a width of month-end close: 4 workers for 70%, a tenth of them for 18%, and otherwise all. */
    static ResourceVector generateVector(int workerCount) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        int percentile = random.nextInt(100);
        int width = percentile < 70 ? 4 : percentile < 88 ? workerCount / 10 : workerCount;
        return new ResourceVector(List.of(new Run(random.nextInt(workerCount - width + 1), width, 2)));
    }
}
