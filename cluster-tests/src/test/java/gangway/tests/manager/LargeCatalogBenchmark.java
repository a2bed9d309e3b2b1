package gangway.tests.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Stopwatch;
import gangway.control.catalog.Assignment;
import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.RepairWarmUp;
import gangway.control.catalog.TeamOptions;
import gangway.control.ticket.Grant;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures three manager processes with 400 synthetic workers and many tables of 400 shards. It runs only on request;
 * docs/architecture/catalog.md has the command.
 */
final class LargeCatalogBenchmark {
    private static final int TABLE_COUNT = Integer.getInteger("gangway.tableCount", 20_000);
    private static final int COORDINATOR_COUNT = Integer.getInteger("gangway.coordinatorCount", 50);
    private static final Duration LOAD_DURATION = Duration.ofSeconds(Integer.getInteger("gangway.loadSeconds", 600));
    private static final Duration PHASE_DURATION = Duration.ofSeconds(Integer.getInteger("gangway.phaseSeconds", 5));
    private static final boolean SKIPS_FAULTS = Boolean.getBoolean("gangway.skipFaults");
    private static final int SMALL_TABLE_COUNT = 10;
    private static final int WORKER_COUNT = 400;
    private static final int TEAM_COUNT = 60;
    private static final int CLIENT_COUNT = 600;
    private static final int COMMITS_PER_SECOND = 200;
    private static final Pattern LOCK_HOLD = Pattern.compile("held the lock for (\\d+) ms");

    @TempDir
    Path directory;

    private final SyntheticTables tables = new SyntheticTables();
    private final List<SyntheticCoordinator> coordinators = new ArrayList<>();
    private final List<SyntheticWorker> workers = new ArrayList<>();
    private ManagerProcesses managers;
    private SyntheticNodes nodes;

    @AfterEach
    void stopNodes() throws IOException {
        managers.close();
        nodes.close();
    }

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void measureLargeCatalog() throws Exception {
        startNodes();
        loadTables(SMALL_TABLE_COUNT);
        measureCosts("warm-up");
        measureCosts(SMALL_TABLE_COUNT + " tables");
        loadTables(TABLE_COUNT - SMALL_TABLE_COUNT);
        measureCosts(TABLE_COUNT + " tables");
        measureCoordinatorStart();
        measureLoadAndFaults();
    }

    private void measureLoadAndFaults() throws Exception {
        try (SyntheticLoad commits = SyntheticLoad.startPaced(COMMITS_PER_SECOND, this::writeRandomTable)) {
            measureMixedLoad(commits);
            if (SKIPS_FAULTS) {
                return;
            }
            try (SyntheticLoad grants = SyntheticLoad.startPaced(2_000, this::requestGrant)) {
                System.out.println("grants without a fault: " + grants.measureInterval(PHASE_DURATION));
                workers.getLast().killWorker();
                awaitPlacement(WORKER_COUNT - 1, /* hasReplicas= */ false);
                System.out.println(
                        "grants from a worker's loss to its replacement: " + grants.measureInterval(Duration.ZERO));
                nodes.startStorageWorker("added");
                awaitPlacement(WORKER_COUNT, /* hasReplicas= */ true);
                System.out.println("grants while a new worker is filled: " + grants.measureInterval(Duration.ZERO));
            }
            measureFailover(/* losesDisk= */ false);
            measureFailover(/* losesDisk= */ true);
        }
    }

    /** Waits until no shard is moving, and the worker has some replicas or none. */
    private void awaitPlacement(int workerIndex, boolean hasReplicas) {
        await().atMost(Duration.ofMinutes(3)).until(() -> {
            List<Assignment> replicas = coordinators.getFirst().getCatalog().groups().values().stream()
                    .flatMap(group -> group.shards().stream())
                    .flatMap(shard -> shard.assignments().stream())
                    .toList();
            return replicas.stream().allMatch(Assignment::isComplete)
                    && replicas.stream().anyMatch(replica -> replica.workerIndex() == workerIndex) == hasReplicas;
        });
    }

    private void startNodes() throws IOException {
        managers = new ManagerProcesses(directory, 3);
        new RepairWarmUp().replaceWorker(); // As each coordinator does.
        managers.awaitElection();
        nodes = new SyntheticNodes(managers.listAddresses(), 0);
        SyntheticCoordinator coordinator = nodes.startCoordinator();
        coordinators.add(coordinator);
        // The last worker registers last, so that it has the index that no vector uses.
        for (int workerCount : List.of(WORKER_COUNT - 1, WORKER_COUNT)) {
            while (workers.size() < workerCount) {
                workers.add(nodes.startStorageWorker("worker-" + workers.size()));
            }
            waitUntilAsserted(() -> assertThat(coordinator.countWorkers()).isEqualTo(workerCount));
        }
        coordinator.commitChanges(Stream.concat(
                        Stream.of(SyntheticTables.TEAM),
                        IntStream.range(0, TEAM_COUNT).mapToObj(index -> "team-" + index))
                .map(team -> new CatalogChange.CreateTeam(
                        team, new TeamOptions(null, null, null, null, null, 1L << 50), false))
                .toArray(CatalogChange[]::new));
    }

    private void loadTables(int tableCount) {
        Stopwatch stopwatch = Stopwatch.createStarted();
        tables.loadTables(coordinators.getFirst(), tableCount);
        System.out.printf("created and wrote %s tables in %s%n", tableCount, stopwatch);
    }

    private void measureCosts(String label) throws InterruptedException {
        measureCost(label + ", commit of 250 shards", 8, this::writeRandomTable);
        measureCost(label + ", CREATE and DROP TABLE", 8, () -> tables.createAndDropTable(getRandomCoordinator()));
        measureCost(label + ", grant", CLIENT_COUNT, this::requestGrant);
    }

    private void measureCost(String name, int clientCount, Supplier<CompletableFuture<?>> operation)
            throws InterruptedException {
        try (SyntheticLoad load = SyntheticLoad.startContinuous(clientCount, operation)) {
            load.measureInterval(PHASE_DURATION);
            Duration initialCpuTime = getLeaderCpuTime();
            SyntheticLoad.Interval interval = load.measureInterval(PHASE_DURATION);
            long cpuNanos = getLeaderCpuTime().minus(initialCpuTime).toNanos();
            System.out.printf(
                    "%s: %.1f microseconds of leader CPU; %s%n",
                    name, cpuNanos / 1e3 / interval.latencyMicros().getTotalCount(), interval);
        }
    }

    private void measureCoordinatorStart() throws IOException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        while (coordinators.size() < COORDINATOR_COUNT) {
            coordinators.add(nodes.startCoordinator());
        }
        coordinators.stream().map(LargeCatalogBenchmark::submitQuery).toList().forEach(CompletableFuture::join);
        System.out.printf("%s coordinators have the catalog and a grant after %s%n", COORDINATOR_COUNT, stopwatch);
    }

    private void measureMixedLoad(SyntheticLoad commits) throws Exception {
        int leader = coordinators.getFirst().findLeaderIndex();
        try (SyntheticLoad grants = SyntheticLoad.startContinuous(CLIENT_COUNT, this::requestGrant)) {
            grants.measureInterval(PHASE_DURATION.multipliedBy(2));
            commits.measureInterval(Duration.ZERO);
            int logOffset = managers.readLog(leader).length();
            Duration initialCpuTime = getLeaderCpuTime();
            System.out.println("grants beside commits: " + grants.measureInterval(LOAD_DURATION));
            System.out.println("commits beside grants: " + commits.measureInterval(Duration.ZERO));
            String log = managers.readLog(leader).substring(logOffset);
            System.out.printf(
                    "leader: %.2f cores; lost its leadership: %s; logged lock holds in ms: %s%n",
                    (double) getLeaderCpuTime().minus(initialCpuTime).toMillis() / LOAD_DURATION.toMillis(),
                    log.contains("Waiting for an election") || log.contains("Following"),
                    LOCK_HOLD
                            .matcher(log)
                            .results()
                            .map(match -> Integer.valueOf(match.group(1)))
                            .sorted()
                            .toList());
        }
    }

    private void measureFailover(boolean losesDisk) throws IOException {
        int leader = coordinators.getFirst().findLeaderIndex();
        Stopwatch stopwatch = Stopwatch.createStarted();
        managers.sendSignal(leader, "KILL");
        submitQuery(coordinators.getFirst()).join();
        System.out.println("SIGKILL of the leader to the next grant: " + stopwatch);
        managers.killManager(leader); // Waits for the exit, which can take longer than the election.
        if (losesDisk) {
            managers.deleteData(leader);
        }
        stopwatch.reset().start();
        managers.startAndAwaitRejoin(leader);
        System.out.printf("rejoin with %s disk: %s%n", losesDisk ? "an empty" : "its", stopwatch);
    }

    private CompletableFuture<?> writeRandomTable() {
        return tables.writeBusyTable(getRandomCoordinator());
    }

    private CompletableFuture<?> requestGrant() {
        return submitQuery(getRandomCoordinator());
    }

    private static CompletableFuture<Grant> submitQuery(SyntheticCoordinator coordinator) {
        return coordinator
                .submitQuery(
                        "team-" + ThreadLocalRandom.current().nextInt(TEAM_COUNT),
                        ManagerBenchmark.generateVector(WORKER_COUNT - 1))
                .grant();
    }

    private SyntheticCoordinator getRandomCoordinator() {
        return coordinators.get(ThreadLocalRandom.current().nextInt(coordinators.size()));
    }

    private Duration getLeaderCpuTime() {
        return managers.getCpuTime(coordinators.getFirst().findLeaderIndex());
    }
}
