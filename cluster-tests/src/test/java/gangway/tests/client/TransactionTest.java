package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionTest extends ClientTestBase {
    @Test
    void commitsSchemaChangesAndWritesTogether() throws SQLException {
        client.execute(
                "BEGIN",
                "CREATE TABLE atomic (a int)",
                "INSERT INTO atomic VALUES (1), (2), (3)",
                "UPDATE atomic SET a = a * 10 WHERE a > 1",
                "DELETE FROM atomic WHERE a = 30");
        client.assertRows("SELECT a FROM atomic ORDER BY a", "1", "20");
        otherClient.assertError("42P01", "TABLE atomic");
        otherClient.execute("CREATE TABLE unrelated AS SELECT 1");

        client.execute("COMMIT");
        otherClient.assertRows("SELECT a FROM atomic ORDER BY a", "1", "20");

        client.execute("BEGIN", "TRUNCATE atomic", "INSERT INTO atomic VALUES (4)", "DROP TABLE atomic", "ROLLBACK");
        otherClient.assertRows("SELECT a FROM atomic ORDER BY a", "1", "20");
    }

    @Test
    void cursorAndLockLastForTheImplicitBlockOfAScript() throws Exception {
        client.execute("CREATE TABLE fetched_in_script AS SELECT generate_series(1, 3) AS n");
        client.assertError("25P01", "DECLARE c CURSOR FOR TABLE fetched_in_script");
        try (WireClient wire = WireClient.openSession(getSqlPort(0), "admin")) {
            wire.sendMessage('Q', "SET default_transaction_isolation = 'repeatable read'");
            wire.readReplies();
            wire.sendMessage(
                    'Q',
                    "LOCK fetched_in_script IN ACCESS SHARE MODE; DECLARE c CURSOR FOR TABLE fetched_in_script; FETCH 2 FROM c");
            assertThat(wire.readReplies()).contains("C:FETCH 2");

            wire.sendMessage('Q', "FETCH c");
            assertThat(wire.readReplies()).anyMatch(reply -> reply.contains("34000"));
        }
    }

    @Test
    void recoversFromAnErrorAtASavepoint() throws SQLException {
        client.execute(
                "CREATE TABLE saved (a int NOT NULL)",
                "BEGIN",
                "INSERT INTO saved VALUES (1)",
                "SAVEPOINT s",
                "INSERT INTO saved SELECT a + 1 FROM saved",
                "INSERT INTO saved VALUES (3)");
        client.assertError("23502", "INSERT INTO saved VALUES (NULL)");
        client.assertError("25P02", "SELECT 1");
        client.assertError("3B001", "ROLLBACK TO other");
        client.execute("ROLLBACK TO s", "INSERT INTO saved VALUES (4)", "RELEASE s", "COMMIT");

        otherClient.assertRows("SELECT a FROM saved ORDER BY a", "1", "4");
        otherClient.waitForRows("SELECT sql FROM gangway.tickets WHERE state = 'running'");
    }

    @Test
    void refusesTheSecondOfTwoConflictingUpdates() throws SQLException {
        client.execute("CREATE TABLE counter AS SELECT 0 AS n", "BEGIN", "UPDATE counter SET n = n + 1");
        otherClient.execute("UPDATE counter SET n = n + 10");
        client.assertError("40001", "COMMIT");
        client.assertRows("TABLE counter", "10");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "TRUNCATE inbox",
                "TRUNCATE inbox; INSERT INTO inbox VALUES (3)",
                "DROP TABLE inbox; CREATE TABLE inbox (id int, note int)",
                "ALTER TABLE inbox RENAME TO old; CREATE TABLE inbox AS TABLE old; DROP TABLE old",
                "ALTER TABLE inbox ADD copy int; UPDATE inbox SET copy = note; ALTER TABLE inbox DROP note",
                "ALTER SCHEMA mail RENAME TO old",
                "DROP SCHEMA mail CASCADE"
            })
    void keepsAWriteThatWasConfirmedBeforeTheCommitOfARemoval(String removalSql) throws SQLException {
        createInbox();
        client.execute("BEGIN", removalSql);
        otherClient.execute("INSERT INTO mail.inbox VALUES (2)");

        client.assertError("40001", "COMMIT");
        client.assertRows("SELECT id FROM inbox ORDER BY id", "1", "2");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CREATE TABLE copy AS TABLE inbox", "CREATE VIEW v AS TABLE inbox; TABLE v; DROP VIEW v"})
    void keepsAWriteThatWasConfirmedAfterTheTableWasCopied(String copySql) throws SQLException {
        createInbox();
        client.execute("TRUNCATE inbox", "BEGIN", copySql);
        otherClient.execute("INSERT INTO mail.inbox VALUES (2)");

        client.assertError("40001", "DROP TABLE inbox; COMMIT");
        client.execute("ROLLBACK");
        client.assertRows("SELECT id FROM inbox", "2");
    }

    @Test
    void acceptsAConcurrentWriteAfterARemovalWasRolledBack() throws SQLException {
        createInbox();
        client.execute("BEGIN", "INSERT INTO inbox VALUES (3)", "SAVEPOINT s", "TRUNCATE inbox", "ROLLBACK TO s");
        otherClient.execute("INSERT INTO mail.inbox VALUES (2)");

        client.execute("COMMIT");
        client.assertRows("SELECT id FROM inbox ORDER BY id", "1", "2", "3");
    }

    @Test
    void refusesAReadAfterTheTicketOfAnEarlierWriteWasCancelled() throws SQLException {
        client.execute("BEGIN", "CREATE TABLE abandoned AS SELECT 1", "TABLE abandoned");
        otherClient.execute("CANCEL TICKETS WHERE sql LIKE '%abandoned%'");

        client.assertError("40001", "TABLE abandoned");
    }

    @Test
    void keepsATableThatReplacedTheCopiedOne() throws SQLException {
        createInbox();
        client.execute("BEGIN", "CREATE TABLE archive AS TABLE inbox");
        otherClient.execute("DROP TABLE mail.inbox; CREATE TABLE mail.inbox AS SELECT 2 AS id");

        client.execute("TRUNCATE inbox");
        client.assertError("40001", "COMMIT");
        client.assertRows("TABLE inbox", "2");
    }

    @Test
    void updatesItsOwnRowBesideATruncation() throws SQLException {
        createInbox();
        client.execute("BEGIN; INSERT INTO inbox VALUES (2); UPDATE inbox SET id = 3 WHERE id = 2");
        otherClient.execute("TRUNCATE mail.inbox");

        client.execute("COMMIT");
        client.assertRows("SELECT id FROM inbox", "3");
    }

    @Test
    void discardTempIsPartOfTheOpenTransaction() throws SQLException {
        client.execute("CREATE TABLE kept_rows AS SELECT 1 AS n", "CREATE TEMP TABLE scratch_rows AS SELECT 2 AS n");

        client.execute("BEGIN", "DELETE FROM kept_rows", "DISCARD TEMP", "ROLLBACK");
        client.assertError("22012", "DELETE FROM kept_rows; DISCARD TEMP; SELECT 1 / 0");

        client.assertRows("SELECT * FROM kept_rows, scratch_rows", "1|2");
        client.execute("BEGIN", "DISCARD TEMP", "CREATE TEMP TABLE scratch_rows AS SELECT 3 AS n", "COMMIT");
        client.assertRows("TABLE scratch_rows", "3");
        client.execute("DISCARD TEMP");
        client.assertError("42P01", "TABLE scratch_rows");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "SET default_transaction_read_only = on; BEGIN; RESET ALL | transaction_read_only | on",
                "SET default_transaction_read_only = on; BEGIN; RESET ALL; COMMIT | transaction_read_only | off",
                "BEGIN; SET default_transaction_read_only = on | transaction_read_only | off",
                "BEGIN; SET default_transaction_read_only = on; COMMIT | transaction_read_only | on",
                "BEGIN READ ONLY; SET TRANSACTION READ WRITE | transaction_read_only | off",
                "BEGIN; SET transaction_read_only = on; COMMIT AND CHAIN | transaction_read_only | on",
                "BEGIN; SET transaction_read_only = on; ROLLBACK AND CHAIN | transaction_read_only | on",
                "BEGIN; SAVEPOINT s; SET TRANSACTION READ ONLY; ROLLBACK TO s; COMMIT AND CHAIN | transaction_read_only | off",
                "BEGIN; SET transaction_isolation = 'repeatable read'; COMMIT AND CHAIN | transaction_isolation | repeatable read",
                "SET default_transaction_isolation = 'repeatable read'; BEGIN; RESET ALL | transaction_isolation | repeatable read",
                "BEGIN; SET LOCAL app.period = 'a'; COMMIT | app.period | ``",
                "BEGIN; SET app.period = 'a'; ROLLBACK | app.period | ``",
                "SET app.period = 'a'; RESET app.period | app.period | ``",
                "SET app.period = 'a'; RESET ALL | app.period | ``"
            })
    void settingHasTheValueOfPostgres(String script, String name, String expectedValue) throws SQLException {
        client.execute(script.split("; "));

        client.assertRows("SHOW " + name, expectedValue);
    }

    @Test
    void readOnlyTransactionStaysReadOnly() throws SQLException {
        client.execute("BEGIN READ ONLY", "SELECT 1");
        client.assertError("25001", "SET TRANSACTION READ WRITE");
        client.execute("ROLLBACK AND CHAIN", "SAVEPOINT s");
        client.assertError("25001", "SET transaction_read_only = off");
        client.execute("ROLLBACK AND CHAIN");

        client.assertError("25006", "CREATE TABLE refused (n int)");
    }

    @Test
    void scriptWithASyntaxErrorRunsNoStatement() throws Exception {
        client.execute("CREATE TABLE scripted (n int)");
        String script = "BEGIN; INSERT INTO scripted VALUES (1); COMMIT; SELECT FROM ";

        try (WireClient wire = WireClient.openSession(getSqlPort(0), "admin")) {
            assertThat(wire.runQuery(script + "FROM")).containsExactly("E:42601", "Z:I");
            client.assertRows("TABLE scripted");

            assertThat(wire.runQuery(script + "missing")).endsWith("C:COMMIT", "E:42P01", "Z:I");
            client.assertRows("TABLE scripted", "1");
        }
    }

    @Test
    void commitFailsIfTheQueryOfAHeldCursorDoes() throws SQLException {
        client.execute(
                "CREATE TABLE outbox WITH (shards = 1) AS SELECT generate_series(1, 300000) AS id",
                "SET gangway.max_threads_per_worker = 1");
        // The last row is computed well after the first ones can be fetched.
        String declaration =
                "DECLARE sent CURSOR WITH HOLD FOR SELECT repeat(md5(id::text), 4), CASE WHEN id = 300000 THEN 1 / (length(pg_sleep(2)::text) + %s) END FROM outbox";

        client.assertError("22012", "BEGIN; " + declaration.formatted(0) + "; TRUNCATE outbox; COMMIT");
        client.execute("ROLLBACK");
        client.assertRows("SELECT count(*) FROM outbox", "300000");

        client.execute("BEGIN", declaration.formatted(1), "TRUNCATE outbox", "COMMIT");
        try (Statement statement = client.connection().createStatement()) {
            assertThat(statement.executeUpdate("MOVE ALL IN sent")).isEqualTo(300000);
        }
    }

    private void createInbox() throws SQLException {
        client.execute(
                "DROP SCHEMA IF EXISTS mail CASCADE",
                "CREATE SCHEMA mail",
                "SET search_path = mail",
                "CREATE TABLE inbox (id int, note int)",
                "INSERT INTO inbox VALUES (1)");
    }

    @Test
    void refusesANotNullConstraintThatAConcurrentInsertViolates() throws SQLException {
        client.execute("CREATE TABLE guarded AS SELECT 1 AS n", "BEGIN", "ALTER TABLE guarded ALTER n SET NOT NULL");
        otherClient.execute("INSERT INTO guarded VALUES (NULL)");
        client.assertError("40001", "COMMIT");
    }

    @Test
    void restoresSettingsWithTheTransaction() throws SQLException {
        client.execute("SET statement_timeout = 120000", "BEGIN", "SET statement_timeout = '1h'", "ROLLBACK");
        client.assertRows("SHOW statement_timeout", "2min");
        client.execute("BEGIN", "SET LOCAL statement_timeout = 0", "SET app.period = '2027-01'");
        client.assertRows("SHOW statement_timeout", "0");
        client.execute("COMMIT");
        client.assertRows("SELECT current_setting('statement_timeout'), current_setting('app.period')", "2min|2027-01");
        client.assertError("42704", "SET gangway.max_threads = 1");
        client.assertError("22023", "SET statement_timeout = 'soon'");
    }

    @Test
    void readsACursorAsOfItsDeclaration() throws SQLException {
        client.execute(
                "CREATE TABLE paged AS SELECT generate_series(1, 5) AS n",
                "BEGIN",
                "DECLARE plain CURSOR FOR SELECT n FROM paged ORDER BY n",
                "DECLARE held CURSOR WITH HOLD FOR SELECT max(n) FROM paged",
                "DELETE FROM paged");
        client.assertRows("FETCH 2 FROM plain", "1", "2");
        client.execute("MOVE 1 IN plain");
        client.assertRows("FETCH ALL FROM plain", "4", "5");
        client.execute("COMMIT");
        client.assertError("34000", "FETCH plain");
        client.assertRows("FETCH held", "5");
    }

    @Test
    void executesAStatementPreparedInSql() throws SQLException {
        client.execute("PREPARE doubled (int) AS SELECT $1 * 2");
        client.assertRows("EXECUTE doubled (20 + 1)", "42");
        client.execute("DEALLOCATE doubled");
        client.assertError("26000", "EXECUTE doubled (1)");
    }

    @Test
    void keepsTemporaryTablesPrivateAndDropsThemWithTheSession() throws SQLException {
        client.execute("CREATE TABLE scratch AS SELECT 'permanent' AS kind");
        try (SqlClient owner = connect(0, "admin")) {
            owner.execute("CREATE TEMPORARY TABLE scratch AS SELECT 'temporary' AS kind");
            owner.assertRows("TABLE scratch", "temporary");
            owner.assertRows("TABLE pg_temp.scratch", "temporary");
            client.assertRows("TABLE scratch", "permanent");
        }
        client.waitForRows("SELECT relpersistence FROM pg_class WHERE relname = 'scratch'", "p");
    }

    @Test
    void terminatesSessionWhoseTemporarySchemaWasDroppedByAnother() throws SQLException {
        client.execute("CREATE TABLE hidden AS SELECT 'permanent' AS kind");
        try (SqlClient owner = connect(0, "admin")) {
            String creation = "CREATE TEMPORARY TABLE hidden (kind text)";
            owner.execute(creation, "DISCARD TEMP", "BEGIN", creation, "ROLLBACK", "DISCARD TEMP; " + creation);
            client.execute("DROP SCHEMA %s CASCADE"
                    .formatted(TestCluster.queryRows(
                                    owner.connection(),
                                    "SELECT nspname FROM pg_namespace WHERE oid = pg_my_temp_schema()")
                            .getFirst()));

            owner.assertError("57P01", "DELETE FROM hidden");
        }
        client.assertRows("TABLE hidden", "permanent");
    }

    @Test
    void dropsTheTemporaryTablesOfACrashedCoordinatorWhenItRestarts() throws SQLException {
        otherClient.execute("CREATE TEMPORARY TABLE orphan (a int)");
        client.assertRows("SELECT count(*) FROM pg_class WHERE relname = 'orphan'", "1");
        cluster.killNode("coordinator-1");
        cluster.startNode("coordinator-1");
        client.waitForRows("SELECT count(*) FROM pg_class WHERE relname = 'orphan'", "0");
    }
}
