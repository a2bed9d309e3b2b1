package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import org.junit.jupiter.api.Test;

class WorkerRestartTransactionTest {
    /** With two workers, a commit needs both. */
    @Test
    void commitsAWriteThatOutlastsThePlannedRestartOfAWorker() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE charges WITH (shards = 1) AS SELECT 1 AS id");
            statement.execute("BEGIN; UPDATE charges SET id = 2");

            stopWorker(cluster);
            startWorker(cluster);

            statement.execute("COMMIT");

            cluster.killNode("worker-0");
            assertThat(cluster.queryRows("SELECT id FROM charges")).containsExactly("2");
        }
    }

    @Test
    void refusesAWriteWhoseFileWasTruncatedDuringAPlannedRestart() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            openLargeWrite(statement);

            stopWorker(cluster);
            truncateSegments(cluster);
            startWorker(cluster);

            assertCommitRefused(statement);
        }
    }

    @Test
    void refusesAWriteWhoseFileWasTruncatedWithoutARestart() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            openLargeWrite(statement);

            truncateSegments(cluster);

            assertCommitRefused(statement);
        }
    }

    @Test
    void repairsTheOneCopyThatWasTruncatedBeforeItsCommit() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers=1", "--coordinators=1", "--workers=3");
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            openLargeWrite(statement);
            truncateSegments(cluster);

            statement.execute("COMMIT");

            waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT state FROM gangway.shards"))
                    .containsExactly("in_sync", "in_sync", "in_sync"));
            cluster.killNode("worker-0");
            cluster.killNode("worker-2");
            assertThat(cluster.queryRows("SELECT count(DISTINCT digest) FROM charges"))
                    .containsExactly("100000");
        }
    }

    @Test
    void listsAReplicaThatLacksTheRetainedFilesOfADroppedTable() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            String shardsSql = "SELECT worker || ' ' || state FROM gangway.shards WHERE table_name IS NULL";
            cluster.executeSql("CREATE TABLE charges WITH (shards = 1) AS SELECT 1 AS id");
            statement.execute("BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE charges");
            cluster.executeSql("DROP TABLE charges");
            assertThat(cluster.queryRows(shardsSql)).isEmpty();

            cluster.killNode("worker-0");
            cluster.killNode("worker-1");
            cluster.deleteNodeData("worker-1");
            cluster.startNode("worker-1");
            waitUntilAsserted(() -> assertThat(cluster.queryRows(shardsSql))
                    .containsExactlyInAnyOrder("worker-0 unreachable", "worker-1 recovering"));

            cluster.startNode("worker-0");
            waitUntilAsserted(() -> assertThat(cluster.queryRows(shardsSql)).isEmpty());
        }
    }

    private static TestCluster startCluster() throws IOException {
        return TestCluster.startWithEnvironment(
                Map.of("GANGWAY_STOP_TIMEOUT", "1"), "--managers=1", "--coordinators=1", "--workers=2");
    }

    /** The write is too large for the segment log. */
    private static void openLargeWrite(Statement statement) throws SQLException {
        statement.execute("CREATE TABLE charges (digest text) WITH (shards = 1)");
        statement.execute("BEGIN; INSERT INTO charges SELECT md5(n::text) FROM generate_series(1, 100000) n");
    }

    private static void truncateSegments(TestCluster cluster) throws IOException {
        try (var files = Files.newDirectoryStream(cluster.getDirectory().resolve("worker-1/segments"), "*.segment")) {
            for (Path file : files) {
                Files.write(file, new byte[0]);
            }
        }
    }

    private static void assertCommitRefused(Statement statement) {
        assertThatThrownBy(() -> statement.execute("COMMIT"))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        exception -> assertThat(exception.getSQLState()).isEqualTo("40001"));
    }

    private static void stopWorker(TestCluster cluster) {
        ProcessHandle process = cluster.getNode("worker-1").findProcess().orElseThrow();
        process.destroy();
        waitUntilAsserted(
                () -> assertThat(cluster.getNode("worker-1").findProcess()).isEmpty());
    }

    private static void startWorker(TestCluster cluster) {
        cluster.startNode("worker-1");
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT state FROM gangway.shards"))
                .containsExactly("in_sync", "in_sync"));
    }
}
