package gangway.tests.client;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Names the racks of a cluster that has data, and then loses one rack with its disks. */
class RackTest {
    private static final String RACK_COUNTS_SQL = """
            SELECT DISTINCT count(DISTINCT rack), count(*) FILTER (WHERE shards.state = 'in_sync')
            FROM gangway.shards JOIN gangway.nodes ON name = worker
            WHERE table_name <> 'lanes' GROUP BY table_name, shard""";
    private static final String JOIN_SQL =
            "SELECT count(*), sum(amount) FROM parcels JOIN charges USING (id) JOIN lanes USING (lane)";
    private static final String METRIC = "gangway_shards_lacking_rack_diversity ";

    @Test
    void spreadsExistingShardsAndSurvivesTheLossOfARack() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 5)) {
            cluster.executeSql(
                    "CREATE TABLE parcels (id int, lane int) WITH (shards = 5) DISTRIBUTED BY (id)",
                    "CREATE TABLE charges (id int, amount int) WITH (shards = 5) DISTRIBUTED BY (id)",
                    "CREATE TABLE lanes (lane int) DISTRIBUTED REPLICATED");
            insertRows(cluster, 0);
            assertThat(cluster.queryRows("SELECT DISTINCT rack FROM gangway.nodes"))
                    .containsExactly("null");
            assertThat(readMetrics(cluster)).contains(METRIC + "0.0");

            cluster.stopCluster();
            cluster.runClusterCommand("start", "--racks", 3);
            assertThat(cluster.queryRows("SELECT rack FROM gangway.nodes WHERE role = 'worker' ORDER BY name"))
                    .containsExactly("rack-0", "rack-1", "rack-2", "rack-0", "rack-1");
            waitUntilAsserted(
                    () -> assertThat(cluster.queryRows(RACK_COUNTS_SQL)).containsExactly("3|3"));

            for (String worker : List.of("worker-0", "worker-3")) {
                cluster.killNode(worker);
                cluster.deleteNodeData(worker);
            }
            insertRows(cluster, 1);
            assertThat(cluster.queryRows(JOIN_SQL)).containsExactly("2000|4000");
            waitUntilAsserted(() -> assertThat(readMetrics(cluster)).contains(METRIC + "11.0"));
            BrowserTests.assertPasses(
                    "racks.test.js",
                    Map.of(
                            "HTTP_PORT",
                            String.valueOf(cluster.getNode("coordinator-0").httpPort())));

            cluster.startCluster();
            waitUntilAsserted(() -> assertThat(readMetrics(cluster)).contains(METRIC + "0.0"));
            waitUntilAsserted(
                    () -> assertThat(cluster.queryRows(RACK_COUNTS_SQL)).containsExactly("3|3"));
            cluster.killNode("worker-2");
            assertThat(cluster.queryRows(JOIN_SQL)).containsExactly("2000|4000");
        }
    }

    private static void insertRows(TestCluster cluster, int lane) throws Exception {
        String ids = "generate_series(%s, %s) id".formatted(1000 * lane, 1000 * lane + 999);
        cluster.executeSql(
                "INSERT INTO parcels SELECT id, %s FROM %s".formatted(lane, ids),
                "INSERT INTO charges SELECT id, 2 FROM " + ids,
                "INSERT INTO lanes VALUES (%s)".formatted(lane));
    }

    private static List<String> readMetrics(TestCluster cluster) throws Exception {
        return cluster.sendHttp(0, "admin", "GET", "/metrics", "")
                .body()
                .lines()
                .toList();
    }
}
