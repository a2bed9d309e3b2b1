package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.cli.cluster.LocalNode;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingRestartTest {
    private static final int ROWS_PER_WRITE = 20;

    private final AtomicLong lastWriteNumber = new AtomicLong();
    private final Set<String> confirmedWrites = ConcurrentHashMap.newKeySet();
    /** Odd while a coordinator restarts, which is the only time at which a statement may fail. */
    private final AtomicLong coordinatorEpoch = new AtomicLong();

    @Test
    void restartingEveryNodeUnderLoadFailsOnlyTheConnectionsOfCoordinators() throws Exception {
        try (TestCluster nodes = TestCluster.start("--managers", 3, "--coordinators", 2, "--workers", 3)) {
            ExecutionCluster cluster = new ExecutionCluster(nodes);
            nodes.executeSql(
                    "CREATE TABLE postings (id int, write_number bigint) WITH (shards = 3) DISTRIBUTED BY (id)");
            try (BackgroundClients clients =
                    new BackgroundClients(4, clientIndex -> writeAndRead(nodes, clientIndex % 2))) {
                for (LocalNode node : nodes.readClusterFile().nodes()) {
                    clients.waitForSteps(8);
                    int epochIncrement = node.sqlPort() == null ? 0 : 1;
                    coordinatorEpoch.addAndGet(epochIncrement);
                    node.findProcess().orElseThrow().destroy();
                    TestCluster.waitUntilAsserted(
                            () -> assertThat(node.findProcess()).isEmpty());
                    nodes.startNode(node.name());
                    cluster.waitUntilRepaired();
                    coordinatorEpoch.addAndGet(epochIncrement);
                }
                clients.waitForSteps(8);
            }

            assertThat(confirmedWrites)
                    .isNotEmpty()
                    .isSubsetOf(nodes.queryRows("SELECT DISTINCT write_number FROM postings"));
            assertThat(nodes.queryRows("SELECT DISTINCT count(*) FROM postings GROUP BY write_number"))
                    .containsExactly(Integer.toString(ROWS_PER_WRITE));
            cluster.waitUntilIdle();
        }
    }

    /** Writes through one coordinator, and reads the rows through the other. */
    private void writeAndRead(TestCluster nodes, int coordinatorIndex) throws Exception {
        long startEpoch = coordinatorEpoch.get();
        long writeNumber = lastWriteNumber.incrementAndGet();
        try (Connection writer = nodes.openConnection(coordinatorIndex, "admin");
                Statement statement = writer.createStatement()) {
            statement.execute(
                    "INSERT INTO postings SELECT generate_series(1, %s), %s".formatted(ROWS_PER_WRITE, writeNumber));
            confirmedWrites.add(Long.toString(writeNumber));
            try (Connection reader = nodes.openConnection(1 - coordinatorIndex, "admin")) {
                assertThat(queryRows(reader, "SELECT count(*) FROM postings WHERE write_number = " + writeNumber))
                        .containsExactly(Integer.toString(ROWS_PER_WRITE));
            }
        } catch (SQLException exception) {
            boolean isConnectionLost = exception.getSQLState().startsWith("08")
                    || exception.getSQLState().startsWith("57P");
            if (!isConnectionLost || (startEpoch % 2 == 0 && startEpoch == coordinatorEpoch.get())) {
                throw exception;
            }
        }
        Thread.sleep(20);
    }
}
