package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Real hits of the result cache. The other cluster tests run every hit again and compare its rows. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ResultCacheTest {
    private static final String SUM_SQL = "SELECT sum(amount) FROM sales";
    private static final String ENTRY_CLASS = "gangway.coordinator.cache.CachedResult";

    private TestCluster nodes;
    private Connection first;
    private Connection second;

    @BeforeAll
    void startCluster() throws Exception {
        nodes = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_VERIFY_RESULT_CACHE", "false", "GANGWAY_LOG_LEVEL", "DEBUG"),
                "--managers",
                1,
                "--workers",
                4);
        nodes.executeSql("CREATE TEAM finance", "CREATE USER ana TEAM finance", "CREATE USER ben TEAM finance");
    }

    @AfterAll
    void stopCluster() throws IOException {
        nodes.close();
    }

    @BeforeEach
    void createTable() throws SQLException {
        first = nodes.openConnection(0, "admin");
        second = nodes.openConnection(1, "admin");
        executeSql(
                first,
                "CREATE TABLE sales (id int, amount int, owner text, sold_at timestamptz, day text) DISTRIBUTED BY (id)",
                "INSERT INTO sales SELECT id, 1, CASE WHEN id <= 10 THEN 'ana' ELSE 'ben' END, '2026-01-01 02:00Z', 'now' FROM generate_series(1, 100) id");
    }

    @AfterEach
    void dropTable() throws SQLException {
        first.close();
        second.close();
        nodes.executeSql("DROP SNAPSHOT IF EXISTS closing", "DROP TABLE IF EXISTS sales, regions CASCADE");
    }

    @Test
    void repeatHasATicketAndUsesNoWorker() throws Exception {
        assertMiss(first, SUM_SQL, "100");
        assertHit(first, "select SUM(s.amount) AS total from sales s", "100");
        assertThat(readLastTicket(first, "cpu_ms, reserved_threads > 0, attempt"))
                .isEqualTo("0|t|1");
    }

    @Test
    void repeatHitsThroughAnotherCoordinator() {
        int[] bound = {1000};
        // A coordinator learns of the others within a second of their start.
        waitUntilAsserted(() -> {
            for (int round = 0; round < 8; round++) {
                String sql = SUM_SQL + " WHERE amount < " + bound[0]++;
                assertMiss(round % 2 == 0 ? first : second, sql, "100");
                assertHit(round % 2 == 0 ? second : first, sql, "100");
            }
        });
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            INSERT INTO sales (id, amount) VALUES (0, 5) | 105
            UPDATE sales SET amount = 2 WHERE id = 1 | 101
            DELETE FROM sales WHERE id = 1 | 99
            TRUNCATE sales; INSERT INTO sales (id, amount) VALUES (1, 7) | 7
            DROP TABLE sales; CREATE TABLE sales AS SELECT 1 AS id, 3 AS amount | 3
            ALTER TABLE sales DROP amount; ALTER TABLE sales ADD amount int DEFAULT 2 | 200
            ALTER TABLE sales RENAME amount TO old; ALTER TABLE sales RENAME id TO amount | 5050
            """)
    void changeThroughAnotherCoordinatorEndsTheEntry(String change, String expectedSum) throws Exception {
        fillCache(first, SUM_SQL, "100");
        executeSql(second, change);
        fillCache(first, SUM_SQL, expectedSum);
    }

    @Test
    void uncommittedRowsAreNeitherCachedNorHidden() throws Exception {
        fillCache(first, SUM_SQL, "100");
        try (Connection writer = nodes.openConnection(0, "admin")) {
            executeSql(writer, "BEGIN");
            assertHit(writer, SUM_SQL, "100");
            executeSql(writer, "SAVEPOINT before", "INSERT INTO sales (id, amount) VALUES (0, 5)");
            assertMiss(writer, SUM_SQL, "105");
            assertMiss(writer, SUM_SQL, "105");
            assertHit(first, SUM_SQL, "100");
            executeSql(writer, "ROLLBACK TO before");
            assertHit(writer, SUM_SQL, "100");
            executeSql(writer, "TRUNCATE sales", "INSERT INTO sales (id, amount) VALUES (0, 6)");
            assertMiss(writer, SUM_SQL, "6");
            executeSql(writer, "ROLLBACK");
        }
        // This commit gets the version that the transaction's rows had.
        executeSql(second, "INSERT INTO sales (id, amount) VALUES (0, 9)");
        assertMiss(first, SUM_SQL, "109");
    }

    @Test
    void repeatableReadKeepsItsVersion() throws Exception {
        try (Connection reader = nodes.openConnection(0, "admin")) {
            executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            fillCache(reader, SUM_SQL, "100");
            executeSql(second, "DELETE FROM sales WHERE id = 1");
            fillCache(first, SUM_SQL, "99");
            assertThat(queryRows(reader, SUM_SQL)).containsExactly("100");
            assertThat(queryRows(first, SUM_SQL)).containsExactly("99");
        }
    }

    @Test
    void usersShareNoEntryAndNeedTheirPrivilege() throws Exception {
        executeSql(
                first,
                "CREATE SCHEMA reports",
                "GRANT USAGE ON SCHEMA reports TO finance",
                "CREATE VIEW reports.own_sales WITH (security_barrier) AS SELECT amount FROM sales WHERE owner = current_user",
                "GRANT SELECT ON reports.own_sales TO finance");
        String sql = "SELECT sum(amount) FROM reports.own_sales";
        try (Connection ana = nodes.openConnection(0, "ana");
                Connection ben = nodes.openConnection(0, "ben")) {
            fillCache(ana, sql, "10");
            fillCache(ben, sql, "90");
            executeSql(second, "CREATE OR REPLACE VIEW reports.own_sales AS SELECT amount FROM sales");
            fillCache(ana, sql, "100");
            assertMiss(ben, sql, "100");
            executeSql(second, "REVOKE SELECT ON reports.own_sales FROM finance");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> queryRows(ana, sql))
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("42501");
        }
    }

    @Test
    void settingsAreInTheKey() throws Exception {
        String sql =
                "SELECT DISTINCT sold_at::date::text, (amount * interval '1 day')::text, current_setting('app.unit') FROM sales";
        executeSql(first, "SET TimeZone = 'UTC'", "SET app.unit = 'a'");
        fillCache(first, sql, "2026-01-01|1 day|a");
        executeSql(first, "SET TimeZone = 'America/New_York'");
        fillCache(first, sql, "2025-12-31|1 day|a");
        executeSql(first, "SET IntervalStyle = iso_8601");
        fillCache(first, sql, "2025-12-31|P1D|a");
        executeSql(first, "SET app.unit = 'b'");
        fillCache(first, sql, "2025-12-31|P1D|b");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT max(now() - sold_at) FROM sales",
                "SELECT max(day::timestamptz) FROM sales",
                "SELECT max(age(sold_at)) FROM sales",
                "SELECT sum(random()) FROM sales",
                "SELECT count(*) FROM sales TABLESAMPLE BERNOULLI (50)",
                "SELECT count(*) FROM sales JOIN gangway.nodes ON name = owner"
            })
    void clocksVolatileCallsAndSystemTablesNeverHit(String sql) throws Exception {
        for (int round = 0; round < 2; round++) {
            queryRows(first, sql);
            assertThat(readLastTicket(first, "cache_hit")).isEqualTo("f");
        }
    }

    @Test
    void parametersAreInTheKey() throws Exception {
        try (PreparedStatement statement = first.prepareStatement(SUM_SQL + " WHERE id <= ?")) {
            for (int round = 0; round < 12; round++) {
                statement.setInt(1, 20 + round % 3);
                try (ResultSet rows = statement.executeQuery()) {
                    rows.next();
                    assertThat(rows.getInt(1)).isEqualTo(20 + round % 3);
                }
                assertThat(readLastTicket(first, "cache_hit")).isEqualTo(round < 3 ? "f" : "t");
            }
        }
    }

    @Test
    void temporaryTablesOfOneNameDiffer() throws Exception {
        try (Connection other = nodes.openConnection(0, "admin")) {
            executeSql(first, "CREATE TEMP TABLE draft AS SELECT 1 AS amount");
            executeSql(other, "CREATE TEMP TABLE draft AS SELECT 2 AS amount");
            fillCache(first, "SELECT amount FROM draft", "1");
            fillCache(other, "SELECT amount FROM draft", "2");
        }
    }

    @Test
    void pastReadsOutlastChangesUntilTheirSnapshotIsDropped() throws Exception {
        String sql = "SELECT sum(amount) FROM sales FOR SNAPSHOT closing";
        executeSql(first, "CREATE SNAPSHOT closing FOR TABLE sales");
        fillCache(first, sql, "100");
        executeSql(second, "DELETE FROM sales WHERE id > 10");
        assertHit(first, sql, "100");
        fillCache(first, SUM_SQL, "10");
        executeSql(second, "RESTORE TABLE sales FOR SNAPSHOT closing");
        fillCache(first, SUM_SQL, "100");
        executeSql(second, "DROP SNAPSHOT closing");
        assertThatExceptionOfType(SQLException.class).isThrownBy(() -> queryRows(first, sql));
        executeSql(second, "DELETE FROM sales WHERE id > 20", "CREATE SNAPSHOT closing FOR TABLE sales");
        fillCache(first, sql, "20");
        executeSql(second, "DROP TABLE sales", "UNDROP TABLE sales");
        fillCache(first, SUM_SQL, "20");
    }

    @Test
    void layoutChangeKeepsAnswersRight() throws Exception {
        fillCache(first, SUM_SQL, "100");
        executeSql(second, "ALTER TABLE sales SET (shards = 3)", "DELETE FROM sales WHERE id = 1");
        fillCache(first, SUM_SQL, "99");
    }

    @Test
    void onlyACompleteResultIsCachedAndEachCursorGetsAllOfIt() throws Exception {
        String sql = "SELECT n FROM sales, generate_series(1, 400) n WHERE id <= 100 ORDER BY n";
        List<String> expectedRows = queryRows(first, sql);
        executeSql(first, "BEGIN", "DECLARE head CURSOR FOR " + sql);
        assertThat(queryRows(first, "FETCH 2 FROM head")).containsExactly("1", "1");
        executeSql(first, "COMMIT");
        assertThat(readLastTicket(first, "cache_hit")).isEqualTo("t");
        assertHit(first, sql, expectedRows.toArray(String[]::new));

        String failingSql = "SELECT 1 / (id - 100) FROM sales";
        for (int round = 0; round < 2; round++) {
            assertThatExceptionOfType(SQLException.class).isThrownBy(() -> queryRows(first, failingSql));
        }
    }

    @Test
    void queuedRepeatKeepsItsTurnAndSeesLaterCommits() throws Exception {
        executeSql(first, "GRANT SELECT ON sales TO finance", "ALTER TEAM finance SET (thread_limit = 1)");
        try (Connection ana = nodes.openConnection(0, "ana");
                Connection blocker = nodes.openConnection(0, "ana");
                Statement sleep = blocker.createStatement()) {
            String sql = "SELECT max(amount) FROM sales WHERE id = 1";
            fillCache(ana, sql, "1");
            Future<Boolean> sleeping =
                    BackgroundClients.startTask(() -> sleep.execute("SELECT pg_sleep(100 + amount) FROM sales"));
            waitForUnfinishedTickets("running");
            Future<List<String>> repeat = BackgroundClients.startTask(() -> queryRows(ana, sql));
            waitForUnfinishedTickets("running", "queued");
            executeSql(second, "UPDATE sales SET amount = 8 WHERE id = 1");
            sleep.cancel();
            assertThat(repeat.get()).containsExactly("8");
            assertThat(sleeping).failsWithin(Duration.ofMinutes(1));
        } finally {
            executeSql(first, "ALTER TEAM finance SET (thread_limit = 16)");
        }
    }

    @Test
    void settingAndExplainAnalyzeRunTheStatement() throws Exception {
        fillCache(first, SUM_SQL, "100");
        assertThat(queryRows(first, "EXPLAIN ANALYZE " + SUM_SQL)).anyMatch(line -> line.contains("scanned=100"));
        executeSql(first, "SET gangway.result_cache = off");
        assertMiss(first, SUM_SQL, "100");
        assertMiss(first, "SELECT max(id) FROM sales", "100");
        executeSql(first, "RESET gangway.result_cache");
        assertMiss(first, "SELECT max(id) FROM sales", "100");
    }

    @Test
    void httpQueryHitsAndHasItsOwnColumnNames() {
        for (String name : List.of("first_name", "second_name")) {
            String body = "{\"sql\": \"SELECT sum(amount) AS %s FROM sales\"}".formatted(name);
            String path = "/v1/queries/" + sendHttp("POST", "/v1/queries", body).get("ticket_id");
            waitUntilAsserted(
                    () -> assertThat(sendHttp("GET", path, "").get("state").asString())
                            .isEqualTo("succeeded"));
            assertThat(sendHttp("GET", path, "").get("cache_hit"))
                    .hasToString(String.valueOf(name.equals("second_name")));
            assertThat(sendHttp("GET", path + "/result", "").toString()).contains(name, "100");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"VACUUM sales", "DROP TABLE sales PURGE", "ERASE TICKETS WHERE true"})
    void erasureRemovesEntriesFromMemory(String erasure) throws Exception {
        fillCache(first, "SELECT owner FROM sales WHERE id = 1", "ana");
        executeSql(second, "DELETE FROM sales WHERE id = 1");
        assertThat(nodes.countLiveObjects("coordinator-0", ENTRY_CLASS)).isPositive();
        executeSql(second, erasure);
        waitUntilAsserted(() ->
                assertThat(nodes.countLiveObjects("coordinator-0", ENTRY_CLASS)).isZero());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT count(*), sum(amount), min(owner) FROM sales",
                "SELECT owner, avg(amount), count(DISTINCT amount) FROM sales WHERE id <> 5 GROUP BY owner ORDER BY 1",
                "SELECT id % 7, max(id), var_pop(amount) FROM sales GROUP BY ROLLUP (1) ORDER BY 1",
                "SELECT region, sum(amount) FROM sales LEFT JOIN regions USING (owner) GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2"
            })
    void aggregationReadsOnlyAppendedRows(String sql) throws Exception {
        createRegions();
        queryRows(first, sql);
        for (int round = 1; round <= 3; round++) {
            executeSql(
                    second,
                    "INSERT INTO sales (id, amount, owner) SELECT %s + n, n, 'owner ' || n FROM generate_series(1, 3) n"
                            .formatted(1000 * round));
            long scannedRowCount = countScannedRows();
            List<String> rows = queryRows(first, sql);
            assertThat(countScannedRows() - scannedRowCount).isBetween(3L, 20L);
            assertThat(rows).isEqualTo(queryWithoutCache(sql));
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DELETE FROM sales WHERE id = 1",
                "UPDATE sales SET amount = 9 WHERE id < 50",
                "DELETE FROM sales WHERE id = 1; VACUUM sales",
                "VACUUM FULL sales",
                "TRUNCATE sales",
                "ALTER TABLE sales SET (shards = 3)",
                "UPDATE regions SET region = 'west'",
                "INSERT INTO regions VALUES ('ben', 'east')",
                "INSERT INTO sales (id, amount, owner) VALUES (300, 1, 'ana'); DELETE FROM sales WHERE id = 300"
            })
    void aggregationIsRightAfterAnAppendAndAnotherChange(String change) throws Exception {
        createRegions();
        List<String> statements = List.of(
                "SELECT region, sum(amount) FROM sales JOIN regions USING (owner) GROUP BY 1 ORDER BY 1",
                "SELECT region, count(id) FROM sales FULL JOIN regions USING (owner) GROUP BY 1 ORDER BY 1",
                "SELECT count(*) FROM regions WHERE owner NOT IN (SELECT owner FROM sales)",
                "SELECT count(*) FROM sales a JOIN sales b USING (id)",
                "SELECT count(*) FROM sales WHERE amount < (SELECT max(amount) FROM sales)",
                "SELECT count(DISTINCT id), count(*) FROM (SELECT id FROM sales GROUP BY id) ids");
        for (String step : List.of("SELECT", "SELECT", change, "SELECT")) {
            executeSql(second, step.split("; "));
            executeSql(second, "INSERT INTO sales (id, amount, owner) VALUES (1, 2, 'cy'), (2, 2, 'ana')");
            for (String sql : statements) {
                assertThat(queryRows(first, sql)).as(sql).isEqualTo(queryWithoutCache(sql));
            }
        }
    }

    @Test
    void aggregationIsRightAcrossCompactionsAndForAnOlderSnapshot() throws Exception {
        try (Connection reader = nodes.openConnection(0, "admin")) {
            executeSql(reader, "BEGIN ISOLATION LEVEL REPEATABLE READ");
            fillCache(reader, SUM_SQL, "100");
            for (int round = 1; round <= 60; round++) {
                executeSql(second, "INSERT INTO sales (id, amount) VALUES (1, 1)");
                assertThat(queryRows(round % 2 == 0 ? first : second, SUM_SQL))
                        .containsExactly(String.valueOf(100 + round));
                if (round % 10 == 0) {
                    assertThat(queryRows(reader, SUM_SQL)).containsExactly("100");
                }
            }
        }
    }

    @Test
    void openCursorsRetainNeitherEntriesNorAggregateStates() throws Exception {
        // The states of each run have about 700 KB, and its result has one row.
        String sql = "SELECT owner, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 1";
        executeSql(
                first,
                "INSERT INTO sales (id, owner) SELECT n, md5((n % 5000)::text) FROM generate_series(1, 100000) n");
        queryRows(first, sql);
        for (int round = 0; round < 10; round++) {
            executeSql(second, "INSERT INTO sales (id, owner) VALUES (1, 'cy')");
            executeSql(first, "DECLARE miss%s CURSOR WITH HOLD FOR %s".formatted(round, sql));
        }
        executeSql(first, "DECLARE hit CURSOR WITH HOLD FOR " + sql);
        assertThat(readLastTicket(first, "cache_hit")).isEqualTo("t");
        executeSql(second, "VACUUM sales");
        waitUntilAsserted(() ->
                assertThat(nodes.countLiveObjects("coordinator-0", ENTRY_CLASS)).isZero());

        long bytesWithCursors = nodes.countLiveBytes("coordinator-0", "[B");
        executeSql(first, "CLOSE ALL");
        assertThat(bytesWithCursors - nodes.countLiveBytes("coordinator-0", "[B"))
                .isLessThan(2 << 20);
    }

    @Test
    void pausedCoordinatorCostsOnlyAMiss() throws Exception {
        assertMiss(second, SUM_SQL, "100");
        nodes.pauseNode("coordinator-1");
        try {
            assertMiss(first, SUM_SQL, "100");
        } finally {
            nodes.resumeNode("coordinator-1");
        }
    }

    private void createRegions() throws SQLException {
        executeSql(
                first,
                "CREATE TABLE regions (owner text, region text) DISTRIBUTED REPLICATED",
                "INSERT INTO regions VALUES ('ana', 'north'), ('ben', 'south'), ('cy', 'south')");
    }

    /** Returns the total of the statements of the first coordinator so far. */
    private long countScannedRows() throws IOException {
        return Pattern.compile("scanned_rows=(\\d+)")
                .matcher(Files.readString(Path.of(nodes.getNode("coordinator-0").logFile())))
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    private List<String> queryWithoutCache(String sql) throws SQLException {
        try (Connection connection = nodes.openConnection(0, "admin")) {
            executeSql(connection, "SET gangway.result_cache = off");
            return queryRows(connection, sql);
        }
    }

    private JsonNode sendHttp(String method, String path, String body) {
        try {
            return JsonMapper.shared()
                    .readTree(nodes.sendHttp(0, "admin", method, path, body).body());
        } catch (IOException | InterruptedException exception) {
            throw new AssertionError(exception);
        }
    }

    private void waitForUnfinishedTickets(String... expectedStates) {
        waitUntilAsserted(() -> assertThat(
                        nodes.queryRows(
                                "SELECT state FROM gangway.tickets WHERE team = 'finance' AND finished_at IS NULL ORDER BY ticket_id"))
                .containsExactly(expectedStates));
    }

    private static void fillCache(Connection connection, String sql, String... expectedRows) throws SQLException {
        assertMiss(connection, sql, expectedRows);
        assertHit(connection, sql, expectedRows);
    }

    private static void assertHit(Connection connection, String sql, String... expectedRows) throws SQLException {
        assertThat(queryRows(connection, sql)).containsExactly(expectedRows);
        assertThat(readLastTicket(connection, "cache_hit")).as(sql).isEqualTo("t");
    }

    private static void assertMiss(Connection connection, String sql, String... expectedRows) throws SQLException {
        assertThat(queryRows(connection, sql)).containsExactly(expectedRows);
        assertThat(readLastTicket(connection, "cache_hit")).as(sql).isEqualTo("f");
    }

    /** A client gets its rows before the managers have committed the end of its ticket. */
    private static String readLastTicket(Connection connection, String columns) throws SQLException {
        String sql =
                "SELECT %s FROM gangway.tickets WHERE backend_pid = pg_backend_pid() ORDER BY ticket_id DESC LIMIT 1";
        waitUntilAsserted(
                () -> assertThat(queryRows(connection, sql.formatted("state"))).containsExactly("succeeded"));
        return queryRows(connection, sql.formatted(columns)).getFirst();
    }

    private static void executeSql(Connection connection, String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }
}
