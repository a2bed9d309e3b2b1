package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Checks that each statement is in the query history exactly once, with its true outcome, while nodes fail under load. */
final class QueryHistoryFailureTest {
    private static final int CLIENT_COUNT = 4;

    private final Set<Long> acknowledgedIds = ConcurrentHashMap.newKeySet();
    private final AtomicLong lastId = new AtomicLong();
    private volatile boolean isStopped;

    @Test
    void recordsEachStatementOnceThroughCrashes() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 3, "--coordinators", 2, "--workers", 3)) {
            cluster.executeSql(
                    "CREATE TABLE events (id bigint) DISTRIBUTED BY (id)",
                    "GRANT ALL ON events TO public",
                    "CREATE SCHEMA closed",
                    "CREATE TABLE closed.t (id int)");
            List<Thread> clients = IntStream.range(0, CLIENT_COUNT)
                    .mapToObj(index -> Thread.startVirtualThread(() -> runClient(cluster, index % 2)))
                    .toList();
            for (String name : List.of("coordinator-0", "leader", "worker-1", "coordinator-1")) {
                awaitProgress();
                String victim = name.equals("leader") ? cluster.findLeader() : name;
                cluster.killNode(victim);
                awaitProgress();
                cluster.startNode(victim);
            }
            awaitProgress();
            cluster.pauseNode("coordinator-1");
            TestCluster.waitUntilAsserted(
                    () -> assertThat(cluster.queryRows("SELECT state FROM gangway.nodes WHERE name = 'coordinator-1'"))
                            .containsExactly("dead"));
            cluster.resumeNode("coordinator-1");
            awaitProgress();
            isStopped = true;
            for (Thread client : clients) {
                client.join();
            }
            TestCluster.waitUntilAsserted(() -> checkHistory(cluster));
        }
    }

    /** The history's tables have no key, like this one, whose shards are listed. */
    @Test
    void smallWriteWithoutAKeyAvoidsAnUnavailableShard() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 1, "--coordinators", 1, "--workers", 6)) {
            cluster.executeSql(
                    "CREATE TABLE events (id int) WITH (shards = 4) DISTRIBUTED RANDOMLY",
                    "INSERT INTO events VALUES (1)");
            List<String> workers = cluster.queryRows(
                    "SELECT worker FROM gangway.shards WHERE table_name = 'events' AND row_count > 0");
            assertThat(workers).hasSize(3);
            TestCluster.waitUntilAsserted(
                    () -> assertThat(cluster.queryRows("TABLE gangway.usage")).isNotEmpty());
            workers.forEach(cluster::killNode);

            cluster.executeSql("INSERT INTO events VALUES (2)");

            String pendingSql =
                    "SELECT query_history_bytes > 0, query_history_pending_bytes FROM gangway.team_usage WHERE team = 'feed'";
            try (SqlClient client = new SqlClient(cluster.openConnection(0, "feed"))) {
                client.assertError("42P01", "TABLE absent");
                client.waitForRows(pendingSql, "t|0");
            }
            workers.forEach(cluster::startNode);
            TestCluster.waitUntilAsserted(() ->
                    assertThat(cluster.queryRows("TABLE events ORDER BY 1")).containsExactly("1", "2"));
        }
    }

    private void awaitProgress() {
        int expectedCount = acknowledgedIds.size() + 150;
        TestCluster.waitUntilAsserted(() -> assertThat(acknowledgedIds).hasSizeGreaterThan(expectedCount));
    }

    private void runClient(TestCluster cluster, int coordinatorIndex) {
        while (!isStopped) {
            try (SqlClient client = new SqlClient(cluster.openConnection(coordinatorIndex, "feed"))) {
                while (!isStopped) {
                    runStatement(client, lastId.incrementAndGet());
                }
            } catch (SQLException _) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(100));
            }
        }
    }

    private void runStatement(SqlClient client, long id) throws SQLException {
        String sql = switch ((int) (id % 4)) {
            case 0 -> "INSERT INTO events VALUES (%s)";
            case 1 -> "SELECT count(*) FROM events WHERE id < %s";
            case 2 -> "CREATE VIEW v%s AS SELECT 1 AS one";
            default -> "SELECT %s FROM closed.t";
        };
        try {
            client.execute("/* " + id + " */ " + sql.formatted(id));
        } catch (SQLException exception) {
            if (!exception.getSQLState().equals("42501")) {
                throw exception;
            }
        }
        acknowledgedIds.add(id);
    }

    private void checkHistory(TestCluster cluster) throws SQLException {
        String history =
                "WITH history AS (SELECT split_part(sql, ' ', 2)::bigint AS id, * FROM gangway.query_history WHERE team = 'feed') ";
        assertThat(cluster.queryRows(history + "SELECT id FROM history GROUP BY id HAVING count(*) > 1"))
                .as("duplicates")
                .isEmpty();
        Set<String> recordedIds = Set.copyOf(
                cluster.queryRows(history + "SELECT id FROM history WHERE state = 'succeeded' OR sqlstate = '42501'"));
        assertThat(acknowledgedIds)
                .as("acknowledged, but not recorded so")
                .filteredOn(id -> !recordedIds.contains(id.toString()))
                .isEmpty();
        assertThat(cluster.queryRows(
                        history + "SELECT id FROM history WHERE id % 2 = 0 AND state = 'succeeded' ORDER BY 1"))
                .as("the changes that took effect")
                .isEqualTo(
                        cluster.queryRows(
                                "SELECT id FROM events UNION ALL SELECT substr(viewname, 2)::bigint FROM pg_views WHERE schemaname = 'public' ORDER BY 1"));
    }
}
