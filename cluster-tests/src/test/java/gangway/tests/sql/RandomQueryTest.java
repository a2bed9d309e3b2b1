package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares seeded random queries with PostgreSQL. Each round has its own tables and 350 queries, the last 100 in splits. The system properties
 * {@code gangway.random.rounds}, {@code .seed} and {@code .workers} select a longer or different run.
 */
final class RandomQueryTest {
    private static final int QUERIES_PER_ROUND = 350;
    private static final int SPLIT_QUERIES_PER_ROUND = 100;

    static Stream<Integer> listWorkerCounts() {
        return Splitter.on(',')
                .splitToStream(System.getProperty("gangway.random.workers", "1,5"))
                .map(Integer::valueOf);
    }

    @ParameterizedTest(name = "workers={0}")
    @MethodSource("listWorkerCounts")
    void matchesPostgres(int workerCount) throws IOException {
        int roundCount = Integer.getInteger("gangway.random.rounds", 2);
        long firstSeed = Long.getLong("gangway.random.seed", 0) + (long) workerCount * roundCount;
        DifferentialReport report = new DifferentialReport();
        try (PostgresServer postgres = PostgresServer.start();
                TestCluster cluster =
                        TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", workerCount)) {
            LongStream.range(firstSeed, firstSeed + roundCount)
                    .parallel()
                    .forEach(seed ->
                            runRound(postgres::openConnection, () -> cluster.openConnection(0, "admin"), seed, report));
        }
        report.assertNoDifferences();
        assertThat(report.getComparedCount()).isEqualTo(roundCount * QUERIES_PER_ROUND);
    }

    static void runRound(
            ConnectionSource oracleSource, ConnectionSource gangwaySource, long seed, DifferentialReport report) {
        String schema = "seed_" + seed;
        try (Connection oracle = oracleSource.openSchema(schema);
                Connection gangway = gangwaySource.openSchema(schema)) {
            RandomTables.createTables(oracle, seed, false);
            RandomTables.createTables(gangway, seed, true);
            QueryOutcome.requireSuccess(oracle, "SET statement_timeout = '1s'");
            QueryOutcome.requireSuccess(gangway, "SET statement_timeout = '30s'");
            // A limit of one thread makes the planner run the stages in separate phases.
            QueryOutcome.requireSuccess(gangway, "SET gangway.max_threads_per_worker = " + (seed % 2 == 0 ? 48 : 1));
            int comparedCount = 0;
            for (long querySeed = seed << 20; comparedCount < QUERIES_PER_ROUND && !oracle.isClosed(); querySeed++) {
                // One query in five repeats the structure of the one before it.
                QueryGenerator.GeneratedQuery query =
                        new QueryGenerator(querySeed * 4 / 5, querySeed).generateStatement();
                comparedCount += report.compareQuery(oracle, gangway, schema, query.sql(), query.isOrdered()) ? 1 : 0;
                if (comparedCount == QUERIES_PER_ROUND - SPLIT_QUERIES_PER_ROUND) {
                    QueryOutcome.requireSuccess(gangway, "SET gangway.split_reads = on");
                }
            }
        } catch (SQLException exception) {
            throw new IllegalStateException("round with seed " + seed + " failed", exception);
        }
    }
}
