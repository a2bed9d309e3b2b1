package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.columnar.DataType;
import gangway.control.catalog.ObjectAttributes;
import gangway.control.catalog.View;
import gangway.coordinator.backup.BackupManifest;
import gangway.plan.catalog.ColumnDefinition;
import gangway.plan.catalog.FunctionHeader;
import gangway.plan.catalog.QualifiedName;
import gangway.plan.catalog.ViewDefinition;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One team's stored SQL gets nothing from the user whose statement runs it, and no other team can change what it calls. */
final class StoredSqlIdentityTest extends ClientTestBase {
    private SqlClient analyst;
    private SqlClient clerk;
    private SqlClient seller;

    @BeforeAll
    static void createTeams() throws SQLException {
        cluster.executeSql("""
                CREATE TEAM finance;
                CREATE TEAM sales;
                CREATE ROLE payroll;
                CREATE USER analyst TEAM finance;
                CREATE USER clerk TEAM finance;
                CREATE USER seller TEAM sales;
                GRANT payroll TO clerk;
                CREATE SCHEMA hr;
                CREATE TABLE hr.salaries AS SELECT 90000 AS amount;
                GRANT SELECT ON hr.salaries TO payroll""");
    }

    @BeforeEach
    void createSchemas() throws SQLException {
        client.execute(
                "CREATE SCHEMA finance AUTHORIZATION finance",
                "CREATE SCHEMA shared AUTHORIZATION finance",
                "GRANT USAGE, CREATE ON SCHEMA shared TO sales");
        analyst = connect(0, "analyst");
        clerk = connect(1, "clerk");
        seller = connect(1, "seller");
        analyst.execute("CREATE TABLE charges AS SELECT 7 AS amount");
    }

    @AfterEach
    void dropSchemas() throws SQLException {
        for (SqlClient user : List.of(analyst, clerk, seller)) {
            user.close();
        }
        client.execute("DROP SCHEMA finance, shared CASCADE");
    }

    @Test
    void refreshCannotRegainTheRoleOfAnAdministrator() throws SQLException {
        analyst.execute(
                "CREATE FUNCTION reset_role() RETURNS text RETURN ''",
                "CREATE MATERIALIZED VIEW summary AS SELECT reset_role()",
                "CREATE OR REPLACE FUNCTION reset_role() RETURNS text RETURN set_config('role', 'none', true)");

        client.assertError("0A000", "REFRESH MATERIALIZED VIEW finance.summary");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "gangway_export_manifest(0)",
                "pg_catalog.gangway_import_manifest('')",
                "set_config('role', 'none', true)",
                "pg_terminate_backend(1)::text",
                "setval('other_id_seq', 1)::text"
            })
    void viewsAndDefaultsCannotRunCommands(String call) {
        analyst.assertError("0A000", "CREATE VIEW command AS SELECT " + call);
        analyst.assertError("0A000", "CREATE MATERIALIZED VIEW command AS SELECT %s WITH NO DATA".formatted(call));
        analyst.assertError("0A000", "CREATE TABLE command (result text DEFAULT %s)".formatted(call));
        analyst.assertError(
                "0A000", "CREATE FUNCTION command(result text = %s) RETURNS text RETURN $1".formatted(call));
    }

    @Test
    void functionChangesASettingOnlyIfTheStatementCallsIt() throws SQLException {
        analyst.assertError("0A000", "CREATE FUNCTION export() RETURNS text RETURN gangway_export_manifest(0)");
        analyst.execute(
                "CREATE FUNCTION set_period(period text) RETURNS text RETURN set_config('app.period', period, false)",
                "SELECT set_period('2027-01')",
                "CREATE FUNCTION get_period() RETURNS text RETURN ''",
                "CREATE VIEW period AS SELECT get_period()",
                "CREATE OR REPLACE FUNCTION get_period() RETURNS text RETURN set_period('2027-02')");

        analyst.assertError("0A000", "TABLE period");
        analyst.assertRows("SHOW app.period", "2027-01");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "pg_has_role('payroll', 'member')",
                "has_table_privilege('hr.salaries', 'select')",
                "session_user = 'clerk'",
                "current_setting('session_authorization') = 'clerk'",
                "gangway_user_key() LIKE '%clerk%'",
                "EXISTS (SELECT FROM information_schema.tables WHERE table_name = 'salaries')"
            })
    void refreshStoresNoRowThatOnlyItsUserSees(String condition) throws Exception {
        client.execute(
                "CREATE VIEW shared.filtered AS SELECT * FROM hr.salaries WHERE " + condition,
                "GRANT SELECT ON shared.filtered TO finance");
        clerk.assertRows("TABLE shared.filtered", "90000");

        clerk.execute("CREATE MATERIALIZED VIEW copied AS SELECT count(*) FROM shared.filtered");
        analyst.assertRows("SELECT count FROM copied", "0");
        clerk.execute("REFRESH MATERIALIZED VIEW copied");
        analyst.assertRows("SELECT count FROM copied", "0");

        analyst.execute("REFRESH MATERIALIZED VIEW copied WITH NO DATA");
        String body = "{\"sql\": \"REFRESH MATERIALIZED VIEW copied\"}";
        assertThat(cluster.sendHttp(0, "clerk", "POST", "/v1/queries", body).statusCode())
                .isEqualTo(202);
        analyst.waitForRows("SELECT ispopulated FROM pg_matviews WHERE matviewname = 'copied'", "t");
        analyst.assertRows("SELECT count FROM copied", "0");
    }

    @Test
    void refreshReadsNoStateOfAnAdministratorsSession() throws SQLException {
        analyst.execute(
                "CREATE MATERIALIZED VIEW settings AS SELECT session_user, current_setting('is_superuser') AS is_superuser, current_setting('app.key', true) AS key",
                "CREATE MATERIALIZED VIEW latest AS SELECT lastval() WITH NO DATA");
        client.execute(
                "SET app.key = 'secret'",
                "CREATE TABLE finance.numbered (id serial)",
                "INSERT INTO finance.numbered DEFAULT VALUES",
                "REFRESH MATERIALIZED VIEW finance.settings");

        analyst.assertRows("SELECT settings.session_user, is_superuser, key IS NULL FROM settings", "finance|off|t");
        client.assertError("0A000", "REFRESH MATERIALIZED VIEW finance.latest");
    }

    @Test
    void refreshUsesTheTimeZoneAndCustomSettingsOfAMemberOfItsTeam() throws SQLException {
        analyst.execute("""
                CREATE MATERIALIZED VIEW settings AS
                SELECT (timestamptz '2027-01-01 20:00Z')::date, current_setting('app.period') WITH NO DATA""");
        clerk.execute(
                "SET TimeZone = 'Asia/Tokyo'", "SET app.period = '2027-01'", "REFRESH MATERIALIZED VIEW settings");

        analyst.assertRows("TABLE settings", "2027-01-02|2027-01");
    }

    @Test
    void refreshIgnoresALaterOverload() throws SQLException {
        analyst.execute(
                "CREATE FUNCTION shared.half(amount numeric) RETURNS numeric RETURN round(amount / 2, 1)",
                "CREATE MATERIALIZED VIEW halves AS SELECT shared.half(amount) FROM charges");
        seller.execute("CREATE FUNCTION shared.half(integer) RETURNS numeric RETURN 0");

        analyst.execute("REFRESH MATERIALIZED VIEW halves");

        analyst.assertRows("TABLE halves", "3.5");
    }

    @Test
    void laterOverloadDoesNotOpenTheFilterOfAView() throws SQLException {
        analyst.execute(
                "CREATE FUNCTION shared.is_small(amount numeric) RETURNS boolean RETURN amount < 5",
                "CREATE FUNCTION shared.is_visible(amount int) RETURNS boolean RETURN shared.is_small(amount)",
                "CREATE VIEW shared.visible AS SELECT * FROM charges WHERE shared.is_visible(amount)",
                "GRANT SELECT ON shared.visible TO sales");

        seller.execute("CREATE FUNCTION shared.is_small(integer) RETURNS boolean RETURN true");

        seller.assertRows("SELECT count(*) FROM shared.visible", "0");
    }

    @Test
    void laterOverloadDoesNotChangeAReturnBodyOfClusterVersion1() throws SQLException {
        analyst.execute("CREATE FUNCTION shared.get_limit(amount numeric) RETURNS int RETURN 5");
        importOldFunction("get_old_limit", "SELECT get_limit(1)", FunctionHeader.Result.VALUE, "get_old_limit");

        seller.execute(
                "CREATE FUNCTION shared.other_limit(integer) RETURNS int RETURN 1000",
                "ALTER FUNCTION shared.other_limit RENAME TO get_limit");

        analyst.assertRows("SELECT shared.get_old_limit()", "5");
    }

    @Test
    void functionOfClusterVersion1DoesNotReturnTheSuccessorOfALastColumn() throws SQLException {
        analyst.execute("CREATE TABLE shared.invoices AS SELECT 1 AS id, 19 AS tax");
        importOldFunction("list_invoices", "SELECT * FROM invoices", FunctionHeader.Result.TABLE, "id", "tax");

        analyst.execute(
                "ALTER TABLE shared.invoices DROP tax", "ALTER TABLE shared.invoices ADD gross int DEFAULT 119");

        assertThat(analyst.startStatement("SELECT tax FROM shared.list_invoices()")
                        .join())
                .isIn("42703", "55000");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "TABLE fees UNION ALL TABLE fees | DROP tax, ADD gross int",
                "SELECT * FROM (TABLE fees) f ORDER BY 1 | DROP tax, ADD gross int",
                "SELECT id, tax + tax FROM fees | ALTER tax TYPE numeric(5, 2)"
            })
    void functionOfClusterVersion1RefusesAChangedTable(String body, String change) throws SQLException {
        analyst.execute("CREATE TABLE shared.fees AS SELECT 1 AS id, 19 AS tax");
        importOldFunction("list_fees", body, FunctionHeader.Result.TABLE, "id", "tax");

        analyst.execute("ALTER TABLE shared.fees " + change);

        analyst.assertError("55000", "SELECT tax FROM shared.list_fees()");
    }

    @Test
    void functionOfClusterVersion1KeepsItsOwnColumnNames() throws SQLException {
        analyst.execute("CREATE TABLE shared.fees AS SELECT 1 AS id, 19 AS tax");
        importOldFunction("list_fees", "TABLE fees", FunctionHeader.Result.TABLE, "id", "fee");
        importOldFunction("list_halves", "SELECT id, tax * 0.5 FROM fees", FunctionHeader.Result.TABLE, "id", "tax");

        analyst.assertRows("SELECT fee, tax FROM shared.list_fees(), shared.list_halves()", "19|10");
    }

    @Test
    void functionOfClusterVersion1ComputesColumnsOfAnUnchangedTable() throws SQLException {
        analyst.execute(
                "CREATE TABLE shared.fees AS SELECT 1 AS id, 19.25 AS tax",
                "CREATE TABLE shared.stock AS SELECT 3 AS pieces");
        importOldFunction(
                "sum_fees",
                "SELECT id, round(sum(tax)) FROM fees GROUP BY 1",
                FunctionHeader.Result.TABLE,
                "id",
                "tax");
        importOldFunction(
                "double_stock", "SELECT *, pieces * 2 FROM stock", FunctionHeader.Result.TABLE, "old_pieces", "pieces");

        analyst.assertRows("SELECT * FROM shared.sum_fees(), shared.double_stock()", "1|19|3|6");
    }

    @Test
    @ExpectedToFail(
            value = "PA6: the catalog equals that of a SETOF function whose table was recreated",
            withExceptions = SQLException.class)
    void functionOfClusterVersion1RoundsAListedColumnOfAnUnchangedTable() throws SQLException {
        analyst.execute("CREATE TABLE shared.fees AS SELECT 1 AS id, 19.25 AS tax");
        importOldFunction("round_fees", "SELECT id, tax FROM fees", FunctionHeader.Result.TABLE, "id", "tax");

        analyst.assertRows("SELECT * FROM shared.round_fees()", "1|19");
    }

    @Test
    void functionOfClusterVersion1ReadsASnapshotOnlyByItsDeclaredNames() throws SQLException {
        analyst.execute("CREATE TABLE shared.fees AS SELECT 100 AS net, 19 AS tax");
        importOldFunction("list_fees", "TABLE fees", FunctionHeader.Result.TABLE, "net", "tax");
        importOldFunction("rename_fees", "TABLE fees", FunctionHeader.Result.TABLE, "a", "b");
        analyst.execute(
                "CREATE SNAPSHOT before_replacement FOR TABLE shared.fees",
                "ALTER TABLE shared.fees DROP net",
                "ALTER TABLE shared.fees ADD net int",
                "SET gangway.snapshot = before_replacement");

        analyst.assertRows("SELECT net, tax FROM shared.list_fees()", "100|19");
        analyst.assertError("55000", "SELECT * FROM shared.rename_fees()");
        client.execute("DROP SNAPSHOT before_replacement");
    }

    @Test
    void definitionsOfClusterVersion1FindASequenceByTheirOwnPath() throws SQLException {
        analyst.execute(
                "CREATE TABLE shared.bills (id int GENERATED ALWAYS AS IDENTITY (START 100))",
                "CREATE TABLE bills (id serial)");
        List<ColumnDefinition> columns = List.of(new ColumnDefinition(0, "id", DataType.INTEGER, true));
        String sql = "SELECT nextval('bills_id_seq')::int";
        importOldFunction("take_id", sql, FunctionHeader.Result.VALUE, "take_id");
        importDefinition(new ViewDefinition(
                1, new QualifiedName("shared", "next_ids"), columns, sql, List.of("shared"), List.of()));

        analyst.assertRows("SELECT shared.take_id()", "100");
        analyst.assertRows("TABLE shared.next_ids", "101");

        importDefinition(new ViewDefinition(
                        1,
                        new QualifiedName("shared", "echo_id(integer)"),
                        columns,
                        "SELECT $1",
                        List.of("shared"),
                        List.of())
                .withFunction(new FunctionHeader(
                        List.of(new FunctionHeader.Parameter("id", DataType.INTEGER, "nextval('bills_id_seq')")),
                        FunctionHeader.Result.VALUE,
                        false,
                        true,
                        FunctionHeader.Volatility.VOLATILE,
                        null)));
        analyst.assertRows("SELECT shared.echo_id()", "102");
    }

    @Test
    @ExpectedToFail(
            value = "The text of a regclass value follows the session's path",
            withExceptions = AssertionError.class)
    void regclassTextFollowsTheSearchPathOfItsFunction() throws SQLException {
        analyst.execute(
                "CREATE TABLE shared.invoices (id int)",
                "CREATE FUNCTION format_name(id oid) RETURNS text LANGUAGE sql SET search_path = shared AS 'SELECT id::regclass::text'");

        analyst.assertRows("SELECT format_name('shared.invoices'::regclass)", "invoices");
    }

    @Test
    @ExpectedToFail(
            value = "A view does not record the columns that it reads through a function",
            withExceptions = AssertionError.class)
    void viewKeepsTheColumnThatItReadsThroughAFunction() throws SQLException {
        analyst.execute(
                "CREATE TABLE invoices (id int, tax int)",
                "CREATE FUNCTION list_invoices() RETURNS SETOF invoices LANGUAGE sql AS 'TABLE invoices'",
                "CREATE VIEW taxes AS SELECT tax FROM list_invoices()");

        analyst.assertError("2BP01", "ALTER TABLE invoices DROP tax");
    }

    @Test
    @ExpectedToFail(
            value = "NB4: the qualifier of a parameter is the function's present name",
            withExceptions = SQLException.class)
    void renamedFunctionKeepsItsQualifiedParameter() throws SQLException {
        analyst.execute(
                "CREATE FUNCTION add_one(x int) RETURNS int RETURN add_one.x + 1",
                "ALTER FUNCTION add_one RENAME TO increment");

        analyst.assertRows("SELECT increment(1)", "2");
    }

    @Test
    void findsTheIndexOfAMaterializedViewByName() throws SQLException {
        analyst.execute(
                "CREATE MATERIALIZED VIEW copied AS TABLE charges", "CREATE INDEX by_amount ON copied (amount)");

        analyst.execute("ALTER INDEX by_amount RENAME TO amounts");

        analyst.assertRows(
                "SELECT pg_get_indexdef('amounts'::regclass)",
                "CREATE INDEX amounts ON finance.copied USING btree (amount)");
    }

    /** Stores a function of schema {@code shared} with integer columns, as cluster version 1 does. */
    private void importOldFunction(String name, String sql, FunctionHeader.Result result, String... columnNames)
            throws SQLException {
        List<ColumnDefinition> columns = IntStream.range(0, columnNames.length)
                .mapToObj(index -> new ColumnDefinition(index, columnNames[index], DataType.INTEGER, true))
                .toList();
        ViewDefinition function = new ViewDefinition(
                        1, new QualifiedName("shared", name + "()"), columns, sql, List.of("shared"), List.of())
                .withFunction(
                        new FunctionHeader(List.of(), result, false, false, FunctionHeader.Volatility.VOLATILE, null));
        importDefinition(function);
    }

    private void importDefinition(ViewDefinition definition) throws SQLException {
        BackupManifest manifest = new BackupManifest(
                Map.of(),
                List.of(),
                List.of(new View(definition, new ObjectAttributes("finance", Map.of(), Map.of()))),
                List.of(),
                List.of(),
                List.of(),
                null,
                null);
        client.execute("SELECT gangway_import_manifest('%s')"
                .formatted(Base64.getEncoder().encodeToString(manifest.toBytes())));
    }

    @Test
    void snapshotReadThroughAFunctionKeepsThePastTypes() throws SQLException {
        analyst.execute(
                "CREATE TABLE rates AS SELECT 1 AS id, 1.5 AS rate",
                "CREATE FUNCTION list_rates() RETURNS SETOF rates LANGUAGE sql AS 'TABLE rates'",
                "CREATE SNAPSHOT before_conversion FOR TABLE rates",
                "ALTER TABLE rates ALTER rate TYPE int",
                "SET gangway.snapshot = 'before_conversion'");

        analyst.assertRows("SELECT rate FROM list_rates()", "1.5");
        client.execute("DROP SNAPSHOT before_conversion");
    }

    @Test
    void returnBodyReadsAsItsCallerAndRestrictsOnlyTablesThatItsCreatorMayRead() throws SQLException {
        analyst.execute("CREATE FUNCTION shared.get_amount() RETURNS int RETURN (SELECT amount FROM charges)");
        seller.assertError("42501", "SELECT shared.get_amount()");
        seller.execute(
                "CREATE FUNCTION shared.list_charges() RETURNS SETOF finance.charges RETURN (SELECT amount FROM finance.charges)");

        analyst.assertRows("SELECT * FROM shared.list_charges()", "7");
        analyst.assertError("2BP01", "DROP TABLE charges");
        analyst.execute("DROP FUNCTION shared.get_amount", "DROP TABLE charges");
    }

    @Test
    void pathOfAFunctionResolvesForEachCaller() throws SQLException {
        client.execute(
                "CREATE FUNCTION shared.get_schema() RETURNS text LANGUAGE sql SET search_path = \"$user\", hr, shared AS 'SELECT current_schema()'");

        analyst.assertRows("SELECT shared.get_schema()", "finance");
        client.assertRows("SELECT shared.get_schema()", "hr");
    }

    @Test
    void refreshResolvesAStringBodyInThePathOfItsCreation() throws SQLException {
        analyst.execute(
                "CREATE FUNCTION get_amount() RETURNS int LANGUAGE sql AS 'SELECT amount FROM charges'",
                "CREATE MATERIALIZED VIEW amounts AS SELECT get_amount(), current_schema()",
                "CREATE TABLE shared.charges AS SELECT 8 AS amount");
        for (String sql : List.of("SET search_path = shared", "CREATE TEMP TABLE charges AS SELECT 9 AS amount")) {
            clerk.execute(sql, "REFRESH MATERIALIZED VIEW finance.amounts");

            analyst.assertRows("TABLE amounts", "7|finance");
        }
    }

    @Test
    void refreshNeedsSelectOnItsSourcesAndNoPrivilegeOnItself() throws SQLException {
        analyst.execute(
                "CREATE MATERIALIZED VIEW copied AS TABLE charges",
                "CREATE MATERIALIZED VIEW constant AS SELECT 1 AS one",
                "UPDATE charges SET amount = 8",
                "REVOKE INSERT, UPDATE, DELETE, TRUNCATE ON ALL TABLES IN SCHEMA finance FROM finance",
                "REFRESH MATERIALIZED VIEW copied",
                "REFRESH MATERIALIZED VIEW constant");
        analyst.assertRows("TABLE copied UNION ALL TABLE constant ORDER BY 1", "1", "8");

        client.execute("REVOKE SELECT ON finance.charges FROM finance");

        analyst.assertError("42501", "REFRESH MATERIALIZED VIEW copied");
        analyst.execute("CREATE TABLE converted AS SELECT 1 AS id, 1 AS amount");
        analyst.assertError("42501", "ALTER TABLE converted ALTER amount TYPE text USING (SELECT amount FROM charges)");
    }
}
