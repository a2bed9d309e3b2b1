package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Past reads and {@code RESTORE TABLE} after tables and columns were renamed, replaced or converted. */
class PastDefinitionTest extends ClientTestBase {
    /** Replaces the method of the base class. */
    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 1, "--coordinators", 2, "--workers", 2);
    }

    @Test
    @ExpectedToFail(
            value = "PD6: the column gets the type with which it was added",
            withExceptions = AssertionError.class)
    void restoreKeepsTheTypeOfALaterColumn() throws SQLException {
        client.execute(
                "CREATE TABLE tariffs AS SELECT 1 AS id",
                "CREATE SNAPSHOT without_rate FOR TABLE tariffs",
                "ALTER TABLE tariffs ADD rate int DEFAULT 5",
                "ALTER TABLE tariffs ALTER rate TYPE numeric(10, 2)",
                "RESTORE TABLE tariffs FOR SNAPSHOT without_rate",
                "INSERT INTO tariffs VALUES (2, 0.75)");

        client.assertRows("SELECT rate FROM tariffs WHERE id = 2", "0.75");
    }

    @Test
    void readsAColumnThatWasReplacedByACopy() throws SQLException {
        String viewSql = "CREATE VIEW posting_totals AS SELECT account, sum(amount) FROM postings GROUP BY account";
        client.execute(
                "CREATE TABLE postings (account varchar(4), amount int) DISTRIBUTED RANDOMLY",
                "INSERT INTO postings VALUES ('4000', 100)",
                viewSql);
        List<String> points = capturePoints("copied", "postings");
        client.execute(
                "ALTER TABLE postings ADD account_new varchar(10)",
                "UPDATE postings SET account_new = account || '-1'",
                "ALTER TABLE postings DROP account CASCADE",
                "ALTER TABLE postings RENAME account_new TO account",
                viewSql);

        for (String point : points) {
            otherClient.assertRows("SELECT * FROM postings " + point, "4000|100");
            otherClient.assertRows("SELECT * FROM posting_totals " + point, "4000|100");
        }
        client.execute("RESTORE TABLE postings FOR SNAPSHOT copied");
        client.assertRows("TABLE posting_totals", "4000|100");
    }

    @Test
    void keepsTheNamesAndTypesOfItsColumns() throws SQLException {
        client.execute(
                "CREATE TABLE entries AS SELECT 1 AS debit, 2 AS credit, 3 AS fee",
                "CREATE VIEW earlier_debits AS SELECT debit FROM entries");
        List<String> points = capturePoints("swapped", "entries");
        client.execute(
                "BEGIN",
                "ALTER TABLE entries RENAME debit TO interim",
                "ALTER TABLE entries RENAME credit TO debit",
                "ALTER TABLE entries RENAME interim TO credit",
                "ALTER TABLE entries ALTER fee TYPE bigint",
                "ALTER TABLE entries RENAME fee TO charge");
        client.assertRows("SELECT debit, credit FROM entries FOR SNAPSHOT swapped", "1|2");
        client.execute("COMMIT", "CREATE VIEW later_debits AS SELECT debit FROM entries");

        for (String point : points) {
            otherClient.assertRows(
                    "SELECT to_json(e), charge, sum(fee) OVER () / 2 FROM entries %s e".formatted(point),
                    "{\"debit\":1,\"credit\":2,\"fee\":3}|3|1");
            otherClient.assertRows("SELECT * FROM earlier_debits " + point, "1");
            otherClient.assertRows("SELECT * FROM later_debits " + point, "1");
        }
        client.execute(
                "ALTER TABLE entries SET (history_retention = '0')", "ALTER TABLE entries RENAME charge TO toll");
        otherClient.assertRows("SELECT debit, fee FROM entries FOR SNAPSHOT swapped", "1|3");
    }

    @Test
    void aLaterNameChangesNoOtherReference() throws SQLException {
        client.execute(
                "CREATE TABLE lanes AS SELECT 1 AS lane_id, 'HAM' AS code",
                "CREATE TABLE carriers AS SELECT 1 AS lane_id, 'Acme' AS label",
                "CREATE SNAPSHOT routed FOR TABLE lanes, carriers",
                "ALTER TABLE lanes RENAME code TO label",
                "SET gangway.snapshot = routed");

        client.assertRows("SELECT label, lanes.label FROM lanes NATURAL JOIN carriers", "Acme|HAM");
        client.assertError("42702", "SELECT (SELECT label FROM lanes) FROM carriers");
        client.assertRows("SELECT (SELECT carriers.label FROM lanes) FROM carriers", "Acme");
        client.assertRows("SELECT label, count(*) FROM lanes GROUP BY label", "HAM|1");
    }

    @Test
    void neverBindsALaterNameToAnotherTable() throws SQLException {
        client.execute(
                "CREATE TABLE closed AS SELECT 2 AS id",
                "CREATE TABLE bills AS SELECT g AS account_id, g AS region FROM generate_series(1, 5) g");
        List<String> points = capturePoints("closing", "closed");
        client.execute("ALTER TABLE closed RENAME id TO account_id", "ALTER TABLE closed ADD region int");

        for (String point : points) {
            String past = "closed " + point;
            for (String source : List.of(past, "(SELECT * FROM %s) s".formatted(past))) {
                for (String column : List.of("account_id", "region")) {
                    client.assertError(
                            "42702",
                            "DELETE FROM bills WHERE %s IN (SELECT %s FROM %s)".formatted(column, column, source));
                }
                client.assertError("42702", "SELECT * FROM bills NATURAL JOIN " + source);
            }
            client.assertRows(
                    "SELECT region FROM bills WHERE account_id IN (SELECT c.account_id FROM %s c)".formatted(past),
                    "2");
            client.assertRows("SELECT region FROM bills JOIN %s USING (account_id)".formatted(past), "2");
            client.assertRows("SELECT (SELECT g + account_id FROM generate_series(1, 1) g) FROM " + past, "3");
        }
    }

    @Test
    void preparesAReadWhoseTimeDecidesItsColumns() throws SQLException {
        client.execute("CREATE TABLE tolls AS SELECT 1 AS id");
        String earlierTime = client.queryRows("SELECT now()::text").getFirst();
        client.execute("ALTER TABLE tolls ADD note text");
        String laterTime = client.queryRows("SELECT now()::text").getFirst();

        // The driver describes the statement for an untyped parameter, and the portal for a typed one.
        for (int sqlType : List.of(Types.OTHER, Types.VARCHAR)) {
            String sql = "SELECT * FROM tolls FOR SYSTEM_TIME AS OF CAST(? AS timestamptz) t" + sqlType;
            try (PreparedStatement statement = client.connection().prepareStatement(sql)) {
                for (int index = 0; index < 12; index++) {
                    boolean isLater = index == 8;
                    statement.setObject(1, isLater ? laterTime : earlierTime, sqlType);
                    try (ResultSet rows = statement.executeQuery()) {
                        assertThat(rows.getMetaData().getColumnCount()).isEqualTo(isLater ? 2 : 1);
                        assertThat(rows.next()).isTrue();
                        assertThat(rows.getInt("id")).isEqualTo(1);
                    }
                }
            }
        }
    }

    @Test
    @ExpectedToFail(value = "NE3: Parse resolves the names in the present table", withExceptions = SQLException.class)
    void readsADroppedColumnWithATimeParameter() throws SQLException {
        client.execute("CREATE TABLE duties AS SELECT 1 AS id, 5 AS amount");
        String time = client.queryRows("SELECT now()::text").getFirst();
        client.execute("ALTER TABLE duties DROP amount");

        try (PreparedStatement statement =
                client.connection().prepareStatement("SELECT amount FROM duties FOR SYSTEM_TIME AS OF ?")) {
            statement.setObject(1, time, Types.OTHER);
            try (ResultSet rows = statement.executeQuery()) {
                assertThat(rows.next()).isTrue();
                assertThat(rows.getInt(1)).isEqualTo(5);
            }
        }
    }

    @Test
    void keepsTheColumnOrderOfAFunctionsAsterisk() throws SQLException {
        client.execute(
                "CREATE TABLE journal AS SELECT 1 AS id, 10 AS debit, 20 AS credit",
                "CREATE FUNCTION list_journal() RETURNS TABLE (id int, debit int, credit int) LANGUAGE sql AS 'TABLE journal'",
                "CREATE SNAPSHOT ordered FOR TABLE journal",
                "ALTER TABLE journal DROP debit",
                "ALTER TABLE journal ADD debit int",
                "SET gangway.snapshot = ordered");

        client.assertRows("SELECT debit, credit FROM list_journal()", "10|20");
    }

    @Test
    void functionReadsASnapshotWithTheColumnsForWhichItWasWritten() throws SQLException {
        String createSql = "CREATE OR REPLACE FUNCTION %s() RETURNS TABLE (%s) LANGUAGE sql AS '%s'";
        String oldColumns = "d int, c int";
        client.execute(
                "CREATE TABLE transfers AS SELECT 10 AS debit, 20 AS credit",
                createSql.formatted("list_early", oldColumns, "TABLE transfers UNION ALL TABLE transfers LIMIT 1"),
                createSql.formatted("list_replaced", oldColumns, "TABLE transfers"),
                "CREATE FUNCTION list_rows() RETURNS SETOF transfers LANGUAGE sql AS 'TABLE transfers'",
                createSql.formatted("list_nested", "debit int, credit int", "SELECT * FROM list_rows()"),
                "CREATE SNAPSHOT transferred FOR TABLE transfers",
                createSql.formatted("list_between", oldColumns, "TABLE transfers"),
                "ALTER TABLE transfers DROP debit",
                "ALTER TABLE transfers ADD debit int",
                createSql.formatted("list_late", "c int, d int", "TABLE transfers"),
                createSql.formatted("list_replaced", oldColumns, "SELECT y, x FROM transfers AS p (x, y)"),
                "SET gangway.snapshot = transferred");

        for (String name : List.of("list_early", "list_between", "list_late", "list_replaced")) {
            client.assertRows("SELECT '%s', d, c FROM %s()".formatted(name, name), name + "|10|20");
        }
        client.assertRows("SELECT debit, credit FROM list_rows()", "10|20");
        client.assertRows("SELECT debit, credit FROM list_nested()", "10|20");
    }

    @Test
    void snapshotKeepsThePositionsOfAnUnchangedAsterisk() throws SQLException {
        client.execute(
                "CREATE TABLE routes AS SELECT 1 AS origin, 2 AS destination",
                "CREATE TABLE ports (id int)",
                "CREATE VIEW route_view AS TABLE routes",
                "CREATE SNAPSHOT with_routes FOR TABLE routes",
                "CREATE SNAPSHOT without_routes FOR TABLE ports");
        createFunction("reverse_table", "TABLE (destination int, origin int)", "TABLE routes");
        createFunction("reverse_view", "TABLE (destination int, origin int)", "TABLE route_view");

        for (String snapshotName : List.of("with_routes", "without_routes")) {
            client.execute("SET gangway.snapshot = " + snapshotName);
            client.assertRows("SELECT * FROM reverse_table() t, reverse_view() v", "1|2|1|2");
        }
    }

    @Test
    void laterFunctionReadsARenamedColumnUnderItsPresentName() throws SQLException {
        client.execute(
                "CREATE TABLE sales (amount int, reg text)",
                "INSERT INTO sales VALUES (10, 'north'), (20, 'south')",
                "CREATE SNAPSHOT sold FOR TABLE sales",
                "ALTER TABLE sales RENAME reg TO region",
                "CREATE FUNCTION sum_region(region text) RETURNS bigint LANGUAGE sql AS"
                        + " 'WITH source AS (TABLE sales) SELECT sum(amount) FROM source WHERE region = $1'",
                "SET gangway.snapshot = sold");

        client.assertRows("SELECT sum_region('north')", "10");
    }

    @Test
    void nestedFunctionsKeepTheirColumnsAfterOneWasReplaced() throws SQLException {
        String oldResult = "TABLE (id int, net int, tax int)";
        String newResult = "TABLE (id int, tax int, net int)";
        client.execute(
                "CREATE TABLE costs AS SELECT 1 AS id, 100 AS net, 19 AS tax", "CREATE VIEW cost_view AS TABLE costs");
        createFunction("cost_table", oldResult, "TABLE costs");
        createFunction("cost_set", "SETOF costs", "TABLE costs");
        createFunction("cost_list", "SETOF costs", "SELECT id, net, tax FROM costs");
        createFunction("cost_wrapper", "SETOF costs", "SELECT * FROM cost_table()");
        createFunction("cost_filter", oldResult, "SELECT * FROM cost_set() WHERE id IN (SELECT id FROM costs)");
        createFunction("cost_union", oldResult, "TABLE costs UNION SELECT * FROM cost_set()");
        createFunction("cost_aliases", oldResult, "SELECT a, b, c FROM cost_set() AS s (a, b, c)");
        createFunction("cost_view_table", oldResult, "TABLE cost_view");
        createFunction("cost_view_set", "SETOF costs", "TABLE cost_view");
        createFunction("cost_view_renamed", "TABLE (a int, b int, c int)", "TABLE cost_view");
        createFunction("cost_view_aliases", "int", "SELECT b FROM cost_view AS v (a, b, c)");
        createFunction("cost_view_union", "bigint", "SELECT sum(net) FROM (TABLE costs UNION TABLE cost_view) u");
        client.execute(
                "CREATE SNAPSHOT costed FOR TABLE costs",
                "ALTER TABLE costs DROP net CASCADE",
                "ALTER TABLE costs ADD net bigint",
                "CREATE VIEW cost_view AS TABLE costs",
                "CREATE VIEW later_costs AS SELECT * FROM cost_set()");
        createFunction("later_set", "SETOF costs", "TABLE costs");
        createFunction("later_union", newResult, "TABLE costs UNION SELECT * FROM cost_set()");
        client.execute("SET gangway.snapshot = costed");

        for (String source : List.of(
                "cost_table()",
                "cost_set()",
                "cost_list()",
                "cost_wrapper()",
                "cost_filter()",
                "cost_union()",
                "cost_aliases()",
                "cost_view_table()",
                "cost_view_set()",
                "later_set()",
                "later_union()",
                "later_costs")) {
            client.assertRows("SELECT '%s', net, tax FROM %s".formatted(source, source), source + "|100|19");
        }
        client.assertRows("SELECT * FROM cost_set()", "1|100|19");
        client.assertError("55000", "SELECT * FROM cost_view_renamed()");
        client.assertError("55000", "SELECT cost_view_union()");
        client.assertError("55000", "SELECT cost_view_aliases()");
    }

    @Test
    void laterCallerOfASetFunctionFailsOnlyIfItNeedsALaterColumn() throws SQLException {
        client.execute("CREATE TABLE prices AS SELECT 100 AS net, 19 AS tax");
        createFunction("price_set", "SETOF prices", "TABLE prices");
        client.execute(
                "CREATE SNAPSHOT priced FOR TABLE prices",
                "ALTER TABLE prices DROP net, ADD gross int",
                "ALTER TABLE prices RENAME tax TO vat",
                "CREATE VIEW price_view AS SELECT * FROM price_set()");
        createFunction("price_table", "TABLE (a int, b int)", "SELECT * FROM price_set()");
        client.assertRows("SELECT vat FROM price_view FOR SNAPSHOT priced", "19");
        client.execute("SET gangway.snapshot = priced");

        client.assertRows("SELECT *, vat FROM price_set()", "100|19|19");
        client.assertRows("SELECT a FROM price_table()", "19");
        client.assertError("42703", "SELECT b FROM price_table()");
        client.assertError("42703", "SELECT gross FROM price_view");
    }

    private void createFunction(String name, String result, String sql) throws SQLException {
        client.execute("CREATE FUNCTION %s() RETURNS %s LANGUAGE sql STABLE AS '%s'".formatted(name, result, sql));
    }

    @Test
    void refusesToRoundAFloatWhateverItsTextIs() throws SQLException {
        client.execute(
                "CREATE TABLE rates AS SELECT 1 AS id, 0.1::float8 + 0.2::float8 AS rate",
                "CREATE SNAPSHOT inexact FOR TABLE rates",
                "UPDATE rates SET rate = 0.5",
                "CREATE SNAPSHOT exact FOR TABLE rates",
                "DROP TABLE rates",
                "CREATE TABLE rates (id int, rate numeric)",
                "CREATE VIEW current_rates AS TABLE rates",
                "SET extra_float_digits = 0");

        client.assertError("0A000", "RESTORE TABLE rates FOR SNAPSHOT inexact");
        client.execute("RESTORE TABLE rates FOR SNAPSHOT exact");
        client.assertRows("TABLE rates", "1|0.5");
    }

    @Test
    void refusesANameThatATableOutsideTheSnapshotHad() throws SQLException {
        client.execute(
                "CREATE TABLE this_week AS SELECT 100 AS amount",
                "CREATE TABLE last_week AS SELECT 7 AS amount",
                "CREATE SNAPSHOT partial FOR TABLE this_week",
                "DROP TABLE last_week",
                "ALTER TABLE this_week RENAME TO last_week");

        client.assertError("72000", "TABLE last_week FOR SNAPSHOT partial");
        client.execute("ALTER TABLE last_week RENAME TO week_1");
        client.assertRows("TABLE week_1 FOR SNAPSHOT partial", "100");
    }

    @Test
    void refusesOnlyTheReadsThatNeedALaterColumn() throws SQLException {
        client.execute("CREATE TABLE invoices AS SELECT 5 AS amount");
        List<String> points = capturePoints("narrow", "invoices");
        client.execute(
                "ALTER TABLE invoices ADD cents int DEFAULT 0",
                "UPDATE invoices SET cents = 100 * amount",
                "CREATE VIEW all_invoices AS WITH source AS (TABLE invoices) TABLE source",
                "CREATE FUNCTION list_invoices() RETURNS SETOF invoices LANGUAGE sql STABLE AS 'TABLE invoices'");

        for (String point : points) {
            client.assertRows("SELECT sum(amount) FROM all_invoices " + point, "5");
            client.assertError("42703", "SELECT cents FROM invoices " + point);
            client.assertError("42703", "SELECT sum(cents) FROM all_invoices " + point);
            client.assertError("42703", "SELECT count(*) FROM all_invoices %s WHERE cents = 0".formatted(point));
        }
        client.execute("SET gangway.snapshot = narrow");
        client.assertRows("SELECT amount FROM list_invoices()", "5");
    }

    @Test
    void keepsTheNamesOfRotatedTables() throws SQLException {
        client.execute(
                "CREATE TABLE current_month AS SELECT 100 AS amount",
                "CREATE TABLE previous_month AS SELECT 7 AS amount",
                "CREATE VIEW earlier_view AS TABLE current_month");
        String time = capturePoints("rotated", "current_month, previous_month").getLast();
        client.execute(
                "DROP TABLE previous_month",
                "ALTER TABLE current_month RENAME TO previous_month",
                "CREATE TABLE current_month (amount int)",
                "CREATE VIEW later_view AS SELECT (TABLE current_month) AS a, (TABLE previous_month) AS b");

        otherClient.assertError("72000", "SELECT * FROM previous_month " + time);
        otherClient.assertRows("SELECT * FROM earlier_view " + time, "100");
        otherClient.execute("SET gangway.snapshot = rotated");
        otherClient.assertRows("SELECT (TABLE current_month), (TABLE previous_month)", "100|7");
        otherClient.assertRows("SELECT * FROM earlier_view, later_view", "100|100|7");
        client.execute(
                "ALTER TABLE previous_month RENAME TO archived_month",
                "ALTER TABLE current_month RENAME TO previous_month");
        otherClient.assertRows("SELECT * FROM earlier_view, later_view", "100|100|7");
        client.execute("RESTORE TABLE previous_month FOR SNAPSHOT rotated");
        client.assertRows("TABLE previous_month", "7");
    }

    @Test
    void restoresTheValuesOfAReplacedTableExactly() throws SQLException {
        client.execute(
                "CREATE TABLE charges (id serial, code int, amount numeric(10, 2), posted_at timestamp, note text)",
                "INSERT INTO charges (code, amount, posted_at, note) VALUES (40, 100.55, '2020-01-01 12:34', 'disputed')",
                "CREATE SNAPSHOT replaced FOR TABLE charges",
                "DROP TABLE charges",
                "CREATE TABLE charges (id serial, code serial, amount int, posted_at date, region text DEFAULT 'north')");

        client.execute("RESTORE TABLE charges FOR SNAPSHOT replaced");

        client.assertRows("TABLE charges", "1|40|100.55|2020-01-01 12:34:00|north|disputed");
        client.assertRows("INSERT INTO charges DEFAULT VALUES RETURNING id > 1, code > 40", "t|t");
    }

    @Test
    void keepsATypeThatCannotChangeOnlyIfItHoldsEachValue() throws SQLException {
        client.execute(
                "CREATE TABLE fees AS SELECT 7::bigint AS id, 2.50::numeric(4, 2) AS amount",
                "CREATE SNAPSHOT fitting FOR TABLE fees",
                "UPDATE fees SET amount = 2.55",
                "CREATE SNAPSHOT precise FOR TABLE fees",
                "UPDATE fees SET id = 3000000000, amount = 2.50",
                "CREATE SNAPSHOT large FOR TABLE fees",
                "DROP TABLE fees",
                "CREATE TABLE fees (id int, amount numeric(4, 1)) DISTRIBUTED BY (id)",
                "CREATE VIEW fee_amounts AS SELECT amount FROM fees");

        client.execute("RESTORE TABLE fees FOR SNAPSHOT fitting");

        client.assertError("0A000", "RESTORE TABLE fees FOR SNAPSHOT precise");
        client.assertError("0A000", "RESTORE TABLE fees FOR SNAPSHOT large");
        client.assertRows("SELECT * FROM fees WHERE id = 7", "7|2.5");
    }

    @Test
    void restoresALaterColumnWithTheValueThatItGaveToTheRows() throws SQLException {
        client.execute(
                "CREATE TABLE orders (id int) WITH (shards = 2)",
                "INSERT INTO orders VALUES (1)",
                "CREATE SNAPSHOT before_fee FOR TABLE orders",
                "ALTER TABLE orders SET (shards = 3)",
                "ALTER TABLE orders ADD fee int DEFAULT 5, ADD tags text[] NOT NULL DEFAULT '{a}', ADD line serial",
                "ALTER TABLE orders ALTER fee DROP DEFAULT, ALTER tags DROP DEFAULT",
                "ALTER TABLE orders ALTER fee TYPE numeric(10, 2)");

        client.execute("RESTORE TABLE orders FOR SNAPSHOT before_fee");

        client.assertRows("SELECT id, fee, tags, line IS NULL FROM orders", "1|5|{a}|f");
    }

    @Test
    void readsTheQueryHistoryInASnapshotAndNoSystemTable() throws SQLException {
        client.execute("SELECT 'audited' FROM gangway.query_history", "CREATE VIEW node_list AS TABLE gangway.nodes");
        String sql = "SELECT count(*) FROM gangway.%s WHERE sql LIKE 'SELECT ''audited''%%'";
        client.waitForRows(sql.formatted("query_history"), "1");
        client.execute(
                "CREATE SNAPSHOT audit FOR TABLE gangway.stored_statements",
                "DELETE FROM gangway.stored_statements WHERE sql LIKE 'SELECT ''audited''%'");

        client.assertRows(sql.formatted("stored_statements FOR SNAPSHOT audit"), "1");
        client.assertRows(sql.formatted("query_history FOR SNAPSHOT audit"), "1");
        client.assertError("42704", sql.formatted("query_history FOR SNAPSHOT undefined"));
        client.assertError("72000", "SELECT * FROM gangway.login_history FOR SNAPSHOT audit");
        client.assertError("42809", "SELECT * FROM node_list FOR SNAPSHOT audit");
        client.execute("SET gangway.snapshot = audit", "TABLE node_list", "DROP SNAPSHOT audit");
    }

    @Test
    void recordsTheReadOfADroppedTableUnderItsName() throws SQLException {
        client.execute(
                "CREATE TABLE salaries AS SELECT 9 AS amount",
                "CREATE SNAPSHOT paid FOR TABLE salaries",
                "ALTER TABLE salaries RENAME TO old_salaries",
                "DROP TABLE old_salaries");

        client.assertRows("SELECT amount FROM salaries FOR SNAPSHOT paid", "9");

        client.waitForRows(
                "SELECT tables_read FROM gangway.query_history WHERE sql LIKE 'SELECT amount FROM salaries%'",
                "{public.salaries}");
    }

    @Test
    void refusesToDropATableInTheTransactionOfItsSnapshot() throws SQLException {
        client.execute("CREATE TABLE reloaded AS SELECT 1 AS id", "BEGIN", "CREATE SNAPSHOT early FOR TABLE reloaded");

        client.assertError("55006", "DROP TABLE reloaded");

        client.execute("ROLLBACK", "CREATE SNAPSHOT early FOR TABLE reloaded", "DROP TABLE reloaded");
        client.assertRows("TABLE reloaded FOR SNAPSHOT early", "1");
    }

    /** Creates a snapshot, and returns the clauses that read it and its time. */
    private List<String> capturePoints(String snapshotName, String tableNames) throws SQLException {
        client.execute("CREATE SNAPSHOT %s FOR TABLE %s".formatted(snapshotName, tableNames));
        return List.of("FOR SNAPSHOT " + snapshotName, TimeTravelTest.captureTime(client));
    }
}
