package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.cli.cluster.LocalNode;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

class PlannedStopTest extends ExecutionTestBase {
    private static final String SLOW_SQL =
            "SELECT id, note FROM shipments WHERE CASE WHEN id % 10000 = 0 THEN pg_sleep(0.3)::text ELSE '' END = ''";
    private static final JsonMapper MAPPER = new JsonMapper();

    @AfterEach
    void restoreCluster() {
        nodes.startCluster();
        cluster.waitUntilRepaired();
        cluster.waitUntilIdle();
    }

    @Test
    void workerAndCoordinatorFinishARunningQueryBeforeTheyExit() throws Exception {
        try (Connection idleConnection = nodes.openConnection(1, "admin")) {
            Future<List<String>> rows = cluster.startQuery(1, "finishing", SLOW_SQL);

            stopNodes(cluster.waitForBusyWorker("finishing"), "coordinator-1");

            assertThat(rows.get()).hasSize(ExecutionCluster.ROW_COUNT);
            cluster.waitForRows("SELECT state, attempt FROM gangway.tickets WHERE team = 'finishing'", "succeeded|1");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> TestCluster.queryRows(idleConnection, "SELECT 1"))
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("57P01");
        }
    }

    @Test
    void workerWaitsForAnOpenWriteBeforeItExits() throws Exception {
        nodes.executeSql("CREATE TABLE charges WITH (shards = 1) AS SELECT 1 AS id");
        LocalNode worker = nodes.getNode("worker-1");
        ProcessHandle process = worker.findProcess().orElseThrow();
        try (Connection connection = nodes.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("BEGIN; UPDATE charges SET id = 2");

            process.destroy();
            assertThatExceptionOfType(TimeoutException.class)
                    .isThrownBy(() -> process.onExit().get(3, TimeUnit.SECONDS));
            statement.execute("COMMIT");
        }

        waitUntilAsserted(() -> assertThat(worker.findProcess()).isEmpty());
        assertThat(nodes.queryRows("SELECT id FROM charges")).containsExactly("2");
    }

    @Test
    void stoppingCoordinatorHandsOverItsResultsAndQueuedTickets() throws Exception {
        long finishedTicketId = submitRead(1, "first");
        waitForResult(finishedTicketId);
        nodes.executeSql("ALTER TEAM reports PAUSE");
        long queuedTicketId = submitRead(1, "second");

        nodes.executeSql("ALTER NODE \"coordinator-1\" DRAIN");

        assertThat(nodes.queryRows("SELECT name FROM gangway.nodes WHERE state = 'draining'"))
                .containsExactly("coordinator-1");
        assertThat(nodes.queryRows("SELECT coordinator FROM gangway.tickets WHERE state = 'queued'"))
                .containsExactly("coordinator-0");
        stopNodes("coordinator-1");
        nodes.executeSql("ALTER TEAM reports RESUME");
        waitForResult(finishedTicketId);
        waitForResult(queuedTicketId);
    }

    @Test
    void readWhoseResultWasLostRunsAgainWhenItIsResubmitted() throws Exception {
        long ticketId = submitRead(1, "lost");
        waitForResult(ticketId);
        assertThat(submitRead(0, "lost")).isEqualTo(ticketId);

        nodes.killNode("coordinator-1");

        long repeatedTicketId = submitRead(0, "lost");
        waitForResult(repeatedTicketId);
        assertThat(submitRead(0, "lost")).isEqualTo(repeatedTicketId).isNotEqualTo(ticketId);
    }

    private long submitRead(int coordinatorIndex, String requestId) throws Exception {
        String body = MAPPER.writeValueAsString(Map.of("sql", ExecutionCluster.CHECKSUM_SQL, "request_id", requestId));
        return MAPPER.readTree(nodes.sendHttp(coordinatorIndex, "reports", "POST", "/v1/queries", body)
                        .body())
                .required("ticket_id")
                .asLong();
    }

    private void waitForResult(long ticketId) {
        waitUntilAsserted(
                () -> assertThat(nodes.sendHttp(0, "reports", "GET", "/v1/queries/" + ticketId + "/result", "")
                                .body())
                        .contains("[[" + ExecutionCluster.ROW_COUNT + ","));
    }

    private void stopNodes(String... names) {
        List<LocalNode> stoppedNodes = Arrays.stream(names).map(nodes::getNode).toList();
        stoppedNodes.forEach(node -> node.findProcess().orElseThrow().destroy());
        waitUntilAsserted(() ->
                assertThat(stoppedNodes).allMatch(node -> node.findProcess().isEmpty()));
    }
}
