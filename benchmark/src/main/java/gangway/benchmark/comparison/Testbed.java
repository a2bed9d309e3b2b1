package gangway.benchmark.comparison;

import com.google.common.collect.Sets;
import com.google.common.io.Closer;
import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutionException;

/** The running systems of one measurement. They are stopped on close, and also if the JVM is terminated. */
final class Testbed implements Closeable {
    private static final int NON_WORKER_PORT_COUNT = 16;

    private final BenchmarkOptions options;
    private final Dataset dataset;
    private final TrinoTuning trinoTuning;
    private final boolean usesResultCache;
    private final Map<SystemName, Database> databases = new ConcurrentSkipListMap<>();
    private final Thread shutdownHook = new Thread(this::stopSystems);

    interface SystemTask {
        void runOn(SystemName system, Database database) throws Exception;
    }

    Testbed(BenchmarkOptions options, Dataset dataset, TrinoTuning trinoTuning) {
        this(options, dataset, trinoTuning, /* usesResultCache= */ false);
    }

    Testbed(BenchmarkOptions options, Dataset dataset, TrinoTuning trinoTuning, boolean usesResultCache) {
        this.usesResultCache = usesResultCache;
        this.options = options;
        this.dataset = dataset;
        this.trinoTuning = trinoTuning;
        Runtime.getRuntime().addShutdownHook(shutdownHook);
    }

    /** Starts, loads and warms up those of {@code candidates} that the options select, all at once. */
    void prepareSystems(Set<SystemName> candidates, SystemTask warmUp)
            throws IOException, ExecutionException, InterruptedException {
        List<Callable<Database>> tasks = new ArrayList<>();
        for (SystemName system : Sets.intersection(candidates, options.systems)) {
            tasks.add(() -> {
                Database database = startSystem(system);
                database.loadDataset(dataset);
                warmUp.runOn(system, database);
                System.err.println(system.getLabel() + " is loaded and warmed up");
                return database;
            });
        }
        for (Database database : ParallelTasks.runTasks("Preparing", tasks, ProgressListener.SILENT)) {
            database.finishPreparation();
        }
    }

    /** Runs {@code task} on one system after another, once per round. The other systems are idle meanwhile. */
    void runRounds(SystemTask task) throws Exception {
        for (int round = 1; round <= options.runCount; round++) {
            for (Map.Entry<SystemName, Database> entry : databases.entrySet()) {
                System.err.printf("Run %s of %s%n", round, entry.getKey().getLabel());
                task.runOn(entry.getKey(), entry.getValue());
            }
        }
    }

    Database startSystem(SystemName system) throws IOException, SQLException, InterruptedException {
        int port = options.basePort
                + List.of(SystemName.values()).indexOf(system) * (options.workerCount + NON_WORKER_PORT_COUNT);
        Database database = switch (system) {
            case GANGWAY ->
                new GangwayCluster(options.checkout, createStateDirectory(), options, port, usesResultCache);
            case BASELINE ->
                new GangwayCluster(options.baselineCheckout, createStateDirectory(), options, port, usesResultCache);
            case DUCKDB -> new DuckDbPool();
            case CLICKHOUSE -> new ClickHouseServer(options.checkout, createStateDirectory(), port);
            case POSTGRESQL -> new PostgresServer(port);
            case TRINO ->
                new TrinoCluster(new TrinoCluster.Settings(
                        options.trinoInstallation,
                        createStateDirectory(),
                        dataset.getDirectory(),
                        trinoTuning,
                        options.workerCount,
                        port,
                        Objects.requireNonNullElse(options.trinoPreparationCpuList, LinuxProcesses.readCpuList())));
        };
        databases.put(system, database);
        return database;
    }

    private Path createStateDirectory() throws IOException {
        return Files.createTempDirectory(Files.createDirectories(options.cacheDirectory), "cluster-");
    }

    private void stopSystems() {
        try (Closer closer = Closer.create()) {
            databases.values().forEach(closer::register);
        } catch (IOException exception) {
            throw new UncheckedIOException(exception);
        }
    }

    @Override
    public void close() {
        Runtime.getRuntime().removeShutdownHook(shutdownHook);
        stopSystems();
    }
}
