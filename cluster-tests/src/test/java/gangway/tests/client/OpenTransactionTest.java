package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import gangway.tests.fixture.TestCluster;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A transaction must not commit against a state that its statement never saw. {@code #} stands for a name of the test's own. */
final class OpenTransactionTest extends ClientTestBase {
    private static final AtomicInteger LAST_NAME_NUMBER = new AtomicInteger();
    private static final String KEYED_TABLE_SQL =
            "CREATE TABLE # (k int PRIMARY KEY, v int); INSERT INTO # VALUES (1, 10), (2, 20)";
    private static final String UPSERT_SQL =
            "INSERT INTO # VALUES (%s, %s) ON CONFLICT (k) DO UPDATE SET v = excluded.v";

    /** {@code statements} use the object that {@code creationSql} creates and {@code dropSql} drops. */
    private record ObjectKind(String creationSql, String dropSql, List<String> statements) {}

    private static final List<ObjectKind> OBJECT_KINDS = List.of(
            new ObjectKind(
                    "CREATE TABLE # (id int)",
                    "DROP TABLE #",
                    List.of(
                            "DROP TABLE # PURGE",
                            "TRUNCATE #",
                            "INSERT INTO # SELECT generate_series(1, 2)",
                            "GRANT SELECT ON # TO public",
                            "ALTER TABLE # SET (history_retention = '1 s')",
                            "CREATE SNAPSHOT # FOR TABLE #")),
            new ObjectKind("CREATE VIEW # AS SELECT 1 AS id", "DROP VIEW #", List.of("ALTER VIEW # RENAME TO #_new")),
            new ObjectKind(
                    "CREATE MATERIALIZED VIEW # AS SELECT 1 AS id",
                    "DROP MATERIALIZED VIEW #",
                    List.of("REFRESH MATERIALIZED VIEW #")),
            new ObjectKind(
                    "CREATE FUNCTION #() RETURNS int RETURN 1",
                    "DROP FUNCTION #",
                    List.of("ALTER FUNCTION #() RENAME TO #_new", "CREATE VIEW #_view AS SELECT #()")),
            new ObjectKind(
                    "CREATE SCHEMA #",
                    "DROP SCHEMA #",
                    List.of("CREATE SNAPSHOT # FOR SCHEMA #", "GRANT USAGE ON SCHEMA # TO public")),
            new ObjectKind("CREATE TEAM #", "DROP TEAM #", List.of("ALTER TEAM # PAUSE")),
            new ObjectKind("CREATE USER #", "DROP USER #", List.of("ALTER USER # SUPERUSER")),
            new ObjectKind("CREATE SNAPSHOT # FOR SCHEMA public", "DROP SNAPSHOT #", List.of()),
            new ObjectKind(
                    "CREATE LOCATION # URL 's3://bucket/#/' PROFILE 'test'",
                    "DROP LOCATION #",
                    List.of("GRANT READ ON LOCATION # TO public")));

    private String name;

    @BeforeEach
    void allocateName() {
        name = "object" + LAST_NAME_NUMBER.incrementAndGet();
    }

    static Stream<Arguments> listStatements() {
        return OBJECT_KINDS.stream()
                .flatMap(kind -> Stream.concat(Stream.of(kind.dropSql()), kind.statements().stream())
                        .map(sql -> Arguments.of(sql, kind.creationSql(), kind.dropSql())));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("listStatements")
    void conflictsWithReplacementOfItsObject(String sql, String creationSql, String dropSql) throws SQLException {
        execute(client, creationSql);
        assertConflict(sql, dropSql + "; " + creationSql);

        // The transaction's own replacement is no conflict, and neither is another object's.
        execute(client, "BEGIN", dropSql, creationSql, sql);
        execute(otherClient, "CREATE SCHEMA #_other");
        execute(client, "COMMIT");
        if (sql.contains("SNAPSHOT") && !sql.startsWith("DROP")) {
            execute(client, "DROP SNAPSHOT #");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "(x int DEFAULT 2) RETURNS int",
                "(x int DEFAULT 1) RETURNS int STRICT",
                "(x int DEFAULT 1) RETURNS int IMMUTABLE"
            })
    void renameConflictsWithNewFunctionHeader(String header) throws SQLException {
        execute(client, "CREATE FUNCTION #(x int DEFAULT 1) RETURNS int RETURN x");
        assertConflict("ALTER FUNCTION #(int) RENAME TO #_new", "CREATE OR REPLACE FUNCTION #" + header + " RETURN x");
    }

    @Test
    void functionRenameConflictsWithNewViewThatCallsIt() throws SQLException {
        execute(client, "CREATE FUNCTION #() RETURNS int RETURN 1");
        assertConflict("ALTER FUNCTION #() RENAME TO #_new", "CREATE VIEW #_view AS SELECT #()");
    }

    @ParameterizedTest
    @ValueSource(strings = {"UNDROP TABLE #", "UNDROP TABLE #; ALTER TABLE # RENAME TO #_new; DROP TABLE #_new"})
    void purgeConflictsWithUndrop(String otherSql) throws SQLException {
        execute(client, KEYED_TABLE_SQL, "DROP TABLE #");
        assertConflict("DROP TABLE # PURGE", otherSql);
    }

    @Test
    void doesNotConflictWithItsOwnChanges() throws SQLException {
        execute(
                client,
                "CREATE SCHEMA #",
                "CREATE TABLE #.t (id int)",
                "DROP TABLE #.t",
                "CREATE VIEW #.v AS SELECT 1 AS id");
        execute(
                client,
                "BEGIN",
                "ALTER SCHEMA # RENAME TO #_new",
                "UNDROP TABLE #_new.t",
                "CREATE OR REPLACE VIEW #_new.v AS TABLE #_new.t",
                "ALTER VIEW #_new.v RENAME TO w",
                "DROP TABLE #_new.t CASCADE",
                "DROP TABLE #_new.t PURGE",
                "COMMIT");

        client.assertError("42P01", "UNDROP TABLE %s_new.t".formatted(name));
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "INSERT INTO # VALUES (3, 30); 1|10, 2|20, 3|30",
                "DELETE FROM # WHERE k = 1; 2|20",
                "'TRUNCATE #; INSERT INTO # VALUES (3, 30)'; 3|30",
                "ALTER TABLE # DROP COLUMN v; 1, 2"
            })
    void undropKeepsChangesOfTheDroppingTransaction(String sql, String expectedRows) throws SQLException {
        execute(client, KEYED_TABLE_SQL);
        String time = client.queryRows("SELECT clock_timestamp()").getFirst();
        execute(client, "BEGIN", sql, "DROP TABLE #", "COMMIT", "UNDROP TABLE #");

        assertRows(expectedRows.split(", "));
        client.assertRows("SELECT k FROM %s FOR SYSTEM_TIME AS OF '%s' ORDER BY k".formatted(name, time), "1", "2");
    }

    @Test
    void restoreConflictsWithAnotherAfterItsOwnInsert() throws SQLException {
        execute(client, "CREATE TABLE # AS SELECT 1 AS id", "CREATE SNAPSHOT # FOR TABLE #", "DELETE FROM #");
        String restoreSql = "RESTORE TABLE # FOR SNAPSHOT #";
        assertConflict("INSERT INTO # VALUES (7); " + restoreSql, restoreSql);

        assertRows("1");
    }

    @Test
    void refreshOverHttpDoesNotUndoALaterRefresh() throws Exception {
        execute(
                client,
                "CREATE TABLE #_source AS SELECT 1 AS amount, 0::float8 AS seconds",
                "CREATE MATERIALIZED VIEW # AS SELECT amount + length(pg_sleep(seconds)::text) AS total FROM #_source",
                "UPDATE #_source SET seconds = 4");
        String body = "{\"sql\": \"REFRESH MATERIALIZED VIEW %s\"}".formatted(name);
        assertThat(cluster.sendHttp(0, "admin", "POST", "/v1/queries", body).statusCode())
                .isEqualTo(202);
        String stateSql = "SELECT state FROM gangway.tickets WHERE application_name = 'http'";
        TestCluster.waitUntilAsserted(
                () -> assertThat(client.queryRows(stateSql)).doesNotContain("queued"));
        execute(otherClient, "UPDATE #_source SET amount = 2, seconds = 0", "REFRESH MATERIALIZED VIEW #");
        client.waitForRows(stateSql, "succeeded");

        assertRows("2");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {
                "1; UPDATE # SET v = v + 100 WHERE k = 1",
                "1; DELETE FROM # WHERE k = 1",
                "1; TRUNCATE #",
                "3; INSERT INTO # VALUES (3, 30)"
            })
    void bufferedUpsertConflictsWithLaterChangeOfItsKey(int key, String otherSql) throws SQLException {
        execute(client, KEYED_TABLE_SQL);
        assertConflict(UPSERT_SQL.formatted(key, 11), otherSql);
    }

    @Test
    void bufferedBatchConflictsWithLaterChangeOfItsKey() throws SQLException {
        execute(client, KEYED_TABLE_SQL, "BEGIN");
        sendUpsertBatch(1, 1000);
        execute(otherClient, "DELETE FROM # WHERE k = 2");
        sendUpsertBatch(1001, 2000);

        client.assertError("40001", "COMMIT");
        assertRows("1|10");
    }

    @Test
    void bufferedUpsertsDoNotConflictWithOtherKeysOrEarlierCommits() throws SQLException {
        execute(client, KEYED_TABLE_SQL, "BEGIN", UPSERT_SQL.formatted(1, 11));
        execute(otherClient, "UPDATE # SET v = 21 WHERE k = 2", "INSERT INTO # VALUES (3, 30)");
        execute(client, UPSERT_SQL.formatted(2, 22));
        execute(otherClient, "DELETE FROM # WHERE k = 3");
        assertRows("1|11", "2|22");
        execute(otherClient, "INSERT INTO # VALUES (4, 40)");
        execute(client, "COMMIT");

        assertRows("1|11", "2|22", "4|40");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"INSERT INTO # VALUES (-%s, 0); 1", "UPDATE # SET v = %s WHERE k = 1; 4"})
    void bufferedUpsertsShareTicketsBesideWritersOfOtherKeys(String otherSql, int expectedTicketCount)
            throws SQLException {
        execute(client, KEYED_TABLE_SQL, "BEGIN", "SET LOCAL application_name = '#'");
        for (int key = 10; key < 30; key++) {
            execute(client, UPSERT_SQL.formatted(key, 0));
            execute(otherClient, otherSql.formatted(key));
        }
        execute(client, "COMMIT");

        client.assertRows("SELECT count(*) FROM %s WHERE k >= 10".formatted(name), "20");
        client.assertRows(
                "SELECT count(*) FROM gangway.tickets WHERE application_name = '%s'".formatted(name),
                String.valueOf(expectedTicketCount));
    }

    @Test
    void bufferedUpsertsFollowUpdatesOfAnotherCoordinator() throws SQLException {
        execute(client, KEYED_TABLE_SQL, "INSERT INTO # SELECT generate_series(3, 40), 0", "BEGIN");
        for (int key = 1; key <= 40; key++) {
            execute(otherClient, "UPDATE # SET v = -1 WHERE k = " + key);
            execute(client, UPSERT_SQL.formatted(key, 1));
        }
        execute(client, "COMMIT");

        client.assertRows("SELECT sum(v) FROM " + name, "40");
    }

    @Test
    void bufferedUpsertFollowsDeletionOfItsKey() throws SQLException {
        upsertDeletedKeys(3);
    }

    @Test
    @ExpectedToFail("ND1")
    void bufferedUpsertsFollowManyDeletionsOfTheirKeys() throws SQLException {
        upsertDeletedKeys(10);
    }

    @Test
    void layoutChangeWaitsForBufferedUpsert() throws SQLException {
        execute(client, KEYED_TABLE_SQL, "BEGIN", UPSERT_SQL.formatted(1, 11));
        execute(otherClient, "UPDATE # SET v = 21 WHERE k = 2");
        Stopwatch stopwatch = Stopwatch.createStarted();
        execute(otherClient, "ALTER TABLE # SET (shards = 7)");

        // The swap is forced only after it has waited for 3 s.
        assertThat(stopwatch.elapsed()).isGreaterThanOrEqualTo(Duration.ofSeconds(3));
        client.assertError("40001", "COMMIT");
        assertRows("1|10", "2|21");
    }

    /** Upserts {@code keyCount} keys in one transaction, each after another transaction has deleted it. */
    private void upsertDeletedKeys(int keyCount) throws SQLException {
        execute(
                client,
                KEYED_TABLE_SQL,
                "INSERT INTO # SELECT generate_series(3, 40), 0",
                "BEGIN",
                UPSERT_SQL.formatted(0, 0));
        for (int key = 1; key <= keyCount; key++) {
            execute(otherClient, "DELETE FROM # WHERE k = " + key);
            execute(client, UPSERT_SQL.formatted(key, 1));
        }
        execute(client, "COMMIT");

        client.assertRows("SELECT sum(v) FROM " + name, String.valueOf(keyCount));
    }

    @Test
    void autocommitBatchConflictsOnceAFlushHasAnsweredIt() throws Exception {
        assertThat(syncAfterRivalCommit(UPSERT_SQL.formatted(1, 11))).contains("E:40001");
        assertRows("1|110", "2|20");
    }

    @Test
    @ExpectedToFail("NC3")
    void repeatsAutocommitBatchWhoseRowsAFlushHasSent() throws Exception {
        assertThat(syncAfterRivalCommit("UPDATE # SET v = v + 1 WHERE k = 1 RETURNING v"))
                .doesNotContain("E:40001");
    }

    /** Sends {@code sql} twice and a Flush, changes key 1 on another connection, and returns all replies up to the Sync. */
    private List<String> syncAfterRivalCommit(String sql) throws Exception {
        execute(client, KEYED_TABLE_SQL);
        try (WireClient wire = WireClient.openSession(getSqlPort(0), "admin")) {
            wire.sendMessage('P', "", sql.replace("#", name), (short) 0);
            for (int index = 0; index < 2; index++) {
                wire.sendMessage('B', "", "", (short) 0, (short) 0, (short) 0);
                wire.sendMessage('E', "", 0);
            }
            wire.sendMessage('H');
            wire.awaitReply();
            execute(otherClient, "UPDATE # SET v = v + 100 WHERE k = 1");
            wire.sendMessage('S');
            return wire.readReplies();
        }
    }

    private void sendUpsertBatch(int firstKey, int lastKey) throws SQLException {
        try (PreparedStatement upsert = client.connection()
                .prepareStatement(UPSERT_SQL.formatted("?", 0).replace("#", name))) {
            for (int key = firstKey; key <= lastKey; key++) {
                upsert.setInt(1, key);
                upsert.addBatch();
            }
            upsert.executeBatch();
        }
    }

    private void assertConflict(String openSql, String otherSql) throws SQLException {
        execute(client, "BEGIN", openSql);
        execute(otherClient, otherSql);
        client.assertError("40001", "COMMIT");
    }

    private void assertRows(String... expectedRows) throws SQLException {
        client.assertRows("TABLE %s ORDER BY 1".formatted(name), expectedRows);
    }

    private void execute(SqlClient connection, String... statements) throws SQLException {
        for (String sql : statements) {
            connection.execute(sql.replace("#", name));
        }
    }
}
