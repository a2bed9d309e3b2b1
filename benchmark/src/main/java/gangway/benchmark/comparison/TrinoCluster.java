package gangway.benchmark.comparison;

import com.google.common.base.Stopwatch;
import com.google.common.io.MoreFiles;
import com.sun.management.OperatingSystemMXBean;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.QueryResult;
import io.trino.jdbc.TrinoDriver;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.concurrent.ExecutionException;
import java.util.stream.Stream;

/** A Trino coordinator and its workers on loopback, with uncompressed ORC tables in the dataset's directory. */
final class TrinoCluster implements Database {
    private static final Duration START_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
    private static final int MAX_AFFINITY_ATTEMPTS = 20;

    /** The connections of one driver share a lock and an HTTP client, which would throttle thousands of clients. */
    private static final int DRIVER_COUNT = 64;

    /**
     * How to start the cluster.
     *
     * @param preparationCpuList the CPU affinity until the first timed run
     */
    record Settings(
            Path installation,
            Path directory,
            Path datasetDirectory,
            TrinoTuning tuning,
            int workerCount,
            int basePort,
            String preparationCpuList) {}

    private final Settings settings;
    private final List<TrinoDriver> drivers =
            Stream.generate(TrinoDriver::new).limit(DRIVER_COUNT).toList();
    private final List<Process> processes = new ArrayList<>();

    TrinoCluster(Settings settings) throws IOException, InterruptedException {
        this.settings = settings;
        Files.createDirectories(settings.datasetDirectory.resolve("metastore"));
        try {
            for (int nodeIndex = 0; nodeIndex <= settings.workerCount; nodeIndex++) {
                processes.add(startNode(nodeIndex));
            }
            waitUntilActive();
        } catch (IOException | InterruptedException exception) {
            processes.forEach(Process::destroyForcibly);
            throw exception;
        }
    }

    @Override
    public Connection openConnection(int client, String user) throws SQLException {
        Properties properties = new Properties();
        properties.setProperty("user", user);
        // The driver scans all pending socket timeouts under one lock, so they are disabled.
        properties.setProperty("timeout", "0s");
        return drivers.get(client % DRIVER_COUNT)
                .connect("jdbc:trino://127.0.0.1:%s/hive/orc".formatted(settings.basePort), properties);
    }

    /** Buckets and sorts each table by its distribution column, so that joins are co-located and lookups prune. */
    @Override
    public void loadDataset(Dataset dataset) throws SQLException, ExecutionException, InterruptedException {
        dataset.writeParquetFiles();
        try (Connection connection = openAdminConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE SCHEMA IF NOT EXISTS parquet");
            statement.execute("CREATE SCHEMA IF NOT EXISTS orc");
            for (GeneratedTable table : dataset.getTables()) {
                String columns =
                        table.columnDefinitions().replace(" NOT NULL", "").replace("numeric(", "decimal(");
                statement.execute("""
                        CREATE TABLE IF NOT EXISTS parquet.%1$s (%2$s)
                        WITH (format = 'PARQUET', external_location = 'local:///parquet/%1$s')""".formatted(table.name(), columns));

                int bucketCount =
                        table.partCount() == 1 ? 1 : settings.workerCount * settings.tuning.getBucketsPerWorker();
                statement.execute("""
                        CREATE TABLE IF NOT EXISTS orc.%1$s
                        WITH (format = 'ORC', bucket_count = %2$s, bucketed_by = ARRAY['%3$s'], sorted_by = ARRAY['%3$s'])
                        AS SELECT * FROM parquet.%1$s""".formatted(table.name(), bucketCount, table.getKeyColumn()));
            }
        }
    }

    /** Restricts every thread to this process's CPUs. Threads start and exit meanwhile, so it may take several passes. */
    @Override
    public void finishPreparation() throws IOException {
        if (settings.preparationCpuList.equals(LinuxProcesses.readCpuList())) {
            return;
        }
        String cpuMask = LinuxProcesses.readStatusField(Path.of("/proc/self"), "Cpus_allowed");
        for (Process process : processes) {
            for (int attempt = 1; !applyAffinity(process, cpuMask); attempt++) {
                if (attempt == MAX_AFFINITY_ATTEMPTS) {
                    throw new IOException(
                            "cannot set the CPU mask of process %s to %s".formatted(process.pid(), cpuMask));
                }
            }
        }
    }

    /** Returns whether all threads already had {@code cpuMask}. taskset prints each thread's old and new mask. */
    private static boolean applyAffinity(Process process, String cpuMask) throws IOException {
        Process taskset = new ProcessBuilder("taskset", "--all-tasks", "--pid", cpuMask, Long.toString(process.pid()))
                .redirectErrorStream(true)
                .start();
        try (BufferedReader output = taskset.inputReader()) {
            long maskCount = output.lines()
                    .map(line -> line.substring(line.lastIndexOf(' ') + 1))
                    .distinct()
                    .count();
            return taskset.onExit().join().exitValue() == 0 && maskCount == 1;
        }
    }

    private Process startNode(int nodeIndex) throws IOException {
        boolean isCoordinator = nodeIndex == 0;
        Path directory = settings.directory.resolve("node-" + nodeIndex);
        Files.createDirectories(directory.resolve("etc/catalog"));
        Files.writeString(
                directory.resolve("etc/config.properties"),
                settings.tuning.getProperties()
                        + """
                coordinator=%s
                node.id=node-%s
                node.environment=benchmark
                node.bind-ip=127.0.0.1
                node.internal-address=127.0.0.1
                http-server.http.port=%s
                discovery.uri=http://127.0.0.1:%s
                plugin.dir=%s
                log.levels-file=etc/log.properties
                """.formatted(
                                        isCoordinator,
                                        nodeIndex,
                                        settings.basePort + nodeIndex,
                                        settings.basePort,
                                        settings.installation.resolve("plugin"))
                        + (isCoordinator ? "node-scheduler.include-coordinator=false\n" : ""));
        Files.writeString(directory.resolve("etc/log.properties"), "io.trino=WARN\n");
        Files.writeString(directory.resolve("etc/jvm.config"), TrinoTuning.JVM_OPTIONS);
        Files.writeString(
                directory.resolve("etc/catalog/hive.properties"),
                TrinoTuning.HIVE_PROPERTIES + "local.location=" + settings.datasetDirectory);
        if (isCoordinator) {
            Files.writeString(directory.resolve("etc/resource-groups.json"), TrinoTuning.RESOURCE_GROUPS);
            Files.writeString(directory.resolve("etc/resource-groups.properties"), """
                    resource-groups.configuration-manager=file
                    resource-groups.config-file=etc/resource-groups.json
                    """);
        }
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        long heapGibibytes =
                Math.ceilDiv(isCoordinator ? memoryBytes / 8 : memoryBytes / 4 / settings.workerCount, 1L << 30);
        return new ProcessBuilder(
                        "taskset",
                        "--cpu-list",
                        settings.preparationCpuList,
                        System.getProperty("java.home") + "/bin/java",
                        "@etc/jvm.config",
                        "-Xms" + heapGibibytes + "G",
                        "-Xmx" + heapGibibytes + "G",
                        "-XX:ActiveProcessorCount=" + Runtime.getRuntime().availableProcessors(),
                        "-Dconfig=etc/config.properties",
                        "-cp",
                        settings.installation + "/lib/*",
                        "io.trino.server.TrinoServer")
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("server.log").toFile())
                .start();
    }

    private void waitUntilActive() throws IOException, InterruptedException {
        Stopwatch stopwatch = Stopwatch.createStarted();
        SQLException lastError = null;
        while (processes.stream().allMatch(Process::isAlive)
                && stopwatch.elapsed().compareTo(START_TIMEOUT) < 0) {
            try (Connection connection = openAdminConnection()) {
                String sql = "SELECT node_id FROM system.runtime.nodes WHERE state = 'active'";
                if (QueryResult.executeQuery(connection, sql).rows().size() == processes.size()) {
                    return;
                }
            } catch (SQLException exception) {
                lastError = exception;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        throw new IOException("Trino did not start; see the logs in " + settings.directory, lastError);
    }

    @Override
    public void close() throws IOException {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
        for (TrinoDriver driver : drivers) {
            driver.close();
        }
        MoreFiles.deleteRecursively(settings.directory);
    }
}
