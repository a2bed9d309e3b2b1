package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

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
