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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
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
    void showsWhatAQueryHasReadOnlyToItsUser() throws Exception {
        client.execute(
                "CREATE USER ida TEAM sales",
                "CREATE TABLE finance.bonuses AS VALUES ('ida', 'for ida'), ('sam', 'for sam')",
                "CREATE VIEW finance.own_bonus AS SELECT column2 AS note FROM finance.bonuses WHERE column1 = current_user",
                "GRANT SELECT ON finance.own_bonus TO sales");
        for (String user : List.of("ida", "sam")) {
            assertThat(fetchResult(user, runQuery(user, "SELECT note FROM finance.own_bonus"))
                            .body())
                    .contains("[[\"for " + user + "\"]]");
        }
        String readPath = runQuery("ida", "SELECT note FROM finance.own_bonus");
        String writePath = runQuery("ida", "CREATE TABLE bonus_count AS SELECT 1 FROM finance.own_bonus");
        String failedPath = submitQuery("ida", "SELECT note::int FROM finance.own_bonus");
        waitForTicket(failedPath, "failed");
        String slowPath = runQuery("ida", "SELECT pg_sleep(1.1), current_user FROM bonus_count");
        String profilePath = slowPath.replace("/v1/queries/", "/console/api/ticket?id=");
        TestCluster.waitUntilAsserted(() -> assertThat(
                        cluster.sendHttp(1, "ida", "GET", profilePath, "").body())
                .contains("planLines"));
        assertThat(cluster.sendHttp(1, "ida", "GET", failedPath, "").body()).contains("for ida");
        assertThat(fetchResult("admin", readPath).body()).contains("for ida");

        client.execute("DROP USER ida", "CREATE USER ida TEAM sales");

        for (String user : List.of("sam", "ida")) {
            assertThat(List.of(fetchResult(user, readPath), fetchResult(user, writePath)))
                    .allMatch(response -> response.statusCode() == 403);
            assertThat(cluster.sendHttp(1, user, "GET", profilePath, "").body()).contains("\"profile\":null");
            for (String path : List.of(failedPath, failedPath + "/result", "/console/api/tickets?state=failed")) {
                assertThat(cluster.sendHttp(1, user, "GET", path, "").body())
                        .contains("22P02")
                        .doesNotContain("for ida");
            }
            try (SqlClient member = connect(0, user)) {
                member.assertRows("SELECT count(*) FROM gangway.tickets WHERE error_message LIKE '%for ida%'", "0");
            }
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            table | 403 | REVOKE SELECT ON finance.lost_table FROM sales
            view  | 403 | REVOKE SELECT ON finance.lost_view FROM sales
            view  | 403 | ALTER TABLE finance.lost_table OWNER TO admin
            table | 403 | REVOKE SELECT ON finance.lost_table FROM sales; ALTER TABLE finance.lost_table RENAME TO kept
            table | 403 | REVOKE SELECT ON finance.lost_table FROM sales; DROP TABLE finance.lost_table CASCADE
            alias | 403 | REVOKE SELECT ON finance.lost_table FROM sales; DROP VIEW finance.lost_alias
            alias | 403 | REVOKE SELECT ON finance.lost_table FROM sales; CREATE OR REPLACE VIEW finance.lost_inner AS SELECT 0 AS id
            alias | 200 | DROP VIEW finance.lost_inner CASCADE
            table | 404 | ALTER USER max TEAM finance
            table | 200 | ALTER TABLE finance.lost_table RENAME TO kept
            table | 200 | TRUNCATE finance.lost_table
            table | 200 | DROP VIEW finance.lost_view, finance.lost_inner CASCADE; ALTER TABLE finance.lost_table ALTER id TYPE text
            view  | 200 | CREATE OR REPLACE VIEW finance.lost_view AS SELECT id + 1 AS id FROM finance.lost_table
            """)
    void checksPrivilegesAtEachDownload(String kind, int expectedStatus, String change) throws Exception {
        client.execute(
                "CREATE USER max TEAM sales",
                "SET ROLE finance",
                "CREATE TABLE finance.lost_table AS SELECT 1 AS id",
                "CREATE VIEW finance.lost_view AS SELECT id FROM finance.lost_table",
                "GRANT SELECT ON finance.lost_table, finance.lost_view TO sales",
                "RESET ROLE",
                "CREATE VIEW finance.lost_inner AS SELECT id FROM finance.lost_table",
                "CREATE VIEW finance.lost_alias AS SELECT id FROM finance.lost_inner",
                "ALTER VIEW finance.lost_inner OWNER TO sales",
                "ALTER VIEW finance.lost_alias OWNER TO sales");
        try {
            String path = runQuery("max", "SELECT id FROM finance.lost_" + kind);
            assertThat(fetchResult("max", path).statusCode()).isEqualTo(200);

            client.execute(change);

            assertThat(fetchResult("max", path).statusCode()).isEqualTo(expectedStatus);
        } finally {
            client.execute(
                    "DROP USER max",
                    "DROP TABLE IF EXISTS finance.lost_table, finance.kept CASCADE",
                    "DROP VIEW IF EXISTS finance.lost_inner CASCADE");
        }
    }

    @ParameterizedTest
    @CsvSource({
        "TABLE, '', finance, 403",
        "TABLE, PURGE, finance, 403",
        "VIEW, '', finance, 403",
        "TABLE, PURGE, sales, 200"
    })
    void checksTheLastOwnerOfADroppedRelation(String kind, String option, String lastOwner, int expectedStatus)
            throws Exception {
        client.execute(
                "CREATE %s finance.moved AS SELECT 1 AS id".formatted(kind),
                "ALTER %s finance.moved OWNER TO sales".formatted(kind));
        String path = runQuery("sam", "SELECT id FROM finance.moved");

        client.execute(
                "ALTER %s finance.moved OWNER TO %s".formatted(kind, lastOwner),
                "DROP %s finance.moved %s".formatted(kind, option));

        assertThat(fetchResult("sam", path).statusCode()).isEqualTo(expectedStatus);
    }

    @Test
    void servesAResultAfterItsTeamHasDroppedTheTable() throws Exception {
        runQuery("sam", "CREATE TABLE staged AS SELECT 41 + 1 AS id");
        String path = runQuery("sam", "SELECT id FROM staged");
        runQuery("sam", "DROP TABLE staged");

        assertThat(fetchResult("sam", path).body()).contains("[[42]]");
    }

    @Test
    void repeatsARequestIdWithoutTheResultOfARevokedTable() throws Exception {
        client.execute(
                "CREATE TABLE finance.rates AS SELECT 'secret'::text AS note",
                "GRANT SELECT ON finance.rates TO sales");
        try (SqlClient user = connect(0, "sam")) {
            user.execute("SET gangway.request_id = 'rates'");
            user.assertRows("SELECT note FROM finance.rates", "secret");
        }

        client.execute(
                "REVOKE SELECT ON finance.rates FROM sales",
                "ALTER TABLE finance.rates RENAME TO old_rates",
                "CREATE TABLE finance.rates AS SELECT 'public'::text AS note",
                "GRANT SELECT ON finance.rates TO sales");

        try (SqlClient user = connect(1, "sam")) {
            user.execute("SET gangway.request_id = 'rates'");
            user.assertRows("SELECT note FROM finance.rates", "public");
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

    private static String runQuery(String user, String sql) throws Exception {
        String path = submitQuery(user, sql);
        waitForTicket(path, "succeeded");
        return path;
    }

    /** Asks the coordinator that has not run the query. */
    private static HttpResponse<String> fetchResult(String user, String path) throws Exception {
        return cluster.sendHttp(1, user, "GET", path + "/result", "");
    }

    private static void waitForTicket(String path, String expectedText) {
        TestCluster.waitUntilAsserted(() ->
                assertThat(cluster.sendHttp(1, "admin", "GET", path, "").body()).contains(expectedText));
    }
}
