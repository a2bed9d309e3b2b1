package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.json.JsonMapper;

/** Statements whose relations change while their tickets are queued. */
class QueuedStatementTest extends ClientTestBase {
    private static final String TEAM = "queued";
    private static final String SWITCH_SQL = "CREATE OR REPLACE VIEW rates AS TABLE green; TRUNCATE blue";

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE report; CREATE TABLE report AS TABLE rates",
                "TRUNCATE report; INSERT INTO report TABLE rates",
                "COMMENT ON TABLE report IS 'x'; DELETE FROM report r WHERE NOT EXISTS (SELECT FROM rates WHERE debit = r.debit)"
            })
    void writeReadsTheViewOfItsGrant(String script) throws Exception {
        assertThat(runQueued(script, SWITCH_SQL)).isEqualTo("00000");

        client.assertRows("TABLE report", "10|900");
    }

    @Test
    void createTableAsKeepsValuesUnderTheirNames() throws Exception {
        String swap = "DROP VIEW rates; CREATE VIEW rates AS SELECT credit, debit FROM green; TRUNCATE blue";

        assertThat(runQueued("DROP TABLE report; CREATE TABLE report AS TABLE rates", swap))
                .isEqualTo("40001");
        assertThat(runQueued("CREATE TABLE copied AS TABLE rates", swap)).isEqualTo("00000");

        client.assertRows("SELECT debit, credit FROM copied", "10|900");
    }

    @ParameterizedTest
    @CsvSource({
        "ALTER TABLE report ADD a int, ALTER TABLE report ADD b int",
        "TRUNCATE report, ALTER TABLE report ADD b int",
        "CREATE TABLE IF NOT EXISTS added (n int), CREATE TABLE added (n int)",
        "DROP TABLE IF EXISTS report, DROP TABLE report"
    })
    void httpSchemaChangeIsAnalyzedAtItsGrant(String sql, String change) throws Exception {
        createRelations();
        client.execute("ALTER TEAM queued PAUSE");
        long ticketId = submitOverHttp(sql);

        client.execute(change, "ALTER TEAM queued RESUME");

        waitForSuccess(ticketId);
    }

    @Test
    void httpReadSeesAViewAndItsTableInOneVersion() throws Exception {
        createRelations();
        client.execute("ALTER TEAM queued PAUSE");
        long ticketId = submitOverHttp("SELECT count(*) FROM rates");
        client.execute(SWITCH_SQL);

        // The ticket's coordinator learns of the grant only after the view has changed again.
        cluster.pauseNode("coordinator-0");
        try {
            otherClient.execute(
                    "ALTER TEAM queued RESUME",
                    "INSERT INTO blue VALUES (1, 1); CREATE OR REPLACE VIEW rates AS TABLE blue");
        } finally {
            cluster.resumeNode("coordinator-0");
        }

        waitForSuccess(ticketId);
        assertThat(cluster.sendHttp(0, TEAM, "GET", "/v1/queries/%s/result".formatted(ticketId), "")
                        .body())
                .contains("[[1]]");
    }

    @Test
    void concurrentHttpSchemaChangesAllSucceed() throws Exception {
        for (int round = 0; round < 3; round++) {
            createRelations();
            // A ticket conflicts at most once with each other one, so all are within their 64 attempts.
            List<Callable<Long>> submissions = IntStream.range(0, 50)
                    .<Callable<Long>>mapToObj(
                            index -> () -> submitOverHttp("ALTER TABLE report ADD c" + index + " int"))
                    .toList();
            try (ExecutorService executor = Executors.newFixedThreadPool(20)) {
                for (Future<Long> ticketId : executor.invokeAll(submissions)) {
                    waitForSuccess(ticketId.get());
                }
            }
        }
    }

    private static long submitOverHttp(String sql) throws Exception {
        String body = JsonMapper.shared().writeValueAsString(Map.of("sql", sql));
        return JsonMapper.shared()
                .readTree(cluster.sendHttp(0, TEAM, "POST", "/v1/queries", body).body())
                .required("ticket_id")
                .asLong();
    }

    private void waitForSuccess(long ticketId) throws SQLException {
        String ticket = " FROM gangway.tickets WHERE ticket_id = " + ticketId;
        client.waitForRows("SELECT finished_at IS NOT NULL" + ticket, "t");
        client.assertRows("SELECT state" + ticket, "succeeded");
    }

    /** Commits {@code change} while {@code script} is queued, and returns the SQLSTATE of the script. */
    private String runQueued(String script, String change) throws Exception {
        createRelations();
        try (SqlClient writer = connect(0, TEAM)) {
            client.execute("ALTER TEAM queued PAUSE");
            CompletableFuture<String> state = writer.startStatement(script);
            client.waitForRows("SELECT count(*) FROM gangway.tickets WHERE team = 'queued' AND state = 'queued'", "1");
            client.execute(change, "ALTER TEAM queued RESUME");
            return state.get();
        }
    }

    private static void createRelations() throws SQLException {
        try (SqlClient owner = connect(0, TEAM)) {
            owner.execute(
                    "DROP TABLE IF EXISTS blue, green, report CASCADE",
                    "CREATE TABLE blue AS SELECT 10 AS debit, 900 AS credit",
                    "CREATE TABLE green AS TABLE blue",
                    "CREATE TABLE report AS TABLE blue",
                    "CREATE VIEW rates AS TABLE blue");
        }
    }
}
