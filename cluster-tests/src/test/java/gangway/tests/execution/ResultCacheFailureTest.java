package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Real hits and incremental aggregations while nodes fail. The fault harness by default runs every hit again. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResultCacheFailureTest {
    private static final String SUM_SQL = "SELECT sum(amount) FROM ledger";
    private static final int COMMITS_PER_PHASE = 8;

    private interface Request {
        void sendRequest(Connection connection) throws SQLException, InterruptedException;
    }

    private final AtomicLong sentCount = new AtomicLong();
    private final AtomicLong confirmedCount = new AtomicLong();
    private final List<Future<?>> clients = new ArrayList<>();
    private volatile boolean isStopped;

    @Test
    void everyReadHasAllConfirmedRowsAndNoRolledBackOnes() throws Exception {
        try (TestCluster nodes = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_VERIFY_RESULT_CACHE", "false"), "--managers", 3, "--workers", 4)) {
            nodes.executeSql(
                    "CREATE TABLE ledger (id int, amount int) DISTRIBUTED BY (id)",
                    "INSERT INTO ledger SELECT id, 0 FROM generate_series(1, 1000) id");
            try {
                for (int coordinatorIndex = 0; coordinatorIndex < 2; coordinatorIndex++) {
                    startClient(nodes, coordinatorIndex, this::appendRow);
                    startClient(nodes, coordinatorIndex, this::checkSum);
                }
                waitForCommitsAndHits(nodes);
                nodes.killNode("worker-1");
                waitForCommitsAndHits(nodes);
                nodes.pauseNode("coordinator-1");
                waitForCommitsAndHits(nodes);
                nodes.resumeNode("coordinator-1");
                waitForCommitsAndHits(nodes);
                nodes.killNode(nodes.findLeader());
                waitForCommitsAndHits(nodes);
                nodes.killNode("coordinator-1");
                waitForCommitsAndHits(nodes);
            } finally {
                isStopped = true;
            }
            for (Future<?> client : clients) {
                client.get();
            }
        }
    }

    private void appendRow(Connection connection) throws SQLException, InterruptedException {
        try (Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; INSERT INTO ledger VALUES (0, 1000000); " + SUM_SQL + "; ROLLBACK");
            statement.execute("INSERT INTO ledger VALUES (%s, 1)".formatted(sentCount.incrementAndGet()));
        }
        confirmedCount.incrementAndGet();
        // The readers repeat their statement meanwhile.
        Thread.sleep(200);
    }

    private void checkSum(Connection connection) throws SQLException {
        long minSum = confirmedCount.get();
        long sum = Long.parseLong(queryRows(connection, SUM_SQL).getFirst());
        assertThat(sum).isBetween(minSum, sentCount.get());
    }

    private void startClient(TestCluster nodes, int coordinatorIndex, Request request) {
        clients.add(BackgroundClients.startTask(() -> {
            while (!isStopped) {
                try (Connection connection = nodes.openConnection(coordinatorIndex, "admin")) {
                    while (!isStopped) {
                        request.sendRequest(connection);
                    }
                } catch (SQLException exception) {
                    assertThat(exception.getSQLState()).as("%s", exception).matches("08...|40001|57P0.");
                    Thread.sleep(100);
                }
            }
            return null;
        }));
    }

    private void waitForCommitsAndHits(TestCluster nodes) throws Exception {
        long minCommitCount = confirmedCount.get() + COMMITS_PER_PHASE;
        String hitSql = "SELECT count(*) > 0 FROM gangway.tickets WHERE cache_hit AND ticket_id > "
                + nodes.queryRows("SELECT max(ticket_id) FROM gangway.tickets").getFirst();
        waitUntilAsserted(() -> {
            if (clients.stream().noneMatch(Future::isDone)) {
                assertThat(confirmedCount).hasValueGreaterThanOrEqualTo(minCommitCount);
                assertThat(nodes.queryRows(hitSql)).containsExactly("t");
            }
        });
    }
}
