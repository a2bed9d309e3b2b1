package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.hash.HashCode;
import gangway.control.protocol.Timeouts;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaMaintenanceTest {
    private ExecutionCluster cluster;
    private TestCluster nodes;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = ExecutionCluster.start();
        nodes = cluster.nodes();
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    /** Shards move once both workers have timed out, which a slow restart causes too. */
    @ParameterizedTest(name = "waitsForMove={0}")
    @ValueSource(booleans = {false, true})
    void restoresWipedAndCorruptReplicasWhileAnswering(boolean waitsForMove) throws Exception {
        nodes.executeSql(
                "CREATE TABLE small WITH (shards = 8) DISTRIBUTED BY (id) AS SELECT generate_series(1, 100) AS id");
        cluster.waitUntilRepaired();
        String placementSql = "SELECT DISTINCT shard, worker FROM gangway.shards ORDER BY shard, worker";
        List<String> initialPlacement = nodes.queryRows(placementSql);
        Map<String, HashCode> originalSegments = new HashMap<>();
        for (String worker : List.of("worker-1", "worker-2")) {
            nodes.killNode(worker);
            originalSegments.putAll(cluster.readSegments(worker));
            for (Path file : cluster.listSegmentFiles(worker)) {
                byte[] bytes = Files.readAllBytes(file);

                Arrays.fill(bytes, bytes.length / 100, bytes.length / 2, (byte) 0x55);
                Files.write(file, bytes);
            }
        }
        assertThat(originalSegments).as("8 shards of 2 tables").hasSize(16);
        nodes.deleteNodeData("worker-1");
        if (waitsForMove) {
            waitUntilAsserted(() -> assertThat(nodes.queryRows(placementSql)).isNotEqualTo(initialPlacement));
        }
        nodes.startNode("worker-1");
        nodes.startNode("worker-2");

        for (int index = 0; index < 20; index++) {
            assertThat(nodes.queryRows("SELECT sum(id), sum(lane_id), max(note) FROM shipments"))
                    .containsExactly("80000200000|19999800000|shipment 99999");
            assertThat(nodes.queryRows("SELECT sum(id) FROM small")).containsExactly("5050");
        }
        waitUntilAsserted(() -> assertBalancedReplicas(originalSegments));
        cluster.waitUntilRepaired();
    }

    /** Asserts that each of 8 shards has 3 replicas, and that each worker stores exactly the segments of its 6. */
    private void assertBalancedReplicas(Map<String, HashCode> originalSegments) throws Exception {
        assertThat(nodes.queryRows("SELECT count(DISTINCT worker) FROM gangway.shards GROUP BY shard"))
                .isEqualTo(Collections.nCopies(8, "3"));
        for (String worker : List.of("worker-0", "worker-1", "worker-2", "worker-3")) {
            List<String> shards =
                    nodes.queryRows("SELECT DISTINCT shard FROM gangway.shards WHERE worker = '" + worker + "'");
            assertThat(shards).as(worker).hasSize(6);
            assertThat(cluster.readSegments(worker))
                    .as(worker)
                    .isEqualTo(Maps.filterKeys(
                            originalSegments,
                            fileName -> shards.contains(
                                    Splitter.on('_').splitToList(fileName).get(1))));
        }
    }

    @Test
    void restoresASegmentDirectoryThatIsRemovedWhileTheWorkerRuns() throws Exception {
        cluster.waitUntilRepaired();
        Path directory = cluster.listSegmentFiles("worker-1").getFirst().getParent();
        Files.move(directory, directory.resolveSibling("removed"));
        nodes.executeSql(
                "CREATE TABLE small WITH (shards = 8) DISTRIBUTED BY (id) AS SELECT generate_series(1, 100) AS id");

        cluster.waitUntilRepaired();
        assertThat(cluster.readSegments("worker-1")).isNotEmpty();
    }

    @Test
    void answersFromOtherReplicasAfterMappedFilesAreTruncated() throws Exception {
        String sql = "SELECT sum(id), max(note) FROM shipments";
        try (Connection connection = nodes.openConnection(0, "admin")) {
            // Only compiled code raises the fault of a mapping asynchronously.
            for (int index = 0; index < 200; index++) {
                if (index == 150) {
                    for (Path file : cluster.listSegmentFiles("worker-1")) {
                        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
                            channel.truncate(channel.size() / 10);
                        }
                    }
                }
                assertThat(TestCluster.queryRows(connection, sql)).containsExactly("80000200000|shipment 99999");
            }
        }
    }

    @Test
    void writeWaitsForANewReplicaAfterTwoWorkersOfItsShardAreLost() throws Exception {
        nodes.executeSql(
                "CREATE TABLE fees (id int) WITH (shards = 1) DISTRIBUTED BY (id)", "INSERT INTO fees VALUES (1)");
        cluster.waitUntilRepaired();
        for (String worker : nodes.queryRows("SELECT worker FROM gangway.shards WHERE table_name = 'fees' LIMIT 2")) {
            nodes.killNode(worker);
        }

        nodes.executeSql("INSERT INTO fees VALUES (2)");
        assertThat(nodes.queryRows("SELECT count(*), sum(id) FROM fees")).containsExactly("2|3");
    }

    @Test
    void writeThatLiveReplicasCannotStoreFailsWithoutDelays() throws Exception {
        nodes.executeSql("CREATE TABLE fees (id int) DISTRIBUTED REPLICATED");
        // Under a new leader, such a write waits for crashed workers to time out.
        Thread.sleep(2 * Timeouts.WORKER_TIMEOUT_MILLIS);
        for (String worker : List.of("worker-1", "worker-2", "worker-3")) {
            Path directory = cluster.listSegmentFiles(worker).getFirst().getParent();
            Files.move(directory, directory.resolveSibling("removed"));
            Files.createFile(directory);
        }

        List<Duration> durations = new ArrayList<>();
        for (int index = 0; index < 9; index++) {
            Stopwatch stopwatch = Stopwatch.createStarted();
            assertThatThrownBy(() -> nodes.executeSql("INSERT INTO fees VALUES (1)"))
                    .isInstanceOf(SQLException.class);
            durations.add(stopwatch.elapsed());
        }
        Collections.sort(durations);
        assertThat(durations.get(durations.size() / 2)).isLessThan(Duration.ofMillis(2_500));
    }

    @Test
    void movesReplicasToNewWorkerAndOffDrainedWorker() throws Exception {
        nodes.executeSql("CREATE TABLE lanes (id int) DISTRIBUTED REPLICATED", "INSERT INTO lanes VALUES (1), (2)");
        nodes.runClusterCommand("start", "--workers", 5);
        nodes.executeSql("ALTER NODE \"worker-0\" DRAIN");

        while (!cluster.readSegments("worker-0").isEmpty()) {
            assertThat(nodes.queryRows("SELECT count(*) FROM shipments JOIN lanes ON lanes.id = lane_id"))
                    .containsExactly("8");
        }
        assertThat(nodes.queryRows("SELECT table_name FROM gangway.shards WHERE worker = 'worker-0'"))
                .isEmpty();
        cluster.waitForRows(
                "SELECT count(DISTINCT table_name) FROM gangway.shards WHERE worker = 'worker-4' AND state = 'in_sync'",
                "2");
        assertThat(nodes.queryRows(ExecutionCluster.CHECKSUM_SQL)).containsExactly(ExecutionCluster.EXPECTED_CHECKSUM);
    }

    @Test
    void replansQueuedWriteWhoseWriterHasLostItsReplica() throws Exception {
        nodes.executeSql(
                "CREATE TEAM loading",
                "CREATE TABLE charges (id int) WITH (shards = 64) DISTRIBUTED BY (id)",
                "GRANT ALL ON charges TO loading",
                "ALTER TEAM loading PAUSE");
        Future<Integer> write = BackgroundClients.startTask(() -> {
            try (Connection connection = nodes.openConnection(0, "loading");
                    Statement statement = connection.createStatement()) {
                return statement.executeUpdate("INSERT INTO charges SELECT generate_series(1, 100000)");
            }
        });
        cluster.waitForRows("SELECT state FROM gangway.tickets WHERE team = 'loading'", "queued");
        nodes.runClusterCommand("start", "--workers", 5);
        cluster.waitForRows(
                "SELECT count(*) > 30 FROM gangway.shards WHERE table_name = 'charges' AND worker = 'worker-4'", "t");
        nodes.executeSql("ALTER TEAM loading RESUME");

        assertThat(write.get()).isEqualTo(100_000);
        assertThat(nodes.queryRows("SELECT sum(id) FROM charges")).containsExactly("5000050000");
    }

    @Test
    void compactsSmallWritesAndDeletesObsoleteFiles() throws Exception {
        int initialFileCount = cluster.readSegments("worker-0").size();
        nodes.executeSql("CREATE TEAM gangway_compaction", "ALTER TEAM gangway_compaction PAUSE");
        for (String table : List.of("updated", "emptied")) {
            nodes.executeSql("CREATE TABLE " + table
                    + " (id int, amount int) WITH (history_retention = '0') DISTRIBUTED REPLICATED");
            for (int id = 1; id <= 20; id++) {
                nodes.executeSql("INSERT INTO %s VALUES (%s, 1)".formatted(table, id));
            }
        }
        nodes.executeSql(
                "UPDATE updated SET amount = 100 WHERE id <= 10",
                "DELETE FROM updated WHERE id % 2 = 0",
                "DELETE FROM emptied");
        nodes.executeSql("ALTER TEAM gangway_compaction RESUME");

        while (cluster.readSegments("worker-0").size() > initialFileCount + 2) {
            assertThat(nodes.queryRows("SELECT sum(id), sum(amount), (SELECT count(*) FROM emptied) FROM updated"))
                    .containsExactly("100|505|0");
        }
        nodes.executeSql("DROP TABLE updated", "DROP TABLE emptied");
        waitUntilAsserted(() -> assertThat(cluster.readSegments("worker-0")).hasSize(initialFileCount));
    }

    @Test
    void preservesNullableTextWhenCompactionReplacesDictionaries() throws Exception {
        nodes.executeSql(
                "CREATE TEAM gangway_compaction",
                "ALTER TEAM gangway_compaction PAUSE",
                "CREATE TABLE labels (id int, label text) DISTRIBUTED REPLICATED");
        for (int firstId = 1; firstId <= 6000; firstId += 300) {
            nodes.executeSql(
                    "INSERT INTO labels SELECT id, CASE WHEN id %% 3 > 0 THEN md5(id::text) END FROM generate_series(%s, %s) id"
                            .formatted(firstId, firstId + 299));
        }
        nodes.executeSql("ALTER TEAM gangway_compaction RESUME");
        cluster.waitForRows("SELECT max(segment_count) < 20 FROM gangway.shards WHERE table_name = 'labels'", "t");

        assertThat(nodes.queryRows("SELECT count(*) FROM labels WHERE label = md5(id::text)"))
                .containsExactly("4000");
    }
}
