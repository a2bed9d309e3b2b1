package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the query history, the login history and the usage contain, and who sees it. */
final class QueryHistoryTest {
    private static TestCluster cluster;
    private static SqlClient admin;
    private static SqlClient finance;
    private static SqlClient sales;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 1, "--coordinators", 2, "--workers", 2);
        admin = connect(0, "admin");
        // The tables do not exist yet.
        admin.assertRows("SELECT count(*) FROM gangway.usage WHERE team = 'finance'", "0");
        finance = connect(1, "finance");
        sales = connect(0, "sales");
        finance.execute(
                "CREATE SCHEMA ledger",
                "CREATE TABLE ledger.charges DISTRIBUTED BY (id) AS SELECT n AS id FROM generate_series(1, 100) n",
                "CREATE VIEW ledger.large AS SELECT id FROM ledger.charges WHERE id > 90");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    private static SqlClient connect(int coordinatorIndex, String user) throws SQLException {
        return new SqlClient(cluster.openConnection(coordinatorIndex, user));
    }

    /** Waits until everything that {@code client} has sent is stored, and then requires exactly the rows with {@code marker}. */
    private static void assertHistory(SqlClient client, String marker, String columns, String... expectedRows)
            throws SQLException {
        String barrier = "missing_" + System.nanoTime();
        client.assertError("42P01", "TABLE " + barrier);
        admin.waitForRows("SELECT count(*) FROM gangway.query_history WHERE sql = 'TABLE %s'".formatted(barrier), "1");
        assertThat(admin.queryRows(
                        "SELECT %s FROM gangway.query_history WHERE sql LIKE '%%%s%%' AND sql NOT LIKE '%%query_history%%'"
                                .formatted(columns, marker)))
                .containsExactlyInAnyOrder(expectedRows);
    }

    @Test
    void recordsStatementsAsTheyWereSent() throws SQLException {
        String create = "/* {\"node\": \"as_sent\"} */ CREATE TABLE ledger.copied AS SELECT * FROM ledger.large";
        finance.execute(
                create,
                "ANALYZE ledger.copied -- as_sent",
                "/* as_sent */ DROP TABLE ledger.copied",
                "SELECT 1 /* as_sent */");
        assertHistory(
                finance,
                "as_sent",
                "sql, state, user_name, client_address, tables_written",
                create + "|succeeded|finance|127.0.0.1|{ledger.copied}",
                "ANALYZE ledger.copied -- as_sent|succeeded|finance|127.0.0.1|{}",
                "/* as_sent */ DROP TABLE ledger.copied|succeeded|finance|127.0.0.1|{ledger.copied}");
        admin.assertRows(
                "SELECT tables_read, row_count FROM gangway.query_history WHERE sql = '%s'".formatted(create),
                "{ledger.charges,ledger.large}|10");
        admin.assertRows("SELECT count(*) FROM gangway.tickets WHERE sql = '%s'".formatted(create), "1");
    }

    @Test
    void recordsTheTextOfAnExecutedStatement() throws SQLException {
        finance.execute(
                "PREPARE by_id(int) AS SELECT id AS prepared_marker FROM ledger.charges WHERE id = $1",
                "EXECUTE by_id(987654)");
        assertHistory(
                finance,
                "prepared_marker",
                "sql, tables_read",
                "SELECT id AS prepared_marker FROM ledger.charges WHERE id = $1|{ledger.charges}");
        assertHistory(finance, "987654", "sql");
    }

    @Test
    void teamCreatesViewsOfItsHistory() throws SQLException {
        assertHistory(sales, "no_statement_has_this", "sql");
        assertHistory(finance, "no_statement_has_this", "sql");
        finance.execute(
                "CREATE VIEW ledger.recorded_teams AS SELECT DISTINCT team FROM gangway.query_history",
                "CREATE MATERIALIZED VIEW ledger.charged_teams AS SELECT DISTINCT team FROM gangway.usage");
        admin.execute("REFRESH MATERIALIZED VIEW ledger.charged_teams");

        finance.assertRows("TABLE ledger.recorded_teams UNION ALL TABLE ledger.charged_teams", "finance", "finance");
        finance.execute("DROP VIEW ledger.recorded_teams", "DROP MATERIALIZED VIEW ledger.charged_teams");
    }

    @Test
    void deniedPastReadListsItsTable() throws SQLException {
        sales.assertError("42501", "SELECT id AS past_marker FROM ledger.charges FOR SYSTEM_TIME AS OF now()");
        assertHistory(sales, "past_marker", "tables_read", "{ledger.charges}");
    }

    @Test
    void recordsDeniedAndHttpStatements() throws Exception {
        sales.assertError("42501", "SELECT * FROM ledger.charges /* denial */");
        sales.assertError("42501", "CREATE TEAM other /* denial */");
        String body = "{\"sql\": \"SELECT id AS token FROM ledger.large /* denial */\"}";
        assertThat(cluster.sendHttp(1, "sales", "POST", "/v1/queries", body).statusCode())
                .isEqualTo(403);
        assertThat(cluster.sendHttp(1, "finance", "POST", "/v1/queries", body).statusCode())
                .isEqualTo(202);
        admin.waitForRows("SELECT state FROM gangway.tickets WHERE sql LIKE 'SELECT id%denial%'", "succeeded");
        assertHistory(
                sales,
                "denial",
                "team, sqlstate, tables_read, row_count, ticket_id IS NULL",
                "sales|42501|{ledger.charges}|null|t",
                "sales|42501|{}|null|t",
                "sales|42501|{}|null|t",
                "finance|null|{ledger.charges,ledger.large}|10|f");
    }

    @Test
    void recordsTheActionsOfTheConsole() throws Exception {
        for (String user : List.of("admin", "sales")) {
            cluster.sendHttp(0, user, "PATCH", "/console/api/team?team=finance", "{\"weight\": 2}");
        }
        assertHistory(sales, "ALTER TEAM finance", "user_name, sqlstate", "admin|null", "sales|42501");
    }

    @Test
    void statementsOfATransactionCountTowardItsTeamsMemory() throws Exception {
        Map<String, String> environment = new HashMap<>(TestCluster.WITH_QUERY_HISTORY);
        environment.put("GANGWAY_COORDINATOR_JAVA_OPTIONS", "-Xms128m -Xmx128m");
        try (TestCluster other = TestCluster.startWithEnvironment(
                        environment, "--managers", 1, "--coordinators", 1, "--workers", 1);
                SqlClient client = new SqlClient(other.openConnection(0, "hoarder"))) {
            client.execute("CREATE TABLE t (id int)", "BEGIN");
            String[] grants = Collections.nCopies(3000, "GRANT SELECT ON t TO public /* " + "x".repeat(60_000) + " */")
                    .toArray(String[]::new);
            SqlClient.assertSqlState("53200", () -> client.execute(grants));
            client.execute("ROLLBACK", "DROP TABLE t");
        }
    }

    @Test
    void recordsNoPassword() throws Exception {
        admin.execute("CREATE USER secretive PASSWORD 'hunter2' TEAM sales");
        admin.assertError("42710", "CREATE USER secretive PASSWORD 'hunter2'");
        admin.assertError("42601", "ALTER USER secretive PASSWORD hunter2");
        admin.assertError("42601", "ALTER USER secretive PASWORD 'hunter2'");
        admin.assertError("42704", "SET s3_secret_access_key = 'hunter2'");
        cluster.sendHttp(0, "admin", "POST", "/v1/queries", "{\"sql\": \"ALTER USER secretive PASSWORD 'hunter2'\"}");
        assertHistory(
                admin,
                "USER secret",
                "sql, sqlstate",
                "CREATE USER secretive PASSWORD <redacted> TEAM sales|null",
                "CREATE USER secretive PASSWORD <redacted>|42710",
                "ALTER USER secret <redacted>|42601",
                "ALTER USER secret <redacted>|42601",
                "ALTER USER secret <redacted>|0A000");
        admin.assertRows(
                "SELECT count(*) FROM gangway.query_history WHERE concat(sql, error_message) LIKE '%hunter' || '2%'",
                "0");
    }

    @Test
    void transactionDecidesTheStateOfItsChanges() throws SQLException {
        finance.execute(
                "BEGIN",
                "CREATE TABLE ledger.kept (id int) /* txn 1 */",
                "INSERT INTO ledger.kept VALUES (1) /* txn 2 */",
                "INSERT INTO ledger.kept VALUES (2), (3) /* txn 3 */",
                "SAVEPOINT s",
                "DELETE FROM ledger.kept /* txn 4 */",
                "DROP TABLE ledger.kept /* txn 5 */",
                "ROLLBACK TO s",
                "COMMIT",
                "BEGIN",
                "TRUNCATE ledger.kept /* txn 6 */",
                "SELECT * FROM ledger.kept /* txn 7 */",
                "ROLLBACK");
        assertHistory(
                finance,
                "/* txn",
                "right(sql, 4), state, row_count",
                "1 */|succeeded|null",
                "2 */|succeeded|1",
                "3 */|succeeded|2",
                "4 */|cancelled|null",
                "5 */|cancelled|null",
                "6 */|cancelled|null",
                "7 */|succeeded|0");
    }

    @Test
    void batchIsOneRow() throws SQLException {
        finance.execute("CREATE TABLE ledger.feed (id int)", "BEGIN");
        try (PreparedStatement insert =
                finance.connection().prepareStatement("INSERT INTO ledger.feed VALUES (?) /* batched */")) {
            for (int id = 0; id < 500; id++) {
                insert.setInt(1, id);
                insert.addBatch();
            }
            insert.executeBatch();
        }
        finance.execute("COMMIT");
        assertHistory(finance, "batched", "statement_count, row_count, ticket_id IS NULL", "500|500|f");
    }

    @Test
    void manyInsertsShareARowOnlyUnderATextThatDescribesEach() throws SQLException {
        finance.execute("CREATE TABLE ledger.dumped (id int, note text)", "BEGIN");
        for (int id = 0; id < 40; id++) {
            finance.execute("INSERT INTO ledger.dumped VALUES (%s, 'a')".formatted(id));
        }
        finance.execute(
                "INSERT INTO ledger.dumped (note) VALUES (upper('b'))",
                "INSERT INTO ledger.dumped VALUES (40, 'c')",
                "COMMIT");
        finance.waitForRows(
                "SELECT sql, statement_count, row_count FROM gangway.query_history WHERE sql LIKE 'INSERT INTO ledger.dumped%'"
                        + " AND (statement_count > 1 OR sql LIKE '%upper%') ORDER BY 2",
                "INSERT INTO ledger.dumped (note) VALUES (upper('b'))|1|1",
                "INSERT INTO ledger.dumped VALUES (?, ?)|9|9");
    }

    @Test
    void pipelineOfManyTextsOmitsTheConstantsThatDiffer() throws SQLException {
        finance.execute("CREATE TABLE ledger.prices (id int PRIMARY KEY)");
        try (Statement statement = finance.connection().createStatement()) {
            for (int id = 100; id < 140; id++) {
                statement.addBatch("DELETE FROM ledger.prices WHERE id = " + id);
            }
            statement.executeBatch();
        }
        finance.waitForRows(
                "SELECT sql, statement_count FROM gangway.query_history WHERE sql LIKE 'DELETE FROM ledger.prices%'",
                "DELETE FROM ledger.prices WHERE id = ?|40");
    }

    @Test
    void pipelineOfUpsertsHasEachText() throws SQLException {
        finance.execute("CREATE TABLE ledger.rates (id int PRIMARY KEY, rate int)");
        String upsert =
                "INSERT INTO ledger.rates VALUES (%s, 0) ON CONFLICT (id) DO UPDATE SET rate = 1 /* literals */";
        try (Statement statement = finance.connection().createStatement()) {
            for (int id : List.of(1, 2, 3, 3)) {
                statement.addBatch(upsert.formatted(id));
            }
            statement.executeBatch();
        }
        assertHistory(
                finance,
                "literals",
                "sql, state, statement_count",
                upsert.formatted(1) + "|succeeded|1",
                upsert.formatted(2) + "|succeeded|1",
                upsert.formatted(3) + "|succeeded|2");
    }

    @Test
    @ExpectedToFail(value = "Each run of a batch has a record of its own", withExceptions = AssertionError.class)
    void pipelineThatRunsAgainInPartsRecordsEachStatementOnce() throws SQLException {
        finance.execute(
                "CREATE TABLE ledger.stock (id int PRIMARY KEY, n int CHECK (n < 2))",
                "INSERT INTO ledger.stock VALUES (3, 1)");
        try (PreparedStatement upsert = finance.connection()
                .prepareStatement(
                        "INSERT INTO ledger.stock VALUES (?, 1) ON CONFLICT (id) DO UPDATE SET n = stock.n + 1 /* halved */")) {
            for (int id = 0; id < 4; id++) {
                upsert.setInt(1, id);
                upsert.addBatch();
            }
            SqlClient.assertSqlState("23514", upsert::executeBatch);
        }
        assertHistory(finance, "no_statement_has_this", "sql");
        finance.assertRows(
                "SELECT sum(statement_count) FROM gangway.query_history WHERE sql LIKE 'INSERT%halved%'", "4");
    }

    @Test
    void ticketWithARequestIdHasTheTextAsItWasSent() throws SQLException {
        String create = "/* tagged */ CREATE TABLE ledger.requested AS SELECT * FROM ledger.large";
        try (SqlClient client = connect(0, "finance")) {
            client.execute("SET gangway.request_id = 'tagged'", create);
        }
        admin.assertRows("SELECT sql FROM gangway.tickets WHERE request_id = 'tagged'", create);
    }

    @Test
    @ExpectedToFail(
            value = "Only the details of the query history have the text as it was sent",
            withExceptions = AssertionError.class)
    void ticketHasTheTextAsItWasSentWithoutTheHistory() throws Exception {
        try (TestCluster other = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_QUERY_HISTORY_RETENTION", "0"), "--managers", 1, "--coordinators", 1, "--workers", 1)) {
            String create = "/* tagged */ CREATE TABLE t AS SELECT n FROM generate_series(1, 100000) n";
            other.executeSql(create);
            assertThat(other.queryRows("SELECT sql FROM gangway.tickets")).contains(create);
        }
    }

    @Test
    void schemaDumpOmitsTheGrantsOnTheHistory() throws SQLException {
        admin.execute("CREATE ROLE auditors", "GRANT SELECT ON gangway.stored_statements TO auditors");
        String dump = GangwayCommand.runProcess(new ProcessBuilder(
                        PostgresServer.findProgramDirectory().resolve("pg_dump").toString(),
                        "--schema-only",
                        "--table=ledger.charges",
                        formatUrl(cluster)))
                .requireSuccess();

        assertThat(dump).contains("CREATE TABLE ledger.charges").doesNotContain("gangway");
        admin.assertRows(
                "SELECT relacl::text LIKE '%auditors=r/%' FROM pg_class WHERE relname = 'stored_statements'", "t");
    }

    private static String formatUrl(TestCluster target) {
        return "postgresql://admin@127.0.0.1:%s/gangway"
                .formatted(target.getNode("coordinator-0").sqlPort());
    }

    @Test
    void writeThatIsRepeatedAfterConflictsIsOneRow() throws Exception {
        finance.execute("CREATE TABLE ledger.counter AS SELECT 0 AS value");
        try (SqlClient other = connect(0, "finance")) {
            for (int round = 0; round < 15; round++) {
                String update = "UPDATE ledger.counter SET value = value + 1 /* contended */";
                CompletableFuture<String> concurrent = other.startStatement(update);
                finance.execute(update);
                assertThat(concurrent.join()).isEqualTo("00000");
            }
        }
        assertHistory(
                finance,
                "contended",
                "state, row_count",
                Collections.nCopies(30, "succeeded|1").toArray(String[]::new));
    }

    @Test
    void recordsCachedReadsAndLeavesTheirResultsCached() throws Exception {
        Map<String, String> environment = new HashMap<>(TestCluster.WITH_QUERY_HISTORY);
        environment.put("GANGWAY_VERIFY_RESULT_CACHE", "false");
        environment.put("GANGWAY_QUERY_HISTORY_RETENTION", "15 seconds");
        try (TestCluster other = TestCluster.startWithEnvironment(
                        environment, "--managers", 1, "--coordinators", 1, "--workers", 1);
                SqlClient client = new SqlClient(other.openConnection(0, "admin"))) {
            String rows =
                    "SELECT cache_hit, tables_read FROM gangway.query_history WHERE sql = 'SELECT sum(n) FROM t' ORDER BY 1";
            client.execute("CREATE TABLE t AS SELECT 1 AS n", "SELECT sum(n) FROM t");
            client.waitForRows(rows, "f|{public.t}");
            client.execute("SELECT sum(n) FROM t");
            client.waitForRows(rows + " DESC LIMIT 1", "t|{public.t}");
            // The rows then expire.
            client.waitForRows(rows);
        }
    }

    @Test
    void teamSeesOnlyItsOwnRows() throws SQLException {
        admin.execute("CREATE USER colleague TEAM finance");
        sales.assertError("42P01", "TABLE absent");
        finance.assertError("22P02", "SELECT (id || 'private')::int FROM ledger.charges WHERE id = 7");
        assertHistory(finance, "private", "team", "finance");
        for (String table : List.of("query_history", "login_history", "usage")) {
            sales.waitForRows("SELECT DISTINCT team FROM gangway." + table, "sales");
        }
        sales.assertRows("SELECT count(*) FROM gangway.query_history WHERE team = 'finance' AND sql::int = 1", "0");
        String message = "SELECT error_message LIKE '%7private%' FROM gangway.query_history WHERE sqlstate = '22P02'";
        finance.assertRows(message, "t");
        try (SqlClient colleague = connect(0, "colleague")) {
            colleague.assertRows(message, "null");
        }
        sales.assertError("42501", "SELECT * FROM gangway.stored_statements");
        sales.assertError("42501", "DELETE FROM gangway.stored_statements");
        sales.assertError("42501", "DROP VIEW gangway.query_history");
        admin.assertError("42501", "CREATE TABLE gangway.mine (id int)");
        admin.assertError("42501", "DROP SCHEMA gangway CASCADE");
        SqlClient.assertSqlState("28000", () -> connect(0, "public"));
        admin.waitForRows(
                "SELECT team, method, sqlstate FROM gangway.login_history WHERE NOT succeeded", "null|trust|28000");
    }

    @Test
    void laterTeamOfTheSameNameSeesNothing() throws SQLException {
        try (SqlClient first = connect(0, "transient")) {
            first.assertError("42501", "TABLE ledger.charges /* predecessor */");
            assertHistory(first, "predecessor", "team", "transient");
        }
        admin.execute("DROP TEAM transient", "CREATE TEAM transient");
        try (SqlClient second = connect(0, "transient")) {
            second.assertRows("SELECT count(*) FROM gangway.query_history WHERE sqlstate = '42501'", "0");
        }
    }

    @Test
    void usageEqualsTheManagersCounters() throws SQLException {
        try (SqlClient client = connect(0, "metered")) {
            for (int index = 0; index < 3; index++) {
                client.execute(
                        "SELECT count(DISTINCT md5(n::text)) FROM generate_series(1, 20000%s) n".formatted(index));
            }
        }
        admin.waitForRows("""
                SELECT sum(query_count), sum(u.cpu_ms) = max(t.cpu_ms) AND max(t.cpu_ms) > 0, sum(u.reserved_thread_ms) = max(t.reserved_thread_ms)
                FROM gangway.usage u JOIN gangway.team_usage t USING (team) WHERE team = 'metered'""", "3|t|t");
    }

    @Test
    void snapshotsOmitTheHistory() throws SQLException {
        admin.execute("CREATE SNAPSHOT everything");
        admin.assertRows(
                "SELECT table_count - (SELECT count(*) FROM pg_tables WHERE schemaname IN ('public', 'ledger')) FROM gangway.snapshots",
                "0");
        try (SqlClient client = connect(0, "admin")) {
            client.execute("SET gangway.snapshot = 'everything'", "TABLE ledger.large /* frozen */");
            client.waitForRows(
                    "SELECT row_count FROM gangway.query_history WHERE sql = 'TABLE ledger.large /* frozen */'", "10");
        }
        admin.execute("DROP SNAPSHOT everything");
    }

    @Test
    void longStatementsInQuickSuccessionAreNotRefused() throws SQLException {
        finance.execute("CREATE TABLE public.probed AS SELECT 1 AS id");
        try (SqlClient client = connect(0, "verbose")) {
            // Three times the limit of the outbox, which a writer that pauses after each page cannot keep up with.
            for (int index = 0; index < 1600; index++) {
                client.execute("SELECT id FROM probed /* " + "x".repeat(60_000) + " */");
            }
        }
        admin.waitForRows("SELECT count(*) FROM gangway.query_history WHERE team = 'verbose'", "1600");
    }

    @Test
    void fullOutboxRefusesOnlyItsTeamAndLosesNothing() throws SQLException {
        finance.execute("CREATE TABLE public.shared AS SELECT 1 AS id");
        String sql = "SELECT id FROM shared /* flood " + "x".repeat(60_000) + " */";
        int acceptedCount = 0;
        admin.execute("ALTER TEAM gangway_history PAUSE");
        try (SqlClient flooder = connect(0, "flooder")) {
            while (flooder.startStatement(sql).join().equals("00000")) {
                assertThat(++acceptedCount).isLessThan(1000);
            }
            flooder.assertError("53000", "SELECT id FROM shared");
            sales.assertRows("SELECT id FROM shared", "1");
        } finally {
            admin.execute("ALTER TEAM gangway_history RESUME");
        }
        admin.waitForRows(
                "SELECT sqlstate, count(*) FROM gangway.query_history WHERE team = 'flooder' GROUP BY 1 ORDER BY 1",
                "53000|2",
                "null|" + acceptedCount);
    }
}
