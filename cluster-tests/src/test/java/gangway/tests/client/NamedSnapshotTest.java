package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.io.StringReader;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.postgresql.PGConnection;
import tools.jackson.databind.json.JsonMapper;

class NamedSnapshotTest extends ClientTestBase {
    @Test
    void freezesItsTablesForEveryConnectionAndRefusesTheirWrites() throws Exception {
        client.execute(
                "CREATE SCHEMA ledger",
                "CREATE TABLE ledger.entries AS SELECT n AS id, 1 AS amount FROM generate_series(1, 100) n",
                "CREATE VIEW totals AS SELECT sum(amount) AS total FROM ledger.entries",
                "CREATE TABLE reports (total bigint)",
                "CREATE SNAPSHOT first_close FOR SCHEMA ledger",
                "UPDATE ledger.entries SET amount = 2",
                "CREATE SNAPSHOT second_close FOR TABLE ledger.entries",
                "TRUNCATE ledger.entries");

        otherClient.assertRows("SELECT count(total) FROM totals", "0");
        otherClient.execute("SET gangway.snapshot = 'first_close'", "INSERT INTO reports TABLE totals");
        otherClient.assertRows("TABLE reports", "100");
        otherClient.assertRows("SELECT count(total) FROM totals", "1");
        otherClient.assertRows(
                "SELECT sum(b.amount - a.amount) FROM ledger.entries a JOIN ledger.entries FOR SNAPSHOT second_close b USING (id)",
                "100");
        for (String sql : List.of(
                "INSERT INTO ledger.entries VALUES (1, 1)",
                "DELETE FROM ledger.entries",
                "TRUNCATE ledger.entries",
                "DROP TABLE ledger.entries CASCADE",
                "ALTER TABLE ledger.entries ALTER amount SET NOT NULL",
                "ANALYZE ledger.entries",
                "RESTORE TABLE ledger.entries FOR SNAPSHOT first_close")) {
            otherClient.assertError("25006", sql);
        }
        SqlClient.assertSqlState(
                "25006",
                () -> otherClient
                        .connection()
                        .unwrap(PGConnection.class)
                        .getCopyAPI()
                        .copyIn("COPY ledger.entries FROM STDIN", new StringReader("1\t1\n")));
        otherClient.assertError("72000", "SELECT * FROM reports FOR SNAPSHOT first_close");
        otherClient.assertError("42704", "SET gangway.snapshot = 'absent'");
        assertThat(runHttpQuery("{\"sql\": \"TABLE totals\", \"snapshot\": \"second_close\"}"))
                .contains("200");
        client.assertRows(
                "SELECT owner, table_count, retained_bytes > 0, created_at < now() FROM gangway.snapshots WHERE name = 'first_close'",
                "admin|1|t|t");

        client.assertError("42710", "CREATE SNAPSHOT first_close FOR SCHEMA ledger");
        client.execute("DROP SNAPSHOT first_close");
        otherClient.assertError("42704", "TABLE totals");
        otherClient.execute("RESET gangway.snapshot", "RESTORE TABLE ledger.entries FOR SNAPSHOT second_close");
        client.assertRows("TABLE totals", "200");
    }

    @Test
    void includesTheWritesOfItsTransactionAndSurvivesLayoutChanges() throws SQLException {
        client.execute(
                "CREATE TABLE postings (id int, account int) DISTRIBUTED BY (id)",
                "BEGIN",
                "CREATE SNAPSHOT adjusted FOR TABLE postings",
                "SAVEPOINT s");
        client.assertError("55000", "TABLE postings FOR SNAPSHOT adjusted");
        client.execute("ROLLBACK TO s", "INSERT INTO postings VALUES (1, 7), (2, 7), (3, 7)", "COMMIT");

        client.execute(
                "DELETE FROM postings WHERE id = 1",
                "ALTER TABLE postings SET DISTRIBUTED BY (account)",
                "ALTER TABLE postings DROP id");

        otherClient.assertRows("TABLE postings FOR SNAPSHOT adjusted ORDER BY id", "1|7", "2|7", "3|7");
        otherClient.assertRows(
                "SELECT account, count(*) FROM postings FOR SNAPSHOT adjusted JOIN postings b USING (account) GROUP BY 1",
                "7|6");
    }

    @Test
    void keepsTablesThatAreReplacedOrDropped() throws SQLException {
        client.execute(
                "CREATE TEAM analysts",
                "CREATE TABLE model AS SELECT 1 AS id, 'old' AS label",
                "CREATE TABLE empty_model (id int) WITH (shards = 5)",
                "GRANT HISTORY ON model TO analysts",
                "CREATE SNAPSHOT before_run FOR TABLE model, empty_model",
                "CREATE TABLE next_model AS SELECT 'new' AS label, 2 AS id; ALTER TABLE model RENAME TO old_model; ALTER TABLE next_model RENAME TO model; DROP TABLE old_model, empty_model",
                "CREATE VIEW labels AS SELECT label FROM model");

        otherClient.assertRows("SELECT * FROM model FOR SNAPSHOT before_run", "1|old");
        otherClient.assertRows("SELECT * FROM labels FOR SNAPSHOT before_run", "old");
        otherClient.assertRows("SELECT count(*) FROM empty_model FOR SNAPSHOT before_run", "0");
        try (SqlClient analyst = connect(1, "analysts")) {
            analyst.assertError("42501", "SELECT * FROM model FOR SNAPSHOT before_run");
            client.execute("GRANT HISTORY ON model TO analysts");
            analyst.assertRows("SELECT * FROM model FOR SNAPSHOT before_run", "1|old");
            analyst.assertError("42501", "DROP SNAPSHOT before_run");
        }
        client.assertError("55006", "DROP TABLE old_model PURGE");
        client.execute(
                "RESTORE TABLE model FOR SNAPSHOT before_run",
                "UNDROP TABLE empty_model",
                "INSERT INTO empty_model VALUES (1)");
        client.assertRows("TABLE model", "old|1");
    }

    @Test
    void keepsOnlyItsOwnRowsAfterTheRetentionPeriodAndStopsVacuum() throws SQLException {
        client.execute(
                "CREATE TABLE notes AS SELECT 'held-value' AS note",
                "CREATE SNAPSHOT kept FOR TABLE notes",
                "VACUUM FULL notes",
                "UPDATE notes SET note = 'interim-value'",
                "UPDATE notes SET note = 'final-value'");
        client.waitForRows("SELECT history_bytes > 0 FROM gangway.table_history WHERE table_name = 'notes'", "t");

        client.execute("ALTER TABLE notes SET (history_retention = '0')");

        TestCluster.waitUntilAsserted(
                () -> assertThat(TimeTravelTest.readWorkerFiles().contains("interim-value"))
                        .isFalse());
        client.assertRows("SELECT note FROM notes FOR SNAPSHOT kept", "held-value");
        client.assertRows(
                "SELECT held_bytes = history_bytes FROM gangway.table_history WHERE table_name = 'notes'", "t");
        assertThatThrownBy(() -> client.execute("VACUUM notes")).hasMessageContaining("snapshot \"kept\"");
        client.execute("DROP SNAPSHOT kept");
        TestCluster.waitUntilAsserted(
                () -> assertThat(TimeTravelTest.readWorkerFiles().contains("held-value"))
                        .isFalse());
    }

    private static String runHttpQuery(String body) throws Exception {
        String path = "/v1/queries/"
                + JsonMapper.shared()
                        .readTree(cluster.sendHttp(0, "admin", "POST", "/v1/queries", body)
                                .body())
                        .get("ticket_id")
                        .asLong()
                + "/result";
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.sendHttp(1, "admin", "GET", path, "").statusCode())
                        .isEqualTo(200));
        return JsonMapper.shared()
                .readTree(cluster.sendHttp(1, "admin", "GET", path, "").body())
                .get("rows")
                .toString();
    }
}
