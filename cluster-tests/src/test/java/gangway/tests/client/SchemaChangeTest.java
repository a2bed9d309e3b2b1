package gangway.tests.client;

import java.sql.SQLException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SchemaChangeTest extends ClientTestBase {
    @Test
    void altersTheColumnsOfATableWithRows() throws SQLException {
        client.execute(
                "CREATE TABLE altered (id int, price text, note text) DISTRIBUTED BY (id)",
                "INSERT INTO altered VALUES (1, '1.5', 'old'), (2, NULL, 'old')",
                "ALTER TABLE altered DROP note, ADD note text NOT NULL DEFAULT 'new'",
                "ALTER TABLE altered ALTER id TYPE bigint",
                "ALTER TABLE altered ALTER price TYPE numeric(5, 2) USING price::numeric",
                "ALTER TABLE altered RENAME price TO amount",
                "ALTER TABLE altered ALTER note SET DEFAULT 'newer'",
                "ALTER TABLE altered RENAME TO renamed",
                "INSERT INTO renamed (id) VALUES (5000000000)");

        otherClient.assertRows(
                "SELECT * FROM renamed ORDER BY id", "1|1.50|new", "2|null|new", "5000000000|null|newer");
        otherClient.assertRows("SELECT amount FROM renamed WHERE id = 1", "1.50");
        client.assertError("23502", "ALTER TABLE renamed ALTER amount SET NOT NULL");
        client.assertError("23502", "ALTER TABLE renamed ADD required int NOT NULL");
        client.assertError("0A000", "ALTER TABLE renamed DROP id");
    }

    @Test
    void writesToAColumnThatAnotherCoordinatorHasJustAdded() throws SQLException {
        otherClient.execute("CREATE TABLE extended (id int)");
        for (int columnCount = 1; columnCount <= 5; columnCount++) {
            client.execute("ALTER TABLE extended ADD c%s int".formatted(columnCount));
            otherClient.execute("INSERT INTO extended VALUES (0" + ", 1".repeat(columnCount) + ")");
            client.execute("ALTER TABLE extended ALTER id SET DEFAULT " + columnCount);
            otherClient.execute("INSERT INTO extended DEFAULT VALUES");
        }
        client.assertRows("SELECT sum(id), count(c1), count(c5) FROM extended", "15|5|1");
    }

    @Test
    void doesNotRoundLaterInsertsToTheScaleOfAQueryResult() throws SQLException {
        client.execute("CREATE TABLE derived AS SELECT 1.5 * 2 AS amount", "INSERT INTO derived VALUES (0.125)");
        client.assertRows("SELECT amount FROM derived ORDER BY 1", "0.125", "3.0");
    }

    @Test
    void neverChangesTheMeaningOfAView() throws SQLException {
        client.execute(
                "CREATE TABLE base AS SELECT 1 AS a, 2 AS b, 3 AS unused",
                "CREATE VIEW total AS SELECT a + b AS c FROM base",
                "CREATE VIEW outer_total AS SELECT * FROM total",
                "ALTER TABLE base DROP unused",
                "ALTER TABLE base ADD extra int");
        client.assertError("2BP01", "ALTER TABLE base DROP b");
        client.assertError("2BP01", "DROP TABLE base");
        client.assertError("42P19", "CREATE OR REPLACE VIEW total AS SELECT c FROM outer_total");
        otherClient.assertRows("TABLE outer_total", "3");

        client.execute("CREATE OR REPLACE VIEW total AS SELECT a - b AS c FROM base");
        otherClient.assertRows("TABLE outer_total", "-1");

        client.execute("DROP TABLE base CASCADE");
        otherClient.assertError("42P01", "TABLE outer_total");
    }

    @Test
    void bindsAViewToTheTableThatItsNameHadAtCreation() throws SQLException {
        client.execute(
                "CREATE SCHEMA front",
                "CREATE TABLE source AS SELECT 'original' AS kind",
                "SET search_path = front, public",
                "CREATE VIEW bound AS SELECT source.kind FROM source",
                "CREATE TABLE front.source AS SELECT 'hiding' AS kind");
        client.assertRows("TABLE bound", "original");

        client.execute(
                "ALTER TABLE public.source RENAME TO backup",
                "CREATE TABLE public.source AS SELECT 'new' AS kind",
                "ALTER SCHEMA front RENAME TO back");
        otherClient.assertRows("TABLE back.bound", "original");
        client.assertError("2BP01", "DROP TABLE backup");
    }

    @Test
    void resolvesNamesThroughTheSearchPath() throws SQLException {
        client.execute(
                "CREATE SCHEMA \"Ledger\"",
                "CREATE TABLE entries AS SELECT 'public'",
                "SET search_path = \"Ledger\", public",
                "CREATE TABLE entries AS SELECT 'ledger'");
        client.assertRows("SHOW search_path", "\"Ledger\", public");
        client.assertRows("TABLE entries", "ledger");
        client.assertError("2BP01", "DROP SCHEMA \"Ledger\"");
        client.execute("DROP SCHEMA \"Ledger\" CASCADE");
        client.assertRows("TABLE entries", "public");
    }

    @Test
    void readsATableThatAnotherCoordinatorHasJustReplaced() throws SQLException {
        for (int version = 0; version < 30; version++) {
            client.execute("DROP TABLE IF EXISTS replaced; CREATE TABLE replaced AS SELECT " + version);
            otherClient.assertRows("TABLE replaced", Integer.toString(version));
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            42701 | CREATE TABLE invalid (a int, a int)
            42704 | CREATE TABLE invalid (a no_such_type)
            42703 | CREATE TABLE invalid (a int) DISTRIBUTED BY (b)
            22023 | CREATE TABLE invalid (a int) WITH (shards = 0)
            22P02 | CREATE TABLE invalid (a int DEFAULT 'x')
            0A000 | CREATE TABLE invalid (a int PRIMARY KEY, b int UNIQUE)
            3F000 | CREATE TABLE missing.invalid (a int)
            42501 | CREATE TABLE pg_catalog.invalid (a int)
            42501 | DROP TABLE gangway.tickets
            42P01 | DROP TABLE invalid
            42P06 | CREATE SCHEMA gangway
            22023 | CREATE TEAM invalid WITH (thread_limit = 0)
            22023 | CREATE TEAM invalid WITH (threads = 4)
            42704 | ALTER TEAM invalid PAUSE
            42704 | ALTER NODE invalid DRAIN
            42704 | CANCEL TICKET 999999999
            """)
    void refusesAnInvalidStatement(String expectedState, String sql) {
        client.assertError(expectedState, sql);
    }

    @Test
    void showsAViewDefinitionThatRunsAfterItsTableChanged() throws SQLException {
        client.execute(
                "CREATE TABLE stops AS SELECT 1 AS id, 'Oslo' AS city",
                "CREATE VIEW stop_list AS SELECT stops.id, city FROM stops UNION ALL TABLE stops",
                "ALTER TABLE stops RENAME city TO town",
                "ALTER TABLE stops ADD city int",
                "ALTER TABLE stops RENAME TO halts");
        client.assertRows(
                client.queryRows("SELECT pg_get_viewdef('stop_list'::regclass)").getFirst(), "1|Oslo", "1|Oslo");
    }

    @Test
    void columnWithTheNameOfAnInterimColumnIsOrdinary() throws SQLException {
        client.execute(
                "CREATE TABLE flagged (id, \"$converted1\", \"$converted4\", \"$converted4_0\") AS VALUES (1, 0, 4, 5), (2, 1, 6, 7)",
                "CREATE TABLE flags (id, \"$converted1\") AS VALUES (1, 1)");

        SqlClient.assertSqlState(
                "42702", () -> client.execute("DELETE FROM flagged USING flags WHERE \"$converted1\" = 1"));
        client.execute(
                "DELETE FROM flagged WHERE \"$converted1\" = 1",
                "ALTER TABLE flagged ALTER \"$converted1\" TYPE text USING \"$converted4\" + \"$converted4_0\"");
        client.assertRows("TABLE flagged", "1|9|4|5");
    }

    @Test
    void wholeRowInAConversionHasOnlyTheTableColumns() throws SQLException {
        client.execute(
                "CREATE TABLE converted AS SELECT 1 AS id, 'x'::varchar(9) AS a, 'y'::varchar(9) AS b",
                "ALTER TABLE converted ALTER a TYPE text USING converted::text, ALTER b TYPE text USING to_jsonb(converted.*)");

        client.assertRows("SELECT a, b FROM converted", "(1,x,y)|{\"a\": \"x\", \"b\": \"y\", \"id\": 1}");
    }

    @Test
    void refusesDefaultAsAConversion() throws SQLException {
        client.execute("CREATE TABLE unconverted AS SELECT 1 AS id, 2 AS n");

        client.assertError("42601", "ALTER TABLE unconverted ALTER n TYPE text USING DEFAULT");
        client.assertError("42601", "ALTER TABLE unconverted ALTER n TYPE text USING ((DEFAULT))");

        client.assertRows("TABLE unconverted", "1|2");
    }
}
