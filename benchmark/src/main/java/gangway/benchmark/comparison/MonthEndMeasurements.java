package gangway.benchmark.comparison;

import com.google.common.collect.Sets;
import gangway.benchmark.GeneratedTable;
import gangway.benchmark.QueryResult;
import gangway.benchmark.monthend.DashboardTrace;
import gangway.benchmark.monthend.QueryTemplate;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.TraceQuery;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;

/** The measurements on the month-end data. Each draws its queries from one trace, whose answers DuckDB computes once. */
final class MonthEndMeasurements {
    private static final int LOOKUP_COUNT = 300;
    private static final int LOOKUP_INTERVAL_MILLIS = 10;

    private final BenchmarkOptions options;
    private final Results results;
    private final Dataset dataset;
    private final List<TraceQuery> trace;
    private final CloseMeasurement close;

    MonthEndMeasurements(BenchmarkOptions options, Results results) {
        this.options = options;
        this.results = results;
        dataset = options.createMonthEndDataset();
        trace = options.generateMonthEnd().trace();
        close = new CloseMeasurement(options, results, dataset, trace, options.generateWarmUpTrace());
    }

    void measureClose() throws Exception {
        close.measureClose("Month-end", EnumSet.complementOf(EnumSet.of(SystemName.POSTGRESQL)));
    }

    /** Replays the close with repeats on one cluster, alternately without the result cache and with an empty one. */
    void measureDashboard() throws Exception {
        List<TraceQuery> dashboard =
                DashboardTrace.addRepeats(options.selectTemplates(trace), options.repeatShare, options.seed);
        String title = options.formatMonthEndTitle(
                "Dashboard, %.0f%% repeats".formatted(100 * DashboardTrace.computeRepeatShare(dashboard)));
        try (Testbed testbed = new Testbed(options, dataset, TrinoTuning.CONCURRENT, /* usesResultCache= */ true)) {
            testbed.prepareSystems(
                    EnumSet.of(SystemName.GANGWAY),
                    (_, database) -> database.replayTrace(options.generateWarmUpTrace()));
            testbed.runRounds((system, database) -> {
                for (boolean isEnabled : List.of(false, true)) {
                    ((GangwayCluster) database).resetResultCache(isEnabled);
                    Results.Recorder recorder =
                            results.createRecorder(title + ", result cache " + (isEnabled ? "on" : "off"), system);
                    ReplayReport report = close.checkOutcomes(database.replayTrace(dashboard), recorder);
                    recorder.recordValue("time to finish (s)", report.getElapsedSeconds());
                    recorder.recordValue("p50 (ms)", report.getLatencyMillis(50, _ -> true));
                    recorder.recordValue("p99 (ms)", report.getLatencyMillis(99, _ -> true));
                }
            });
        }
    }

    /** One client sends four-key lookups, paced so that the cluster is idle between them. */
    void measureLookup() throws Exception {
        List<TraceQuery> lookups = new ArrayList<>();
        for (TraceQuery query : close.selectQueries(
                candidate -> candidate.templateName().equals(QueryTemplate.SHIPMENT_LOOKUP.name()), LOOKUP_COUNT)) {
            lookups.add(query.withSender(0, "team_00", lookups.size() * LOOKUP_INTERVAL_MILLIS));
        }
        close.runWarmRounds(SystemName.GANGWAY_VERSIONS, (system, database) -> {
            Results.Recorder recorder = results.createRecorder("Idle cluster", system);
            ReplayReport report = close.checkOutcomes(database.replayTrace(lookups), recorder);
            recorder.recordValue("median lookup (ms)", report.getLatencyMillis(50, _ -> true));
            recorder.recordValue("p99 lookup (ms)", report.getLatencyMillis(99, _ -> true));
        });
    }

    IsolationMeasurements createIsolationMeasurements() {
        return new IsolationMeasurements(results, close);
    }

    /** Each run starts a new cluster, loads CSV, replays the trace without a warm-up, and loads Parquet and CSV. */
    void measureColdStart() throws Exception {
        dataset.writeParquetFiles();
        Dataset csvFiles = dataset.writeCsvFiles();
        for (int round = 0; round < options.runCount; round++) {
            for (SystemName system : Sets.intersection(SystemName.GANGWAY_VERSIONS, options.systems)) {
                Results.Recorder recorder = results.createRecorder(options.formatMonthEndTitle("Cold start"), system);
                try (Testbed testbed = new Testbed(options, dataset, TrinoTuning.CONCURRENT)) {
                    long startNanos = System.nanoTime();
                    GangwayCluster cluster = (GangwayCluster) testbed.startSystem(system);
                    recorder.recordValue("cluster start (s)", (System.nanoTime() - startNanos) / 1e9);

                    LinuxProcesses.CpuTimes csvStart = LinuxProcesses.readCpuTimes();
                    cluster.loadDataset(csvFiles);
                    recordLoadRate("cold CSV", csvStart, cluster, recorder);

                    ReplayReport report = close.checkOutcomes(cluster.replayTrace(trace), recorder);
                    recorder.recordValue("first month-end (s)", report.getElapsedSeconds());

                    dropTables(cluster);
                    LinuxProcesses.CpuTimes parquetStart = LinuxProcesses.readCpuTimes();
                    cluster.loadParquetFiles(dataset);
                    recordLoadRate("Parquet", parquetStart, cluster, recorder);

                    dropTables(cluster);
                    LinuxProcesses.CpuTimes warmCsvStart = LinuxProcesses.readCpuTimes();
                    cluster.loadDataset(csvFiles);
                    recordLoadRate("warm CSV", warmCsvStart, cluster, recorder);
                }
            }
        }
    }

    private void recordLoadRate(
            String format, LinuxProcesses.CpuTimes start, Database database, Results.Recorder recorder)
            throws IOException, SQLException {
        LinuxProcesses.CpuTimes end = LinuxProcesses.readCpuTimes();
        double rowCount = 0;
        try (Connection connection = database.openAdminConnection()) {
            for (GeneratedTable table : dataset.getTables()) {
                QueryResult result = QueryResult.executeQuery(connection, "SELECT count(*) FROM " + table.name());
                rowCount += ((Number)
                                Objects.requireNonNull(result.rows().getFirst().getFirst()))
                        .doubleValue();
            }
        }
        recorder.recordValue(format + " rows/s", 1000 * rowCount / (double) (end.epochMillis() - start.epochMillis()));
        recorder.recordValue(format + " rows per CPU second", rowCount / (end.busySeconds() - start.busySeconds()));
    }

    private void dropTables(Database database) throws SQLException {
        try (Connection connection = database.openAdminConnection();
                Statement statement = connection.createStatement()) {
            for (GeneratedTable table : dataset.getTables()) {
                statement.execute("DROP TABLE " + table.name());
            }
        }
    }
}
