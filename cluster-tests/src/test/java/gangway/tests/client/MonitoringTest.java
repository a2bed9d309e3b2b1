package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks the console, the metrics, the usage counters and the ticket log on a running cluster. */
class MonitoringTest extends ClientTestBase {
    @Test
    void passesBrowserTests() throws SQLException {
        client.execute(
                "CREATE TABLE parcels (id int) WITH (shards = 8) DISTRIBUTED BY (id)",
                "INSERT INTO parcels SELECT generate_series(1, 100)",
                "CREATE TEAM claims",
                "CREATE TEAM damages WITH (thread_limit = 1)",
                "CREATE USER claims_head TEAM claims SUPERUSER",
                "CREATE USER damages_head TEAM damages SUPERUSER");
        BrowserTests.assertPasses(
                "console.test.js",
                Map.of(
                        "CLUSTER_DIRECTORY",
                        cluster.getDirectory().toString(),
                        "THREAD_CAPACITY",
                        client.queryRows("SELECT min(thread_capacity) FROM gangway.workers")
                                .getFirst()));
    }

    @Test
    void explainsEachStageAndThePeakThreads() throws Exception {
        client.execute("CREATE TABLE explained AS SELECT * FROM generate_series(1, 1000) AS numbers (id)");
        String plan =
                String.join("\n", client.queryRows("EXPLAIN ANALYZE SELECT id % 7, sum(id) FROM explained GROUP BY 1"));
        client.execute("DROP TABLE explained");

        assertThat(plan)
                .containsPattern("Rows: scanned=1000 output=[1-9].* spilled=0")
                .containsPattern("Time: elapsed=[0-9.]+ ms cpu=[0-9.]+ ms skew=[1-9]")
                .containsPattern("Threads: reserved=[1-9][0-9]* peak=[1-9]")
                .contains("Rows: 7");
    }

    @Test
    void readsTheTextsOfCompressedTicketsWhenAQueryUsesThem() throws Exception {
        try (SqlClient analyst = connect(0, "history")) {
            analyst.execute("CREATE TABLE zero AS SELECT 0 AS a");
            for (int index = 0; index < 130; index++) {
                analyst.assertError("22012", "SELECT 1 / a FROM zero");
            }
            analyst.execute("DROP TABLE zero");

            for (String condition : List.of(
                    "error_sqlstate = '22012'", "sql LIKE 'SELECT 1 / a%'", "error_message = 'division by zero'")) {
                analyst.waitForRows("SELECT count(*) FROM gangway.tickets WHERE " + condition, "130");
            }
        }
    }

    @Test
    void reportsUsageInSqlAndMetricsAfterManagerRestart() throws Exception {
        try (SqlClient analyst = connect(0, "a \"team\"")) {
            analyst.execute(
                    "CREATE TABLE amounts \n(amount int DEFAULT 7)",
                    "INSERT INTO amounts VALUES (0)",
                    "SELECT pg_sleep(1) FROM amounts");
            SqlClient.assertSqlState(
                    "22P02", () -> analyst.execute("SELECT (amount || chr(10) || 'forged')::int FROM amounts"));
        }
        String usageSql =
                "SELECT count(*) FROM gangway.team_usage WHERE team = 'a \"team\"' AND admitted_count = 3 AND succeeded_count = 2"
                        + " AND failed_count = 1 AND cancelled_count = 0 AND reserved_thread_ms >= 1000";
        otherClient.waitForRows(usageSql, "1");
        cluster.killNode("manager-0");
        assertThat(cluster.sendHttp(0, "admin", "GET", "/metrics", "").body())
                .contains("gangway_managers_reachable 0.0", "jvm_memory_used_bytes");
        cluster.startNode("manager-0");
        otherClient.waitForRows(usageSql, "1");

        assertThat(cluster.sendHttp(1, "admin", "GET", "/metrics", "").body().lines())
                .contains(
                        "gangway_managers_reachable 1.0",
                        "gangway_team_finished_tickets_total{state=\"failed\",team=\"a \\\"team\\\"\"} 1.0",
                        "gangway_team_admissions_total{le=\"+Inf\",team=\"a \\\"team\\\"\"} 3.0",
                        "gangway_nodes{role=\"worker\",state=\"live\"} 2.0");
        assertThat(cluster.sendHttp(1, "admin", "GET", "/metrics?scope=coordinator", "")
                        .body())
                .contains("gangway_coordinator_queries")
                .doesNotContain("gangway_team");
        assertThat(Files.readString(cluster.getDirectory().resolve("logs/coordinator-0.log")))
                .containsPattern("message=\"Query ended\" ticket_id=[0-9]+ team=.* run_ms=[0-9]{4,} sqlstate=00000")
                .containsPattern("message=\"Query ended\" ticket_id=[0-9]+ .* sqlstate=22P02\n")
                .containsPattern(
                        "message=\"Catalog statement\" .* sql=\"CREATE TABLE amounts \\\\n\\(amount int DEFAULT \\?\\)")
                .doesNotContain("forged");
    }
}
