package gangway.tests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.execution.BackgroundClients;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Writes and reads until it is closed, as clients do that repeat a statement with its request id after its coordinator has
 * stopped. Any other error, and any wrong answer, fails {@link #close}.
 */
public final class ReconnectingClients implements AutoCloseable {
    private static final int ROWS_PER_WRITE = 20;
    private static final int CLIENT_COUNT = 4;

    private final TestCluster cluster;
    private final AtomicLong lastWriteNumber = new AtomicLong();
    private final BackgroundClients clients;

    public ReconnectingClients(TestCluster cluster) throws SQLException {
        this.cluster = cluster;
        cluster.executeSql(
                "CREATE TABLE postings (id int, write_number bigint) WITH (shards = 6) DISTRIBUTED BY (id)",
                "CREATE TABLE lanes WITH (shards = 6) AS SELECT id, id % 100 AS zone FROM generate_series(1, 50000) id DISTRIBUTED BY (id)");
        clients = new BackgroundClients(CLIENT_COUNT, this::writeAndRead);
    }

    public void waitForProgress() {
        clients.waitForSteps(2 * CLIENT_COUNT);
    }

    private void writeAndRead(int clientIndex) throws Exception {
        long writeNumber = lastWriteNumber.incrementAndGet();
        runRequest(
                clientIndex,
                "write-" + writeNumber,
                statement -> assertThat(statement.executeUpdate("INSERT INTO postings SELECT generate_series(1, %s), %s"
                                .formatted(ROWS_PER_WRITE, writeNumber)))
                        .isEqualTo(ROWS_PER_WRITE));
        // It has partial states, and a join that shuffles both sides.
        String sql = """
                SELECT count(*), bit_or(p.id), (SELECT count(*) FROM lanes a JOIN lanes b ON a.id + %s = b.id + %1$s + 1)
                FROM postings p WHERE write_number = %1$s""".formatted(writeNumber);
        runRequest(
                clientIndex + 1,
                "",
                statement -> assertThat(TestCluster.queryRows(statement.getConnection(), sql))
                        .containsExactly(ROWS_PER_WRITE + "|31|49999"));
        Thread.sleep(100);
    }

    private interface Request {
        void run(Statement statement) throws SQLException;
    }

    private void runRequest(int firstCoordinatorIndex, String requestId, Request request) throws Exception {
        for (int index = firstCoordinatorIndex; ; index++) {
            try (Connection connection = cluster.openConnection(index % 2, "admin");
                    Statement statement = connection.createStatement()) {
                statement.execute("SET gangway.request_id = '%s'".formatted(requestId));
                request.run(statement);
                return;
            } catch (SQLException exception) {
                boolean isDisconnected = exception.getSQLState().startsWith("08")
                        || exception.getSQLState().startsWith("57P");
                // One coordinator always runs, but each may stop once during a request.
                if (!isDisconnected || index == firstCoordinatorIndex + 2) {
                    throw exception;
                }
            }
        }
    }

    /** Requires that each write took effect exactly once. */
    @Override
    public void close() throws SQLException {
        clients.close();
        assertThat(cluster.queryRows("SELECT count(*), count(DISTINCT write_number * 100 + id) FROM postings"))
                .containsExactly("%s|%1$s".formatted(lastWriteNumber.get() * ROWS_PER_WRITE));
    }
}
