package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * Compares seeded random queries with PostgreSQL on tables that are large enough for clustering, runtime filters,
 * key slices, partitioned tables and spilling. The system properties {@code gangway.large.rounds}, {@code .rows} and {@code .seed}
 * select a longer or different run.
 */
final class LargeTableTest {
    private static final int QUERIES_PER_ROUND = 30;
    private static final int QUERIES_PER_WRITE = 5;
    private static final int ROW_COUNT = Integer.getInteger("gangway.large.rows", 160_000);
    private static final String CHECKSUM_QUERY =
            "SELECT count(*), sum(('x' || left(md5(q::text), 8))::bit(32)::bigint) FROM (%s) q";

    @ParameterizedTest(name = "workers={0}, memory={1}")
    @CsvSource({"1, 512MB", "3, 32MB"})
    void matchesPostgres(int workerCount, String workerMemory) throws IOException, SQLException {
        int roundCount = Integer.getInteger("gangway.large.rounds", 1);
        long firstSeed = Long.getLong("gangway.large.seed", 0) + (long) workerCount * roundCount;
        DifferentialReport report = new DifferentialReport();
        try (PostgresServer postgres = PostgresServer.start();
                TestCluster cluster = TestCluster.start(
                        "--managers=1",
                        "--coordinators=1",
                        "--workers",
                        workerCount,
                        "--worker-memory",
                        workerMemory)) {
            for (long seed = firstSeed; seed < firstSeed + roundCount; seed++) {
                runRound(postgres::openConnection, () -> cluster.openConnection(0, "admin"), seed, report);
            }
        }
        report.assertNoDifferences();
        assertThat(report.getOracleSqlStates()).isSubsetOf("57014");
        assertThat(report.getComparedCount()).isGreaterThanOrEqualTo(roundCount * QUERIES_PER_ROUND);
    }

    private static void runRound(
            ConnectionSource oracleSource, ConnectionSource gangwaySource, long seed, DifferentialReport report)
            throws IOException, SQLException {
        String schema = "seed_" + seed;
        SqlGrammar grammar = createGrammar(new RandomChoices(seed));
        try (Connection oracle = oracleSource.openSchema(schema);
                Connection gangway = gangwaySource.openSchema(schema)) {
            // With less memory, PostgreSQL runs an IN subquery of the select list once for each row.
            QueryOutcome.requireSuccess(oracle, "SET work_mem = '256MB'");
            QueryOutcome.requireSuccess(oracle, "SET enable_nestloop = off");
            executeOnBoth(oracle, gangway, grammar.expandTemplate("SET TimeZone = <time_zone>"));
            createTable(oracle, gangway, grammar, "large", ROW_COUNT);
            createTable(oracle, gangway, grammar, "medium", ROW_COUNT / 2);
            createTable(oracle, gangway, grammar, "small", ROW_COUNT / 50);
            // PostgreSQL needs quadratic time for a few of the queries, which are then not compared.
            QueryOutcome.requireSuccess(oracle, "SET statement_timeout = '30s'");
            for (int queryNumber = 1; queryNumber <= QUERIES_PER_ROUND; queryNumber++) {
                if (queryNumber % QUERIES_PER_WRITE == 0) {
                    grammar.defineConstant("new_row_count", ROW_COUNT / queryNumber);
                    grammar.defineConstant("id_offset", ROW_COUNT * queryNumber / QUERIES_PER_WRITE);
                    executeOnBoth(oracle, gangway, grammar.expandTemplate("<write>"));
                    QueryOutcome.requireSuccess(gangway, grammar.expandTemplate("<maintenance>"));
                }
                String sql = CHECKSUM_QUERY.formatted(grammar.expandTemplate("<query>"));
                report.compareQuery(oracle, gangway, schema, sql, true);
            }
            reloadTable(gangway, "medium", seed % 2 == 0 ? "csv" : "binary");
            String allRows = "TABLE large UNION ALL TABLE medium UNION ALL TABLE small";
            report.compareQuery(oracle, gangway, schema, CHECKSUM_QUERY.formatted(allRows), true);
            executeOnBoth(oracle, gangway, "DROP TABLE large, medium, small");
        }
    }

    /** Draws the type and the values of each column, which the tables of a round share. */
    private static SqlGrammar createGrammar(RandomChoices choices) throws IOException {
        SqlGrammar grammar = new SqlGrammar("large_tables.grammar", choices);
        grammar.defineConstant("rows", ROW_COUNT);
        grammar.defineRule("ordinal", choices.drawList(100, 100, () -> "" + choices.drawInteger(0, ROW_COUNT)));
        for (String column : List.of("k0", "k1", "k2", "c0", "c1")) {
            String value = grammar.expandTemplate(column.equals("k0") ? "<bigint_value>" : "<value>");
            grammar.defineConstant(column + "_value", value.replace("#", column));
            int maxOrdinal = column.startsWith("k") ? ROW_COUNT : 4;
            grammar.defineRule(
                    column + "_literal",
                    choices.drawList(
                            100,
                            100,
                            () -> "(%s)"
                                    .formatted(value.replace("#", choices.drawInteger(0, maxOrdinal) + "::bigint"))));
        }
        for (String column : List.of("p0", "p1", "p2")) {
            grammar.defineConstant(
                    column + "_value", grammar.expandTemplate("<payload_value>").replace("#", column));
        }
        return grammar;
    }

    private static void createTable(
            Connection oracle, Connection gangway, SqlGrammar grammar, String name, int rowCount) {
        grammar.defineConstant("new_row_count", rowCount);
        grammar.defineConstant("id_offset", 0);
        String query = grammar.expandTemplate("<new_rows>");
        String layout = grammar.expandTemplate("<layout>");
        QueryOutcome.requireSuccess(oracle, "CREATE UNLOGGED TABLE %s AS %s".formatted(name, query));
        QueryOutcome.requireSuccess(oracle, "ANALYZE " + name);
        QueryOutcome.requireSuccess(gangway, "CREATE TABLE %s %s AS %s".formatted(name, layout, query));
    }

    private static void reloadTable(Connection gangway, String name, String format) throws IOException, SQLException {
        CopyManager copier = gangway.unwrap(PGConnection.class).getCopyAPI();
        ByteArrayOutputStream data = new ByteArrayOutputStream();
        copier.copyOut("COPY %s TO STDOUT (FORMAT %s)".formatted(name, format), data);
        QueryOutcome.requireSuccess(gangway, "TRUNCATE " + name);
        copier.copyIn(
                "COPY %s FROM STDIN (FORMAT %s)".formatted(name, format), new ByteArrayInputStream(data.toByteArray()));
    }

    private static void executeOnBoth(Connection oracle, Connection gangway, String sql) {
        QueryOutcome.requireSuccess(oracle, sql);
        QueryOutcome.requireSuccess(gangway, sql);
    }
}
