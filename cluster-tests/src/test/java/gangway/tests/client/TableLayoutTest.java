package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableLayoutTest extends ClientTestBase {
    @Test
    void keepsEstimatesCurrentThroughUpdatesAndAnalyze() throws SQLException {
        client.execute(
                "CREATE TABLE filled AS SELECT i AS id, NULL::int AS y, '{}'::jsonb AS j, ARRAY[i] AS a, i::text AS t"
                        + " FROM generate_series(1, 30000) i DISTRIBUTED BY (id)",
                "UPDATE filled SET y = 2025 + id % 2");
        assertThat(estimateRowCount("SELECT * FROM filled WHERE y = 2026")).isBetween(12_000L, 18_000L);

        client.execute(
                "DELETE FROM filled WHERE id <= 3000", "ALTER TABLE filled ADD z int", "VACUUM (ANALYZE) filled");
        assertThat(estimateRowCount("SELECT * FROM filled WHERE id < 3100")).isLessThan(500);
        assertThat(estimateRowCount("SELECT * FROM filled WHERE z IS NULL")).isEqualTo(27_000);

        client.execute("TRUNCATE filled", "ANALYZE filled", "ANALYZE");
        client.assertError("42P01", "ANALYZE missing");
    }

    @Test
    void storesRowsInTheOrderOfClusterBy() throws SQLException {
        client.execute(
                "CREATE TABLE lanes (id int, lane int, day date) WITH (shards = 1) CLUSTER BY (date_trunc('year', day), lane)",
                "INSERT INTO lanes SELECT i, i % 1000, date '2024-01-01' + i / 200 FROM generate_series(1, 100000) i",
                "INSERT INTO lanes VALUES (0, NULL, 'infinity'), (0, 1, NULL), (0, 2, '5000000-01-01')");

        client.assertRows("SELECT count(*), sum(id) FROM lanes WHERE lane = 7", "100|4950700");
        assertThat(countScannedRows("SELECT * FROM lanes WHERE lane = 7")).isLessThan(7000);

        String optionsSql = "SELECT reloptions[2] FROM pg_class WHERE relname = 'lanes'";
        client.execute("ALTER TABLE lanes RENAME lane TO route", "ALTER TABLE lanes ALTER route TYPE text");
        client.assertRows(optionsSql, "cluster_by=date_trunc('year',day),route");
        client.execute("ALTER TABLE lanes DROP day");
        client.assertRows(optionsSql, "cluster_by=route");
        client.execute("ALTER TABLE lanes CLUSTER BY (id)");
        client.assertRows(optionsSql, "cluster_by=id");
        client.assertError("42703", "ALTER TABLE lanes CLUSTER BY (day)");
        client.assertError("42804", "ALTER TABLE lanes CLUSTER BY (date_trunc('day', id))");
        client.assertError("0A000", "CREATE TABLE copied AS TABLE lanes CLUSTER BY (id + 1)");
    }

    @ParameterizedTest
    @ValueSource(strings = {"#", "# * 1234567890123", "md5(#::text)"})
    void readsFewRowsForKeysAndForADayByDefault(String keyTemplate) throws SQLException {
        client.execute("DROP TABLE IF EXISTS events", """
                CREATE TABLE events WITH (shards = 2) DISTRIBUTED BY (key) AS
                SELECT %s AS key, date '2024-01-01' + i / 400 - CASE i %% 33 WHEN 0 THEN i %% 59 ELSE 0 END AS day
                FROM generate_series(0, 299999) i""".formatted(keyTemplate.replace("#", "(i % 10000)")));
        String keyFilter = Stream.of("1", "20", "300", "4000")
                .map(key -> keyTemplate.replace("#", key))
                .collect(Collectors.joining(", ", "FROM events WHERE key IN (", ")"));

        client.assertRows("SELECT count(*) " + keyFilter, "120");
        assertThat(countScannedRows("SELECT * " + keyFilter)).isLessThan(300_000 / 20);
        assertThat(countScannedRows("SELECT * FROM events WHERE day = '2025-03-01'"))
                .isLessThan(300_000 / 8);
    }

    private long countScannedRows(String sql) throws SQLException {
        return findLastNumber("EXPLAIN ANALYZE " + sql, "scanned=([1-9]\\d*)");
    }

    private long estimateRowCount(String sql) throws SQLException {
        return findLastNumber("EXPLAIN " + sql, "rows=(\\d+)");
    }

    private long findLastNumber(String sql, String pattern) throws SQLException {
        String plan = String.join("\n", client.queryRows(sql));
        var matches = Pattern.compile(pattern).matcher(plan).results().toList();
        assertThat(matches).as(plan).isNotEmpty();
        return Long.parseLong(matches.getLast().group(1));
    }
}
