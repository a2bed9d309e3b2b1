package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.postgresql.PGConnection;

class CancellationTest extends ClientTestBase {
    private static final String SLEEP = "SELECT pg_sleep(600) FROM one_row";

    private String team;
    private SqlClient analyst;

    @BeforeAll
    static void createTable() throws SQLException {
        cluster.executeSql("CREATE TABLE one_row AS SELECT 1 AS a");
    }

    @BeforeEach
    void connectAsNewTeam(TestInfo test) throws SQLException {
        team = "team_" + Integer.toHexString(test.getDisplayName().hashCode());
        analyst = connect(0, team);
    }

    @AfterEach
    void checkThatNothingIsReserved() throws SQLException {
        analyst.close();
        client.waitForRows("SELECT count(*) FROM gangway.reservations", "0");
    }

    @Test
    void tellsAQueuedClientItsTicket() throws SQLException {
        client.execute("ALTER TEAM " + team + " PAUSE");
        analyst.execute("SET statement_timeout = '3s'");
        try (Statement statement = analyst.connection().createStatement()) {
            SqlClient.assertSqlState("57014", () -> statement.execute("TABLE one_row"));
            assertThat(statement.getWarnings().getMessage())
                    .startsWith("ticket " + findTicketId() + " ")
                    .contains("position 1", "paused");
        }
        waitForTickets("cancelled");
    }

    @Test
    void answersCatalogQueriesWhileTheQueueIsFull() throws SQLException {
        client.execute("ALTER TEAM " + team + " PAUSE", "ALTER TEAM " + team + " SET (max_queued_count = 1)");
        CompletableFuture<String> queued = analyst.startStatement("TABLE one_row");
        waitForTickets("queued");
        try (SqlClient colleague = connect(1, team)) {
            colleague.assertError("53000", "TABLE one_row");
            colleague.assertRows(
                    "SELECT column_name FROM information_schema.columns WHERE table_name = 'one_row'", "a");
        }
        client.execute("ALTER TEAM " + team + " RESUME");
        assertThat(queued.join()).isEqualTo("00000");
    }

    @Test
    void cancelsOnTheDriversRequest() throws SQLException {
        CompletableFuture<String> sleeping = analyst.startStatement(SLEEP);
        waitForTickets("running");
        analyst.connection().unwrap(PGConnection.class).cancelQuery();
        assertThat(sleeping.join()).isEqualTo("57014");

        analyst.connection().unwrap(PGConnection.class).cancelQuery();
        analyst.assertRows("TABLE one_row", "1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            57014 | CANCEL TICKET %s
            57014 | CANCEL TICKETS WHERE ticket_id >= %s
            57014 | SELECT pg_cancel_backend(backend_pid) FROM gangway.tickets WHERE ticket_id = %s
            57P01 | SELECT pg_terminate_backend(pid) FROM pg_stat_activity JOIN gangway.tickets ON pid = backend_pid WHERE ticket_id = %s
            """)
    void cancelsFromAnotherCoordinator(String expectedState, String sqlTemplate) throws SQLException {
        CompletableFuture<String> sleeping = analyst.startStatement(SLEEP);
        waitForTickets("running");
        otherClient.execute(sqlTemplate.formatted(findTicketId()));
        assertThat(sleeping.join()).isEqualTo(expectedState);
        waitForTickets("cancelled");
    }

    @Test
    void cancelsTheTicketsOfClientsThatDisconnect() throws Exception {
        try (WireClient running = WireClient.openSession(getSqlPort(0), team);
                WireClient queued = WireClient.openSession(getSqlPort(1), team)) {
            running.sendMessage('Q', SLEEP);
            waitForTickets("running");
            client.execute("ALTER TEAM " + team + " PAUSE");
            queued.sendMessage('Q', SLEEP);
            waitForTickets("running", "queued");
        }
        waitForTickets("cancelled", "cancelled");
    }

    @Test
    void keepsMessagesThatArriveWhileAStatementRuns() throws IOException {
        try (WireClient wire = WireClient.openSession(getSqlPort(0), team)) {
            wire.sendMessage('Q', "SELECT pg_sleep(2) FROM one_row");
            client.waitForRows("SELECT count(*) FROM gangway.tickets WHERE team = '" + team + "'", "1");
            assertThat(wire.runQuery("VALUES (1), (2)")).endsWith("C:SELECT 1", "Z:I");
            assertThat(wire.readReplies()).endsWith("C:SELECT 2", "Z:I");
        }
    }

    @Test
    void doesNotCountTheClientsPausesTowardTheStatementTimeout() throws Exception {
        try (WireClient wire = WireClient.openSession(getSqlPort(0), team)) {
            wire.runQuery("SET statement_timeout = '2s'");
            short none = 0;
            wire.sendMessage('P', "", "SHOW role", none);
            client.execute("SELECT pg_sleep(2.5)");
            wire.sendMessage('B', "", "", none, none, none);
            wire.sendMessage('S');
            assertThat(wire.readReplies()).containsExactly("1", "2", "Z:I");
        }
    }

    @Test
    void disconnectsASessionThatIsIdleInATransaction() throws IOException {
        try (WireClient wire = WireClient.openSession(getSqlPort(0), team)) {
            assertThat(wire.runQuery("BEGIN; SET idle_in_transaction_session_timeout = 100"))
                    .endsWith("Z:T");
            assertThat(wire.readReplies()).containsExactly("E:25P03");
        }
    }

    @Test
    void runsAWriteOnceForOneRequestId() throws SQLException {
        analyst.execute("CREATE TABLE posted (a int)");
        try (SqlClient retry = connect(1, team)) {
            for (SqlClient each : List.of(analyst, retry)) {
                each.execute(
                        "SET gangway.request_id = 'write'",
                        "INSERT INTO posted VALUES (1)",
                        "SET gangway.request_id = 'read'");
                each.assertRows("SELECT count(*) FROM posted", "1");
            }
        }
        waitForTickets("succeeded", "succeeded");
        analyst.assertRows("SELECT count(*) FROM posted", "1");
    }

    private String findTicketId() throws SQLException {
        return client.queryRows("SELECT ticket_id FROM gangway.tickets WHERE team = '" + team + "'")
                .getFirst();
    }

    private void waitForTickets(String... expectedStates) {
        client.waitForRows(
                "SELECT state FROM gangway.tickets WHERE team = '" + team + "' ORDER BY sequence", expectedStates);
    }
}
