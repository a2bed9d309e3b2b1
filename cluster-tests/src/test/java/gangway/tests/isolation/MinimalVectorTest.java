package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/**
 * A query that is estimated to be small gets a minimal vector, because its team's limit is 2 and it has another ticket. The
 * inner {@code LIMIT} sends all rows to one task, and they exceed a worker's space for stored pages. No worker has all shards.
 */
class MinimalVectorTest {
    private static final int ROW_COUNT = 200_000;

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_WORKER_JAVA_OPTIONS", "-Xmx512m -Dgangway.temp_file_limit=1MB"),
                "--managers=1",
                "--coordinators=1",
                "--workers=4",
                "--worker-memory=64MB");
        cluster.executeSql("CREATE TABLE orders (id int, note text) WITH (shards = 4) DISTRIBUTED BY (id)");
        for (int firstId = 0; firstId < ROW_COUNT; firstId += 20_000) {
            cluster.executeSql(
                    "INSERT INTO orders SELECT i, md5('a' || i) || md5('b' || i) || md5('c' || i) FROM generate_series(%s, %s) i"
                            .formatted(firstId, firstId + 19_999));
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void streamsShuffleThroughOneThreadPerWorker() throws Exception {
        cluster.executeSql("CREATE TEAM shuffling WITH (thread_limit = 2)");
        Future<List<String>> rows = startOnMinimalVector(
                "shuffling", "SELECT count(*) FROM (SELECT note FROM orders LIMIT 190000) t WHERE md5(note) <> ''");

        assertThat(rows.get()).containsExactly("190000");
        waitForTicket("shuffling", "succeeded|1|t");
        assertThat(
                        cluster.queryRows(
                                "SELECT max(peak_running_threads - peak_reserved_threads) FROM gangway.worker_threads WHERE team = 'shuffling'"))
                .containsExactly("0");
    }

    @Test
    void fallsBackToPreferredVectorAfterHalfOfMaxRunTime() throws Exception {
        cluster.executeSql(
                "CREATE TEAM slow WITH (thread_limit = 2, max_run_time = '6 seconds')",
                "CREATE TABLE factors DISTRIBUTED REPLICATED AS SELECT 1000000 AS factor");
        Future<List<String>> rows = startOnMinimalVector(
                "slow",
                "SELECT count(*) FROM (SELECT note FROM orders LIMIT 20000) t, factors, generate_series(1, factor) i WHERE md5(note || i) <> ''");

        cluster.executeSql("ALTER TEAM slow PAUSE");
        waitForTicket("slow", "queued|1|f");

        // The second attempt reads the catalog version of its own grant.
        cluster.executeSql(
                "ALTER TEAM slow SET (max_run_time = '1 hour')",
                "UPDATE factors SET factor = 1",
                "ALTER TEAM slow RESUME");

        assertThat(rows.get()).containsExactly("20000");
        waitForTicket("slow", "succeeded|2|f");
    }

    private static Future<List<String>> startOnMinimalVector(String team, String sql) throws Exception {
        cluster.executeSql("ALTER TEAM %s PAUSE".formatted(team));
        FutureTask<List<String>> rows = new FutureTask<>(() -> {
            try (Connection connection = cluster.openConnection(0, team)) {
                return TestCluster.queryRows(connection, sql);
            }
        });
        Thread.startVirtualThread(rows);
        waitForTicket(team, "queued|0|f");
        cluster.sendHttp(0, team, "POST", "/v1/queries", "{\"sql\": \"SELECT id FROM orders WHERE id = 1\"}");
        cluster.executeSql("ALTER TEAM %s RESUME".formatted(team));
        return rows;
    }

    /** {@code expectedRow} has the state, the number of grants, and whether the vector is minimal. */
    private static void waitForTicket(String team, String expectedRow) {
        TestCluster.waitUntilAsserted(() -> assertThat(cluster.queryRows(
                        "SELECT state, attempt, reserved_threads = worker_count FROM gangway.tickets WHERE team = '%s' AND sequence = 1"
                                .formatted(team)))
                .containsExactly(expectedRow));
    }
}
