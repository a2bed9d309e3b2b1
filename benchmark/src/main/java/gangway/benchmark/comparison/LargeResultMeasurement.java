package gangway.benchmark.comparison;

import gangway.benchmark.monthend.FreightTables;
import gangway.benchmark.monthend.WorkloadSize;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.Objects;

/** One JDBC client reads every value of the {@code charges} table through a cursor. */
final class LargeResultMeasurement {
    private static final double CHARGES_PER_SCALE_UNIT = 8_000_000;
    private static final int FETCH_SIZE = 10_000;

    private LargeResultMeasurement() {}

    static void measureTransfer(BenchmarkOptions options, Results results) throws Exception {
        WorkloadSize size = new WorkloadSize(options.resultRowCount / CHARGES_PER_SCALE_UNIT, options.workerCount);
        Dataset dataset = new Dataset(
                options.cacheDirectory.resolve("charges-%s-%s".formatted(options.resultRowCount, options.seed)),
                FreightTables.defineTables(size, options.seed).stream()
                        .filter(table -> table.name().equals("charges"))
                        .toList());
        long expectedChecksum;
        try (DuckDbPool reference = new DuckDbPool()) {
            reference.loadDataset(dataset);
            expectedChecksum = readChecksum(reference);
        }
        try (Testbed testbed = new Testbed(options, dataset, TrinoTuning.SINGLE_STREAM)) {
            testbed.prepareSystems(
                    EnumSet.of(SystemName.GANGWAY, SystemName.BASELINE, SystemName.POSTGRESQL),
                    (_, database) -> readChecksum(database));
            testbed.runRounds((system, database) -> {
                Results.Recorder recorder =
                        results.createRecorder("JDBC result of %s rows".formatted(options.resultRowCount), system);
                long startNanos = System.nanoTime();
                long checksum = readChecksum(database);
                recorder.recordValue("time to finish (s)", (System.nanoTime() - startNanos) / 1e9);
                recorder.recordValue(Results.FAILURE_METRIC, checksum == expectedChecksum ? 0 : 1);
            });
        }
    }

    /** Returns the sum of the rows' hash codes, which does not depend on their order. */
    private static long readChecksum(Database database) throws SQLException {
        try (Connection connection = database.openAdminConnection();
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(FETCH_SIZE);
            long checksum = 0;
            try (ResultSet rows = statement.executeQuery("SELECT * FROM charges")) {
                while (rows.next()) {
                    checksum += Objects.hash(
                            rows.getLong(1),
                            rows.getLong(2),
                            rows.getString(3),
                            rows.getString(4),
                            rows.getObject(5, LocalDate.class),
                            rows.getBigDecimal(6),
                            rows.getBigDecimal(7),
                            rows.getBigDecimal(8),
                            rows.getBoolean(9));
                }
            }
            return checksum;
        }
    }
}
