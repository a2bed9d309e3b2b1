package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Grows the catalog beyond a manager's heap, in commits that are each within the limit. */
final class CatalogHeapTest {
    private static final int TABLE_COUNT = 300;
    private static final String COMMENT = "x".repeat(500_000);

    @Test
    void refusesAnAdministratorsDefinitionsBeforeTheManagerExits() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_MANAGER_JAVA_OPTIONS", "-Xms64m -Xmx128m"),
                "--managers",
                1,
                "--coordinators",
                1,
                "--workers",
                1)) {
            ProcessHandle manager = cluster.getNode("manager-0").findProcess().orElseThrow();

            CompletableFuture<String> sqlState =
                    CompletableFuture.supplyAsync(() -> addCommentsUntilRefused(cluster), Thread::startVirtualThread);

            assertThat(CompletableFuture.anyOf(sqlState, manager.onExit().thenApply(_ -> "the manager has exited"))
                            .completeOnTimeout("no answer", 2, TimeUnit.MINUTES)
                            .join())
                    .isEqualTo("54000");
        }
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
