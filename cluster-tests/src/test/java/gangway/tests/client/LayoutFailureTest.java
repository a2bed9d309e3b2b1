package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.StoredSegments;
import gangway.tests.fixture.TestCluster;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Stops a layout change between its first copy and its swap, by pausing its team while the second round is queued. */
class LayoutFailureTest {
    private static final String CHECKSUM_SQL = "SELECT count(*), count(DISTINCT id), sum(amount) FROM ledger";
    private static final String STATE_SQL = "SELECT state, coordinator FROM gangway.layout_changes";

    @Test
    void continuesAfterTheLossOfEachKindOfNodeAndLeavesNoFile() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 2, "--workers", 3);
                SqlClient client = new SqlClient(cluster.openConnection(0, "admin"));
                SqlClient writer = new SqlClient(cluster.openConnection(0, "admin"));
                SqlClient lostClient = new SqlClient(cluster.openConnection(1, "admin"))) {
            client.execute(
                    "CREATE TEAM gangway_layout",
                    "CREATE TABLE ledger AS SELECT n AS id, 1 AS amount, md5(n::text) FROM generate_series(1, 100000) n DISTRIBUTED BY (id)",
                    "ALTER TEAM gangway_layout PAUSE");
            CompletableFuture<String> lostChange = lostClient.startStatement("ALTER TABLE ledger SET (shards = 5)");
            client.waitForRows(
                    "SELECT count(*) FROM gangway.tickets WHERE team = 'gangway_layout' AND state = 'queued'", "1");

            writer.execute("UPDATE ledger SET amount = 2 WHERE id <= 1000");
            // The first round cannot finish before the team is paused again.
            cluster.pauseNode("worker-2");
            client.execute("ALTER TEAM gangway_layout RESUME", "ALTER TEAM gangway_layout PAUSE");
            cluster.resumeNode("worker-2");
            client.waitForRows(STATE_SQL, "running|coordinator-1");
            client.waitForRows("SELECT progress > 0.9 FROM gangway.layout_changes", "t");

            cluster.killNode("coordinator-1");
            assertThat(lostChange.get()).startsWith("08");
            client.waitForRows(STATE_SQL, "running|coordinator-0");
            String leader = cluster.findLeader();
            cluster.killNode(leader);
            cluster.killNode("worker-1");
            client.execute("ALTER TEAM gangway_layout RESUME", "ALTER TABLE ledger SET (shards = 5)");
            cluster.startNode("worker-1");
            // The log of a stopped manager pins the files that it lists.
            cluster.startNode(leader);

            client.assertRows(CHECKSUM_SQL, "100000|100000|101000");
            client.waitForRows("SELECT count(*) FROM gangway.shards WHERE state = 'in_sync'", "15");
            client.execute("VACUUM FULL ledger");
            TestCluster.waitUntilAsserted(() -> {
                for (int index = 0; index < 3; index++) {
                    assertThat(StoredSegments.readChecksums(
                                    cluster.getDirectory().resolve("worker-" + index)))
                            .hasSize(5);
                }
            });
        }
    }
}
