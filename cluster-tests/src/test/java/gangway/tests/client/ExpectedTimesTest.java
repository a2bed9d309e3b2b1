package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Forecasts through each interface, and the CPU times that correct estimates. */
class ExpectedTimesTest extends ClientTestBase {
    @BeforeAll
    static void createTeams() throws SQLException {
        cluster.executeSql(
                "CREATE TEAM finance WITH (thread_limit = 1)",
                "CREATE TEAM sales",
                "CREATE TEAM audit",
                "CREATE TABLE entries (id int) WITH (shards = 8) DISTRIBUTED BY (id)",
                "INSERT INTO entries SELECT generate_series(1, 2000)",
                "GRANT ALL ON entries TO finance, sales, audit");
    }

    @Test
    void showsAForecastInTheNoticeTheTableAndTheHttpTicket() throws Exception {
        long holderId = postQuery("{\"sql\": \"SELECT pg_sleep(600) FROM entries\"}")
                .get("ticket_id")
                .asLong();
        JsonNode queued = postQuery("{\"sql\": \"SELECT count(*) FROM entries\"}");
        assertThat(Instant.parse(queued.get("expected_start_at").asString()))
                .isAfterOrEqualTo(Instant.parse(queued.get("submitted_at").asString()))
                .isBeforeOrEqualTo(
                        Instant.parse(queued.get("expected_finish_at").asString()));
        assertThat(queued.get("progress").isFloatingPointNumber()).isTrue();

        try (Connection connection = DriverManager.getConnection(
                        "jdbc:postgresql://127.0.0.1:%s/gangway?user=finance".formatted(getSqlPort(0)));
                Statement statement = connection.createStatement()) {
            FutureTask<Boolean> query = new FutureTask<>(() -> statement.execute("SELECT max(id) FROM entries"));
            Thread.startVirtualThread(query);
            client.waitForRows("""
                    SELECT count(*) FILTER (WHERE state = 'queued' AND progress = 0 AND expected_start_at <= expected_finish_at),
                           count(*) FILTER (WHERE state = 'running' AND progress > 0 AND progress < 1 AND expected_start_at IS NULL AND expected_finish_at > admitted_at)
                    FROM gangway.tickets WHERE team = 'finance'""", "2|1");
            client.execute("CANCEL TICKET " + holderId);
            query.get();
            assertThat(statement.getWarnings().getMessage())
                    .matches(
                            "ticket \\d+ is queued at position 2: .*; expected to start in \\d+ s and to finish in \\d+ s");
        }
        client.waitForRows(
                "SELECT DISTINCT state, progress, expected_start_at IS NULL AND expected_finish_at IS NULL FROM gangway.tickets WHERE team = 'finance' AND progress IS NOT NULL",
                "succeeded|1|t");
    }

    @Test
    void givesMoreThreadsOnlyToTheTeamThatHasMeasuredAnUnderestimatedQuery() throws SQLException {
        String sql = "SELECT count(DISTINCT md5(repeat(id::text, %s))) FROM entries WHERE id > %s";
        try (SqlClient sales = connect(0, "sales");
                SqlClient audit = connect(0, "audit")) {
            int plannedThreads = explainThreads(sales, sql.formatted(10_000, 5));

            sales.execute(sql.formatted(10_000, 6), sql.formatted(10_000, 7), sql.formatted(10_000, 8));

            assertThat(explainThreads(sales, sql.formatted(10_000, 5))).isGreaterThan(plannedThreads);
            assertThat(explainThreads(audit, sql.formatted(10_000, 5))).isEqualTo(plannedThreads);
        }
        assertThat(client.queryRows(
                        "SELECT reserved_threads FROM gangway.tickets WHERE team = 'sales' ORDER BY ticket_id"))
                .map(Integer::valueOf)
                .satisfies(threadCounts -> assertThat(threadCounts.getLast()).isGreaterThan(threadCounts.getFirst()));
    }

    private static int explainThreads(SqlClient session, String sql) throws SQLException {
        return session.queryRows("EXPLAIN " + sql).stream()
                .filter(line -> line.startsWith("Resource vector"))
                .mapToInt(line -> Integer.parseInt(line.substring(line.lastIndexOf('=') + 1)))
                .sum();
    }

    private static JsonNode postQuery(String body) throws Exception {
        return JsonMapper.shared()
                .readTree(cluster.sendHttp(1, "finance", "POST", "/v1/queries", body)
                        .body());
    }
}
