package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

/** Each table has a copy with the suffix {@code _model}, which is not spread. A query must give the same rows on both. */
class HotKeyTest extends ClientTestBase {
    private static final String ACCOUNT_SQL =
            "CASE WHEN n % 10 < 6 THEN 7 WHEN n % 10 = 6 THEN NULL ELSE 100 + n % 997 END";

    private static final List<String> QUERIES = List.of(
            "SELECT count(*), sum(amount) FROM lines# WHERE account = 7",
            "SELECT count(*), sum(amount) FROM lines# WHERE account = 107",
            "SELECT count(*), sum(amount) FROM lines# WHERE account IS NULL",
            "SELECT line_id FROM lines# WHERE account = 7 AND order_id IN (10, 11, 20) ORDER BY 1",
            "SELECT account, count(*), count(DISTINCT order_id) FROM lines# GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(s * s) FROM (SELECT sum(amount) s FROM lines# GROUP BY account, line_id / 3) g",
            "SELECT amount, count(DISTINCT account) FROM lines# GROUP BY 1 ORDER BY 1",
            "SELECT count(*), count(l.amount), count(o.id) FROM orders# o FULL JOIN lines# l ON l.account = o.account AND l.order_id = o.id",
            "SELECT count(*), sum(a.rate * l.amount) FROM lines# l JOIN accounts# a USING (account)",
            "SELECT count(*), count(l.amount) FROM accounts# a LEFT JOIN lines# l ON l.account = a.account AND l.amount > a.rate",
            "SELECT count(*) FROM accounts# a WHERE NOT EXISTS (SELECT FROM lines# l WHERE l.account = a.account AND l.line_id < 900)",
            "SELECT sum(n * amount) FROM (SELECT amount, row_number() OVER (PARTITION BY account ORDER BY line_id) n FROM lines#) w",
            "SELECT sum(n * amount) FROM (SELECT amount, rank() OVER (PARTITION BY account, amount ORDER BY line_id) n FROM lines#) w");

    @Test
    void spreadsRelatedTablesAndKeepsTheAnswersOfReadsAndWrites() throws SQLException, IOException {
        client.execute("CREATE SCHEMA sales", "SET search_path = sales", "BEGIN");
        createTable("orders", "SELECT n AS id, " + ACCOUNT_SQL + " AS account FROM generate_series(1, 220000) n");
        createTable(
                "lines",
                "SELECT 2 * n + k AS line_id, %s AS account, n AS order_id, (n + k) %% 13 AS amount FROM generate_series(1, 200000) n, generate_series(0, 1) k"
                        .formatted(ACCOUNT_SQL));
        createTable("accounts", "SELECT n AS account, n % 5 AS rate FROM generate_series(1, 50000) n");
        client.execute("COMMIT");

        client.waitForRows(
                "SELECT table_name, key, spread_column, shard_count > 1, row_count FROM gangway.hot_keys"
                        + " WHERE schema_name = 'sales' ORDER BY 1, 2",
                "lines|7|order_id|t|240000",
                "lines|null|order_id|t|40000",
                "orders|7|id|t|132000",
                "orders|null|id|t|22000");
        client.assertRows(
                "SELECT max(row_count) < 1.3 * avg(row_count) FROM gangway.shards WHERE table_name = 'lines'", "t");
        assertThat(explain("SELECT count(*) FROM orders o JOIN lines l ON l.account = o.account AND l.order_id = o.id"))
                .contains("hot keys spread by order_id")
                .doesNotContain("shuffle", "broadcast");
        assertThat(explain("SELECT * FROM lines WHERE account = 107")).contains("shards=1 ");
        assertSameAnswers();

        for (String suffix : List.of("", "_model")) {
            client.execute(
                    "INSERT INTO lines%s VALUES (-1, 7, 10, 1), (-2, 7, NULL, 2), (-3, NULL, 11, 3)".formatted(suffix),
                    "INSERT INTO lines%1$s SELECT -9 - id, account, id, 4 FROM orders%1$s WHERE id > 219000"
                            .formatted(suffix),
                    "UPDATE lines%s SET order_id = order_id + 10 WHERE line_id %% 7 = 0".formatted(suffix),
                    "UPDATE lines%s SET account = 7 WHERE account = 108".formatted(suffix),
                    "UPDATE lines%s SET amount = amount + 1 WHERE account = 7 AND order_id = 20".formatted(suffix),
                    "DELETE FROM lines%s WHERE account = 7 AND order_id %% 11 = 0".formatted(suffix),
                    """
                    MERGE INTO orders%s o USING (SELECT 7 AS account, n AS id FROM generate_series(219900, 220100) n) s
                    ON o.account = s.account AND o.id = s.id
                    WHEN MATCHED THEN UPDATE SET id = o.id - 200000 WHEN NOT MATCHED THEN INSERT VALUES (s.id, s.account)
                    """.formatted(suffix));
            client.connection()
                    .unwrap(PGConnection.class)
                    .getCopyAPI()
                    .copyIn(
                            "COPY lines%s FROM STDIN (FORMAT csv)".formatted(suffix),
                            new StringReader("-4,7,11,5\n-5,7,20,6\n"));
        }
        assertSameAnswers();

        // A converted column is a new one, so the table loses its spread column.
        for (String suffix : List.of("", "_model")) {
            client.execute(
                    "ALTER TABLE lines%s ALTER order_id TYPE bigint USING order_id + 10".formatted(suffix),
                    "INSERT INTO lines%s VALUES (-6, 7, 10, 1)".formatted(suffix),
                    "UPDATE lines%s SET amount = amount + 1 WHERE order_id = 20".formatted(suffix));
        }
        assertSameAnswers();
    }

    @Test
    void followsTheOptionHidesKeysFromOtherTeamsAndErasesThem() throws SQLException {
        client.execute(
                "CREATE SCHEMA web",
                "SET search_path = web",
                "CREATE TEAM outsiders",
                "CREATE USER olga TEAM outsiders",
                "GRANT USAGE ON SCHEMA web TO outsiders",
                """
                CREATE TABLE visits WITH (spread_by = 'page', shards = 12) DISTRIBUTED BY (site, email) AS
                SELECT 1 AS site, CASE WHEN n % 10 < 6 THEN 'bot' WHEN n % 10 = 6 THEN 'mia' ELSE n::text END AS email,
                       n % 500 AS page, n AS id
                FROM generate_series(1, 250000) n
                """);
        String keysSql = "SELECT key, spread_column FROM gangway.hot_keys WHERE table_name = 'visits' ORDER BY 1";
        client.waitForRows(keysSql, "(1, bot)|page", "(1, mia)|page");
        try (SqlClient outsider = connect(1, "olga")) {
            outsider.assertRows(keysSql);
            client.execute("GRANT SELECT ON visits TO outsiders");
            outsider.assertRows(keysSql, "(1, bot)|page", "(1, mia)|page");
        }

        client.assertError("0A000", "ALTER TABLE visits DROP page");
        client.assertError("42703", "ALTER TABLE visits SET (spread_by = 'missing')");
        client.assertError("22023", "ALTER TABLE visits SET (spread_by = 'email')");
        client.assertError("42P16", "CREATE TABLE unkeyed (id int) WITH (spread_by = 'none')");
        client.execute("ALTER TABLE visits SET (spread_by = 'id')");
        client.assertRows(keysSql, "(1, bot)|id", "(1, mia)|id");
        client.assertRows("SELECT 'spread_by=id' = ANY (reloptions) FROM pg_class WHERE relname = 'visits'", "t");
        client.assertRows("SELECT page FROM visits WHERE site = 1 AND email = 'bot' AND id = 1201", "201");

        client.execute("DELETE FROM visits WHERE email = 'mia'", "VACUUM visits");
        client.assertRows(keysSql, "(1, bot)|id");

        client.execute("ALTER TABLE visits SET (spread_by = 'none')");
        client.assertRows(keysSql);
        client.assertRows("SELECT count(*) FROM visits WHERE site = 1 AND email = 'bot'", "150000");
    }

    @Test
    void spreadsOnlyByColumnsOfEveryEnforcedKey() throws SQLException {
        client.execute(
                "CREATE TABLE journeys WITH (shards = 7, spread_by = 'leg') DISTRIBUTED BY (account) AS SELECT n AS id, -n AS leg, coalesce(%s, 0) AS account FROM generate_series(1, 220000) n"
                        .formatted(ACCOUNT_SQL));
        String columnSql = "SELECT DISTINCT spread_column FROM gangway.hot_keys WHERE table_name = 'journeys'";
        client.waitForRows(columnSql, "leg");
        client.assertError("0A000", "ALTER TABLE journeys ADD PRIMARY KEY (account, id)");

        client.execute(
                "ALTER TABLE journeys SET (spread_by = 'id')", "ALTER TABLE journeys ADD PRIMARY KEY (account, id)");

        client.assertRows(columnSql, "id");
        client.assertError("0A000", "ALTER TABLE journeys SET (spread_by = 'leg')");
        client.assertError("23505", "INSERT INTO journeys VALUES (10, 0, 7)");
        client.execute(
                "INSERT INTO journeys SELECT n, 0, 7 FROM generate_series(10, 1000, 10) n ON CONFLICT (account, id) DO UPDATE SET leg = 0");
        client.assertRows("SELECT count(*), count(*) FILTER (WHERE leg = 0) FROM journeys", "220000|100");
        client.assertRows("SELECT leg FROM journeys WHERE account = 7 AND id = 500", "0");
        // Another test's table of seven shards would take over this one's hot keys.
        client.execute("DROP TABLE journeys");
    }

    @Test
    void readsThePastAndRestoresABackupAcrossLayouts(@TempDir Path directory) throws SQLException, IOException {
        client.execute(
                "CREATE TABLE calls WITH (shards = 7, spread_by = 'none') DISTRIBUTED BY (account) AS SELECT n AS id, -n AS trunk, %s AS account FROM generate_series(1, 220000) n"
                        .formatted(ACCOUNT_SQL),
                "CREATE SNAPSHOT unspread FOR TABLE calls",
                "ALTER TABLE calls SET (spread_by = 'id')");
        client.waitForRows("SELECT count(*) FROM gangway.hot_keys WHERE table_name = 'calls'", "2");
        client.execute("CREATE SNAPSHOT by_id FOR TABLE calls");
        String url = "postgresql://admin@127.0.0.1:%s/gangway".formatted(getSqlPort(0));
        Path backup = directory.resolve("backup");
        GangwayCommand.runGangway("backup", "--directory", backup, "--url", url).requireSuccess();
        client.execute("ALTER TABLE calls SET (spread_by = 'trunk')");

        GangwayCommand.runGangway(
                        "restore", "--directory", backup, "--url", url, "--table", "public.calls", "--as", "restored")
                .requireSuccess();

        client.waitForRows("SELECT DISTINCT spread_column FROM gangway.hot_keys WHERE table_name = 'restored'", "id");
        for (String copy : List.of("calls FOR SNAPSHOT unspread", "calls FOR SNAPSHOT by_id", "restored")) {
            client.assertRows(
                    "SELECT count(*) FROM calls a JOIN %s AS b USING (account, id)".formatted(copy), "198000");
            client.assertRows("SELECT trunk FROM %s WHERE account = 7 AND id = 1001".formatted(copy), "-1001");
        }
    }

    @Test
    void replacesAGuessedColumnByTheOneThatAnotherCoordinatorsJoinsUse() throws SQLException {
        client.execute(
                "CREATE TABLE trips WITH (shards = 6) DISTRIBUTED BY (account) AS SELECT n AS id, %s AS account, n / 2 AS tour FROM generate_series(1, 220000) n"
                        .formatted(ACCOUNT_SQL));
        String columnSql = "SELECT DISTINCT spread_column FROM gangway.hot_keys WHERE table_name = 'trips'";
        client.waitForRows(columnSql, "id");
        String joinSql = "SELECT count(*) FROM trips a JOIN trips b USING (account, tour) WHERE a.id < b.id";

        for (int index = 0; index < 5; index++) {
            otherClient.assertRows(joinSql, "65999");
        }

        client.waitForRows(columnSql, "tour");
        client.assertRows(joinSql, "65999");
        assertThat(explain(joinSql)).doesNotContain("shuffle", "broadcast");
    }

    private void createTable(String name, String query) throws SQLException {
        client.execute(
                "CREATE TABLE %s DISTRIBUTED BY (account) AS %s".formatted(name, query),
                "CREATE TABLE %s_model WITH (spread_by = 'none') DISTRIBUTED BY (account) AS %s"
                        .formatted(name, query));
    }

    private void assertSameAnswers() throws SQLException {
        for (String sql : QUERIES) {
            assertThat(client.queryRows(sql.replace("#", "")))
                    .as(sql)
                    .isNotEmpty()
                    .isEqualTo(client.queryRows(sql.replace("#", "_model")));
        }
    }

    private String explain(String sql) throws SQLException {
        return String.join("\n", client.queryRows("EXPLAIN " + sql));
    }
}
