package gangway.tests.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.io.MoreFiles;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An erasure reaches all that it selects or names what remains, and changes nothing else. */
final class ErasureScopeTest {
    private static final String SKEWED_ROWS_SQL =
            "SELECT CASE WHEN n % 4 = 0 THEN n ELSE 1 END AS account, n AS id FROM generate_series(1, 400000) n";

    private static TestCluster cluster;
    private static SqlClient admin;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 1, "--coordinators", 2, "--workers", 2);
        admin = connect(0, "admin");
        admin.execute("GRANT CREATE ON SCHEMA public TO public");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    private static SqlClient connect(int coordinatorIndex, String user) throws SQLException {
        return new SqlClient(cluster.openConnection(coordinatorIndex, user));
    }

    @Test
    void namesAnOlderTransactionThatStillReadsTheValue() throws SQLException {
        admin.execute("CREATE TABLE people AS SELECT 'mia' AS name");
        try (SqlClient reader = connect(1, "reports");
                Statement statement = admin.connection().createStatement()) {
            reader.execute(
                    "CREATE TABLE rates AS SELECT 1 AS rate", "BEGIN ISOLATION LEVEL REPEATABLE READ", "TABLE rates");
            String holder =
                    "process " + reader.queryRows("SELECT pg_backend_pid()").getFirst();
            admin.execute("DELETE FROM people");

            for (String sql : new String[] {"VACUUM people", "DROP TABLE people PURGE"}) {
                statement.execute(sql);
                assertThat((Throwable) statement.getWarnings()).as(sql).hasMessageContaining(holder);
            }
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> admin.execute("ERASE TICKETS WHERE team = 'admin'"))
                    .withMessageContaining(holder);

            reader.execute("COMMIT");
            admin.execute("ERASE TICKETS WHERE team = 'admin'");
            statement.execute("VACUUM rates");
            assertThat((Throwable) statement.getWarnings()).isNull();
        }
    }

    @Test
    void namesAQuarantineDirectoryAndAStoppedWorker() throws Exception {
        String eraseSql = "ERASE TICKETS WHERE false";
        try (TestCluster own = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 2);
                SqlClient client = new SqlClient(own.openConnection(0, "admin"));
                Statement statement = client.connection().createStatement()) {
            Path quarantine = Files.createDirectory(own.getDirectory().resolve("worker-1/quarantine-7"));
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> client.execute(eraseSql))
                    .withMessageContainingAll("worker-1", "quarantine-7");
            Files.delete(quarantine);
            own.killNode("worker-0");

            statement.execute(eraseSql);

            assertThat((Throwable) statement.getWarnings()).hasMessageContaining("worker-0");
        }
    }

    @Test
    void removesTheDroppedDefaultOfAnAddedColumn() throws Exception {
        admin.execute(
                "CREATE TABLE logins AS SELECT 1 AS id",
                "ALTER TABLE logins ADD token text DEFAULT 'first-secret'",
                "ALTER TABLE logins ALTER token DROP DEFAULT",
                "UPDATE logins SET token = NULL",
                "VACUUM logins",
                "ANALYZE logins",
                "ERASE TICKETS WHERE team = 'admin'");

        assertThat(MoreFiles.listFiles(cluster.getDirectory().resolve("manager-0")))
                .filteredOn(Files::isRegularFile)
                .allSatisfy(file -> assertThat(file).content(ISO_8859_1).doesNotContain("first-secret"));
    }

    @Test
    void keepsTheRowsThatHaveTheReplacedDefaultOfAnAddedColumn() throws Exception {
        admin.execute(
                "CREATE TABLE members WITH (shards = 4) AS SELECT generate_series(1, 100) AS id",
                "ALTER TABLE members ADD tier text DEFAULT 'basic'",
                "ALTER TABLE members ALTER tier SET DEFAULT 'trial'",
                "CREATE SNAPSHOT tiered FOR TABLE members");
        try (Connection writer = cluster.openConnection(0, "admin");
                Statement statement = writer.createStatement()) {
            statement.execute("BEGIN; INSERT INTO members (id) SELECT 101");
            admin.execute("VACUUM members");
            statement.execute("COMMIT");

            admin.assertRows("SELECT tier, count(*) FROM members GROUP BY 1 ORDER BY 1", "basic|100", "trial|1");
            admin.assertRows("SELECT count(tier) FROM members FOR SNAPSHOT tiered", "100");
        } finally {
            admin.execute("DROP SNAPSHOT tiered");
        }
    }

    @Test
    void keepsTheReplacedDefaultOfAnAddedColumnForAnEarlierSnapshot() throws Exception {
        admin.execute(
                "CREATE TABLE fees AS SELECT 1 AS id",
                "CREATE SNAPSHOT unpriced FOR TABLE fees",
                "ALTER TABLE fees ADD currency text DEFAULT 'EUR', ADD unit text NOT NULL DEFAULT 'kg'",
                "ALTER TABLE fees ADD loaded_at timestamptz DEFAULT now()",
                "ALTER TABLE fees ALTER currency SET DEFAULT 'USD', ALTER unit SET DEFAULT 'lb'");
        try {
            admin.execute(
                    "VACUUM fees",
                    "VACUUM FULL fees",
                    "UPDATE fees SET id = 0",
                    "RESTORE TABLE fees FOR SNAPSHOT unpriced");

            admin.assertRows("SELECT id, currency, unit, num_nulls(loaded_at) FROM fees", "1|EUR|kg|0");
        } finally {
            admin.execute("DROP SNAPSHOT unpriced");
        }
    }

    @Test
    @ExpectedToFail(value = "LK27", withExceptions = SQLException.class)
    void vacuumsATableOfASnapshotAfterALayoutChange() throws SQLException {
        admin.execute(
                "CREATE TABLE shipments AS SELECT 1 AS id",
                "CREATE SNAPSHOT shipped FOR TABLE shipments",
                "ALTER TABLE shipments SET (shards = 3)");
        try {
            admin.execute("VACUUM shipments");
            admin.assertRows("SELECT id FROM shipments FOR SNAPSHOT shipped", "1");
        } finally {
            admin.execute("DROP SNAPSHOT shipped");
        }
    }

    @Test
    void lateReportOfACoordinatorNeitherErasesNorRestoresAText() throws Exception {
        String writeSql = "UPDATE charges SET id = 2";
        String historySql =
                "SELECT team, sql FROM gangway.query_history WHERE team IN ('kept', 'erased') AND state <> 'succeeded' ORDER BY 1";
        try (SqlClient kept = connect(1, "kept");
                SqlClient erased = connect(1, "erased")) {
            kept.execute("CREATE TABLE charges AS SELECT 1 AS id");
            // Its later report has no text, because its ticket had it. That of the schema change has one.
            kept.execute("BEGIN", writeSql);
            erased.execute("BEGIN", "CREATE VIEW secret AS SELECT 'mia' AS name");
            // The managers answer after they have the start of the schema change.
            erased.execute("SELECT count(*) FROM gangway.tickets");
            cluster.pauseNode("coordinator-1");
            try {
                admin.waitForRows(historySql, "erased|CREATE VIEW secret AS SELECT 'mia' AS name", "kept|" + writeSql);
                admin.execute("ERASE TICKETS WHERE team = 'erased'");
            } finally {
                cluster.resumeNode("coordinator-1");
            }

            kept.execute("ROLLBACK");
            erased.execute("ROLLBACK");
            // This statement is reported after the other two.
            kept.execute("SELECT id AS marker FROM charges");
            admin.waitForRows(
                    "SELECT count(*) FROM gangway.query_history WHERE team = 'kept' AND sql LIKE '%marker%'", "1");
        }
        admin.assertRows(historySql, "erased|<erased>", "kept|" + writeSql);
    }

    @Test
    void vacuumWithoutNamesRemovesTheHotKeyOfAnEmptiedTable() throws SQLException {
        String keysSql = "SELECT key FROM gangway.hot_keys WHERE table_name = 'events'";
        try (SqlClient owner = connect(0, "web")) {
            owner.execute("CREATE TABLE events WITH (history_retention = '0', shards = 5) DISTRIBUTED BY (account) AS "
                    + SKEWED_ROWS_SQL);
            owner.waitForRows(keysSql, "1");
            owner.execute("TRUNCATE events");
            owner.waitForRows("SELECT history_bytes FROM gangway.table_history WHERE table_name = 'events'", "0");

            owner.execute("VACUUM");

            owner.assertRows(keysSql);
        }
    }

    @Test
    void vacuumOfAHotKeyFailsNoTransactionAndChangesNoTableOfAnotherTeam() throws Exception {
        String changesSql =
                "SELECT table_name, state FROM gangway.layout_changes WHERE table_name IN ('orders', 'invoices')";
        try (SqlClient sales = connect(0, "sales");
                SqlClient writer = connect(0, "sales");
                SqlClient billing = connect(0, "billing")) {
            billing.execute(
                    "CREATE TABLE invoices WITH (shards = 8) DISTRIBUTED BY (account) AS SELECT n AS account, n AS id FROM generate_series(1, 200000) n");
            sales.execute(
                    "CREATE TABLE orders WITH (shards = 8) DISTRIBUTED BY (account) AS " + SKEWED_ROWS_SQL,
                    "GRANT SELECT ON orders TO billing");
            TestCluster.waitUntilAsserted(() -> {
                billing.execute("SELECT count(*) FROM orders JOIN invoices USING (account, id) WHERE random() < 2");
                admin.assertRows(changesSql + " ORDER BY 1", "invoices|succeeded", "orders|succeeded");
            });
            billing.execute("BEGIN", "UPDATE invoices SET id = -4 WHERE account = 4");
            writer.execute("BEGIN", "UPDATE orders SET id = -4 WHERE account = 4");
            sales.execute("DELETE FROM orders WHERE account = 1");

            CompletableFuture<String> vacuum = sales.startStatement("VACUUM orders");
            admin.waitForRows(
                    "SELECT count(*) > 0 FROM gangway.layout_changes WHERE reason = 'VACUUM' AND table_name IN ('orders', 'invoices')",
                    "t");
            // A change by ALTER TABLE waits 3 s for open transactions.
            admin.execute("SELECT pg_sleep(8)");
            writer.execute("COMMIT");

            assertThat(vacuum.get()).isEqualTo("00000");
            billing.execute("COMMIT");
            admin.assertRows(changesSql + " AND reason = 'VACUUM'", "orders|succeeded");
            admin.assertRows("SELECT key FROM gangway.hot_keys WHERE table_name = 'orders'");
        }
    }
}
