package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WideQueryAdmissionTest {
    private static final int ROW_COUNT = 256;
    private static final String WIDE_SQL = "SELECT count(*) FROM parcels WHERE pg_sleep(0.01)::text = ''";
    private static TestCluster nodes;

    @BeforeAll
    static void startCluster() throws Exception {
        nodes = TestCluster.start("--managers", 1, "--workers", 4, "--worker-threads", 48);
        nodes.executeSql(
                "CREATE TABLE parcels (id int) WITH (shards = 64) DISTRIBUTED BY (id)",
                "INSERT INTO parcels SELECT generate_series(1, " + ROW_COUNT + ")");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        nodes.close();
    }

    @Test
    void admitsFullWidthQueryWhileItsOwnTeamFillsTheLimit() throws Exception {
        assertAdmittedUnderFlood("finance", List.of("finance"), 24);
    }

    @Test
    void admitsFullWidthQueryWhileOtherTeamsFillTheWorkers() throws Exception {
        assertAdmittedUnderFlood("audit", List.of("sales", "fleet", "claims", "customs", "pricing", "billing"), 400);
    }

    /** A single manager has no follower that could batch its commands, and each log synchronization delays renewals. */
    @Test
    void burstOfQueriesExpiresNoLease() throws Exception {
        try (BackgroundClients clients = new BackgroundClients(800, clientIndex -> {
            try (Connection connection = nodes.openConnection(clientIndex % 2, "burst_" + clientIndex % 8)) {
                for (int id = 1; id <= 10; id++) {
                    assertThat(queryRows(connection, "SELECT id FROM parcels WHERE id = " + id))
                            .containsExactly(Integer.toString(id));
                }
            }
        })) {
            clients.waitForSteps(400);
        }

        assertThat(nodes.queryRows("SELECT ticket_id FROM gangway.tickets WHERE state = 'failed' OR attempt > 1"))
                .isEmpty();
        assertThat(Files.readString(Path.of(nodes.getNode("manager-0").logFile())))
                .doesNotContainIgnoringCase("expir");
    }

    private static void assertAdmittedUnderFlood(String team, List<String> floodingTeams, int clientCount)
            throws Exception {
        nodes.executeSql("CREATE TEAM " + team + " WITH (thread_limit = 1)");
        try (BackgroundClients flood = new BackgroundClients(clientCount, clientIndex -> {
                    try (Connection connection = nodes.openConnection(
                            clientIndex % 2, floodingTeams.get(clientIndex % floodingTeams.size()))) {
                        assertThat(queryRows(
                                        connection,
                                        "SELECT pg_sleep(0.5) FROM parcels WHERE id = "
                                                + (1 + clientIndex % ROW_COUNT)))
                                .hasSize(1);
                    }
                });
                Connection connection = nodes.openConnection(0, team)) {
            flood.waitForSteps(clientCount / 2);
            // A slow client machine can leave gaps in the flood, so the query is repeated until it has had to wait.
            boolean wasQueued = false;
            while (!wasQueued) {
                Future<Boolean> wideQuery = BackgroundClients.startTask(() -> runWideQuery(connection));
                while (!wideQuery.isDone()) {
                    assertThat(
                                    nodes.queryRows(
                                            "SELECT count(*), sum(threads) FROM gangway.reservations JOIN gangway.tickets USING (ticket_id) WHERE sql LIKE 'SELECT count%' GROUP BY ticket_id"))
                            .isSubsetOf("4|4");
                }
                wasQueued = wideQuery.get();
            }
        }
        assertThat(
                        nodes.queryRows(
                                "SELECT DISTINCT worker_count, reserved_threads, attempt FROM gangway.tickets WHERE sql LIKE 'SELECT count%'"))
                .containsExactly("4|4|1");
    }

    /** Returns whether the client was notified that its ticket is queued. */
    private static boolean runWideQuery(Connection connection) throws SQLException {
        try (Statement statement = connection.createStatement();
                ResultSet rows = statement.executeQuery(WIDE_SQL)) {
            assertThat(rows.next()).isTrue();
            assertThat(rows.getInt(1)).isEqualTo(ROW_COUNT);
            return statement.getWarnings() != null;
        }
    }
}
