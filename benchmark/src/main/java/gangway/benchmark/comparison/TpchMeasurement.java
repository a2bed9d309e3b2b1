package gangway.benchmark.comparison;

import gangway.benchmark.QueryResult;
import gangway.benchmark.tpc.TpcQuery;
import gangway.benchmark.tpc.TpcRunner;
import gangway.benchmark.tpc.TpchWorkload;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.EnumSet;
import java.util.List;

/** One stream of the 22 queries derived from TPC-H, after one untimed stream. */
final class TpchMeasurement {
    private static final int SHARDS_PER_WORKER = 4;

    private TpchMeasurement() {}

    static void measureStreams(BenchmarkOptions options, Results results) throws Exception {
        TpchWorkload workload = new TpchWorkload(options.tpchScaleFactor);
        String scaleFactor = Results.formatNumber(options.tpchScaleFactor);
        Dataset dataset = new Dataset(
                options.cacheDirectory.resolve("tpch-" + scaleFactor),
                workload.defineTables(SHARDS_PER_WORKER * options.workerCount));
        try (TpcRunner runner = new TpcRunner(workload, null);
                Testbed testbed = new Testbed(options, dataset, TrinoTuning.SINGLE_STREAM)) {
            List<TpcQuery> queries = runner.createQueries();
            testbed.prepareSystems(
                    EnumSet.of(SystemName.GANGWAY, SystemName.BASELINE, SystemName.TRINO), (_, database) -> {
                        try (Connection connection = database.openAdminConnection()) {
                            for (TpcQuery query : queries) {
                                QueryResult.executeQuery(connection, query.sql());
                            }
                        }
                    });
            testbed.runRounds((system, database) -> runStream(
                    runner, queries, database, results.createRecorder("TPC-H, scale factor " + scaleFactor, system)));
        }
    }

    private static void runStream(
            TpcRunner runner, List<TpcQuery> queries, Database database, Results.Recorder recorder)
            throws IOException, SQLException {
        double totalMillis = 0;
        double logarithmSum = 0;
        int failureCount = 0;
        try (Connection connection = database.openAdminConnection()) {
            for (TpcQuery query : queries) {
                TpcRunner.Outcome outcome = runner.runQuery(connection, query, 1);
                double millis = outcome.durations().isEmpty()
                        ? Double.POSITIVE_INFINITY
                        : outcome.durations().getFirst().toNanos() / 1e6;
                recorder.recordValue(query.name() + " (ms)", millis);
                totalMillis += millis;
                logarithmSum += Math.log(millis);
                if (outcome.problem() != null) {
                    failureCount++;
                    System.err.println(query.name() + ": " + outcome.problem());
                }
            }
        }
        recorder.recordValue(Results.FAILURE_METRIC, failureCount);
        recorder.recordValue("geometric mean (ms)", Math.exp(logarithmSum / queries.size()));
        recorder.recordValue("total (s)", totalMillis / 1000);
    }
}
