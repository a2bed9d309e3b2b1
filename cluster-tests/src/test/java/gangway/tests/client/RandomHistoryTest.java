package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Changes a table at random while nodes are killed and disks are lost, and compares reads of random past times and snapshots with what
 * the table showed then. The property {@code gangway.history.seed} gives the seed.
 */
class RandomHistoryTest {
    private static final int STEP_COUNT = Integer.getInteger("gangway.history.steps", 240);
    private static final int KEY_COUNT = 40_000;
    private static final String DIGEST_SQL =
            "SELECT count(*), sum(k::numeric * v), count(note), sum(v) FILTER (WHERE k = 7), max(note) FROM facts ";

    /** The result of {@link #DIGEST_SQL} with {@code clause}. */
    private record Moment(String clause, List<String> digest) {}

    private final Random random = new Random(Long.getLong("gangway.history.seed", 0));
    private final List<Moment> moments = new ArrayList<>();
    private final List<Moment> snapshots = new ArrayList<>();
    private final List<String> transcript = new ArrayList<>();
    private SqlClient client;

    @Test
    @Timeout(value = 1, unit = TimeUnit.HOURS)
    void everyPastReadEqualsTheReadOfItsTime() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 4)) {
            client = new SqlClient(cluster.openConnection(0, "admin"));
            client.execute(
                    "CREATE TABLE facts (k int, v bigint, note text) WITH (shards = 2) DISTRIBUTED BY (k)",
                    createInsert(0, KEY_COUNT));
            for (int step = 1; step <= STEP_COUNT; step++) {
                recordMoment(step);
                changeTable();
                verifyMoment(moments.get(random.nextInt(moments.size())));
                // Compaction looks for work once a second, and most jobs should merge only some of a shard's segments.
                Thread.sleep(random.nextInt(100));
                if (step % 80 == 40) {
                    injectFault(cluster);
                }
            }
            cluster.stopCluster();
            cluster.startCluster();
            client = new SqlClient(cluster.openConnection(0, "admin"));
            for (Moment moment : Iterables.concat(moments, snapshots)) {
                verifyMoment(moment);
            }

            client.execute("ALTER TABLE facts SET (history_retention = '0')");
            client.waitForRows("SELECT history_bytes = held_bytes FROM gangway.table_history", "t");
            for (Moment snapshot : snapshots) {
                verifyMoment(snapshot);
            }
            client.close();
        }
    }

    private void recordMoment(int step) throws SQLException {
        List<String> digest = client.queryRows(DIGEST_SQL);
        moments.add(new Moment(TimeTravelTest.captureTime(client), digest));
        if (step % 25 == 0) {
            client.execute("CREATE SNAPSHOT step_%s FOR TABLE facts".formatted(step));
            snapshots.add(new Moment("FOR SNAPSHOT step_" + step, digest));
        }
    }

    private void changeTable() throws SQLException {
        int key = random.nextInt(KEY_COUNT);
        int choice = random.nextInt(100);
        Moment earlier = moments.get(random.nextInt(moments.size()));
        String sql = switch (choice) {
            case 0 -> "TRUNCATE facts; " + createInsert(0, KEY_COUNT);
            case 1 -> "ALTER TABLE facts ALTER v TYPE bigint USING v + 1";
            case 2 -> "ALTER TABLE facts SET (shards = %s)".formatted(random.nextInt(1, 5));
            case 3 ->
                "ALTER TABLE facts RENAME TO renamed; UPDATE renamed SET v = 0 WHERE k = 7; ALTER TABLE renamed RENAME TO facts";
            case 4 -> "ALTER TABLE facts CLUSTER BY (%s)".formatted(random.nextBoolean() ? "note" : "k");
            case 5 -> "DROP TABLE facts";
            case 6 -> "RESTORE TABLE facts " + earlier.clause();
            case 7, 8 -> "UPDATE facts SET v = v + 1 WHERE k % 3 = " + key % 3;
            default ->
                switch (choice % 3) {
                    case 0 -> createInsert(key, random.nextInt(1, 200));
                    case 1 -> "DELETE FROM facts WHERE k % 997 = " + key % 997;
                    default -> "UPDATE facts SET v = v + %s WHERE k %% 499 = %s OR k = 7".formatted(key, key % 20);
                };
        };
        transcript.add(sql);
        client.execute(sql);
        if (sql.startsWith("DROP")) {
            client.execute("UNDROP TABLE facts");
        } else if (sql.startsWith("RESTORE")) {
            verifyMoment(new Moment("", earlier.digest()));
        }
    }

    private void injectFault(TestCluster cluster) throws Exception {
        String worker = "worker-" + random.nextInt(4);
        String leader = cluster.findLeader();
        transcript.add("-- lost %s and the disk of %s".formatted(leader, worker));
        cluster.killNode(leader);
        cluster.killNode(worker);
        cluster.deleteNodeData(worker);
        verifyMoment(moments.getFirst());
        cluster.startNode(leader);
        cluster.startNode(worker);
        client.waitForRows("SELECT count(*) FROM gangway.shards WHERE state <> 'in_sync'", "0");
    }

    private void verifyMoment(Moment moment) throws SQLException {
        assertThat(client.queryRows(DIGEST_SQL + moment.clause()))
                .as(() -> "%s, moment %s of:%n%s"
                        .formatted(moment.clause(), moments.indexOf(moment), String.join("\n", transcript)))
                .isEqualTo(moment.digest());
    }

    private static String createInsert(int firstKey, int rowCount) {
        return "INSERT INTO facts (k, v, note) SELECT k, k %% 17, nullif(md5(k::text), md5('7')) FROM generate_series(%s, %s) k"
                .formatted(firstKey, firstKey + rowCount - 1);
    }
}
