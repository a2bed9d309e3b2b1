package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import com.google.common.base.Splitter;
import gangway.control.ticket.RequestRecord.StatementRun;
import java.io.IOException;
import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.PGStatement;
import org.postgresql.copy.CopyIn;

class RequestIdTest extends ClientTestBase {
    private static final String ALREADY_COMMITTED = "23505";

    private final String requestId = UUID.randomUUID().toString();
    private final String setId = "SET gangway.request_id = '" + requestId + "'";

    @BeforeEach
    void createReport() throws SQLException {
        client.execute("DROP TABLE IF EXISTS report", "CREATE TABLE report AS SELECT 1 AS n");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "%s; BEGIN; TRUNCATE report; INSERT INTO report SELECT generate_series(1, 3); COMMIT | 6",
                "%s; BEGIN; DROP TABLE report; CREATE TABLE report AS SELECT 7 AS n; COMMIT | 7",
                "%s; BEGIN; ALTER TABLE report RENAME TO old; UPDATE old SET n = n * 2; CREATE TABLE report AS TABLE old; DROP TABLE old; COMMIT | 2",
                "BEGIN; DELETE FROM report; %s; INSERT INTO report VALUES (5); COMMIT | 5",
                "BEGIN; UPDATE report SET n = n + 1; UPDATE report SET n = n + 10; %s; COMMIT | 12",
                "%s; BEGIN; SAVEPOINT s; DELETE FROM report; ROLLBACK TO s; INSERT INTO report VALUES (2); COMMIT | 3",
                "%s; SELECT 1; SHOW TimeZone; INSERT INTO report VALUES (2) | 3"
            })
    void repeatedTransactionTakesEffectOnceAndReturnsTheSameTags(String script, String expectedSum)
            throws SQLException {
        List<Integer> counts = runScript(client, script.formatted(setId));

        assertThat(runScript(otherClient, script.formatted(setId))).isEqualTo(counts);
        client.assertRows("SELECT sum(n) FROM report", expectedSum);
    }

    @Test
    void repeatIgnoresTheRoleOfAnEarlierTransaction() throws SQLException {
        try (Connection original = cluster.openConnection(0, "admin");
                Statement statement = original.createStatement()) {
            statement.execute("CREATE TEAM earlier_role");
            statement.execute("BEGIN; SET LOCAL ROLE earlier_role; COMMIT");
            statement.execute(setId + "; CREATE SCHEMA after_role");
        }

        assertThatNoException().isThrownBy(() -> cluster.executeSql(setId + "; CREATE SCHEMA after_role"));
    }

    @ParameterizedTest
    @CsvSource({"254, true, 255", "255, true, 1", "1000, true, 1", "1000, false, 1001"})
    void batchTakesEffectOnceOrIsRefused(int rowCount, boolean isAutoCommit, String expectedCount) throws SQLException {
        for (SqlClient sender : List.of(client, otherClient)) {
            sender.execute(setId);
            sender.connection().setAutoCommit(isAutoCommit);
            try (PreparedStatement insert = sender.connection().prepareStatement("INSERT INTO report VALUES (?)")) {
                for (int index = 0; index < rowCount; index++) {
                    insert.setInt(1, index);
                    insert.addBatch();
                }
                if (expectedCount.equals("1")) {
                    SqlClient.assertSqlState("0A000", insert::executeBatch);
                } else {
                    insert.executeBatch();
                }
            }
            sender.connection().setAutoCommit(true);
        }

        client.assertRows("SELECT count(*) FROM report", expectedCount);
    }

    @Test
    @ExpectedToFail(
            value = "In simple mode, each statement of a batch is a transaction",
            withExceptions = AssertionError.class)
    void simpleModeBatchTakesEffectOnce() throws SQLException {
        try (Connection connection = openSimpleConnection();
                Statement statement = connection.createStatement()) {
            for (int runIndex = 0; runIndex < 2; runIndex++) {
                statement.execute(setId);
                statement.addBatch("INSERT INTO report VALUES (101)");
                statement.addBatch("INSERT INTO report VALUES (102)");
                statement.executeBatch();
            }
        }

        client.assertRows("SELECT count(*) FROM report WHERE n > 100", "2");
    }

    @Test
    void simpleModeRunsAnUnrelatedBatchAfterARepeat() throws SQLException {
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            try (Connection connection = openSimpleConnection();
                    Statement statement = connection.createStatement()) {
                statement.execute(setId);
                statement.execute("INSERT INTO report VALUES (101)");
                statement.addBatch("INSERT INTO report VALUES (%s)".formatted(102 + runIndex));
                statement.addBatch("INSERT INTO report VALUES (104)");
                statement.executeBatch();
            }
        }

        client.assertRows("SELECT n FROM report WHERE n > 100 ORDER BY n", "101", "102", "103", "104", "104");
    }

    private Connection openSimpleConnection() throws SQLException {
        return DriverManager.getConnection("jdbc:postgresql://127.0.0.1:%s/gangway?preferQueryMode=simple&user=%s"
                .formatted(getSqlPort(0), client.connection().getMetaData().getUserName()));
    }

    @Test
    void largeCommitsWithVaryingTagsTakeLittleMemory() throws Exception {
        String script = "INSERT INTO report VALUES (1); INSERT INTO report VALUES (2), (3);".repeat(1000);
        long earlierBytes = cluster.countLiveBytes("manager-0", StatementRun.class.getName());
        List<Integer> counts = runScript(client, setId + "; BEGIN; " + script + "COMMIT");

        assertThat(cluster.countLiveBytes("manager-0", StatementRun.class.getName()) - earlierBytes)
                .isLessThan(2000);
        assertThat(runScript(otherClient, setId + "; BEGIN; " + script + "COMMIT"))
                .isEqualTo(counts);
        client.assertRows("SELECT count(*) FROM report", "3001");
    }

    @Test
    void repeatReadsCurrentRows() throws SQLException {
        client.execute(setId, "BEGIN", "TABLE report", "INSERT INTO report VALUES (2)", "COMMIT");

        otherClient.execute("BEGIN", "INSERT INTO report VALUES (2)", setId);
        otherClient.assertRows("SELECT sum(n) FROM report", "3");
        otherClient.execute("COMMIT");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BEGIN", "BEGIN ISOLATION LEVEL REPEATABLE READ"})
    void repeatReadsAWriteOnceThatPrecedesSetConfig(String beginSql) throws SQLException {
        String script =
                "%s; UPDATE report SET n = n + 1; SELECT set_config('gangway.request_id', '%s', false); TABLE report; COMMIT"
                        .formatted(beginSql, requestId);
        List<String> expectedReplies = collectReplies(client, script);

        assertThat(collectReplies(otherClient, script)).isEqualTo(expectedReplies);
        client.assertRows("TABLE report", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ANALYZE report",
                "VACUUM ANALYZE report",
                "BEGIN; CREATE TABLE rebuilt AS TABLE report; ANALYZE rebuilt; DROP TABLE report; ALTER TABLE rebuilt RENAME TO report; COMMIT"
            })
    void repeatSkipsAnalyze(String script) throws SQLException {
        List<Integer> counts = runScript(client, setId + "; " + script);

        assertThat(runScript(otherClient, setId + "; " + script)).isEqualTo(counts);
        otherClient.execute("UPDATE report SET n = 2");
        client.assertRows("TABLE report", "2");
    }

    @Test
    void retryOfARepeatableReadScriptReadsOneSnapshot() throws SQLException {
        client.execute("SET default_transaction_isolation = 'repeatable read'");
        assertThat(runTwoQueries()).containsExactly(1, 1);
        otherClient.execute("UPDATE report SET n = 2");

        assertThat(runTwoQueries()).containsExactly(2, 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s; SELECT count(*) FROM pg_tables", "SELECT count(*) FROM report; %s"})
    void laterQueryOfASnapshotGetsNoEarlierResult(String firstStatements) throws SQLException {
        client.execute("SET default_transaction_isolation = 'repeatable read'");
        for (int expectedValue = 1; expectedValue <= 2; expectedValue++) {
            try (Statement statement = client.connection().createStatement()) {
                statement.execute(firstStatements.formatted(setId) + "; TABLE report");
                statement.getMoreResults();
                assertThat(statement.getMoreResults()
                                && statement.getResultSet().next())
                        .isTrue();
                assertThat(statement.getResultSet().getInt(1)).isEqualTo(expectedValue);
            }
            otherClient.execute("UPDATE report SET n = 2");
        }
    }

    @Test
    void repeatableReadFailsOnceAfterAReadThatGotAnEarlierResult() throws SQLException {
        client.execute("SET default_transaction_isolation = 'repeatable read'", setId, "SELECT sum(n) FROM report");
        client.execute("UPDATE report SET n = 2", setId);
        client.assertRows("SELECT sum(n) FROM report", "1");

        SqlClient.assertSqlState("40001", this::runTwoQueries);
        assertThat(runTwoQueries()).containsExactly(2, 2);
    }

    @Test
    void refusesOtherWritesUnderACommittedId() throws SQLException {
        String original = "INSERT INTO report VALUES (2); INSERT INTO report VALUES (3)";
        client.execute(setId, original);

        for (String sql : List.of(
                "INSERT INTO report VALUES (4)",
                "TRUNCATE report",
                "ANALYZE report",
                "INSERT INTO report VALUES (2)",
                original + "; DELETE FROM report")) {
            client.execute(setId);
            client.assertError(ALREADY_COMMITTED, sql);
        }
        client.execute("INSERT INTO report VALUES (10)");
        client.assertRows("SELECT sum(n) FROM report", "16");
    }

    @Test
    void comparesTheParametersOfABatch() throws SQLException {
        insertBatch(0);
        insertBatch(0);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> insertBatch(1));
        client.assertRows("SELECT count(*), sum(n) FROM report", "101|1");
    }

    @ParameterizedTest
    @CsvSource({
        "date, 1970-01-06, int, 5",
        "boolean, true, int, 1",
        "date[], {1970-01-06}, int[], {5}",
        "timestamp, 1970-01-01 10:00, time, 10:00"
    })
    void distinguishesParametersWithOneRepresentation(String type, String value, String otherType, String otherValue)
            throws SQLException {
        insertParameter(type, value);
        insertParameter(type, value);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> insertParameter(otherType, otherValue));
        client.assertRows("SELECT count(*) FROM report", "2");
    }

    @Test
    void repeatMayDeclareAWiderParameterType() throws SQLException {
        insertParameter("int", "5");
        insertParameter("bigint", "5");

        client.assertRows("SELECT count(*) FROM report", "2");
    }

    @Test
    void comparesTheDataOfACopy() throws Exception {
        assertThat(copyRows("2\n3\n")).isEqualTo(2);
        assertThat(copyRows("2\n3\n")).isEqualTo(2);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> copyRows("2\n4\n"));
        client.assertRows("SELECT sum(n) FROM report", "6");
    }

    @Test
    void commitsOneOfTwoConcurrentTransactionsWithTheSameId() throws SQLException {
        for (SqlClient each : List.of(client, otherClient)) {
            each.execute("BEGIN", setId, "INSERT INTO report TABLE report");
        }
        client.execute("COMMIT");
        otherClient.execute("COMMIT");

        client.assertRows("SELECT count(*) FROM report", "2");
    }

    @Test
    void recordsEachIdOfATransaction() throws SQLException {
        String setSecondId = "SET gangway.request_id = 'second-" + requestId + "'";
        client.execute(
                "BEGIN",
                setId,
                "INSERT INTO report VALUES (2)",
                setSecondId,
                "INSERT INTO report VALUES (3)",
                "COMMIT");

        client.execute(setSecondId);
        client.assertError(ALREADY_COMMITTED, "INSERT INTO report VALUES (3)");
    }

    @Test
    void runsAgainUnderTheIdOfAFailedTransaction() throws SQLException {
        client.execute("BEGIN", setId, "UPDATE report SET n = n + 1");
        otherClient.execute("UPDATE report SET n = 10");
        client.assertError("40001", "COMMIT");

        client.execute(setId, "UPDATE report SET n = n + 1");
        client.assertRows("TABLE report", "11");
    }

    @Test
    void runsAgainUnderTheIdOfACancelledRead() throws SQLException {
        client.execute("ALTER TEAM admin PAUSE", "SET statement_timeout = 200", setId);
        client.assertError("57014", "TABLE report");

        client.execute("RESET statement_timeout", "ALTER TEAM admin RESUME", setId);
        client.assertRows("TABLE report", "1");
    }

    @Test
    void givesNoResultOfAFormerTeam() throws SQLException {
        client.execute("CREATE TEAM finance; CREATE TEAM sales; CREATE USER ana TEAM finance");
        for (String team : List.of("finance", "sales")) {
            client.execute("ALTER USER ana TEAM " + team);
            try (SqlClient ana = connect(0, "ana")) {
                ana.execute("CREATE SCHEMA " + team, "CREATE TABLE pay AS SELECT '%s' AS note".formatted(team), setId);
                ana.assertRows("TABLE pay", team);
            }
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "BEGIN; INSERT INTO report SELECT n + 1 FROM report | SELECT sum(n) FROM report",
                "BEGIN; INSERT INTO report VALUES (2) | DECLARE c CURSOR FOR SELECT sum(n) FROM report; FETCH c",
                "BEGIN; INSERT INTO report VALUES (2) | UPDATE report SET n = 0 WHERE n = 2",
                "BEGIN; CREATE TABLE added (n int); INSERT INTO added VALUES (1) | SHOW TimeZone",
                "BEGIN; CREATE TABLE added (n int); INSERT INTO added VALUES (1) | INSERT INTO added VALUES (2)",
                "BEGIN; CREATE TABLE added AS TABLE report | TABLE added",
                "BEGIN; CREATE TABLE added AS TABLE report | COMMIT; BEGIN",
                "BEGIN; UPDATE report SET n = n + 1 | UPDATE report SET n = n + 10; TABLE report",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; UPDATE report SET n = 2 | UPDATE report SET n = 3; TABLE report",
                "BEGIN ISOLATION LEVEL REPEATABLE READ; TABLE report | UPDATE report SET n = 3; TABLE report"
            })
    void openTransactionBecomesARepeatWhenItsOriginalCommits(String firstPart, String secondPart) throws SQLException {
        client.execute("DROP TABLE IF EXISTS added");
        runScript(client, setId + "; " + firstPart);
        runScript(otherClient, setId + "; " + firstPart);
        List<String> expectedReplies = collectReplies(client, secondPart + "; COMMIT");
        List<String> expectedRows = client.queryRows("SELECT n FROM report ORDER BY n");

        assertThat(collectReplies(otherClient, secondPart + "; COMMIT")).isEqualTo(expectedReplies);
        assertThat(client.queryRows("SELECT n FROM report ORDER BY n")).isEqualTo(expectedRows);
    }

    @Test
    void copyContinuesAsARepeatWhenItsOriginalCommits() throws SQLException {
        client.execute("DROP TABLE IF EXISTS added");
        List<CopyIn> copies = new ArrayList<>();
        for (SqlClient writer : List.of(client, otherClient)) {
            writer.execute(setId, "BEGIN", "CREATE TABLE added (n int)");
            copies.add(
                    writer.connection().unwrap(PGConnection.class).getCopyAPI().copyIn("COPY added FROM STDIN"));
            copies.getLast().writeToCopy(new byte[] {'7', '\n'}, 0, 2);
        }
        assertThat(copies.getFirst().endCopy()).isEqualTo(1);
        client.execute("COMMIT");

        assertThat(copies.getLast().endCopy()).isEqualTo(1);
        otherClient.execute("COMMIT");
        client.assertRows("TABLE added", "7");
    }

    @Test
    void retryOfAFailedScriptReadsAgain() throws SQLException {
        client.execute(setId);
        client.assertError("22012", "SELECT sum(n) FROM report; TRUNCATE report; SELECT 1 / 0");
        client.execute("INSERT INTO report VALUES (2)", setId);

        assertThat(runQueryAndWrite("TRUNCATE report")).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"TRUNCATE report", "DELETE FROM report"})
    void writeFailsOnceAfterAReadThatGotAnEarlierResult(String write) throws SQLException {
        client.execute(setId, "SELECT sum(n) FROM report", "INSERT INTO report VALUES (2)", setId);

        SqlClient.assertSqlState("40001", () -> runQueryAndWrite(write));

        client.execute(setId);
        assertThat(runQueryAndWrite(write)).isEqualTo(3);
        client.assertRows("TABLE report");
    }

    @Test
    void repeatInfersTheParameterTypesOfItsOriginal() throws SQLException {
        client.execute("CREATE TABLE staged (day date, days date[], n int)");

        loadAndRename("2024-01-01");
        loadAndRename("2024-01-01");
        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> loadAndRename("2024-01-02"));

        otherClient.assertRows("TABLE loaded", "2024-01-01|{2024-02-01}|1");
    }

    @Test
    void repeatInfersNoTypeThatAnotherExecutionDeclared() throws SQLException {
        client.execute("CREATE TABLE mixed (amount numeric)");

        for (int run = 0; run < 2; run++) {
            client.execute(setId, "BEGIN");
            try (PreparedStatement insert = client.connection().prepareStatement("INSERT INTO mixed VALUES (?)")) {
                insert.unwrap(PGStatement.class).setPrepareThreshold(0);
                insert.setInt(1, 1);
                insert.execute();
                insert.setObject(1, "12.50", Types.OTHER);
                insert.execute();
            }
            client.execute("ALTER TABLE mixed RENAME TO renamed_mixed", "COMMIT");
        }

        otherClient.assertRows("SELECT sum(amount) FROM renamed_mixed", "13.50");
    }

    @Test
    void parameterTypesOfARepeatDoNotApplyToALaterTable() throws SQLException {
        client.execute("CREATE TABLE daily (at date)");
        String sql = "INSERT INTO daily VALUES (?)";
        try (PreparedStatement original = client.connection().prepareStatement(sql);
                PreparedStatement repeat = otherClient.connection().prepareStatement(sql)) {
            repeat.unwrap(PGStatement.class).setPrepareThreshold(1);
            for (SqlClient session : List.of(client, otherClient)) {
                PreparedStatement insert = session.equals(client) ? original : repeat;
                session.execute(setId, "BEGIN");
                insert.setObject(1, "2024-01-01", Types.OTHER);
                insert.execute();
                session.execute("COMMIT");
                client.execute("DROP TABLE IF EXISTS daily");
            }
            client.execute("CREATE TABLE daily (at timestamp)");

            repeat.setObject(1, "2024-01-02 10:30:00", Types.OTHER);
            SqlClient.assertSqlState("0A000", repeat::execute);
        }

        client.assertRows("TABLE daily");
    }

    @Test
    @ExpectedToFail("BL3")
    void repeatKeepsTheParameterTypeOfAColumnThatItsOriginalChanged() throws SQLException {
        client.execute("CREATE TABLE converted (day text)");

        loadAndConvert("2024-01-01");
        loadAndConvert("2024-01-01");
        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> loadAndConvert("2024-01-02"));

        otherClient.assertRows("TABLE converted", "2024-01-01");
    }

    @Test
    void repeatFailsIfItsTemporaryTableWouldHideAnother() throws SQLException {
        String script = setId + "; BEGIN; CREATE TEMP TABLE report AS SELECT 5 AS n; COMMIT";
        runScript(client, script);

        runScript(client, script);
        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> runScript(otherClient, script));

        client.assertRows("TABLE report", "5");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE draft RENAME TO report", "CREATE VIEW report AS SELECT n FROM Draft"})
    void repeatFailsIfARelationDerivedFromItsTemporaryTableWouldHideAnother(String derivation) throws SQLException {
        String script = setId + "; BEGIN; CREATE TEMP TABLE draft AS SELECT 5 AS n; " + derivation + "; COMMIT";
        runScript(client, script);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> runScript(otherClient, script));
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALTER TABLE draft RENAME TO report", "CREATE VIEW report AS SELECT n FROM draft"})
    void repeatFailsIfARelationDerivedFromAnEarlierTemporaryTableWouldHideAnother(String derivation)
            throws SQLException {
        client.execute("CREATE TEMP TABLE draft AS SELECT 5 AS n");
        otherClient.execute("CREATE TEMP TABLE draft AS SELECT 5 AS n");
        String script = setId + "; BEGIN; " + derivation + "; COMMIT";
        runScript(client, script);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> runScript(otherClient, script));
    }

    @Test
    void repeatFailsIfItsTemporaryTableWouldHideAnotherAfterALocalSearchPath() throws SQLException {
        String script = setId + "; BEGIN; SET LOCAL search_path = pg_catalog; CREATE TEMP TABLE report (n int); COMMIT";
        runScript(client, script);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> runScript(otherClient, script));
    }

    @Test
    void repeatFailsIfItsTemporaryTableWouldHideAnotherOnALaterSearchPath() throws SQLException {
        String script = "SET search_path = pg_catalog; " + setId
                + "; BEGIN; INSERT INTO public.report VALUES (2); SET search_path = public; CREATE TEMP TABLE report (n int); COMMIT";
        runScript(client, script);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> runScript(otherClient, script));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "DROP TABLE report",
                "ALTER TABLE report RENAME TO draft",
                "INSERT INTO report VALUES (2); DISCARD TEMP"
            })
    void repeatFailsIfItWouldKeepATemporaryTableThatHidesAnother(String removal) throws SQLException {
        client.execute("CREATE TEMP TABLE report (n int)");
        otherClient.execute("CREATE TEMP TABLE report (n int)");
        String script = setId + "; BEGIN; " + removal + "; COMMIT";
        runScript(client, script);

        SqlClient.assertSqlState(ALREADY_COMMITTED, () -> runScript(otherClient, script));
        runScript(client, script);
    }

    @Test
    void repeatSkipsTheDropOfItsTemporaryTable() throws SQLException {
        client.execute("CREATE TEMP TABLE batch AS SELECT 5 AS n");
        otherClient.execute("CREATE TEMP TABLE batch AS SELECT 5 AS n");
        String script = setId + "; BEGIN; INSERT INTO report TABLE batch; DROP TABLE batch; COMMIT";

        assertThat(runScript(client, script)).isEqualTo(runScript(otherClient, script));
    }

    @Test
    void repeatSkipsPermanentViewThatMentionsTheNameOfItsTemporaryTable() throws SQLException {
        String script =
                setId + "; BEGIN; CREATE TEMP TABLE total (n int); CREATE VIEW summary AS SELECT 1 AS total; COMMIT";

        assertThat(runScript(client, script)).isEqualTo(runScript(otherClient, script));
    }

    @Test
    void repeatSkipsItsTemporaryTable() throws SQLException {
        String script =
                setId + "; BEGIN; CREATE TEMP TABLE batch AS SELECT 5 AS n; INSERT INTO report TABLE batch; COMMIT";

        assertThat(runScript(client, script)).isEqualTo(runScript(otherClient, script));

        client.assertRows("SELECT sum(n) FROM report", "6");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "SET app.factor = 2 | SELECT n * coalesce(current_setting('app.factor', true)::int, 1) FROM report | 2",
                "SET DateStyle = 'ISO, DMY' | SELECT extract(month FROM concat(n, '/2/2024')::date) FROM report | 2",
                "CREATE TEMP TABLE report AS SELECT 2 AS n | SELECT n FROM report | 2",
                "SET statement_timeout = '1h'; UPDATE report SET n = 2 | SELECT n FROM report | 1"
            })
    void readRunsAgainInAnotherContext(String change, String query, String expectedValue) throws SQLException {
        client.execute(setId);
        client.assertRows(query, "1");

        otherClient.execute(change, setId);

        otherClient.assertRows(query, expectedValue);
    }

    @ParameterizedTest
    @CsvSource({
        "2027-01-01, 0, 2|0",
        "2027-01-01, 20000, 2|0",
        "2027-01-01 00:00+09, 0, 1|15",
        "2027-01-01 00:00+09, 20000, 1|15"
    })
    void readRunsAgainOnlyIfItsPreparedLiteralsHadOtherValues(String literal, int paddingLength, String expectedRow)
            throws SQLException {
        String query = "SELECT n, extract(hour FROM timestamptz '%s') FROM report WHERE n::text <> '%s'"
                .formatted(literal, "x".repeat(paddingLength));
        client.execute("SET TIME ZONE 'Asia/Tokyo'", "PREPARE hours AS " + query, "SET TIME ZONE 'UTC'", setId);
        client.assertRows("EXECUTE hours", "1|15");

        otherClient.execute("UPDATE report SET n = 2", "SET TIME ZONE 'UTC'", "PREPARE hours AS " + query, setId);
        otherClient.assertRows("EXECUTE hours", expectedRow);
    }

    @Test
    void readRunsAgainWithAnotherParameterType() throws SQLException {
        client.execute("PREPARE divide (int) AS SELECT (n / $1)::float8 FROM report", setId);
        client.assertRows("EXECUTE divide (2)", "0");

        otherClient.execute("PREPARE divide (numeric) AS SELECT (n / $1)::float8 FROM report", setId);

        otherClient.assertRows("EXECUTE divide (2)", "0.5");
    }

    @Test
    void writeConsidersTheReadOfEachRequestId() throws SQLException {
        String laterStatements =
                "SET gangway.request_id = '%s-second'; TABLE report; TRUNCATE report".formatted(requestId);
        client.execute(setId, "SELECT sum(n) FROM report", "INSERT INTO report VALUES (2)", setId);

        SqlClient.assertSqlState("40001", () -> runQueryAndWrite(laterStatements));

        client.execute(setId);
        assertThat(runQueryAndWrite(laterStatements)).isEqualTo(3);
    }

    private void loadAndRename(String day) throws SQLException {
        client.execute(setId, "BEGIN");
        try (PreparedStatement insert = client.connection().prepareStatement("INSERT INTO staged VALUES (?, ?, ?)")) {
            insert.setObject(1, day, Types.OTHER);
            insert.setObject(2, "{2024-02-01}", Types.OTHER);
            insert.setInt(3, 1);
            assertThat(insert.executeUpdate()).isEqualTo(1);
        }
        client.execute("ALTER TABLE staged RENAME TO loaded", "COMMIT");
    }

    private void loadAndConvert(String day) throws SQLException {
        client.execute(setId, "BEGIN");
        try (PreparedStatement insert = client.connection().prepareStatement("INSERT INTO converted VALUES (?)")) {
            insert.setObject(1, day, Types.OTHER);
            assertThat(insert.executeUpdate()).isEqualTo(1);
        }
        client.execute("ALTER TABLE converted ALTER day TYPE date USING day::date", "COMMIT");
    }

    /** Runs both in one transaction without a block, and returns the sum that the query read. */
    private int runQueryAndWrite(String write) throws SQLException {
        try (Statement statement = client.connection().createStatement()) {
            statement.execute("SELECT sum(n) FROM report; " + write);
            assertThat(statement.getResultSet().next()).isTrue();
            return statement.getResultSet().getInt(1);
        }
    }

    /** Runs two queries in one transaction with the request id and without a block, and returns their values. */
    private List<Integer> runTwoQueries() throws SQLException {
        client.execute(setId);
        List<Integer> values = new ArrayList<>();
        try (Statement statement = client.connection().createStatement()) {
            statement.execute("SELECT sum(n) FROM report; TABLE report");
            do {
                assertThat(statement.getResultSet().next()).isTrue();
                values.add(statement.getResultSet().getInt(1));
            } while (statement.getMoreResults());
        }
        return values;
    }

    /** Returns the row count of each write of {@code script}, and the first value of each query. */
    private static List<String> collectReplies(SqlClient runner, String script) throws SQLException {
        List<String> replies = new ArrayList<>();
        try (Statement statement = runner.connection().createStatement()) {
            for (String sql : Splitter.on("; ").split(script)) {
                replies.add(
                        statement.execute(sql) && statement.getResultSet().next()
                                ? statement.getResultSet().getString(1)
                                : "count " + statement.getUpdateCount());
            }
        }
        return replies;
    }

    private void insertParameter(String type, String value) throws SQLException {
        client.execute(
                "DEALLOCATE ALL",
                "PREPARE write (%s) AS INSERT INTO report VALUES (length($1::text))".formatted(type),
                setId,
                "EXECUTE write ('%s')".formatted(value));
    }

    private void insertBatch(int middleValue) throws SQLException {
        client.execute(setId);
        try (PreparedStatement statement = client.connection().prepareStatement("INSERT INTO report VALUES (?)")) {
            for (int index = 0; index < 100; index++) {
                statement.setInt(1, index == 50 ? middleValue : 0);
                statement.addBatch();
            }
            statement.executeBatch();
        }
    }

    private long copyRows(String text) throws SQLException, IOException {
        client.execute(setId);
        return client.connection()
                .unwrap(PGConnection.class)
                .getCopyAPI()
                .copyIn("COPY report FROM STDIN", new StringReader(text));
    }

    private static List<Integer> runScript(SqlClient sender, String script) throws SQLException {
        List<Integer> updateCounts = new ArrayList<>();
        try (Statement statement = sender.connection().createStatement()) {
            for (String sql : Splitter.on(';').split(script)) {
                statement.execute(sql);
                updateCounts.add(statement.getUpdateCount());
            }
        }
        return updateCounts;
    }
}
