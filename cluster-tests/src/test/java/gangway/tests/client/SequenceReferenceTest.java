package gangway.tests.client;

import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.cartesian.CartesianTest;

/** Stored SQL keeps its sequence, whichever table has that sequence's name later. */
final class SequenceReferenceTest extends ClientTestBase {
    private static final String INSERT = "INSERT INTO refunds DEFAULT VALUES RETURNING id";

    @BeforeEach
    void createTables() throws SQLException {
        client.execute("""
                DROP SCHEMA IF EXISTS sales, archive, renamed CASCADE;
                CREATE SCHEMA sales;
                CREATE SCHEMA archive;
                SET search_path = sales, renamed;
                CREATE TABLE orders (id integer GENERATED ALWAYS AS IDENTITY (START 100));
                CREATE TABLE refunds (id integer DEFAULT nextval('orders_id_seq'));
                CREATE TABLE archive.orders (id serial);
                ALTER TABLE archive.orders RENAME TO old_orders""");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "ALTER TABLE old_orders SET SCHEMA archive",
                "DROP TABLE old_orders",
                "ALTER TABLE orders SET SCHEMA archive",
                "ALTER TABLE orders RENAME TO \"New OF orders\"",
                "ALTER SCHEMA sales RENAME TO renamed"
            })
    void defaultKeepsItsSequenceBesideAnotherOfThatName(String change) throws SQLException {
        client.execute("ALTER TABLE archive.old_orders SET SCHEMA sales");
        client.assertRows(INSERT, "100");

        client.execute(change);

        client.assertRows(INSERT, "101");
    }

    @Test
    void undropFollowsTheSequence() throws SQLException {
        client.execute(
                "DROP TABLE refunds",
                "ALTER TABLE archive.old_orders SET SCHEMA sales",
                "ALTER TABLE orders SET SCHEMA archive",
                "UNDROP TABLE refunds");

        client.assertRows(INSERT, "100");
    }

    @Test
    void restoredColumnFollowsTheSequence() throws SQLException {
        client.execute(
                "ALTER TABLE refunds ADD note text",
                "CREATE SNAPSHOT with_id FOR SCHEMA sales",
                "ALTER TABLE refunds DROP id",
                "ALTER TABLE archive.old_orders SET SCHEMA sales",
                "ALTER TABLE orders SET SCHEMA archive",
                "RESTORE TABLE refunds FOR SNAPSHOT with_id",
                "DROP SNAPSHOT with_id");

        client.assertRows(INSERT, "100");
    }

    @Test
    void undropOfBothTablesKeepsTheDefault() throws SQLException {
        client.execute("DROP TABLE refunds, orders", "UNDROP TABLE refunds", "UNDROP TABLE orders");

        client.assertRows(INSERT, "100");
    }

    @Test
    void undropDoesNotTakeALaterSequenceOfThatName() throws SQLException {
        client.execute("DROP TABLE refunds, orders", "CREATE TABLE orders (id serial)", "UNDROP TABLE refunds");

        client.assertError("42P01", INSERT);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "VIEW next_id AS SELECT nextval('orders_id_seq')",
                "FUNCTION next_id() RETURNS bigint RETURN nextval('orders_id_seq')",
                "FUNCTION next_id(id bigint DEFAULT nextval('orders_id_seq')) RETURNS bigint LANGUAGE sql AS 'SELECT id'"
            })
    void viewOrFunctionKeepsItsSequence(String definition) throws SQLException {
        boolean isView = definition.startsWith("VIEW");
        String query = "SELECT * FROM next_id" + (isView ? "" : "()");
        client.execute(
                "DROP TABLE refunds",
                "CREATE " + definition,
                "ALTER SCHEMA sales RENAME TO renamed",
                "CREATE SCHEMA sales",
                "CREATE TABLE sales.orders (id serial)");

        client.assertRows(query, "100");
        client.assertError("2BP01", "DROP TABLE renamed.orders");
        client.execute("DROP TABLE renamed.orders CASCADE");
        client.assertError(isView ? "42P01" : "42883", query);
    }

    @Test
    void functionWithASearchPathFindsATemporarySequence() throws SQLException {
        client.execute(
                "CREATE FUNCTION take_value(name text) RETURNS bigint LANGUAGE sql SET search_path = sales, pg_temp AS 'SELECT nextval(name)'",
                "CREATE TEMP TABLE staged (id serial)");

        client.assertRows("SELECT take_value('staged_id_seq')", "1");
    }

    @CartesianTest
    void newReferenceConflictsWithTheRemovalOfItsSequence(
            @CartesianTest.Values(
                            strings = {
                                "CREATE TABLE sales.credits (id integer DEFAULT nextval('archive.orders_id_seq'))",
                                "CREATE VIEW sales.next_ids AS SELECT nextval('archive.orders_id_seq')"
                            })
                    String referenceSql,
            @CartesianTest.Values(
                            strings = {
                                "DROP TABLE archive.old_orders",
                                "ALTER TABLE archive.old_orders SET SCHEMA sales",
                                "ALTER SCHEMA archive RENAME TO renamed"
                            })
                    String removalSql,
            @CartesianTest.Values(booleans = {true, false}) boolean isReferenceOpen)
            throws SQLException {
        client.execute("BEGIN", isReferenceOpen ? referenceSql : removalSql);
        otherClient.execute(isReferenceOpen ? removalSql : referenceSql);

        client.assertError("40001", "COMMIT");
    }
}
