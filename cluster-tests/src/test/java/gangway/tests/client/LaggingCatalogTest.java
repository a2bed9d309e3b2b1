package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Statements that reach a coordinator together with a schema change that another coordinator has confirmed. */
class LaggingCatalogTest extends ClientTestBase {
    private static final int ROUND_COUNT = 15;
    private static final String ALTER_SQL = "ALTER TABLE deliveries ALTER delivered_at TYPE timestamp";
    private static final String SELECT_SQL = "SELECT max(delivered_at) FROM deliveries";

    private interface Request {
        void sendMessages(WireClient wire) throws IOException;
    }

    @Test
    void parameterGetsTheNewColumnType() throws Exception {
        byte[] value = "2024-01-01 10:30".getBytes(StandardCharsets.UTF_8);
        for (int round = 0; round < ROUND_COUNT; round++) {
            sendAfterChange(ALTER_SQL, wire -> {
                wire.sendMessage('P', "", "INSERT INTO deliveries VALUES (1, $1)", (short) 0);
                wire.sendMessage('B', "", "", (short) 0, (short) 1, value.length, value, (short) 0);
                wire.sendMessage('E', "", 0);
                wire.sendMessage('S');
            });

            client.assertRows("SELECT delivered_at FROM deliveries", "2024-01-01 10:30:00");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "named"})
    void descriptionHasTheNewColumnType(String name) throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<String> replies = sendAfterChange(ALTER_SQL, wire -> {
                wire.sendMessage('P', name, SELECT_SQL, (short) 0);
                wire.sendMessage('D', 'S', name);
                wire.sendMessage('B', "", name, (short) 0, (short) 0, (short) 0);
                wire.sendMessage('E', "", 0);
                wire.sendMessage('S');
            });

            assertThat(replies).contains("C:SELECT 1");
        }
    }

    @Test
    void catalogFunctionFindsTheNewTable() throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            List<String> replies = sendAfterChange(
                    "CREATE TABLE report (id int)",
                    wire -> wire.sendMessage('Q', "SELECT 1 WHERE to_regclass('report') IS NOT NULL"));

            assertThat(replies).contains("C:SELECT 1");
        }
    }

    @Test
    void insertFindsTheTableThatReplacedAView() throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            client.execute("DROP TABLE IF EXISTS totals; CREATE VIEW totals AS SELECT 1 AS id");
            List<String> replies = sendAfterChange(
                    "DROP VIEW totals; CREATE TABLE totals (id int)",
                    wire -> wire.sendMessage('Q', "INSERT INTO totals VALUES (1)"));

            assertThat(replies).contains("C:INSERT 0 1");
        }
    }

    @Test
    void explainDoesNotFindADroppedTable() throws Exception {
        for (int round = 0; round < ROUND_COUNT; round++) {
            assertThat(sendAfterChange("DROP TABLE deliveries", wire -> wire.sendMessage('Q', "EXPLAIN " + SELECT_SQL)))
                    .anyMatch(reply -> reply.contains("42P01"));
        }
    }

    /** Commits {@code change} and sends {@code request} while the request's coordinator is paused. Returns the replies. */
    private List<String> sendAfterChange(String change, Request request) throws Exception {
        client.execute("DROP TABLE IF EXISTS deliveries, report; CREATE TABLE deliveries (id int, delivered_at date)");
        otherClient.execute(SELECT_SQL);
        try (WireClient wire = WireClient.openSession(getSqlPort(1), "admin")) {
            cluster.pauseNode("coordinator-1");
            try {
                client.execute(change);
                request.sendMessages(wire);
            } finally {
                cluster.resumeNode("coordinator-1");
            }
            return wire.readReplies();
        }
    }
}
