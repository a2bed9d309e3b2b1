package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A view gives another team its own rows, and nothing else. */
class ViewSecurityTest extends ClientTestBase {
    private static final String IS_VISIBLE = "NOT EXISTS (SELECT FROM finance.hidden h WHERE h.id = p.id)";

    @BeforeAll
    static void createTables() throws SQLException {
        try (SqlClient admin = connect(0, "admin")) {
            admin.execute(
                    "CREATE TEAM finance",
                    "CREATE TEAM sales",
                    "CREATE SCHEMA finance AUTHORIZATION finance",
                    "CREATE SCHEMA sales AUTHORIZATION sales",
                    "GRANT USAGE ON SCHEMA finance TO sales",
                    "CREATE TABLE finance.pay (id int, note text) DISTRIBUTED BY (id)",
                    "INSERT INTO finance.pay VALUES (1, 'secret'), (2, '7')",
                    "CREATE TABLE finance.hidden AS SELECT 1 AS id");
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT * FROM finance.pay p WHERE " + IS_VISIBLE,
                "SELECT * FROM finance.pay WHERE id NOT IN (SELECT id FROM finance.hidden)",
                "SELECT * FROM finance.pay WHERE id > (SELECT max(id) FROM finance.hidden)",
                "SELECT * FROM finance.pay WHERE md5(id::text) <> md5('1')",
                "SELECT p.* FROM finance.pay p JOIN finance.hidden h ON p.id = h.id + 1",
                "SELECT DISTINCT * FROM finance.pay p WHERE " + IS_VISIBLE + " UNION ALL SELECT 3, '8'",
                "SELECT id, note FROM finance.pay GROUP BY id, note HAVING min(id) > 1",
                "SELECT * FROM finance.pay EXCEPT SELECT * FROM finance.pay WHERE id = 1",
                "SELECT * FROM finance.pay WHERE id > 1 + random() / 2",
                "SELECT * FROM finance.pay p WHERE clock_timestamp() > '2000-01-01' AND " + IS_VISIBLE,
                "SELECT * FROM finance.pay ORDER BY id DESC, random() LIMIT 1",
                "SELECT p.* FROM finance.pay p, generate_series(2, p.id)",
                "SELECT generate_series(2, id) AS id, note FROM finance.pay"
            })
    void hidesFilteredRowsFromFailingExpressions(String viewQuery) throws SQLException {
        client.execute(
                "DROP VIEW IF EXISTS finance.staff",
                "CREATE VIEW finance.staff AS " + viewQuery,
                "GRANT SELECT ON finance.staff TO sales");
        try (SqlClient sales = connect(0, "sales")) {
            for (String clauses : List.of(
                    "WHERE note::int = 7",
                    "WHERE 1 / (id - 1) = 1",
                    "JOIN (VALUES (7)) v (code) ON note::int = code",
                    "WHERE note::int IN (SELECT 7)",
                    "WHERE (SELECT count(*) FROM generate_series(1, note::int)) = 7",
                    "GROUP BY id, note::int HAVING note::int = 7")) {
                sales.assertRows("SELECT id FROM finance.staff " + clauses, "2");
            }
        }
    }

    /** {@code %s} is a guess at the note of the removed row. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "CASE WHEN note = '%s' THEN 1 / 0 END = 1",
                "note = '%s' AND (id = 1 / (length(current_user) - 5) OR id = 7)",
                "(CASE WHEN note = '%s' THEN 5000000000 ELSE 1 END)::oid = 1",
                "(CASE WHEN note = '%s' THEN date '5000000-01-01' END)::timestamp IS NULL",
                "to_char(CASE WHEN note = '%s' THEN date '5000000-01-01' END, 'YYYY') IS NULL",
                "date_trunc('millennium', CASE WHEN note = '%s' THEN timestamp '4713-01-01 BC' END) IS NULL",
                "date_trunc('week', CASE WHEN note = '%s' THEN interval '1 day' END) IS NULL",
                "note = '%s' AND note ~ '('",
                "note = '%s' AND note ~ ANY (ARRAY['x', '('])",
                "substring(CASE WHEN note = '%s' THEN note END, 1, -1) IS NULL",
                "split_part(CASE WHEN note = '%s' THEN note END, 'a', 0) IS NULL"
            })
    void failsIndependentlyOfFilteredRows(String condition) throws SQLException {
        createGrantedView();
        try (SqlClient sales = connect(0, "sales")) {
            String sql = "SELECT id FROM finance.granted WHERE " + condition;

            assertThat(sales.startStatement(sql.formatted("secret")).join())
                    .isEqualTo(sales.startStatement(sql.formatted("absent")).join())
                    .doesNotStartWith("42");
        }
    }

    @Test
    void convertsNoDateOfAJoinedTableForAFilteredRow() throws SQLException {
        createGrantedView();
        try (SqlClient sales = connect(0, "sales")) {
            sales.execute("CREATE TABLE sales.guesses AS SELECT 'secret'::text AS note, date '5000000-01-01' AS day");

            sales.assertRows("SELECT id FROM finance.granted v JOIN sales.guesses g"
                    + " ON g.note = v.note AND to_char(g.day, 'YYYY') > v.note");
            sales.assertRows(
                    "SELECT id FROM finance.granted"
                            + " WHERE note <> 'secret' OR to_char((SELECT max(day) FROM sales.guesses), 'YYYY') > note",
                    "2");
        }
    }

    @Test
    @ExpectedToFail(
            value = "View barriers: a removed row's date beyond the range of timestamp fails the reader's conversion",
            withExceptions = AssertionError.class)
    void convertsNoDateOfAFilteredRow() throws SQLException {
        client.execute(
                "CREATE TABLE finance.days AS SELECT 1 AS id, date '5000000-01-01' AS day",
                "CREATE VIEW visible_days AS SELECT * FROM finance.days p WHERE " + IS_VISIBLE);

        assertThat(client.startStatement("SELECT id FROM visible_days WHERE to_char(day, 'YYYY') = '2000'")
                        .join())
                .isEqualTo("00000");
    }

    @Test
    void evaluatesNoBranchThatConstantsExclude() throws SQLException {
        createGrantedView();
        client.assertRows(
                "SELECT id FROM (SELECT *, 1 / 0 AS unused FROM finance.granted) v"
                        + " WHERE id = CASE WHEN 0 = 0 THEN 2 ELSE 1 / 0 END AND split_part(note, ',', 1) ~ '^7'",
                "2");
    }

    @Test
    void distinguishesBitwiseNotFromAPatternMatch() throws SQLException {
        createGrantedView();
        client.assertRows("SELECT ~id::int8 FROM finance.granted WHERE ~id = -3 AND note ~ '7'", "-3");
    }

    @Test
    void showsMeasurementsOnlyToReadersOfTheTables() throws Exception {
        createGrantedView();
        String sql = "SELECT pg_sleep(1.1) FROM finance.granted WHERE note <> 'absent'";
        assertThat(readPlan("EXPLAIN ANALYZE " + sql)).contains("actual rows=", "scanned=");
        try (SqlClient sales = connect(0, "sales")) {
            List<String> lines = sales.queryRows("EXPLAIN ANALYZE " + sql);

            assertThat(lines).contains("Rows: 1").noneMatch(line -> line.matches(".*(actual rows|scanned)=.*"));
            String ticketLine = Iterables.find(lines, line -> line.startsWith("Ticket: "));
            String path = "/console/api/ticket?id=" + ticketLine.substring("Ticket: ".length());
            TestCluster.waitUntilAsserted(() -> assertThat(
                            cluster.sendHttp(0, "admin", "GET", path, "").body())
                    .contains("actual rows="));
            assertThat(cluster.sendHttp(0, "sales", "GET", path, "").body())
                    .contains("pg_sleep")
                    .doesNotContain("actual rows=", "scannedRowCount");
        }
    }

    private void createGrantedView() throws SQLException {
        client.execute(
                "CREATE OR REPLACE VIEW finance.granted AS SELECT * FROM finance.pay p WHERE " + IS_VISIBLE,
                "GRANT SELECT ON finance.granted TO sales");
    }

    @Test
    void computesItsOwnColumnsOnlyForVisibleRows() throws SQLException {
        client.execute("CREATE VIEW codes WITH (security_barrier) AS SELECT note::int AS code FROM finance.pay p WHERE "
                + IS_VISIBLE);
        client.assertRows("SELECT * FROM codes WHERE code = 7", "7");
    }

    @Test
    void plansInfallibleConditionsAsIfTheViewWereInlined() throws SQLException {
        String query = "SELECT * FROM finance.pay p WHERE " + IS_VISIBLE;
        client.execute("CREATE VIEW visible AS " + query);
        String explain =
                "EXPLAIN SELECT * FROM %s v JOIN finance.pay USING (id) WHERE id = 2 AND lower(v.note) LIKE '7%%'";
        assertThat(readPlan(explain.formatted("visible"))).isEqualTo(readPlan(explain.formatted("(" + query + ")")));
    }

    /** Omits worker numbers, because the choice among replicas is random. */
    private String readPlan(String sql) throws SQLException {
        return String.join("\n", client.queryRows(sql)).replaceAll("worker-\\d+", "worker");
    }

    @Test
    void requiresTheSelectPrivilegeToCreateAView() throws SQLException {
        try (SqlClient sales = connect(0, "sales")) {
            sales.assertError("42501", "CREATE VIEW sales.blocker AS SELECT * FROM finance.pay");
            sales.assertError("42501", "CREATE TEMPORARY VIEW blocker AS SELECT * FROM finance.pay");
        }
    }
}
