package gangway.tests.isolation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Grows the catalog beyond a manager's heap, in commits that are each within the limit. */
final class CatalogHeapTest {
    private static final int TABLE_COUNT = 300;
    private static final String COMMENT = "x".repeat(500_000);

    @Test
    void refusesAnAdministratorsDefinitionsBeforeTheManagerExits() throws Exception {
        try (TestCluster cluster = startCluster()) {
            ProcessHandle manager = cluster.getNode("manager-0").findProcess().orElseThrow();

            CompletableFuture<String> sqlState =
                    CompletableFuture.supplyAsync(() -> addCommentsUntilRefused(cluster), Thread::startVirtualThread);

            assertThat(CompletableFuture.anyOf(sqlState, manager.onExit().thenApply(_ -> "the manager has exited"))
                            .completeOnTimeout("no answer", 2, TimeUnit.MINUTES)
                            .join())
                    .isEqualTo("54000");
        }
    }

    @Test
    void limitsATeamsColumnsToThoseWhoseStatisticsTheManagerCanHold() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "modeler");
                Statement statement = connection.createStatement()) {
            statement.execute(IntStream.range(0, 1600)
                    .mapToObj(index -> "1 AS c" + index)
                    .collect(joining(", ", "CREATE TABLE staged WITH (shards = 1) AS SELECT ", "")));
            for (int index = 0; index < 40; index++) {
                statement.execute("CREATE TABLE empty_%s (LIKE staged)".formatted(index));
            }

            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> {
                        for (int index = 0; index < 50; index++) {
                            statement.execute(
                                    "CREATE TABLE model_%s WITH (shards = 1) AS TABLE staged".formatted(index));
                        }
                    })
                    .returns("54000", SQLException::getSQLState)
                    .withMessageContaining("team \"modeler\" would hold");
            assertThat(Integer.parseInt(
                            cluster.queryRows("SELECT count(*) FROM pg_tables WHERE tablename LIKE 'model%'")
                                    .getFirst()))
                    .isBetween(9, 13);

            cluster.executeSql("CREATE TABLE orders AS SELECT 1 AS id");
            statement.execute("DROP TABLE model_0, model_1, model_2 PURGE");
            statement.execute("CREATE TABLE model_0 WITH (shards = 1) AS TABLE staged");
        }
    }

    private static TestCluster startCluster() throws Exception {
        TestCluster cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_MANAGER_JAVA_OPTIONS", "-Xms64m -Xmx128m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1");
        cluster.executeSql("CREATE TEAM IF NOT EXISTS modeler");
        return cluster;
    }

    /** Returns the SQLSTATE of the first error, or that of success. */
    private static String addCommentsUntilRefused(TestCluster cluster) {
        try {
            for (int index = 0; index < TABLE_COUNT; index++) {
                cluster.executeSql(
                        "CREATE TABLE t%s (id int) WITH (shards = 1)".formatted(index),
                        "COMMENT ON TABLE t%s IS '%s'".formatted(index, COMMENT));
            }
            return "00000";
        } catch (SQLException exception) {
            return exception.getSQLState();
        }
    }
}
