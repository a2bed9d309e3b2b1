package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Compares the exact text of seeded random scalar expressions with PostgreSQL, on enough rows for memoization, operand ordering and
 * the batch kernels. The system properties {@code gangway.functions.count} and {@code gangway.random.seed} select another run.
 */
final class RandomFunctionTest {
    private static final int ROW_COUNT = 2500;

    @Test
    void matchesPostgres() throws IOException, SQLException {
        int queryCount = Integer.getInteger("gangway.functions.count", 400);
        SqlGrammar grammar =
                new SqlGrammar("functions.grammar", new RandomChoices(Long.getLong("gangway.random.seed", 0)));
        String rows = IntStream.range(0, ROW_COUNT)
                .mapToObj(id -> grammar.expandTemplate("(" + id + ", <row>)"))
                .collect(Collectors.joining(", "));
        DifferentialReport report = new DifferentialReport();
        try (PostgresServer postgres = PostgresServer.start();
                TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
                Connection oracle = postgres.openConnection();
                Connection gangway = cluster.openConnection(0, "admin")) {
            Consumer<String> bothServers =
                    sql -> List.of(oracle, gangway).forEach(connection -> QueryOutcome.requireSuccess(connection, sql));
            QueryOutcome.requireSuccess(oracle, grammar.expandTemplate("<table>"));
            QueryOutcome.requireSuccess(gangway, grammar.expandTemplate("<table> WITH (shards = 1)"));
            bothServers.accept("INSERT INTO samples VALUES " + rows);
            for (int index = 0; index < queryCount; index++) {
                String setting = grammar.expandTemplate("SET TimeZone = '<zone>'");
                bothServers.accept(setting);
                report.compareQuery(oracle, gangway, setting, grammar.expandTemplate("<query>"), false);
            }
        }
        report.assertNoDifferences();
        assertThat(report.getComparedCount()).isGreaterThan(queryCount * 9 / 10);
    }
}
