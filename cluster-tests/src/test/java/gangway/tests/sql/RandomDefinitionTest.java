package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import gangway.tests.sql.DefinitionGenerator.Column;
import gangway.tests.sql.DefinitionGenerator.Relation;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Compares seeded sequences of DDL, writes and setting changes with PostgreSQL: the outcome of each statement, the
 * columns and their types, and the exact text of all rows. The system properties {@code gangway.definitions.seeds} and
 * {@code gangway.random.seed} select a longer or different run.
 */
final class RandomDefinitionTest {
    private static final int STEP_COUNT = 24;
    private static final int STEPS_PER_ROW_COMPARISON = 8;
    private static final String COLUMNS_SQL = """
            SELECT relname, relkind, attname, format_type(atttypid, atttypmod), attnotnull
            FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace JOIN pg_attribute ON attrelid = c.oid
            WHERE nspname = current_schema() AND attnum > 0 AND NOT attisdropped ORDER BY relname, attnum""";

    @Test
    void matchesPostgres() throws IOException {
        long firstSeed = Long.getLong("gangway.random.seed", 0);
        try (PostgresServer postgres = PostgresServer.start();
                TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 2)) {
            List<String> failures = LongStream.range(
                            firstSeed, firstSeed + Integer.getInteger("gangway.definitions.seeds", 30))
                    .boxed()
                    .gather(Gatherers.mapConcurrent(
                            4,
                            seed -> findFailure(
                                    postgres::openConnection, () -> cluster.openConnection(0, "admin"), seed)))
                    .flatMap(Optional::stream)
                    .sorted(Comparator.comparingInt(String::length))
                    .toList();
            assertThat(failures.stream().limit(30))
                    .as("the shortest of %s failures", failures.size())
                    .isEmpty();
        }
    }

    private static Optional<String> findFailure(
            ConnectionSource oracleSource, ConnectionSource gangwaySource, long seed) {
        String schema = "seed_" + seed;
        List<String> history = new ArrayList<>();
        try (Connection oracle = oracleSource.openSchema(schema);
                Connection gangway = gangwaySource.openSchema(schema)) {
            try {
                new Sequence(oracle, gangway, history).runSteps(new DefinitionGenerator(seed));
            } finally {
                List.of(oracle, gangway)
                        .forEach(connection ->
                                QueryOutcome.requireSuccess(connection, "DROP SCHEMA " + schema + " CASCADE"));
            }
            return Optional.empty();
        } catch (SQLException | AssertionError failure) {
            return Optional.of(
                    "%nseed %s: %s%nafter: %s%n".formatted(seed, failure.getMessage(), String.join("; ", history)));
        }
    }

    /**
     * Avoids two behaviors of PostgreSQL that depend on more than the statement. It parses a prepared statement's literals again
     * after DDL in any session, and it takes a new table's type modifiers from the optimized plan.
     */
    private static String translateForOracle(String sql) {
        return sql.replaceFirst("^PREPARE", "CREATE TEMPORARY VIEW")
                .replaceFirst("^EXECUTE", "TABLE")
                .replaceFirst("^DEALLOCATE", "DROP VIEW")
                .replaceFirst("^CREATE TABLE (\\w+) AS (.*)", "$0 WITH NO DATA; INSERT INTO $1 $2");
    }

    /** {@code history} collects the statements that succeeded. */
    private record Sequence(Connection oracle, Connection gangway, List<String> history) {
        void runSteps(DefinitionGenerator generator) {
            List<Relation> relations = List.of();
            for (int step = 1; step <= STEP_COUNT; step++) {
                for (String sql : generator.generateStep(relations)) {
                    if (compareOutcomes(translateForOracle(sql), sql).isSuccess()) {
                        history.add(sql);
                    }
                }
                relations = compareRelations();
                if (step % STEPS_PER_ROW_COMPARISON == 0) {
                    relations.forEach(this::compareRows);
                }
            }
        }

        private List<Relation> compareRelations() {
            QueryOutcome outcome = compareOutcomes(COLUMNS_SQL, COLUMNS_SQL);
            assertThat(outcome.message()).isNull();
            Map<String, Relation> relations = new LinkedHashMap<>();
            for (List<String> row : outcome.rows()) {
                relations
                        .computeIfAbsent(
                                row.get(0),
                                name -> new Relation(name, row.get(1).equals("v"), new ArrayList<>()))
                        .columns()
                        .add(new Column(row.get(2), row.get(3)));
            }
            return List.copyOf(relations.values());
        }

        private void compareRows(Relation relation) {
            String sql = "SELECT row_to_json(q)::text FROM %s q".formatted(relation.name());
            compareOutcomes(sql, sql);
            if (relation.isView()) {
                String definition = QueryOutcome.executeSql(
                                gangway, "SELECT pg_get_viewdef('%s'::regclass)".formatted(relation.name()))
                        .rows()
                        .getFirst()
                        .getFirst();
                compareOutcomes(
                        "SELECT q::text FROM %s q".formatted(relation.name()),
                        "SELECT q::text FROM (%s) q".formatted(definition.replaceFirst(";$", "")));
            }
        }

        /** An {@code ALTER TABLE} of a type or with several actions can have several errors, in either order. */
        private QueryOutcome compareOutcomes(String oracleSql, String gangwaySql) {
            QueryOutcome expected = QueryOutcome.executeSql(oracle, oracleSql);
            QueryOutcome actual = QueryOutcome.executeSql(gangway, gangwaySql);
            // For the oracle, a missing prepared statement is a missing view.
            boolean allowsOtherError = gangwaySql.matches("ALTER TABLE .*(, ADD|, ALTER|, DROP| TYPE) .*")
                    || ("26000".equals(actual.sqlState()) && "42P01".equals(expected.sqlState()));
            if (!allowsOtherError
                    || expected.isSuccess()
                    || actual.isSuccess()
                    || actual.sqlState().startsWith("XX")) {
                actual.findDifference(expected, false).ifPresent(difference -> {
                    throw new AssertionError(
                            difference + ": " + (gangwaySql.equals(COLUMNS_SQL) ? "columns" : gangwaySql));
                });
            }
            return expected;
        }
    }
}
