package gangway.tests.client;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RepeatableReadTest extends ClientTestBase {
    private static final String BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ";

    @BeforeEach
    void createTables() throws SQLException {
        client.execute(
                "DROP TABLE IF EXISTS debits, credits",
                "CREATE TABLE debits AS SELECT generate_series(1, 2) AS id, 10 AS amount",
                "CREATE TABLE credits AS TABLE debits");
    }

    @Test
    void readsOneVersionThroughWritesCompactionAndSchemaChanges() throws SQLException {
        client.execute(BEGIN + " READ ONLY");
        otherClient.execute("UPDATE debits SET amount = 20; UPDATE credits SET amount = 20");
        client.assertRows("SELECT sum(amount) FROM debits", "40");

        otherClient.execute(
                "DELETE FROM debits WHERE id = 1",
                "ALTER TABLE debits DROP amount",
                "VACUUM FULL debits",
                "DROP TABLE credits");

        client.assertRows("SELECT sum(d.amount), sum(c.amount) FROM debits d JOIN credits c USING (id)", "40|40");
        otherClient.waitForRows("SELECT count(*) FROM gangway.reservations", "0");
        client.execute("COMMIT");
        client.assertRows("TABLE debits", "2");
    }

    @Test
    void refusesOnlyTheWriteOfARowThatChangedAfterTheSnapshot() throws SQLException {
        client.execute(BEGIN, "TABLE credits");
        otherClient.execute("UPDATE debits SET amount = 11 WHERE id = 1", "VACUUM debits");

        client.execute("UPDATE debits SET amount = 12 WHERE id = 2", "SAVEPOINT s");
        client.assertError("40001", "UPDATE debits SET amount = 13 WHERE id = 1");
        client.execute("ROLLBACK TO s", "COMMIT");
        client.assertRows("SELECT amount FROM debits ORDER BY id", "11", "12");
    }

    @Test
    void fixesTheLevelAtTheFirstQuery() throws SQLException {
        client.execute(
                "SET SESSION CHARACTERISTICS AS TRANSACTION ISOLATION LEVEL REPEATABLE READ", "BEGIN", "TABLE debits");
        client.assertRows("SHOW transaction_isolation", "repeatable read");
        client.assertError("25001", "SET TRANSACTION ISOLATION LEVEL READ COMMITTED");
        client.execute("ROLLBACK");
        client.assertError("0A000", "BEGIN ISOLATION LEVEL SERIALIZABLE");
    }

    @Test
    void endsTheSnapshotAfterTheTeamsMaxRunTime() throws SQLException {
        client.execute("CREATE TEAM brief WITH (max_run_time = '2 seconds')");
        try (SqlClient reader = connect(0, "brief")) {
            reader.execute(BEGIN, "SAVEPOINT s", "SELECT 1");

            TestCluster.waitUntilAsserted(() -> reader.assertError("40001", "SELECT 1"));
            reader.execute("ROLLBACK TO s");
            reader.assertError("40001", "TABLE debits");
        }
    }

    @Test
    void losesARevokedPrivilege() throws SQLException {
        try (SqlClient reader = connect(0, "auditor")) {
            client.execute(
                    "CREATE SCHEMA vault; CREATE TABLE vault.pay AS SELECT 1; GRANT ALL ON vault.pay TO auditor");
            reader.execute(BEGIN, "TABLE vault.pay", "SAVEPOINT s");

            otherClient.execute("REVOKE ALL ON vault.pay FROM auditor");

            for (String sql : List.of("TABLE vault.pay", "INSERT INTO vault.pay VALUES (2)", "TRUNCATE vault.pay")) {
                reader.assertError("42501", sql);
                reader.execute("ROLLBACK TO s");
            }
        }
    }
}
