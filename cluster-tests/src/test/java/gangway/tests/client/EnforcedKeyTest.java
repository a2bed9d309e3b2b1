package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.StringReader;
import java.sql.DatabaseMetaData;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/** Keys and sequences, where they meet other sessions and other features. {@code keys.slt} has the statements themselves. */
final class EnforcedKeyTest extends ClientTestBase {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO racing VALUES (5, 0)",
                "INSERT INTO racing VALUES (5, 0) ON CONFLICT DO NOTHING",
                "INSERT INTO racing SELECT n, 0 FROM generate_series(5, 1200000) n",
                "UPDATE racing SET id = 5 WHERE id = 1",
                "MERGE INTO racing USING (VALUES (9)) s (n) ON amount = n WHEN NOT MATCHED THEN INSERT VALUES (5, n)"
            })
    void onlyOneOfTwoTransactionsCommitsKey(String sql) throws SQLException {
        for (boolean commitsFirst : List.of(true, false)) {
            client.execute(
                    "DROP TABLE IF EXISTS racing",
                    "CREATE TABLE racing (id integer PRIMARY KEY, amount integer)",
                    "INSERT INTO racing VALUES (1, 1)");
            client.execute("BEGIN", sql);
            otherClient.execute("BEGIN", "INSERT INTO racing VALUES (5, 2)");

            (commitsFirst ? client : otherClient).execute("COMMIT");

            (commitsFirst ? otherClient : client).assertError("40001", "COMMIT");
            client.assertRows("SELECT count(*) FROM racing WHERE id = 5", "1");
        }
    }

    @Test
    void largeTransactionStillChecksItsFirstInsert() throws SQLException {
        String columns = IntStream.range(0, 300)
                .mapToObj(index -> "c" + index + " integer")
                .collect(Collectors.joining(", "));
        client.execute(
                "CREATE TABLE wide (id integer PRIMARY KEY, " + columns + ")",
                "BEGIN",
                "INSERT INTO wide VALUES (1)",
                "INSERT INTO wide VALUES (2)");
        otherClient.execute("INSERT INTO wide VALUES (1)");

        client.assertError("40001", "COMMIT");
    }

    @Test
    void openTransactionDoesNotConflictWithFeedOfOtherKeys() throws SQLException {
        client.execute(
                "CREATE TABLE fed (code text PRIMARY KEY)",
                "BEGIN",
                "INSERT INTO fed SELECT 'slow' || n FROM generate_series(1, 5000) n");
        for (int index = 0; index < 300; index++) {
            otherClient.execute("INSERT INTO fed VALUES ('fast" + index + "')");
        }

        client.execute("COMMIT");

        client.assertRows("SELECT count(*) FROM fed", "5300");
    }

    @Test
    void snapshotCannotInsertKeyThatItDoesNotSee() throws SQLException {
        client.execute(
                "CREATE TABLE unseen (id integer PRIMARY KEY)",
                "BEGIN ISOLATION LEVEL REPEATABLE READ",
                "SELECT * FROM unseen");
        otherClient.execute("INSERT INTO unseen VALUES (1)");

        client.assertError("40001", "INSERT INTO unseen VALUES (1)");
    }

    @Test
    void newKeyAndConcurrentDuplicateDoNotBothCommit() throws SQLException {
        client.execute(
                "CREATE TABLE late (id integer) DISTRIBUTED BY (id)",
                "INSERT INTO late VALUES (1)",
                "BEGIN",
                "ALTER TABLE late ADD UNIQUE (id)");
        otherClient.execute("INSERT INTO late VALUES (1)");
        client.assertError("40001", "COMMIT");

        otherClient.execute("DELETE FROM late", "BEGIN", "INSERT INTO late SELECT 2 FROM generate_series(1, 2)");
        client.execute("ALTER TABLE late ADD UNIQUE (id)");
        otherClient.assertError("40001", "COMMIT");
    }

    @Test
    void contendedUpsertsAreRepeatedAlsoDuringLayoutChanges() throws Exception {
        client.execute("CREATE TABLE counters (id integer PRIMARY KEY, hits integer)");
        List<Future<List<String>>> results = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 4; index++) {
                int coordinatorIndex = index % 2;
                results.add(executor.submit(() -> {
                    List<String> rows = new ArrayList<>();
                    try (SqlClient sender = connect(coordinatorIndex, "admin")) {
                        for (int round = 0; round < 30; round++) {
                            rows.addAll(sender.queryRows(
                                    "INSERT INTO counters VALUES (%s, 1) ON CONFLICT (id) DO UPDATE SET hits = counters.hits + 1 RETURNING *"
                                            .formatted(round / 3)));
                        }
                    }
                    return rows;
                }));
            }
            client.execute("ALTER TABLE counters SET (shards = 3)", "ALTER TABLE counters SET DISTRIBUTED REPLICATED");
        }
        Set<String> returnedRows = new HashSet<>();
        for (Future<List<String>> result : results) {
            returnedRows.addAll(result.get());
        }
        assertThat(returnedRows).hasSize(120);
        client.assertRows("SELECT count(*), min(hits), max(hits) FROM counters", "10|12|12");
    }

    @Test
    void copyChecksKeysAndConditionsAndTakesSequenceValues() throws Exception {
        client.execute("CREATE TABLE copied (id integer PRIMARY KEY CHECK (id > 0), position serial)");
        CopyManager copy = client.connection().unwrap(PGConnection.class).getCopyAPI();
        copy.copyIn("COPY copied (id) FROM STDIN", new StringReader("7\n8\n"));

        SqlClient.assertSqlState("23505", () -> copy.copyIn("COPY copied (id) FROM STDIN", new StringReader("9\n8\n")));
        SqlClient.assertSqlState("23514", () -> copy.copyIn("COPY copied (id) FROM STDIN", new StringReader("9\n0\n")));

        client.assertRows("SELECT * FROM copied ORDER BY id", "7|1", "8|2");
    }

    @Test
    void restoreAndUndropKeepKeysAndSequences() throws SQLException {
        client.execute(
                "CREATE TABLE kept (id integer GENERATED ALWAYS AS IDENTITY, code text) DISTRIBUTED BY (code)",
                "INSERT INTO kept (code) VALUES ('a'), ('a')",
                "CREATE SNAPSHOT duplicated FOR TABLE kept",
                "DELETE FROM kept WHERE id = 2",
                "ALTER TABLE kept ADD PRIMARY KEY (code)",
                "CREATE SNAPSHOT repaired FOR TABLE kept",
                "INSERT INTO kept (code) VALUES ('b')");

        client.assertError("23505", "RESTORE TABLE kept FOR SNAPSHOT duplicated");
        client.execute(
                "RESTORE TABLE kept FOR SNAPSHOT repaired",
                "DROP TABLE kept",
                "UNDROP TABLE kept",
                "INSERT INTO kept (code) VALUES ('c')");

        client.assertRows("SELECT * FROM kept ORDER BY id", "1|a", "4|c");
        client.assertError("23505", "INSERT INTO kept (code) VALUES ('a')");
    }

    @Test
    void sequenceGivesNoValueTwice() throws SQLException {
        client.execute("CREATE TABLE numbered (id bigserial, sender integer)");
        String script = "INSERT INTO numbered (sender) SELECT 1 FROM generate_series(1, 3) RETURNING id;".repeat(30);
        List<CompletableFuture<String>> outcomes =
                List.of(client.startStatement(script), otherClient.startStatement(script));
        outcomes.forEach(outcome -> assertThat(outcome.join()).isEqualTo("00000"));

        client.execute(
                "BEGIN",
                "INSERT INTO numbered DEFAULT VALUES",
                "SAVEPOINT before",
                "TRUNCATE numbered RESTART IDENTITY",
                "INSERT INTO numbered DEFAULT VALUES",
                "ROLLBACK TO before",
                "COMMIT",
                "INSERT INTO numbered DEFAULT VALUES");

        client.assertRows("SELECT count(DISTINCT id), max(id) FROM numbered", "182|182");
    }

    @Test
    void upsertNeedsThePrivilegesOfWhatItDoes() throws SQLException {
        client.execute(
                "CREATE SCHEMA guarded",
                "CREATE TABLE guarded.t (id serial PRIMARY KEY, n integer)",
                "GRANT USAGE ON SCHEMA guarded TO PUBLIC");
        try (SqlClient feed = connect(0, "feed")) {
            feed.assertError("42501", "SELECT nextval('guarded.t_id_seq')");
            client.execute("GRANT INSERT ON guarded.t TO PUBLIC");
            feed.execute("INSERT INTO guarded.t (n) VALUES (1) ON CONFLICT DO NOTHING");
            feed.assertError("42501", "INSERT INTO guarded.t (n) VALUES (1) RETURNING id");
            feed.assertError("42501", "SELECT setval('guarded.t_id_seq', 1)");
            client.execute("GRANT SELECT ON guarded.t TO PUBLIC");
            feed.execute("BEGIN");
            feed.assertError(
                    "42501", "INSERT INTO guarded.t VALUES (1, 2) ON CONFLICT (id) DO UPDATE SET n = excluded.n");
        }
    }

    @Test
    void violationShowsKeyOnlyToReadersOfTable() throws SQLException {
        client.execute(
                "CREATE SCHEMA hidden",
                "CREATE TABLE hidden.t (name text, n integer, PRIMARY KEY (name, n)) DISTRIBUTED BY (name)",
                "INSERT INTO hidden.t VALUES ('secret', 1), ('secret', 2)",
                "GRANT USAGE ON SCHEMA hidden TO PUBLIC",
                "GRANT UPDATE ON hidden.t TO PUBLIC");
        String update = "UPDATE hidden.t SET n = 0";
        try (SqlClient writer = connect(0, "blind_writer")) {
            assertThatThrownBy(() -> writer.execute(update))
                    .hasMessageContaining("violates unique constraint")
                    .hasMessageNotContaining("secret");

            client.execute("GRANT SELECT ON hidden.t TO PUBLIC");
            assertThatThrownBy(() -> writer.execute(update)).hasMessageContaining("(name, n)=(secret, 0)");
            assertThatThrownBy(() -> writer.execute(
                            "CREATE TEMPORARY TABLE own (n integer UNIQUE); INSERT INTO own VALUES (4), (4)"))
                    .hasMessageContaining("(n)=(4)");
        }
    }

    @Test
    void sequenceOfReplacedTableKeepsItsOwnName() throws SQLException {
        client.execute(
                "CREATE TABLE swapped (id serial, n integer)",
                "INSERT INTO swapped (n) VALUES (1), (2)",
                "ALTER TABLE swapped RENAME TO swapped_old",
                "CREATE TABLE swapped (LIKE swapped_old INCLUDING ALL)",
                "SELECT setval(pg_get_serial_sequence('swapped_old', 'id'), 100)",
                "SELECT setval(pg_get_serial_sequence('swapped', 'id'), 200)");

        client.assertRows("INSERT INTO swapped_old (n) VALUES (3) RETURNING id", "101");
        client.assertRows("INSERT INTO swapped (n) VALUES (3) RETURNING id", "201");
        client.assertRows("SELECT pg_get_serial_sequence('swapped', 'id')", "public.swapped_id_seq1");
    }

    @Test
    void nameThatTwoTablesUseIsRefused() throws SQLException {
        client.execute("CREATE SCHEMA staging");
        for (String table : List.of("public.moved", "staging.moved")) {
            client.execute(
                    "CREATE TABLE %s (id serial) DISTRIBUTED BY (id)".formatted(table),
                    "CREATE UNIQUE INDEX moved_index ON %s (id)".formatted(table));
        }
        client.execute("ALTER TABLE moved RENAME TO moved_old", "ALTER TABLE staging.moved SET SCHEMA public");

        client.assertError("42P09", "SELECT setval(pg_get_serial_sequence('moved', 'id'), 1)");
        client.assertError("42P09", "DROP INDEX moved_index");
        client.assertError("42P09", "CREATE TABLE sharing (id integer DEFAULT nextval('moved_id_seq'::regclass))");
    }

    @Test
    void restoreGivesColumnOfPrimaryKeyItsEarlierType() throws SQLException {
        client.execute(
                "CREATE TABLE retyped (id integer, line integer, PRIMARY KEY (id, line)) DISTRIBUTED BY (id)",
                "INSERT INTO retyped VALUES (1, 7)",
                "CREATE SNAPSHOT before_retyping",
                "ALTER TABLE retyped ALTER line TYPE text USING 'line ' || line",
                "RESTORE TABLE retyped FOR SNAPSHOT before_retyping",
                "DROP SNAPSHOT before_retyping");

        client.assertRows("SELECT id, line + 1 FROM retyped", "1|8");
        client.assertError("23505", "INSERT INTO retyped VALUES (1, 7)");
        client.assertError("23502", "INSERT INTO retyped VALUES (1, NULL)");
    }

    @Test
    void sequencesContinueAfterRestoredRows() throws SQLException {
        client.execute(
                "CREATE TABLE restarted (id serial, down integer GENERATED ALWAYS AS IDENTITY (INCREMENT -2), n integer)",
                "INSERT INTO restarted (n) VALUES (1), (2), (3)",
                "CREATE SNAPSHOT before_restart",
                "TRUNCATE restarted RESTART IDENTITY",
                "INSERT INTO restarted (n) VALUES (9)");

        for (String expectedRow : List.of("4|-7", "5|-9")) {
            client.execute("RESTORE TABLE restarted FOR SNAPSHOT before_restart");
            client.assertRows("INSERT INTO restarted (n) VALUES (4) RETURNING id, down", expectedRow);
        }
        client.execute("DROP SNAPSHOT before_restart");
    }

    @Test
    @ExpectedToFail("a writer does not remember the keys that DO UPDATE has inserted in earlier chunks of 32 MiB")
    void largeUpsertThatProposesKeyTwiceHasTheErrorOfPostgres() throws SQLException {
        client.execute("CREATE TABLE repeated (id integer PRIMARY KEY, n integer) WITH (shards = 1)");

        client.assertError(
                "21000",
                "INSERT INTO repeated SELECT n % 200000, n FROM generate_series(0, 200000) n ON CONFLICT (id) DO UPDATE SET n = 0");
    }

    @Test
    void httpUpsertsButDoesNotReturnRows() throws Exception {
        client.execute("CREATE TABLE posted (id serial PRIMARY KEY, n integer)", "INSERT INTO posted (n) VALUES (0)");
        String sql = "INSERT INTO posted VALUES (1, 5), (DEFAULT, 6) ON CONFLICT (id) DO UPDATE SET n = excluded.n";

        assertThat(cluster.sendHttp(0, "admin", "POST", "/v1/queries", "{\"sql\": \"" + sql + " RETURNING id\"}")
                        .body())
                .contains("0A000");
        assertThat(cluster.sendHttp(0, "admin", "POST", "/v1/queries", "{\"sql\": \"" + sql + "\"}")
                        .statusCode())
                .isEqualTo(202);

        client.waitForRows("SELECT * FROM posted ORDER BY id", "1|5", "2|6");
    }

    @Test
    void jdbcMetadataShowsKeys() throws SQLException {
        client.execute(
                "CREATE TABLE parents (a integer, b integer, PRIMARY KEY (b, a) NOT ENFORCED)",
                "CREATE TABLE children (id integer PRIMARY KEY, a integer, b integer, FOREIGN KEY (b, a) REFERENCES parents NOT ENFORCED)",
                "INSERT INTO parents VALUES (1, 1), (1, 1), (NULL, NULL)");
        DatabaseMetaData metadata = client.connection().getMetaData();

        assertThat(readColumns(metadata.getPrimaryKeys(null, "public", "parents"), "COLUMN_NAME", "KEY_SEQ"))
                .containsExactlyInAnyOrder("b 1", "a 2");
        assertThat(readColumns(metadata.getImportedKeys(null, "public", "children"), "PK_NAME", "PKCOLUMN_NAME"))
                .containsExactly("parents_pkey b", "parents_pkey a");
        assertThat(readColumns(
                        metadata.getIndexInfo(null, "public", "children", true, true), "INDEX_NAME", "COLUMN_NAME"))
                .containsExactly("children_pkey id");
    }

    private static List<String> readColumns(ResultSet rows, String first, String second) throws SQLException {
        List<String> values = new ArrayList<>();
        while (rows.next()) {
            values.add(rows.getString(first) + " " + rows.getString(second));
        }
        return values;
    }
}
