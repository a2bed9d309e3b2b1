package gangway.benchmark.comparison;

import static java.util.Objects.requireNonNull;

import gangway.benchmark.QueryResult;
import gangway.benchmark.features.Feature;
import gangway.benchmark.features.WebTables;
import java.io.IOException;
import java.sql.Connection;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Times one statement at a time for each SQL feature, beside a DuckDB that uses all cores for it. */
final class FeatureMeasurement {

    private final List<Feature> features;
    private final Map<Feature, QueryResult> expectedResults = new HashMap<>();

    private FeatureMeasurement(BenchmarkOptions options, long rowCount) throws IOException {

        features = Feature.readFeatures(rowCount).stream()
                .filter(feature -> options.featureNames.matcher(feature.name()).matches())
                .toList();
    }

    static void measureFeatures(BenchmarkOptions options, Results results) throws Exception {
        for (long rowCount : options.featureRowCounts) {
            FeatureMeasurement measurement = new FeatureMeasurement(options, rowCount);
            Dataset dataset = new Dataset(
                    options.cacheDirectory.resolve("web"), new WebTables(rowCount, options.seed).defineTables());
            try (Testbed testbed = new Testbed(options, dataset, TrinoTuning.SINGLE_STREAM)) {
                testbed.prepareSystems(
                        EnumSet.of(SystemName.DUCKDB, SystemName.GANGWAY, SystemName.BASELINE), measurement::warmUp);
                testbed.runRounds((system, database) -> {
                    for (FeatureClient client :
                            system == SystemName.DUCKDB ? Set.of(FeatureClient.JDBC) : options.featureClients) {
                        String title = "Features through %s, %s rows".formatted(client, rowCount);
                        measurement.runFeatures(database, client, results.createRecorder(title, system));
                    }
                });
            }
        }
    }

    private void warmUp(SystemName system, Database database) throws Exception {
        try (Connection connection = database.openAdminConnection()) {
            if (system == SystemName.DUCKDB) {
                FeatureClient.JDBC.executeStatement(
                        database,
                        connection,
                        "SET threads = " + Runtime.getRuntime().availableProcessors());
            }
            for (Feature feature : features) {
                FeatureClient.JDBC
                        .executeStatement(database, connection, feature.statement())
                        .parseResult();
            }
        }
    }

    private void runFeatures(Database database, FeatureClient client, Results.Recorder recorder) throws Exception {
        double logarithmSum = 0;
        int failureCount = 0;
        try (Connection connection = database.openAdminConnection()) {
            for (Feature feature : features) {
                long startNanos = System.nanoTime();
                FeatureClient.Reply reply = client.executeStatement(database, connection, feature.statement());
                double millis = (System.nanoTime() - startNanos) / 1e6;
                recorder.recordValue(feature.name() + " (ms)", millis);
                logarithmSum += Math.log(millis);

                QueryResult result = feature.checkQuery() == null
                        ? reply.parseResult()
                        : QueryResult.executeQuery(connection, feature.checkQuery());
                if (database instanceof DuckDbPool) {
                    expectedResults.putIfAbsent(feature, result);
                }
                QueryResult expected = requireNonNull(expectedResults.get(feature), "--systems must include duckdb");
                Optional<String> difference = result.findDifference(expected, feature.isOrdered());
                if (difference.isPresent()) {
                    failureCount++;
                    System.err.printf("%s through %s: %s%n", feature.name(), client, difference.get());
                }
            }
        }
        recorder.recordValue(Results.FAILURE_METRIC, failureCount);
        recorder.recordValue("geometric mean (ms)", Math.exp(logarithmSum / features.size()));
    }
}
