package gangway.tests.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** Searches every file of a cluster for a value that statements, parameters, errors and results have contained. */
final class TextErasureTest {
    private static final String SECRET = "Zebulon-Quaxworth";
    private static final String HTTP_INSERT =
            "{\"sql\": \"INSERT INTO people VALUES (4, '" + SECRET + "')\", \"request_id\": \"http-insert\"}";

    /** The subquery reads a stored table, so the condition itself runs under a ticket. */
    private static final String ERASE_SQL = "ERASE TICKETS WHERE user_name = 'sales' OR sql LIKE '%" + SECRET
            + "%' OR user_name IN (SELECT name FROM people)";

    private static final String CACHED_STATEMENT_CLASS = "gangway.planner.CachedStatement";

    @Test
    void removesAHotKeyOfAnEarlierLayout() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            cluster.executeSql(
                    "CREATE TABLE visits DISTRIBUTED BY (name) AS SELECT n AS id, '%s' AS name FROM generate_series(1, 150000) n"
                            .formatted(SECRET));
            TestCluster.waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT key FROM gangway.hot_keys"))
                    .containsExactly(SECRET));

            cluster.executeSql(
                    "ALTER TABLE visits SET DISTRIBUTED RANDOMLY",
                    "DELETE FROM visits",
                    "VACUUM visits",
                    "ANALYZE visits",
                    "ERASE TICKETS WHERE true");

            TestCluster.waitUntilAsserted(
                    () -> assertThat(listFilesWithSecret(cluster)).isEmpty());
        }
    }

    @Test
    void removesAValueFromEveryFileAndKeepsRequestIds() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 3, "--coordinators", 2, "--workers", 1)) {
            cluster.executeSql("CREATE TEAM sales", "GRANT CREATE ON SCHEMA public TO sales");
            try (Connection session = cluster.openConnection(1, "sales")) {
                // The warm-up has a plan cache of its own.
                int initialPlanCount = cluster.countLiveObjects("coordinator-1", CACHED_STATEMENT_CLASS);
                long readTicketId = storeSecret(cluster, session);
                cluster.executeSql("SELECT 'unrelated', count(*) FROM people");
                cluster.executeSql("DELETE FROM people", "VACUUM FULL people");
                assertThat(listFilesWithSecret(cluster))
                        .contains("manager-0/log", "manager-1/log", "manager-2/log")
                        .anyMatch(file -> file.startsWith("coordinator-1/spool"));
                assertSqlState("42501", () -> executeSql(session, ERASE_SQL));
                assertSqlState("25001", () -> cluster.executeSql("BEGIN", ERASE_SQL));
                assertSqlState("42P02", () -> cluster.executeSql("ERASE TICKETS WHERE user_name = $1"));
                executeSql(session, "SELECT '" + SECRET + "'");
                String profilePath = "/console/api/ticket?id=" + readTicketId;
                assertThat(cluster.sendHttp(0, "sales", "GET", profilePath, "").body())
                        .contains("\"profile\":{");
                assertThat(cluster.countLiveObjects("coordinator-1", CACHED_STATEMENT_CLASS))
                        .isGreaterThan(initialPlanCount);

                cluster.executeSql(ERASE_SQL);

                assertThat(cluster.sendHttp(0, "sales", "GET", profilePath, "").body())
                        .contains("\"profile\":null");
                TestCluster.waitUntilAsserted(
                        () -> assertThat(cluster.countLiveObjects("coordinator-1", CACHED_STATEMENT_CLASS))
                                .isLessThanOrEqualTo(initialPlanCount));
                assertThat(listFilesWithSecret(cluster)).allMatch(file -> file.startsWith("worker-0/segments"));
                // Workers delete the files that VACUUM has replaced in the background.
                TestCluster.waitUntilAsserted(
                        () -> assertThat(listFilesWithSecret(cluster)).isEmpty());
                assertThat(
                                cluster.queryRows(
                                        "SELECT DISTINCT sql, error_sqlstate, error_message FROM gangway.tickets WHERE user_name = 'sales'"))
                        .containsExactlyInAnyOrder("<erased>|null|null", "<erased>|22P02|<erased>");
                assertThat(cluster.queryRows("SELECT sql FROM gangway.tickets"))
                        .contains("SELECT 'unrelated', count(*) FROM people");
                assertThat(
                                cluster.queryRows(
                                        "SELECT DISTINCT sql, sqlstate, error_message FROM gangway.query_history WHERE user_name = 'sales'"))
                        .contains("<erased>|null|null", "<erased>|22P02|<erased>")
                        .allMatch(row -> row.startsWith("<erased>"));
                assertThat(cluster.queryRows("SELECT query FROM pg_stat_activity WHERE usename = 'sales'"))
                        .containsExactly("<erased>");
                assertThat(cluster.sendHttp(0, "sales", "GET", "/v1/queries/" + readTicketId + "/result", "")
                                .statusCode())
                        .isEqualTo(410);
            }

            cluster.stopCluster();
            cluster.startCluster();
            try (Connection session = cluster.openConnection(0, "sales")) {
                insertWithRequestId(session);
            }
            runHttpStatement(cluster, HTTP_INSERT);
            assertThat(cluster.sendHttp(0, "sales", "POST", "/v1/queries", HTTP_INSERT.replace("(4,", "(5,"))
                            .statusCode())
                    .isEqualTo(409);
            assertThat(cluster.queryRows("SELECT count(*) FROM people")).containsExactly("0");
        }
    }

    @Test
    void managerThatWasDownErasesItsFilesWhenItReturns() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 1)) {
            cluster.executeSql("CREATE TABLE people (name text)", "SELECT FROM people WHERE name = '" + SECRET + "'");
            String leader = cluster.findLeader();
            cluster.killNode(leader);
            // The group then lists it as absent, so that it saves its old log when it returns.
            Thread.sleep(Duration.ofSeconds(13));

            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> cluster.executeSql(ERASE_SQL))
                    .withMessageContaining("node \"%s\" does not answer", leader);
            assertThat(listFilesWithSecret(cluster)).containsExactly(leader + "/log");

            cluster.startNode(leader);
            TestCluster.waitUntilAsserted(
                    () -> assertThat(listFilesWithSecret(cluster)).isEmpty());

            Path damagedFile = Files.createFile(cluster.getDirectory().resolve(leader + "/log.damaged"));
            Path recoveryCopy = Files.createDirectory(damagedFile.resolveSibling("before-recovery"));
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> cluster.executeSql(ERASE_SQL))
                    .withMessageContainingAll("log.damaged", "before-recovery");
            Files.delete(damagedFile);
            Files.delete(recoveryCopy);
            cluster.executeSql(ERASE_SQL);
        }
    }

    /** Returns the ticket of an HTTP query whose result has the secret, and which is slow enough to keep its profile. */
    private static long storeSecret(TestCluster cluster, Connection session) throws Exception {
        executeSql(session, "CREATE TABLE people /* " + SECRET + " */ AS SELECT 1 AS id, '" + SECRET + "' AS name");
        try (PreparedStatement insert = session.prepareStatement("INSERT INTO people VALUES (2, ?)")) {
            insert.setString(1, SECRET);
            insert.execute();
        }
        assertSqlState("22P02", () -> executeSql(session, "SELECT name::integer FROM people"));
        // A finished ticket keeps only the start of this statement.
        executeSql(session, "SELECT FROM people WHERE" + " ".repeat(3_000) + "name = '" + SECRET + "'");
        insertWithRequestId(session);
        runHttpStatement(cluster, HTTP_INSERT);
        return runHttpStatement(cluster, "{\"sql\": \"SELECT name, pg_sleep(1) FROM people WHERE id = 1\"}");
    }

    private static void insertWithRequestId(Connection session) throws SQLException {
        executeSql(session, "SET gangway.request_id = 'session-insert'");
        executeSql(session, "INSERT INTO people VALUES (3, '" + SECRET + "')");
    }

    private static long runHttpStatement(TestCluster cluster, String json) throws Exception {
        HttpResponse<String> response = cluster.sendHttp(1, "sales", "POST", "/v1/queries", json);
        assertThat(response.statusCode()).as(response.body()).isBetween(200, 202);
        long ticketId =
                JsonMapper.shared().readTree(response.body()).get("ticket_id").asLong();
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT state FROM gangway.tickets WHERE ticket_id = " + ticketId))
                        .containsExactly("succeeded"));
        return ticketId;
    }

    /** Returns paths relative to the cluster's directory. */
    private static List<String> listFilesWithSecret(TestCluster cluster) throws IOException {
        List<String> files = new ArrayList<>();
        for (Path file : MoreFiles.fileTraverser().breadthFirst(cluster.getDirectory())) {
            try {
                if (Files.isRegularFile(file) && Bytes.indexOf(Files.readAllBytes(file), SECRET.getBytes(UTF_8)) >= 0) {
                    files.add(cluster.getDirectory().relativize(file).toString());
                }
            } catch (NoSuchFileException _) {
                // A node has deleted the file since the listing.
            }
        }
        return files;
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private static void assertSqlState(String expectedState, ThrowingCallable call) {
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(call)
                .extracting(SQLException::getSQLState)
                .isEqualTo(expectedState);
    }
}
