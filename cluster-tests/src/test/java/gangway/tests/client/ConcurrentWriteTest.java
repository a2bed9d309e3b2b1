package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.common.util.concurrent.Futures;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ConcurrentWriteTest extends ClientTestBase {
    private static final int WRITER_COUNT = 6;

    @Test
    void mergeCommitsBetweenTheKeyRangesOfAnotherTransaction() throws SQLException {
        client.execute(
                "CREATE TABLE ranged_keys (id integer)",
                "BEGIN",
                "MERGE INTO ranged_keys USING generate_series(2001, 3000) n ON id = n WHEN NOT MATCHED THEN INSERT VALUES (n)");
        otherClient.execute(
                "INSERT INTO ranged_keys SELECT generate_series(1, 1000); SELECT count(*) FROM ranged_keys; INSERT INTO ranged_keys SELECT generate_series(5001, 6000)");
        client.execute("COMMIT");

        client.assertRows("SELECT count(*) FROM ranged_keys", "3000");
    }

    @Test
    void repeatsConflictingAutocommitUpdatesWithoutLosingOne() throws Exception {
        client.execute("CREATE TABLE counter AS SELECT 0 AS n");

        assertThat(sumUpdateCounts("UPDATE counter SET n = n + 1 WHERE n < 50", 10))
                .isEqualTo(50);
        client.assertRows("TABLE counter", "50");
    }

    @Test
    void insertsAKeyOnceForConcurrentMerges() throws Exception {
        client.execute("CREATE TABLE totals (code text, n int)");

        sumUpdateCounts(
                "MERGE INTO totals USING (VALUES ('a')) s (code) ON totals.code = s.code WHEN MATCHED THEN UPDATE SET n = n + 1 WHEN NOT MATCHED THEN INSERT VALUES (s.code, 1)",
                1);

        client.assertRows("TABLE totals", "a|" + WRITER_COUNT);
    }

    @Test
    void commitsAfterReadingASwapThatItRolledBack() throws SQLException {
        client.execute("CREATE TABLE prices AS SELECT 1 AS n", "CREATE TABLE new_prices AS SELECT 2 AS n");
        client.execute("BEGIN", "SAVEPOINT s", "DROP TABLE prices", "ALTER TABLE new_prices RENAME TO prices");

        client.execute("TABLE prices", "ROLLBACK TO s", "TRUNCATE prices", "COMMIT");

        client.assertRows("TABLE prices UNION ALL TABLE new_prices", "2");
    }

    @Test
    void detectsAnAlterationAfterReadingOneThatItRolledBack() throws SQLException {
        client.execute("CREATE TABLE fees AS SELECT 1 AS n");
        client.execute("BEGIN", "SAVEPOINT s", "ALTER TABLE fees ADD note text", "TABLE fees", "ROLLBACK TO s");
        otherClient.execute("ALTER TABLE fees ADD currency text");

        client.assertError("40001", "DROP TABLE fees; COMMIT");
    }

    @Test
    void commitsMergesOfDifferentKeys() throws SQLException {
        String sql =
                "BEGIN; MERGE INTO rates USING (VALUES (%s)) s (id) ON rates.id = s.id WHEN NOT MATCHED THEN INSERT VALUES (s.id)";
        client.execute("CREATE TABLE rates (id bigint)", sql.formatted(1));

        otherClient.execute(sql.formatted(2), "COMMIT");
        client.execute("COMMIT");

        client.assertRows("SELECT id FROM rates ORDER BY id", "1", "2");
    }

    @ParameterizedTest
    @CsvSource({"20000, 0, 00000", "20000, 19999, 40001", "200, 0, 00000", "200, 7, 40001"})
    void comparesInterleavedTextKeysOfLargeMerges(int lastKey, int extraKey, String expectedState) throws SQLException {
        String sql =
                "BEGIN; MERGE INTO codes USING (SELECT 'k' || n AS code, n %% 3 AS region FROM (%s) t (n)) s ON %s WHEN NOT MATCHED THEN INSERT VALUES (s.code, s.region)";
        client.execute(
                "DROP TABLE IF EXISTS codes",
                "CREATE TABLE codes (code text, region int) DISTRIBUTED BY (code)",
                sql.formatted(
                        "SELECT generate_series(1, 20000, 2)", "codes.code = s.code AND codes.region = s.region"));
        otherClient.execute(
                sql.formatted(
                        "SELECT generate_series(2, %s, 2) UNION ALL SELECT %s".formatted(lastKey, extraKey),
                        "codes.region = s.region AND codes.code = s.code"),
                "COMMIT");

        SQLException failure = catchThrowableOfType(SQLException.class, () -> client.execute("COMMIT"));

        assertThat(failure == null ? "00000" : failure.getSQLState()).isEqualTo(expectedState);
        int expectedCount = lastKey / 2 + 1 + (failure == null ? 10_000 : 0);
        client.assertRows("SELECT count(*), count(DISTINCT code) FROM codes", expectedCount + "|" + expectedCount);
    }

    @Test
    void repeatsConflictingHttpUpdates() throws Exception {
        client.execute("CREATE TABLE posted AS SELECT 0 AS n", "ALTER TEAM admin PAUSE");
        for (int index = 0; index < WRITER_COUNT; index++) {
            cluster.sendHttp(index % 2, "admin", "POST", "/v1/queries", "{\"sql\": \"UPDATE posted SET n = n + 1\"}");
        }

        client.execute("ALTER TEAM admin RESUME");

        client.waitForRows("SELECT DISTINCT state FROM gangway.tickets WHERE sql LIKE 'UPDATE posted%'", "succeeded");
        client.assertRows("TABLE posted", Integer.toString(WRITER_COUNT));
    }

    @Test
    void keepsTheTicketOfAQueuedReadThroughASwap() throws Exception {
        String ticketsSql = "SELECT state FROM gangway.tickets WHERE team = 'reader'";
        try (SqlClient reader = connect(0, "reader");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            client.execute("CREATE TABLE report AS SELECT 'old'", "ALTER TEAM reader PAUSE");
            Future<List<String>> rows = executor.submit(() -> reader.queryRows("TABLE report"));
            client.waitForRows(ticketsSql, "queued");

            client.execute(
                    "CREATE TABLE fresh AS SELECT 'new'; ALTER TABLE report RENAME TO stale; ALTER TABLE fresh RENAME TO report",
                    "DROP TABLE stale",
                    "ALTER TEAM reader RESUME");

            assertThat(rows.get()).containsExactly("new");
            client.waitForRows(ticketsSql, "succeeded");
        }
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            quoteCharacter = '`',
            value = {
                "bpchar  | true                        | 'A1'          | 'A1  '          | 'A2'",
                "jsonb   | true                        | '[1]'         | '[1.0]'         | '[2]'",
                "jsonb[] | true                        | '{1}'         | '{1.0}'         | '{2}'",
                "float8  | true                        | '0'           | '-0'            | '2'",
                "numeric | true                        | '1'           | '1.00'          | '2'",
                "int     | t.billed = t.paid           | 1             | 1               | 2",
                "int     | t.billed = t.paid + 0 * s.n | 1             | 1               | 2"
            })
    void mergesConflictOnlyIfTheirKeysAreEqual(
            String type, String condition, String key, String equalKey, String otherKey) throws SQLException {
        client.execute("DROP TABLE IF EXISTS keyed", "CREATE TABLE keyed (k %s, billed int, paid int)".formatted(type));
        BiFunction<String, Integer, String> createMerge = (value, amount) ->
                "MERGE INTO keyed t USING (VALUES (%s::%s, %s)) s (k, n) ON t.k = s.k AND %s WHEN NOT MATCHED THEN INSERT VALUES (s.k, s.n, s.n)"
                        .formatted(value, type, amount, condition);

        client.execute("BEGIN", createMerge.apply(key, 10));
        otherClient.execute(createMerge.apply(equalKey, 20));
        client.assertError("40001", "COMMIT");

        client.execute("TRUNCATE keyed", "BEGIN", createMerge.apply(key, 10));
        otherClient.execute("INSERT INTO keyed VALUES (%s, 20, 20)".formatted(equalKey));
        client.assertError("40001", "COMMIT");

        client.execute("TRUNCATE keyed", "BEGIN", createMerge.apply(key, 10));
        otherClient.execute(createMerge.apply(otherKey, 10));
        client.execute("COMMIT");
        client.assertRows("SELECT count(*) FROM keyed", "2");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "INSERT INTO used VALUES (1)",
                "INSERT INTO unrelated VALUES (1); INSERT INTO used VALUES (1)",
                "DELETE FROM used WHERE false",
                "SELECT * FROM used LIMIT 0",
                "EXPLAIN ANALYZE SELECT * FROM used LIMIT 0",
                "EXPLAIN ANALYZE INSERT INTO unrelated (TABLE used LIMIT 0) UNION ALL TABLE unrelated",
                "CREATE TEMP VIEW nested AS TABLE used; SELECT * FROM nested LIMIT 0; DROP VIEW nested",
                "SELECT n FROM unrelated WHERE false AND n IN (TABLE used) UNION ALL TABLE unrelated",
                "CREATE TABLE copied (LIKE used)",
                "CREATE TABLE copied AS SELECT * FROM used LIMIT 0",
                "CREATE TABLE copied AS TABLE used WITH NO DATA"
            })
    void truncationConflictsWithAWriteSinceAUseThatReadsNoRow(String firstUse) throws SQLException {
        otherClient.execute(
                "DROP TABLE IF EXISTS used, unrelated, copied",
                "CREATE TABLE used (n int)",
                "CREATE TABLE unrelated (n int)");

        client.execute("BEGIN", firstUse);
        otherClient.execute("INSERT INTO used VALUES (2)");
        client.assertError("40001", "TRUNCATE used; COMMIT");
        client.execute("ROLLBACK");
        client.assertRows("TABLE used", "2");

        otherClient.execute("INSERT INTO used VALUES (3)");
        client.execute("BEGIN", firstUse, "TRUNCATE used", "COMMIT");
        client.assertRows("TABLE used");
    }

    /** Runs {@code sql} {@code runCount} times on each of several connections at once. */
    private static int sumUpdateCounts(String sql, int runCount) throws Exception {
        List<Callable<Integer>> writers = IntStream.range(0, WRITER_COUNT)
                .<Callable<Integer>>mapToObj(index -> () -> {
                    try (SqlClient writer = connect(index % 2, "admin");
                            Statement statement = writer.connection().createStatement()) {
                        int rowCount = 0;
                        for (int run = 0; run < runCount; run++) {
                            rowCount += statement.executeUpdate(sql);
                        }
                        return rowCount;
                    }
                })
                .toList();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            return executor.invokeAll(writers).stream()
                    .mapToInt(Futures::getUnchecked)
                    .sum();
        }
    }
}
