package gangway.tests.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares {@code QUALIFY}, {@code IGNORE NULLS} and {@code approx_count_distinct}, which PostgreSQL lacks, with standard SQL. */
final class AnalyticExtensionTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 3);
        cluster.executeSql(
                """
                CREATE TABLE readings WITH (shards = 6) AS
                SELECT id, id % 7 AS meter, CASE WHEN id % 3 = 0 AND id % 200 < 60 THEN id * 37 % 1001 END AS value
                FROM generate_series(1, 1500) id DISTRIBUTED BY (id)""",
                "CREATE TABLE events WITH (shards = 6) AS SELECT generate_series(1, 400000) AS id DISTRIBUTED BY (id)");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SELECT id FROM readings QUALIFY row_number() OVER (PARTITION BY meter ORDER BY id DESC) = 1 | SELECT max(id) FROM readings GROUP BY meter
            SELECT id, rank() OVER w AS r FROM readings WINDOW w AS (ORDER BY id) QUALIFY r <= 2 | VALUES (1, 1), (2, 2)
            SELECT id, count(*) OVER () FROM readings r QUALIFY (rank() OVER w) = 1 WINDOW w AS (ORDER BY id) | VALUES (1, 1500)
            SELECT -id AS id FROM readings QUALIFY id = 3 | SELECT -3
            SELECT meter FROM readings GROUP BY meter HAVING meter < 5 QUALIFY sum(id) = max(sum(id)) OVER () | SELECT 2
            SELECT DISTINCT meter FROM readings QUALIFY NOT lag(id) OVER (ORDER BY id) > 7 ORDER BY 1 LIMIT 2 | VALUES (0), (1)
            SELECT (SELECT id FROM readings WHERE meter = m QUALIFY row_number() OVER (ORDER BY id) = 2) FROM generate_series(1, 2) m | VALUES (8), (9)
            SELECT id FROM readings QUALIFY row_number() OVER (ORDER BY id) IN (SELECT 4) | SELECT 4
            SELECT qualify.id FROM readings qualify WHERE id = 1 | SELECT 1
            SELECT a FROM readings qualify (a) JOIN events ON a = id AND id = 1 | SELECT 1
            SELECT id, last_value(value) IGNORE NULLS OVER (PARTITION BY meter ORDER BY id) FROM readings | SELECT id, (SELECT value FROM readings WHERE meter = r.meter AND id <= r.id AND value IS NOT NULL ORDER BY id DESC LIMIT 1) FROM readings r
            SELECT id, lag(value, 2, -1 IGNORE NULLS) OVER (ORDER BY id) FROM readings | SELECT id, coalesce((SELECT value FROM readings WHERE id < r.id AND value IS NOT NULL ORDER BY id DESC OFFSET 1 LIMIT 1), -1) FROM readings r
            SELECT id, lag(value, -1) IGNORE NULLS OVER (ORDER BY id) FROM readings | SELECT id, (SELECT value FROM readings WHERE id > r.id AND value IS NOT NULL ORDER BY id LIMIT 1) FROM readings r
            SELECT id, lead(value, 0) IGNORE NULLS OVER (ORDER BY id), lag(value) RESPECT NULLS OVER (ORDER BY id) FROM readings | SELECT id, value, lag(value) OVER (ORDER BY id) FROM readings
            SELECT meter, approx_count_distinct(value), approx_count_distinct(id) FILTER (WHERE id < 9) FROM readings GROUP BY meter | SELECT meter, count(DISTINCT value), count(id) FILTER (WHERE id < 9) FROM readings GROUP BY meter
            SELECT (SELECT approx_count_distinct(value) FROM readings WHERE meter = m) FROM generate_series(6, 7) m | SELECT count(DISTINCT value) FROM readings WHERE meter = 6 UNION ALL SELECT 0
            SELECT id, approx_count_distinct(value) OVER (ORDER BY id ROWS 40 PRECEDING) FROM readings | SELECT id, (SELECT count(DISTINCT value) FROM readings WHERE id BETWEEN r.id - 40 AND r.id) FROM readings r
            SELECT approx_count_distinct(v), approx_count_distinct(v::text::jsonb), approx_count_distinct(DISTINCT v) FROM (VALUES (1.0), (1.00), (2)) t (v) | SELECT 2, 2, 2
            SELECT approx_count_distinct(e.id) FROM readings r JOIN events e ON e.id = r.id GROUP BY ROLLUP (r.meter) | SELECT (SELECT approx_count_distinct(g) FROM generate_series(1, 1500) g) UNION ALL SELECT count(*) FROM readings GROUP BY meter
            """)
    void givesTheRowsOfTheStandardForm(String sql, String standardSql) throws SQLException {
        assertThat(cluster.queryRows(sql))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(cluster.queryRows(standardSql));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            SELECT meter FROM readings GROUP BY meter QUALIFY id = 1 | 42803
            SELECT rank() OVER (ORDER BY id) AS r FROM readings QUALIFY sum(r) OVER () > 1 | 42P20
            SELECT rank() OVER (ORDER BY id) AS r FROM readings QUALIFY EXISTS (SELECT WHERE r = 1) | 0A000
            SELECT id FROM readings QUALIFY generate_series(1, 2) = 1 | 0A000
            SELECT sum(value) IGNORE NULLS OVER () FROM readings | 42809
            SELECT array_agg(value IGNORE NULLS) FROM readings | 0A000
            SELECT lag_ignore_nulls(value) OVER () FROM readings | 42809
            """)
    void refusesAMisuse(String sql, String expectedState) throws SQLException {
        try (Connection connection = cluster.openConnection(0, "admin")) {
            assertThat(QueryOutcome.executeSql(connection, sql).sqlState()).isEqualTo(expectedState);
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {257, 3000, 21_000, 40_000, 400_000})
    void estimatesWithinFourPercent(int distinctCount) throws SQLException {
        for (String value :
                new String[] {"id % $", "'order ' || id % $", "id % $ * 0.01", "DATE '2000-01-01' + id % $"}) {
            String sql = "SELECT approx_count_distinct(%s) FROM events"
                    .formatted(value.replace("$", Integer.toString(distinctCount)));
            assertThat(Integer.parseInt(cluster.queryRows(sql).getFirst()))
                    .as(sql)
                    .isCloseTo(distinctCount, withinPercentage(4));
        }
    }
}
