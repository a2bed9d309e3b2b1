package gangway.benchmark.comparison;

import com.google.common.io.MoreFiles;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.ParallelTasks;
import gangway.benchmark.ProgressListener;
import gangway.benchmark.TableLoader;
import java.io.Closeable;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A local cluster with default settings, started by the launcher of any checkout. Closing it deletes its data. */
final class GangwayCluster implements Database {
    private final Path launcher;
    private final Path directory;
    private final boolean pinsWorkers;
    private final JsonNode nodes;
    private final List<Integer> sqlPorts;
    private volatile String urlParameters = "";

    GangwayCluster(Path checkout, Path directory, BenchmarkOptions options, int basePort, boolean usesResultCache)
            throws IOException {
        this.launcher = checkout.resolve("bin/gangway");
        this.directory = directory;
        pinsWorkers = options.pinsWorkers;
        List<Object> command =
                new ArrayList<>(usesResultCache ? List.of() : List.of("env", "GANGWAY_RESULT_CACHE_SIZE=0"));
        command.addAll(List.of(launcher, "cluster", "start", "--directory", directory));
        command.addAll(List.of("--workers", options.workerCount, "--base-port", basePort));
        if (pinsWorkers) {
            command.add("--pin-workers");
        }
        Commands.runCommand(command);
        nodes = JsonMapper.shared().readTree(directory.resolve("cluster.json")).path("nodes");
        sqlPorts = nodes.valueStream()
                .filter(node -> node.hasNonNull("sql_port"))
                .map(node -> node.path("sql_port").asInt())
                .toList();
    }

    /** Empties the result cache of a cluster that has one, and turns it on or off for later connections. */
    void resetResultCache(boolean isEnabled) throws SQLException {
        urlParameters = isEnabled ? "" : "?options=-c%20gangway.result_cache=off";
        try (Connection connection = openAdminConnection();
                Statement statement = connection.createStatement()) {
            statement.execute("ERASE TICKETS WHERE true");
        }
    }

    @Override
    public Connection openConnection(int client, String user) throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://" + formatAddress(client) + urlParameters, user, "");
    }

    @Override
    public void loadDataset(Dataset dataset) throws SQLException, ExecutionException, InterruptedException {
        AtomicInteger connectionCount = new AtomicInteger();
        TableLoader.GANGWAY.loadTables(
                () -> openConnection(connectionCount.getAndIncrement(), "admin"),
                dataset.getTables(),
                ProgressListener.SILENT);
    }

    /** Keeps this process off the cores of pinned workers until the result is closed. */
    Closeable pinClients() throws IOException {
        if (!pinsWorkers) {
            return () -> {};
        }
        String allCpus = LinuxProcesses.readCpuList();
        long managerPid = nodes.get(0).path("pid").asLong();
        LinuxProcesses.setCpuList(LinuxProcesses.readStatusField(Path.of("/proc/" + managerPid), "Cpus_allowed_list"));
        return () -> LinuxProcesses.setCpuList(allCpus);
    }

    /** Creates the tables and fills them with one concurrent {@code gangway load} process each. */
    void loadParquetFiles(Dataset dataset) throws SQLException, ExecutionException, InterruptedException {
        List<GeneratedTable> emptyTables = new ArrayList<>();
        List<Callable<String>> tasks = new ArrayList<>();
        for (GeneratedTable table : dataset.getTables()) {
            emptyTables.add(new GeneratedTable(
                    table.name(), table.columnDefinitions(), table.distributionClause(), 0, table.generator()));
            List<Object> command = new ArrayList<>(List.of(
                    launcher,
                    "load",
                    "--url",
                    "postgresql://admin@" + formatAddress(tasks.size()),
                    "--table",
                    table.name()));
            IntStream.range(0, table.partCount())
                    .forEach(partIndex -> command.add(dataset.getPartFile("parquet", table, partIndex)));
            tasks.add(() -> {
                Commands.runCommand(command);
                return table.name();
            });
        }
        TableLoader.GANGWAY.loadTables(this::openAdminConnection, emptyTables, ProgressListener.SILENT);
        ParallelTasks.runTasks("Loading Parquet", tasks, ProgressListener.SILENT);
    }

    /** Returns the largest peak resident set size among the nodes of each role. */
    Map<String, Double> readPeakMebibytesByRole() throws IOException {
        Map<String, Double> mebibytesByRole = new TreeMap<>();
        for (JsonNode node : nodes) {
            String size = LinuxProcesses.readStatusField(
                    Path.of("/proc/" + node.path("pid").asLong()), "VmHWM");
            mebibytesByRole.merge(
                    node.path("role").asString(), Double.parseDouble(size.replace(" kB", "")) / 1024, Math::max);
        }
        return mebibytesByRole;
    }

    URI getHttpAddress() {
        int port = nodes.valueStream()
                .filter(node -> node.hasNonNull("sql_port"))
                .findFirst()
                .orElseThrow()
                .path("http_port")
                .asInt();
        return URI.create("http://127.0.0.1:" + port);
    }

    String formatAddress(int client) {
        return "127.0.0.1:%s/gangway".formatted(sqlPorts.get(client % sqlPorts.size()));
    }

    @Override
    public void close() throws IOException {
        Commands.runCommand(List.of(launcher, "cluster", "stop", "--directory", directory));
        MoreFiles.deleteRecursively(directory);
    }
}
