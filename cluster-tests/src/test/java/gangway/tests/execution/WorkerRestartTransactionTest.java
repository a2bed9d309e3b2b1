package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkerRestartTransactionTest {
    /** With two workers, a commit needs both. */
    @Test
    void commitsAWriteThatOutlastsThePlannedRestartOfAWorker() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                        Map.of("GANGWAY_STOP_TIMEOUT", "1"), "--managers=1", "--coordinators=1", "--workers=2");
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE charges WITH (shards = 1) AS SELECT 1 AS id");
            statement.execute("BEGIN; UPDATE charges SET id = 2");

            ProcessHandle process = cluster.getNode("worker-1").findProcess().orElseThrow();
            process.destroy();
            waitUntilAsserted(
                    () -> assertThat(cluster.getNode("worker-1").findProcess()).isEmpty());
            cluster.startNode("worker-1");
            waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT state FROM gangway.shards"))
                    .containsExactly("in_sync", "in_sync"));
            statement.execute("COMMIT");

            cluster.killNode("worker-0");
            assertThat(cluster.queryRows("SELECT id FROM charges")).containsExactly("2");
        }
    }
}
