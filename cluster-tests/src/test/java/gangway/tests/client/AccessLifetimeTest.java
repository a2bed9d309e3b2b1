package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.net.http.HttpResponse;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** No queued ticket, retained result or open connection keeps an access that its user has lost or never had. */
final class AccessLifetimeTest extends ClientTestBase {
    @BeforeAll
    static void createObjects() throws Exception {
        cluster.executeSql(
                "CREATE TEAM finance",
                "CREATE TEAM sales",
                "CREATE USER sam TEAM sales",
                "CREATE SCHEMA finance AUTHORIZATION finance",
                "GRANT USAGE ON SCHEMA finance TO sales",
                "SET ROLE finance",
                "CREATE TABLE finance.pay AS SELECT 1 AS id, 'secret' AS note");
    }

    @Test
    void authorizesQueuedStatementsWhenTheyRun() throws Exception {
        client.execute(
                "GRANT ALL ON finance.pay TO sales",
                "GRANT CREATE ON SCHEMA finance TO sales",
                "ALTER TEAM sales PAUSE");
        List<String> paths = new ArrayList<>();
        for (String sql : List.of(
                "SELECT * FROM finance.pay",
                "DELETE FROM finance.pay",
                "INSERT INTO finance.pay VALUES (2, 'new')",
                "TRUNCATE finance.pay",
                "CREATE TABLE finance.extra AS SELECT 1 AS id")) {
            paths.add(submitQuery("sam", sql));
        }
        try (SqlClient reader = connect(0, "sam");
                SqlClient writer = connect(0, "sam")) {
            CompletableFuture<String> read = reader.startStatement("SELECT note::int FROM finance.pay");
            CompletableFuture<String> write = writer.startStatement("INSERT INTO finance.pay VALUES (3, 'new')");
            client.waitForRows("SELECT queued_count FROM gangway.teams WHERE team = 'sales'", "7");

            client.execute(
                    "REVOKE ALL ON finance.pay FROM sales",
                    "REVOKE CREATE ON SCHEMA finance FROM sales",
                    "ALTER TEAM sales RESUME");

            assertThat(List.of(read.get(), write.get())).containsOnly("42501");
        }
        paths.forEach(path -> waitForTicket(path, "\"sqlstate\":\"42501\""));
        client.assertRows("SELECT * FROM finance.pay", "1|secret");
    }

    @Test
    void readsTheDefinitionThatAViewHasWhenTheTicketRuns() throws Exception {
        client.execute(
                "CREATE VIEW finance.notes AS SELECT note FROM finance.pay",
                "GRANT SELECT ON finance.notes TO sales",
                "ALTER TEAM sales PAUSE");
        String path = submitQuery("sam", "SELECT * FROM finance.notes");

        client.execute(
                "CREATE OR REPLACE VIEW finance.notes AS SELECT note FROM finance.pay WHERE id > 1",
                "ALTER TEAM sales RESUME");

        waitForTicket(path, "succeeded");
        assertThat(cluster.sendHttp(1, "sam", "GET", path + "/result", "").body())
                .contains("\"row_count\":0");
    }

    @Test
    void separatesUsersOfTheSameName() throws Exception {
        client.execute("CREATE USER kim TEAM finance", "ALTER TEAM finance PAUSE");
        String path = submitQuery("kim", "DELETE FROM finance.pay");
        try (SqlClient droppedUser = connect(0, "kim")) {
            client.execute("DROP USER kim", "CREATE USER kim TEAM finance", "ALTER TEAM finance RESUME");

            droppedUser.assertError("28000", "SELECT * FROM finance.pay");
            droppedUser.assertError("28000", "ALTER USER kim PASSWORD 'other'");
        }
        waitForTicket(path, "\"sqlstate\":\"28000\"");
        try (SqlClient newUser = connect(1, "kim")) {
            newUser.assertRows("SELECT * FROM finance.pay", "1|secret");
        }
    }

    @Test
    void hidesAnAdministratorsStatementsFromTheTeam() throws Exception {
        client.execute("CREATE USER dba SUPERUSER TEAM sales");
        String path = submitQuery("dba", "SELECT * FROM finance.pay");
        waitForTicket(path, "succeeded");

        assertThat(cluster.sendHttp(1, "dba", "GET", path + "/result", "").body())
                .contains("secret");
        assertThat(cluster.sendHttp(1, "sam", "GET", path + "/result", "").statusCode())
                .isEqualTo(404);
        try (SqlClient administrator = connect(0, "dba");
                SqlClient member = connect(1, "sam")) {
            String sql = "SELECT count(*) FROM pg_stat_activity WHERE usename = 'dba'";
            administrator.assertRows(sql, "1");
            member.assertRows(sql, "0");
        }
    }

    @Test
    void setsRoleToATeamWithTheUsersName() throws Exception {
        client.execute("CREATE TEAM hr", "CREATE USER hr TEAM finance, hr");
        try (SqlClient user = connect(0, "hr")) {
            user.assertRows("SELECT id FROM finance.pay", "1");
            user.execute("SET ROLE hr");
            user.assertError("42501", "SELECT id FROM finance.pay");
        }
    }

    @Test
    void appliesAUsersDefaultSettingsToNewConnections() throws Exception {
        client.execute(
                "CREATE USER lee TEAM finance",
                "ALTER USER lee SET search_path = finance, public",
                "ALTER USER lee SET statement_timeout = 60000");
        try (SqlClient user = connect(1, "lee")) {
            user.assertRows("SELECT id, current_setting('statement_timeout') FROM pay", "1|1min");
            user.assertError("42501", "ALTER USER sam RESET ALL");
            user.execute("ALTER USER lee RESET statement_timeout");
        }
        try (SqlClient user = connect(0, "lee")) {
            user.assertRows("SELECT id, current_setting('statement_timeout') FROM pay", "1|0");
        }
    }

    @Test
    void refusesPasswordHashesOfOtherFormats() {
        client.assertError("0A000", "ALTER USER sam PASSWORD 'md5" + "0a".repeat(16) + "'");
        client.assertError("0A000", "ALTER USER sam PASSWORD 'SCRAM-SHA-256$4096:c2FsdA==$a:b'");
    }

    private static String submitQuery(String user, String sql) throws Exception {
        HttpResponse<String> response = cluster.sendHttp(
                0, user, "POST", "/v1/queries", JsonMapper.shared().writeValueAsString(Map.of("sql", sql)));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
        return response.headers().firstValue("Location").orElseThrow();
    }

    private static void waitForTicket(String path, String expectedText) {
        TestCluster.waitUntilAsserted(() ->
                assertThat(cluster.sendHttp(1, "admin", "GET", path, "").body()).contains(expectedText));
    }
}
