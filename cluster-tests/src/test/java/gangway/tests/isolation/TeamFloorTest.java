package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import org.junit.jupiter.api.Test;

class TeamFloorTest {
    private static final int BUSY_TEAM_COUNT = 59;

    @Test
    void runsShortQueriesOfAnyWidthWhileOtherTeamsFillEveryWorker() throws Exception {
        try (TestCluster cluster =
                TestCluster.start("--managers=1", "--coordinators=1", "--workers=4", "--worker-threads=64")) {
            cluster.executeSql(
                    "CREATE TABLE orders WITH (shards = 4) DISTRIBUTED BY (id) AS SELECT i AS id, md5(i::text) AS reference FROM generate_series(1, 200000) i");
            for (int queryIndex = 0; queryIndex < 2 * BUSY_TEAM_COUNT; queryIndex++) {
                cluster.sendHttp(
                        0,
                        "team" + queryIndex % BUSY_TEAM_COUNT,
                        "POST",
                        "/v1/queries",
                        "{\"sql\": \"SELECT pg_sleep(600) FROM orders\"}");
            }
            assertThat(cluster.queryRows("SELECT DISTINCT sum(threads) FROM gangway.reservations GROUP BY worker"))
                    .containsExactly("48");

            try (Connection connection = cluster.openConnection(0, "idle")) {
                assertThat(TestCluster.queryRows(connection, "SELECT count(*) FROM orders WHERE id = 7"))
                        .containsExactly("1");
                assertThat(TestCluster.queryRows(
                                connection, "SELECT count(*) FROM orders a JOIN orders b USING (reference)"))
                        .containsExactly("200000");
            }

            // A ticket that is admitted by the log entry that creates it has equal times.
            assertThat(
                            cluster.queryRows(
                                    "SELECT worker_count > 1, reserved_threads = worker_count, attempt, admitted_at = submitted_at FROM gangway.tickets WHERE team = 'idle' ORDER BY ticket_id"))
                    .containsExactly("f|t|1|t", "t|t|1|t");
        }
    }
}
