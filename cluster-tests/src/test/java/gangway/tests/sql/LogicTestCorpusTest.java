package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.ClassPath;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;

/**
 * Runs a sample of the public sqllogictest corpus. The corpus records SQLite's answers, so PostgreSQL is the oracle. The
 * property {@code gangway.corpus} adds the 112 MB dependency and enables the test.
 */
@EnabledIfSystemProperty(named = "gangway.corpus", matches = "true")
final class LogicTestCorpusTest {
    /** The five select files, and the first two files of each directory whose tables have at most 100 rows. */
    private static final String FILE_PATTERN = "test/(select\\d|(random/\\w+|index/\\w+/100?)/slt_good_[01])\\.test";

    private static final int MAX_QUERIES_PER_FILE = 1000;

    @Test
    void matchesPostgres() throws IOException {
        try (PostgresServer postgres = PostgresServer.start();
                TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 4)) {
            DifferentialReport report = runSample(postgres::openConnection, () -> cluster.openConnection(0, "admin"));
            report.assertNoDifferences();
            assertThat(report.getComparedCount()).isGreaterThan(10_000);
        }
    }

    static DifferentialReport runSample(ConnectionSource oracleSource, ConnectionSource gangwaySource)
            throws IOException {
        DifferentialReport report = new DifferentialReport();
        List<ClassPath.ResourceInfo> files =
                ClassPath.from(LogicTestCorpusTest.class.getClassLoader()).getResources().stream()
                        .filter(file -> file.getResourceName().matches(FILE_PATTERN))
                        .toList();
        files.parallelStream().forEach(file -> {
            String schema = file.getResourceName().replaceAll("\\W", "_");
            try (Connection oracle = oracleSource.openSchema(schema);
                    Connection gangway = gangwaySource.openSchema(schema)) {
                runRecords(
                        LogicTestRecord.parseFile(
                                file.asCharSource(StandardCharsets.UTF_8).read()),
                        oracle,
                        gangway,
                        schema,
                        report);
            } catch (IOException | SQLException exception) {
                throw new IllegalStateException("file " + file + " failed", exception);
            }
        });
        return report;
    }

    private static void runRecords(
            List<LogicTestRecord> records,
            Connection oracle,
            Connection gangway,
            String schema,
            DifferentialReport report) {
        int queryCount = 0;
        for (LogicTestRecord record : records) {
            if (record.isQuery()) {
                report.compareQuery(oracle, gangway, schema + ":" + record.lineNumber(), record.sql(), false);
                if (++queryCount == MAX_QUERIES_PER_FILE) {
                    return;
                }
            } else if (!record.sql().matches("(?s)CREATE (UNIQUE )?INDEX.*")) {
                // Gangway has no indexes and enforces no keys. Neither affects a result.
                String sql = record.sql().replace(" PRIMARY KEY", "");
                if (QueryOutcome.executeSql(oracle, sql).isSuccess()) {
                    QueryOutcome.requireSuccess(
                            gangway, sql + (sql.startsWith("CREATE TABLE") ? " WITH (shards = 4)" : ""));
                }
            }
        }
    }
}
