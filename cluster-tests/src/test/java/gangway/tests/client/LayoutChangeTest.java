package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import java.nio.file.Path;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class LayoutChangeTest extends ClientTestBase {
    private static final String CHECKSUM_SQL =
            "SELECT count(*), count(DISTINCT id), sum(amount), sum(length(note)) FROM ";
    private static final List<String> LAYOUTS = List.of(
            "(shards = 5)",
            "DISTRIBUTED BY (account)",
            "DISTRIBUTED REPLICATED",
            "DISTRIBUTED RANDOMLY",
            "(shards = 1)",
            "DISTRIBUTED BY (account, id), SET (shards = 12)",
            "DISTRIBUTED BY (id)");

    @BeforeAll
    static void createTeam() throws SQLException {
        cluster.executeSql("CREATE TEAM gangway_layout");
    }

    @AfterEach
    void resumeTeam() throws SQLException {
        cluster.executeSql("ALTER TEAM gangway_layout RESUME");
    }

    @Test
    void keepsRowsViewsPrivilegesAndStatisticsInEveryLayout() throws SQLException {
        createTable("charges", 30_000);
        client.execute(
                "CREATE TEAM readers",
                "CREATE VIEW totals AS SELECT sum(amount) FROM charges",
                "GRANT SELECT ON charges TO readers");
        String identitySql = "SELECT oid, relacl::text FROM pg_class WHERE relname = 'charges'";
        List<String> identity = client.queryRows(identitySql);

        for (int index = 0; index < LAYOUTS.size(); index++) {
            client.execute(
                    "DELETE FROM charges WHERE id % 97 = " + index,
                    "UPDATE charges SET amount = amount + 1 WHERE id % 5 = 0");
            List<String> checksum = client.queryRows(CHECKSUM_SQL + "charges");
            List<String> total = client.queryRows("SELECT * FROM totals");
            List<String> lookup = client.queryRows("SELECT * FROM charges WHERE id = 4711 AND account = 11");

            client.execute("ALTER TABLE charges SET " + LAYOUTS.get(index));

            assertThat(otherClient.queryRows(CHECKSUM_SQL + "charges")).isEqualTo(checksum);
            assertThat(otherClient.queryRows("SELECT * FROM totals")).isEqualTo(total);
            assertThat(otherClient.queryRows("SELECT * FROM charges WHERE id = 4711 AND account = 11"))
                    .hasSize(1)
                    .isEqualTo(lookup);
            client.assertRows(
                    "SELECT count(DISTINCT shard) FROM gangway.shards WHERE table_name = 'charges'",
                    String.valueOf(List.of(5, 5, 1, 8, 1, 12, 12).get(index)));
        }

        assertThat(client.queryRows(identitySql)).isEqualTo(identity);
        assertThat(String.join("\n", client.queryRows("EXPLAIN SELECT * FROM charges WHERE account = 3")))
                .containsPattern("rows=(2[5-9]|3[0-4])[0-9]\\b");
        client.assertRows(
                "SELECT reason, state, progress FROM gangway.layout_changes WHERE table_name = 'charges'",
                "ALTER TABLE|succeeded|1");
    }

    @Test
    void catchesUpWithInsertsUpdatesDeletesAndNewColumns() throws Exception {
        createTable("ledger", 20_000);
        createTable("ledger_model", 20_000);
        client.execute("VACUUM FULL ledger");
        CompletableFuture<String> change = startPausedChange("ledger", "(shards = 3)");

        for (String table : List.of("ledger", "ledger_model")) {
            for (int index = 0; index < 24; index++) {
                client.execute(
                        "INSERT INTO %s VALUES (%s, 1, 5, 'new')".formatted(table, 100_000 + index),
                        "UPDATE %s SET amount = amount + 3 WHERE id %% 50 = %s".formatted(table, index % 7),
                        "DELETE FROM %s WHERE id IN (%s, %s)".formatted(table, 11 * index, 99_990 + index));
            }
            client.execute(
                    "ALTER TABLE %s ADD currency text DEFAULT 'EUR'".formatted(table),
                    "UPDATE %s SET currency = 'USD' WHERE account = 4".formatted(table));
        }
        // Compaction goes on among the files that are not yet being copied.
        client.waitForRows("SELECT max(segment_count) < 20 FROM gangway.shards WHERE table_name = 'ledger'", "t");
        client.execute("ALTER TEAM gangway_layout RESUME");

        assertThat(change.get()).isEqualTo("00000");
        client.assertRows("SELECT attempt FROM gangway.layout_changes WHERE table_name = 'ledger'", "1");
        assertSameRows("ledger", "ledger_model");
        client.execute("VACUUM FULL ledger");
        assertSameRows("ledger", "ledger_model");
    }

    @Test
    void failsIfItLosesTheColumnOfSpreadBy() throws Exception {
        createTable("visits", 100);
        CompletableFuture<String> change = startPausedChange("visits", "(shards = 3, spread_by = 'note')");

        client.execute("ALTER TABLE visits DROP note", "ALTER TEAM gangway_layout RESUME");

        assertThat(change.get()).isEqualTo("42703");
    }

    @Test
    void makesAVacuumOfADeletedHotKeyWait() throws Exception {
        client.execute(
                "CREATE TABLE calls DISTRIBUTED BY (account) AS SELECT n AS id, -n AS trunk, 7 + n % 2 AS account FROM generate_series(1, 300000) n");
        String keysSql = "SELECT key FROM gangway.hot_keys WHERE table_name = 'calls' ORDER BY 1";
        client.waitForRows(keysSql, "7", "8");
        client.execute("ALTER TABLE calls SET (spread_by = 'id')");
        CompletableFuture<String> change = startPausedChange("calls", "(spread_by = 'trunk')");
        client.execute("DELETE FROM calls WHERE account = 7");

        try (SqlClient owner = connect(0, "admin")) {
            CompletableFuture<String> vacuum = owner.startStatement("VACUUM calls");
            client.waitForRows(
                    "SELECT count(*) > 0 FROM gangway.tickets WHERE team = 'admin' AND state = 'succeeded' AND sql LIKE 'SELECT count(*), left(%calls%'",
                    "t");
            client.execute("ALTER TEAM gangway_layout RESUME");

            assertThat(List.of(change.get(), vacuum.get())).containsOnly("00000");
        }
        client.assertRows(keysSql, "8");
    }

    @Test
    void finishesBesideWritersAndFailsNoneOfThem() throws Exception {
        createTable("stock", 50_000);
        AtomicBoolean isStopped = new AtomicBoolean();
        List<Future<Integer>> writers = new ArrayList<>();
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int index = 0; index < 4; index++) {
                int writerIndex = index;
                writers.add(executor.submit(() -> writeUntilStopped(writerIndex, isStopped)));
            }
            try {
                for (String layout : LAYOUTS) {
                    client.execute("ALTER TABLE stock SET " + layout);
                }
            } finally {
                isStopped.set(true);
            }
        }

        int writeCount = 0;
        for (Future<Integer> writer : writers) {
            writeCount += writer.get();
        }
        assertThat(writeCount).isPositive();
        client.assertRows(
                "SELECT count(*), count(DISTINCT id), sum(amount) FROM stock",
                "%1$s|%1$s|%2$s".formatted(50_000 + writeCount, 50_000 + writeCount));
    }

    @Test
    void keepsTheOldLayoutForSnapshotsAndRefusesTheirWrites() throws SQLException {
        createTable("bookings", 10_000);
        otherClient.execute("BEGIN ISOLATION LEVEL REPEATABLE READ");
        List<String> checksum = otherClient.queryRows(CHECKSUM_SQL + "bookings");

        client.execute(
                "ALTER TABLE bookings SET (shards = 7)",
                "DELETE FROM bookings WHERE id > 100",
                "ALTER TABLE bookings SET DISTRIBUTED REPLICATED",
                "SELECT pg_sleep(2)");

        assertThat(otherClient.queryRows(CHECKSUM_SQL + "bookings")).isEqualTo(checksum);
        otherClient.assertRows("SELECT account FROM bookings WHERE id = 4711", "11");
        SqlClient.assertSqlState(
                "40001", () -> otherClient.execute("UPDATE bookings SET amount = 2 WHERE id = 1", "COMMIT"));
    }

    @Test
    void failsATransactionThatStaysOpenAtTheSwap() throws SQLException {
        createTable("invoices", 100);
        otherClient.execute("BEGIN", "UPDATE invoices SET amount = 9");

        client.execute("ALTER TABLE invoices SET (shards = 2)");

        otherClient.assertError("40001", "COMMIT");
        client.assertRows("SELECT count(*), sum(amount) FROM invoices", "100|100");
    }

    @Test
    void writesQueuedAndBufferedRowsInTheNewLayout() throws Exception {
        createTable("parcels", 100);
        client.execute("CREATE TEAM loaders", "GRANT ALL ON parcels TO loaders", "ALTER TEAM loaders PAUSE");
        otherClient.execute("BEGIN", "INSERT INTO parcels VALUES (101, 1, 1, 'buffered')");
        try (SqlClient writer = connect(0, "loaders");
                SqlClient reader = connect(1, "loaders")) {
            CompletableFuture<String> insert =
                    writer.startStatement("INSERT INTO parcels VALUES (102, 2, 1, 'queued')");
            CompletableFuture<String> update = reader.startStatement("UPDATE parcels SET amount = 5 WHERE id = 7");
            client.waitForRows("SELECT count(*) FROM gangway.tickets WHERE team = 'loaders' AND state = 'queued'", "2");

            client.execute(
                    "ALTER TABLE parcels SET (shards = 2)",
                    "ALTER TABLE parcels SET (shards = 3)",
                    "ALTER TEAM loaders RESUME");

            otherClient.execute("COMMIT");
            assertThat(List.of(insert.get(), update.get())).containsOnly("00000");
        }
        client.assertRows(
                "SELECT id, amount FROM parcels WHERE id IN (7, 101, 102) ORDER BY id", "7|5", "101|1", "102|1");
    }

    @Test
    void runsAQueuedBatchWhoseKeyNoLongerDeterminesTheShard() throws Exception {
        createTable("tolls", 100);
        client.execute("CREATE TEAM feeders", "GRANT ALL ON tolls TO feeders", "ALTER TEAM feeders PAUSE");
        try (SqlClient writer = connect(0, "feeders");
                PreparedStatement update =
                        writer.connection().prepareStatement("UPDATE tolls SET amount = amount + 1 WHERE id = ?")) {
            writer.connection().setAutoCommit(false);
            for (int id : List.of(7, 7, 8, 9, 101)) {
                update.setInt(1, id);
                update.addBatch();
            }
            FutureTask<int[]> rowCounts = new FutureTask<>(update::executeBatch);
            Thread.startVirtualThread(rowCounts);
            client.waitForRows("SELECT count(*) FROM gangway.tickets WHERE team = 'feeders' AND state = 'queued'", "1");

            client.execute("ALTER TABLE tolls SET DISTRIBUTED BY (account)", "ALTER TEAM feeders RESUME");

            assertThat(rowCounts.get()).containsExactly(1, 1, 1, 1, 0);
            writer.connection().commit();
        }
        client.assertRows("SELECT id, amount FROM tolls WHERE amount > 1 ORDER BY id", "7|3", "8|2", "9|2");
    }

    @Test
    void restartsAfterATruncation() throws Exception {
        createTable("staging", 1_000);
        CompletableFuture<String> change = startPausedChange("staging", "(shards = 3)");

        client.execute(
                "TRUNCATE staging", "INSERT INTO staging VALUES (1, 1, 7, '')", "ALTER TEAM gangway_layout RESUME");

        assertThat(change.get()).isEqualTo("00000");
        client.assertRows("SELECT id, amount FROM staging", "1|7");
    }

    @Test
    void endsWithItsStatementItsTicketOrItsTable() throws Exception {
        createTable("drafts", 1_000);
        String stateSql = "SELECT state FROM gangway.layout_changes WHERE table_name = 'drafts'";

        CompletableFuture<String> change = startPausedChange("drafts", "(shards = 3)");
        client.assertRows(stateSql, "running");
        client.assertError("55006", "ALTER TABLE drafts SET (shards = 4)");
        client.execute(
                "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE query LIKE 'ALTER TABLE drafts SET (shards = 3)'");
        assertThat(change.get()).isEqualTo("57014");
        client.assertRows(stateSql, "failed");
        client.waitForRows(
                "SELECT count(*) FROM gangway.tickets WHERE team = 'gangway_layout' AND state IN ('queued', 'running')",
                "0");

        change = startPausedChange("drafts", "(shards = 3)");
        client.execute("CANCEL TICKETS WHERE team = 'gangway_layout'");
        assertThat(change.get()).isEqualTo("57014");
        client.assertRows("SELECT count(DISTINCT shard) FROM gangway.shards WHERE table_name = 'drafts'", "8");

        change = startPausedChange("drafts", "DISTRIBUTED BY (account)");
        client.execute("ALTER TABLE drafts DROP account", "ALTER TEAM gangway_layout RESUME");
        assertThat(change.get()).isEqualTo("42703");

        change = startPausedChange("drafts", "(shards = 3)");
        client.execute("DROP TABLE drafts");
        assertThat(change.get()).isEqualTo("42P01");
    }

    @Test
    void backsUpAndRestoresATableWithDeletionsOfCopiedRows() throws SQLException {
        client.execute("CREATE SCHEMA archive");
        createTable("archive.receipts", 5_000);
        client.execute(
                "ALTER TABLE archive.receipts SET (shards = 3)", "DELETE FROM archive.receipts WHERE id % 10 = 0");
        List<String> checksum = client.queryRows(CHECKSUM_SQL + "archive.receipts");
        String url = "postgresql://admin@127.0.0.1:%s/gangway".formatted(getSqlPort(0));
        Path directory = cluster.getDirectory().resolve("backup");

        GangwayCommand.runGangway("backup", "--url", url, "--directory", directory)
                .requireSuccess();
        client.execute("DROP TABLE archive.receipts");
        GangwayCommand.runGangway("restore", "--url", url, "--directory", directory, "--table", "archive.receipts")
                .requireSuccess();

        assertThat(client.queryRows(CHECKSUM_SQL + "archive.receipts")).isEqualTo(checksum);
    }

    @Test
    void failsIfTheNewLayoutExceedsTheStorageLimit() throws SQLException {
        client.execute("CREATE TEAM archivists");
        createTable("boxes", 20_000);
        String byteCount = client.queryRows(
                        "SELECT sum(byte_count) / 2 + 1000 FROM gangway.shards WHERE table_name = 'boxes'")
                .getFirst()
                .split("\\.", -1)[0];
        client.execute(
                "ALTER TABLE boxes OWNER TO archivists",
                "ALTER TEAM archivists SET (storage_limit = '%sB')".formatted(byteCount));

        client.assertError("53100", "ALTER TABLE boxes SET (shards = 200)");

        client.assertRows("SELECT count(DISTINCT shard) FROM gangway.shards WHERE table_name = 'boxes'", "8");
    }

    @Test
    void refusesInvalidChanges() throws SQLException {
        createTable("rates", 10);
        client.execute(
                "CREATE TABLE ports (code text) DISTRIBUTED REPLICATED",
                "CREATE VIEW all_rates AS SELECT * FROM rates",
                "CREATE TEAM guests");

        client.assertError("22023", "ALTER TABLE rates SET (shards = 0)");
        client.assertError("22023", "ALTER TABLE rates SET (fillfactor = 70)");
        client.assertError("42703", "ALTER TABLE rates SET DISTRIBUTED BY (missing)");
        client.assertError("42P16", "ALTER TABLE ports SET (shards = 2)");
        client.assertError("42809", "ALTER TABLE all_rates SET (shards = 2)");
        client.assertError("0A000", "ALTER TABLE rates SET (shards = 2), ADD currency text");
        client.execute(
                "ALTER TABLE IF EXISTS missing SET (shards = 2)",
                "CREATE SCHEMA payroll",
                "CREATE TABLE payroll.wages (id int)",
                "ALTER TABLE payroll.wages SET (shards = 2)");
        try (SqlClient guest = connect(0, "guests")) {
            guest.assertError("42501", "ALTER TABLE rates SET (shards = 2)");
            String countSql = "SELECT count(*) FROM gangway.layout_changes WHERE schema_name = 'payroll'";
            client.assertRows(countSql, "1");
            guest.assertRows(countSql, "0");
        }
        client.assertError("0A000", "ALTER TABLE rates SET (shards = 2, history_retention = '1h')");
        client.execute("BEGIN");
        client.assertError("25001", "ALTER TABLE rates SET (shards = 2)");
    }

    /** Adds rows without an amount, and adds 1 to the amount of another row for each. Returns their number. */
    private static int writeUntilStopped(int writerIndex, AtomicBoolean isStopped) throws SQLException {
        try (SqlClient writer = connect(writerIndex % 2, "admin")) {
            int count = 0;
            for (; !isStopped.get(); count++) {
                writer.execute(
                        "INSERT INTO stock VALUES (%s, 1, 0, '')".formatted(1_000_000 * (writerIndex + 1) + count),
                        "UPDATE stock SET amount = amount + 1 WHERE id = "
                                + (1 + writerIndex + 4 * (count * 37 % 500)));
            }
            return count;
        }
    }

    private void createTable(String name, int rowCount) throws SQLException {
        client.execute(
                "CREATE TABLE %s AS SELECT n AS id, n %% 100 AS account, 1 AS amount, repeat('x', n %% 9) AS note FROM generate_series(1, %s) n DISTRIBUTED BY (id)"
                        .formatted(name, rowCount));
    }

    /** Returns once the change has chosen its first files, and their ticket is queued. */
    private CompletableFuture<String> startPausedChange(String table, String layout) throws SQLException {
        client.execute("ALTER TEAM gangway_layout PAUSE");
        CompletableFuture<String> change = otherClient.startStatement("ALTER TABLE %s SET %s".formatted(table, layout));
        client.waitForRows(
                "SELECT count(*) FROM gangway.tickets WHERE team = 'gangway_layout' AND state = 'queued'", "1");
        return change;
    }

    private void assertSameRows(String table, String otherTable) throws SQLException {
        client.assertRows(
                "SELECT count(*) FROM ((TABLE %1$s EXCEPT ALL TABLE %2$s) UNION ALL (TABLE %2$s EXCEPT ALL TABLE %1$s)) d"
                        .formatted(table, otherTable),
                "0");
    }
}
