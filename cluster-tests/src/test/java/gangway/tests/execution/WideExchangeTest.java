package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Tests the routes that only a large cluster uses: forwarding stages, and the relay through the coordinator. */
class WideExchangeTest {
    private static final int WORKER_COUNT = 34;
    private static final long ROW_COUNT = 200_000;
    private static final long ID_SUM = ROW_COUNT * (ROW_COUNT + 1) / 2;
    private static final long KEY_COUNT = 5_000_000;

    /** A scan that calls {@code pg_sleep} uses every worker, whatever its size and the workers' load. */
    private static final String WIDE_SCAN_SQL = "(SELECT * FROM items WHERE pg_sleep(0) IS NOT NULL) i";

    /** Neither side can be broadcast, and {@code keys} is too large to move, so {@code items} is sent to all workers. */
    private static final String JOIN_SQL = "SELECT count(*), sum(i.id), max(k.id - i.mirror_id) FROM keys k FULL JOIN "
            + WIDE_SCAN_SQL + " ON i.mirror_id = k.id";

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", WORKER_COUNT);
        for (String table : List.of("items", "copies", "keys")) {
            cluster.executeSql("CREATE TABLE %s (id bigint, mirror_id bigint) WITH (shards = %s) DISTRIBUTED BY (id)"
                    .formatted(table, WORKER_COUNT));
        }
        cluster.executeSql(
                "INSERT INTO items SELECT n, %1$s + 1 - n FROM generate_series(1, %1$s) n".formatted(ROW_COUNT),
                "INSERT INTO keys (id) SELECT n FROM generate_series(1, %s) n".formatted(KEY_COUNT));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void shufflesJoinInTwoStepsAlsoAfterForwarderDies() throws SQLException {
        String expectedRow = KEY_COUNT + "|" + ID_SUM + "|0";
        assertForwarded(JOIN_SQL);
        assertThat(cluster.queryRows(JOIN_SQL)).containsExactly(expectedRow);

        cluster.killNode("worker-7");

        assertThat(cluster.queryRows(JOIN_SQL)).containsExactly(expectedRow);
        assertForwarded(JOIN_SQL);
    }

    @Test
    void writesEachRowToItsShardInTwoSteps() throws SQLException {
        String sql = "INSERT INTO copies SELECT mirror_id, id FROM " + WIDE_SCAN_SQL;
        assertForwarded(sql);

        cluster.executeSql(sql);

        assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM copies JOIN items USING (id, mirror_id)"))
                .containsExactly(ROW_COUNT + "|" + ID_SUM);
    }

    @Test
    void storesSmallAndLargeSegmentsFromWritersThatAreNoReplicas() throws SQLException {
        String largeText =
                new Random(1).ints(100_000).mapToObj(Integer::toHexString).collect(Collectors.joining());
        cluster.executeSql(
                "CREATE TABLE notes (id int, note text) WITH (shards = 36) DISTRIBUTED BY (id)",
                IntStream.range(0, 500)
                        .mapToObj(id -> "(%s, '%s')".formatted(id, id < 10 ? largeText : ""))
                        .collect(Collectors.joining(",", "INSERT INTO notes VALUES ", "")));

        assertThat(cluster.queryRows("SELECT worker_count FROM gangway.tickets WHERE sql LIKE 'INSERT INTO notes%'"))
                .containsExactly("6");
        assertThat(cluster.queryRows("SELECT DISTINCT state FROM gangway.shards WHERE table_name = 'notes'"))
                .containsExactly("in_sync");
        assertThat(cluster.queryRows("SELECT count(*), sum(length(note)) FROM notes WHERE pg_sleep(0) IS NOT NULL"))
                .containsExactly("500|" + 10 * largeText.length());
    }

    @Test
    void relaysTinyGatherThroughCoordinator() throws SQLException {
        assertThat(cluster.queryRows("SELECT sum(id) FROM items")).containsExactly(Long.toString(ID_SUM));
        assertThat(cluster.queryRows("SELECT id FROM items WHERE id IN (4000, 3, 200, 10) ORDER BY id"))
                .containsExactly("3", "10", "200", "4000");
        assertThat(cluster.queryRows("SELECT id FROM items LIMIT 3")).hasSize(3);
    }

    /** Each filter is estimated to be selective but keeps all rows, so the relayed streams need credit. */
    @Test
    void relaysStreamsThatExceedTheirEstimate() throws SQLException {
        assertThat(cluster.queryRows("""
                        SELECT count(DISTINCT digest), sum(position)
                        FROM (SELECT digest, row_number() OVER (ORDER BY digest) AS position
                              FROM (SELECT md5(id::text) AS digest FROM items
                                    WHERE id % 1 = 0 AND mirror_id % 1 = 0 AND sign(id) = 1) d) p""")).containsExactly(ROW_COUNT + "|" + ID_SUM);
    }

    private static void assertForwarded(String sql) throws SQLException {
        assertThat(cluster.queryRows("EXPLAIN " + sql)).anyMatch(line -> line.matches("Stage .* in \\d+ groups .*"));
    }
}
