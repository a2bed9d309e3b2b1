package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class QueryLifecycleTest extends ExecutionTestBase {
    private static final String SLEEP_SQL = "SELECT pg_sleep(3600) FROM shipments WHERE id = 1";

    @AfterEach
    void checkThatNothingRemains() {
        cluster.waitUntilIdle();
    }

    @Test
    void releasesThreadsOfReaderThatStopsAfterOnePage() throws Exception {
        try (Connection connection = nodes.openConnection(0, "reader");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            statement.setFetchSize(100);
            ResultSet rows = statement.executeQuery("SELECT id, note FROM shipments ORDER BY id");
            cluster.waitUntilIdle();

            long rowCount = 0;
            while (rows.next()) {
                assertThat(rows.getLong(1)).isEqualTo(++rowCount);
            }
            assertThat(rowCount).isEqualTo(ExecutionCluster.ROW_COUNT);
        }
    }

    @Test
    void cancelsQueuedAndRunningQueriesOfClosedSockets() throws Exception {
        nodes.executeSql("CREATE TEAM disconnecting WITH (thread_limit = 1)");
        List<Connection> connections = new ArrayList<>();
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 8; index++) {
                Connection connection = nodes.openConnection(index % 2, "disconnecting");
                connections.add(connection);
                var _ = clients.submit(() -> queryRows(connection, SLEEP_SQL));
            }
            cluster.waitForRows(
                    "SELECT count(*), min(state), max(state) FROM gangway.tickets WHERE team = 'disconnecting'",
                    "8|queued|running");
            for (Connection connection : connections) {
                connection.abort(Runnable::run);
            }
        }

        cluster.waitForRows("SELECT DISTINCT state FROM gangway.tickets WHERE team = 'disconnecting'", "cancelled");
    }

    @Test
    void keepsLimitWhenQueriesOfSeveralCoordinatorsAreReleasedTogether() throws Exception {
        nodes.executeSql("CREATE TEAM burst WITH (thread_limit = 3)", "ALTER TEAM burst PAUSE");
        List<Future<List<String>>> queries = IntStream.range(0, 100)
                .mapToObj(index -> cluster.startQuery(index % 2, "burst", ExecutionCluster.CHECKSUM_SQL))
                .toList();
        cluster.waitForRows("SELECT queued_count FROM gangway.teams WHERE team = 'burst'", "100");
        nodes.executeSql("ALTER TEAM burst RESUME");

        for (Future<List<String>> query : queries) {
            assertThat(query.get()).containsExactly(ExecutionCluster.EXPECTED_CHECKSUM);
        }
        assertThat(
                        nodes.queryRows(
                                "SELECT max(peak_reserved_threads) <= 3, max(peak_running_threads) <= 3 FROM gangway.worker_threads WHERE team = 'burst'"))
                .containsExactly("t|t");
    }

    @Test
    void repeatsUnreadQueryUnderNewTicketAfterLeaseExpiry() throws Exception {
        // The sleep outlasts the lease, because the complete result of a finished attempt needs no new ticket.
        Future<List<String>> query =
                cluster.startQuery(1, "expiring", "SELECT id, pg_sleep(12) FROM shipments WHERE id = 1");
        cluster.waitForBusyWorker("expiring");
        nodes.pauseNode("coordinator-1");
        try {
            cluster.waitUntilIdle();
        } finally {
            nodes.resumeNode("coordinator-1");
        }

        assertThat(query.get()).containsExactly("1|");
        cluster.waitForRows(
                "SELECT state FROM gangway.tickets WHERE team = 'expiring' ORDER BY sequence", "failed", "succeeded");
    }

    @Test
    void runsShuffleJoinInPhasesOnOneThreadPerWorker() throws Exception {
        nodes.executeSql("CREATE TEAM serial WITH (thread_limit = 1)");

        assertThat(cluster.startQuery(
                                0,
                                "serial",
                                "SELECT count(*), count(DISTINCT a.note) FROM shipments a JOIN shipments b USING (lane_id)")
                        .get())
                .containsExactly("1600000|400000");
    }

    @Test
    void failsQueuedWriteOnlyIfAColumnThatItReadsWasAltered() throws Exception {
        cluster.nodes()
                .executeSql(
                        "CREATE TABLE tariffs AS SELECT 1 AS obsolete, 2 AS id",
                        "CREATE TEAM copying",
                        "ALTER TEAM copying PAUSE");
        List<Future<Integer>> writes = Stream.of("id", "obsolete")
                .<Future<Integer>>map(column -> BackgroundClients.startTask(() -> {
                    try (Connection connection = cluster.nodes().openConnection(0, "copying");
                            Statement statement = connection.createStatement()) {
                        return statement.executeUpdate(
                                "CREATE TABLE copy_of_%1$s AS SELECT %1$s FROM tariffs".formatted(column));
                    }
                }))
                .toList();
        cluster.waitForRows("SELECT count(*) FROM gangway.tickets WHERE team = 'copying'", "2");
        cluster.nodes()
                .executeSql(
                        "ALTER TABLE tariffs DROP obsolete",
                        "ALTER TABLE tariffs ADD amount int",
                        "ALTER TEAM copying RESUME");

        assertThat(writes.getFirst().get()).isOne();
        assertThat(cluster.nodes().queryRows("SELECT * FROM copy_of_id")).containsExactly("2");
        assertThatThrownBy(writes.getLast()::get).hasMessageContaining("column \"obsolete\" does not exist");
    }

    @Test
    void stopsProducersWhenLimitIsReached() throws Exception {
        assertThat(nodes.queryRows("SELECT a.note FROM shipments a JOIN shipments b USING (lane_id) LIMIT 5"))
                .hasSize(5);
    }

    @Test
    void endsSleepingQueryAtStatementTimeout() {
        assertThatThrownBy(() -> nodes.executeSql("SET statement_timeout = '300ms'", SLEEP_SQL))
                .isInstanceOfSatisfying(
                        SQLException.class,
                        exception -> assertThat(exception.getSQLState()).isEqualTo("57014"));
    }

    @Test
    void reportsErrorOfOneWorkerWithoutRetry() throws Exception {
        assertThatThrownBy(cluster.startQuery(0, "dividing", "SELECT sum(1 / (id - 777)) FROM shipments")::get)
                .hasMessageContaining("division by zero");

        assertThat(nodes.queryRows("SELECT state, attempt FROM gangway.tickets WHERE team = 'dividing'"))
                .containsExactly("failed|1");
    }

    @Test
    void returnsResultOfSameRequestIdThroughOtherCoordinator() throws Exception {
        List<List<String>> results = new ArrayList<>();
        for (int coordinatorIndex = 0; coordinatorIndex < 2; coordinatorIndex++) {
            try (Connection connection = nodes.openConnection(coordinatorIndex, "joining");
                    Statement statement = connection.createStatement()) {
                statement.execute("SET gangway.request_id = 'close-1'");
                results.add(queryRows(connection, "SELECT id, random() FROM shipments WHERE id <= 100000"));
            }
        }

        assertThat(results.getLast()).hasSize(100_000).isEqualTo(results.getFirst());
    }
}
