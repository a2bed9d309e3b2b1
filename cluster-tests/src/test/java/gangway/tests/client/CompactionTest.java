package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CompactionTest extends ClientTestBase {
    private static final String MAX_SEGMENT_COUNT_SQL =
            "SELECT max(segment_count) < %s FROM gangway.shards WHERE table_name LIKE '%%%s'";

    @Test
    void commitsUpdatesOfDifferentRowsThatACompactionHasMoved() throws SQLException {
        client.execute(
                "CREATE TABLE ledger AS SELECT n AS id, n % 10 AS entity, 0 AS amount FROM generate_series(1, 100000) n DISTRIBUTED BY (id)");
        List<SqlClient> writers = new ArrayList<>();
        for (int entity = 0; entity < 10; entity++) {
            writers.add(connect(entity % 2, "admin"));
            writers.getLast().execute("BEGIN", "UPDATE ledger SET amount = amount + 1 WHERE entity = " + entity);
        }

        for (int entity = 0; entity < 10; entity++) {
            if (entity % 4 == 0) {
                client.execute("VACUUM FULL ledger");
            }
            try (SqlClient writer = writers.get(entity)) {
                writer.assertRows("SELECT count(*), sum(amount) FROM ledger", "100000|" + 10_000 * (entity + 1));
                writer.execute("COMMIT");
            }
        }
        client.assertRows(
                "SELECT count(DISTINCT id), count(*), min(amount), max(amount) FROM ledger", "100000|100000|1|1");
    }

    @Test
    void mergesSmallUpdatesAndKeepsTheirDeletionsOfALargeSegment() throws SQLException {
        client.execute(
                "CREATE TABLE stock WITH (shards = 1) AS SELECT n AS id, 0 AS amount FROM generate_series(1, 150000) n",
                "VACUUM FULL stock");

        for (int index = 0; index < 60; index++) {
            client.execute("UPDATE stock SET amount = amount + 1 WHERE id = " + (1 + index % 40 * 3001));
            otherClient.assertRows("SELECT count(*), sum(amount) FROM stock", "150000|" + (index + 1));
        }

        client.waitForRows(MAX_SEGMENT_COUNT_SQL.formatted(16, "stock"), "t");
        client.assertRows("SELECT count(*), sum(amount), max(amount) FROM stock", "150000|60|2");
    }

    @Test
    void rewritesALargeShardUnderATeamOfItsOwn() throws SQLException {
        client.execute(
                "CREATE TEAM gangway_rewrite",
                "ALTER TEAM gangway_rewrite PAUSE",
                "CREATE TABLE history WITH (shards = 1) AS SELECT generate_series(1, 1500000) AS id",
                "DELETE FROM history WHERE id % 3 = 0");
        for (int index = 0; index < 10; index++) {
            client.execute("DELETE FROM history WHERE id = " + (3 * index + 1));
        }
        client.waitForRows("SELECT state FROM gangway.tickets WHERE team = 'gangway_rewrite'", "queued");
        for (int index = 0; index < 30; index++) {
            client.execute("DELETE FROM history WHERE id = " + (3 * index + 2));
        }
        client.waitForRows(MAX_SEGMENT_COUNT_SQL.formatted(21, "history"), "t");

        client.execute("ALTER TEAM gangway_rewrite RESUME");

        // The second ticket writes the deleted rows to the table's history.
        client.waitForRows(
                "SELECT state FROM gangway.tickets WHERE team = 'gangway_rewrite'", "succeeded", "succeeded");
        client.assertRows("SELECT count(*), min(id) FROM history", "999960|31");
    }

    @Test
    void removesDeletedRowsAndDroppedColumnsFromTheFiles() throws SQLException {
        client.execute(
                "CREATE TABLE people AS SELECT n AS id, CASE n WHEN 7 THEN 'erased-name' ELSE 'kept-name' END AS name, 'erased-note' AS note FROM generate_series(1, 100) n",
                "DELETE FROM people WHERE id = 7",
                "ALTER TABLE people DROP note",
                "VACUUM people");

        assertBackupLacksErasedValues("backup");
    }

    @Test
    void removesDeletedRowsAlthoughAnEarlierMergeRunsDuringTheVacuum() throws Exception {
        client.execute(
                "CREATE TABLE customers WITH (shards = 1) AS SELECT n AS id, CASE n WHEN 7 THEN 'erased-name' ELSE 'kept-name' END AS name FROM generate_series(1, 20000) n",
                "VACUUM FULL customers",
                "ALTER TEAM gangway_compaction PAUSE",
                "DELETE FROM customers WHERE id = 7");
        for (int index = 0; index < 8; index++) {
            client.execute("INSERT INTO customers VALUES (0, 'new')");
        }
        client.waitForRows(
                "SELECT count(*) FROM gangway.tickets WHERE sql = '-- compaction of public.customers' AND state = 'queued'",
                "1");
        CompletableFuture<String> vacuum = otherClient.startStatement("VACUUM customers");
        client.waitForRows("SELECT count(*) FROM pg_stat_activity WHERE query = 'VACUUM customers'", "1");

        client.execute("ALTER TEAM gangway_compaction RESUME");

        assertThat(vacuum.get()).isEqualTo("00000");
        assertBackupLacksErasedValues("backup-after-merge");
    }

    @Test
    void finishesAVacuumWhileColumnsAreDroppedRepeatedly() throws Exception {
        client.execute(
                "CREATE TABLE visits WITH (shards = 8) AS SELECT n AS id, md5(n::text) FROM generate_series(1, 1200000) n DISTRIBUTED BY (id)");
        otherClient.execute("SET statement_timeout = '2min'");

        CompletableFuture<String> vacuum = otherClient.startStatement("VACUUM FULL visits");
        while (!vacuum.isDone()) {
            client.execute("ALTER TABLE visits ADD note int", "ALTER TABLE visits DROP note", "SELECT pg_sleep(0.02)");
        }

        assertThat(vacuum.get()).isEqualTo("00000");
        client.assertRows("SELECT count(md5), count(DISTINCT id) FROM visits", "1200000|1200000");
        client.execute("DROP TABLE visits");
    }

    private static void assertBackupLacksErasedValues(String directoryName) {
        Path directory = cluster.getDirectory().resolve(directoryName);
        GangwayCommand.runGangway(
                        "backup",
                        "--url",
                        "postgresql://admin@127.0.0.1:%s/gangway".formatted(getSqlPort(0)),
                        "--directory",
                        directory)
                .requireSuccess();

        assertThat(GangwayCommand.runProcess(
                                new ProcessBuilder("grep", "-rahoE", "(erased|kept)-n", directory.toString()))
                        .output())
                .contains("kept")
                .doesNotContain("erased");
    }
}
