package gangway.tests.client;

import java.sql.SQLException;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Functions in a snapshot whose table has had its columns renamed or replaced since. */
class PastFunctionColumnsTest extends ClientTestBase {
    private static final String LIST_FUNCTION =
            "CREATE OR REPLACE FUNCTION list_charges() RETURNS SETOF charges LANGUAGE sql AS 'SELECT * FROM charges'";
    private static final String REPLACE_COLUMN = """
            ALTER TABLE charges ADD net_copy int; UPDATE charges SET net_copy = net;
            ALTER TABLE charges DROP net; ALTER TABLE charges RENAME net_copy TO net""";

    /** Names the test's schema and its snapshot. */
    private final String name = "case_" + UUID.randomUUID().toString().substring(0, 8);

    @BeforeEach
    void createTable() throws SQLException {
        client.execute(
                "CREATE SCHEMA " + name,
                "SET search_path = " + name,
                "CREATE TABLE charges AS SELECT 1 AS id, 100 AS net, 19 AS tax");
    }

    @Test
    @ExpectedToFail(value = "PD1: the function has the present names", withExceptions = AssertionError.class)
    void viewOverAFunctionKeepsItsColumns() throws SQLException {
        client.execute(LIST_FUNCTION, "CREATE VIEW amounts AS SELECT net, tax FROM list_charges()");
        enterSnapshotBefore("ALTER TABLE charges RENAME net TO net_old", "ALTER TABLE charges RENAME tax TO net");

        client.assertRows("TABLE amounts", "100|19");
    }

    @Test
    @ExpectedToFail(value = "PD2: the function has the present order", withExceptions = AssertionError.class)
    void functionOverAnotherTableKeepsItsColumns() throws SQLException {
        client.execute(
                "CREATE TABLE archive AS TABLE charges",
                "CREATE FUNCTION list_archive() RETURNS SETOF charges LANGUAGE sql AS 'SELECT id, net, tax FROM archive'");
        enterSnapshotBefore(REPLACE_COLUMN);

        client.assertRows("SELECT net, tax FROM list_archive()", "100|19");
    }

    @Test
    @ExpectedToFail(value = "PD3: the function has the present names", withExceptions = SQLException.class)
    void functionHasThePastNameOfAColumn() throws SQLException {
        client.execute(LIST_FUNCTION);
        enterSnapshotBefore("ALTER TABLE charges RENAME net TO amount");

        client.assertRows("SELECT net FROM list_charges()", "100");
    }

    @Test
    @ExpectedToFail(value = "PD4: aliases match a recreated view by position", withExceptions = AssertionError.class)
    void aliasesOfARecreatedViewKeepTheirColumns() throws SQLException {
        String viewSql = "CREATE VIEW charge_view AS SELECT * FROM charges";
        client.execute(viewSql, """
                CREATE FUNCTION sum_net() RETURNS bigint LANGUAGE sql
                AS 'WITH w (a, b, c) AS (SELECT * FROM charge_view) SELECT sum(b) FROM w'""");
        enterSnapshotBefore("DROP VIEW charge_view", REPLACE_COLUMN, viewSql);

        client.assertRows("SELECT sum_net()", "100");
    }

    @Test
    @ExpectedToFail(value = "PD5: the two branches have different orders", withExceptions = AssertionError.class)
    void setOperationMatchesTheColumnsOfAReplacedFunction() throws SQLException {
        client.execute(LIST_FUNCTION);
        enterSnapshotBefore(REPLACE_COLUMN, LIST_FUNCTION);

        client.assertRows("SELECT sum(net) FROM (TABLE charges UNION ALL SELECT * FROM list_charges()) u", "200");
    }

    private void enterSnapshotBefore(String... changes) throws SQLException {
        client.execute("CREATE SNAPSHOT " + name);
        client.execute(changes);
        client.execute("SET gangway.snapshot = " + name);
    }
}
