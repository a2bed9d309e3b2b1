package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@code gangway.shards}, the metrics and {@code DROP NODE} make of files that are not current, or not yet compared. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReplicaStateTest {
    private static final String LOAD_SQL = "INSERT INTO charges SELECT generate_series(1, 200000)";
    private static final String SNAPSHOT_SQL = "CREATE SNAPSHOT month_end FOR TABLE charges";
    private static final String LAYOUT_SQL = "ALTER TABLE charges SET (shards = 1)";
    private static final String UNSYNCED_SQL = "SELECT table_name, state FROM gangway.shards WHERE state <> 'in_sync'";

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 3);
        cluster.executeSql("CREATE TABLE charges (id int) WITH (shards = 6) DISTRIBUTED BY (id)");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void showsAnEmptiedWorkerInSyncOnlyOnceItHasItsFiles() throws Exception {
        cluster.executeSql(LOAD_SQL);
        List<Path> segments = listSegments("worker-0");
        killWorker("worker-0");
        cluster.deleteNodeData("worker-0");

        CompletableFuture<Void> start = CompletableFuture.runAsync(() -> cluster.startNode("worker-0"));
        try (Connection connection = cluster.openConnection(0, "admin")) {
            while (!TestCluster.queryRows(connection, UNSYNCED_SQL).isEmpty()) {
                Thread.sleep(5);
            }
            assertThat(segments).hasSize(6).allMatch(Files::exists);
        } finally {
            start.join();
        }
    }

    @Test
    void reportsTheLossOfASnapshotsFileOfAnEarlierLayout() throws Exception {
        cluster.executeSql(LOAD_SQL, SNAPSHOT_SQL);
        Path name = listSegments("worker-0").getFirst().getFileName();
        cluster.executeSql(LAYOUT_SQL);
        cluster.stopCluster();
        for (int index = 0; index < 3; index++) {
            Files.delete(cluster.getDirectory()
                    .resolve("worker-" + index + "/segments")
                    .resolve(name));
        }
        cluster.startCluster();

        waitUntilAsserted(() -> {
            assertThat(cluster.queryRows(UNSYNCED_SQL)).hasSize(3).containsOnly("charges|recovering");
            assertThat(cluster.sendHttp(0, "admin", "GET", "/metrics", "").body())
                    .containsPattern("(?m)^gangway_shards_unavailable 1(\\.0)?$");
        });
    }

    @Test
    void refusesToDropTheHoldersOfASnapshotsFilesOfAnEarlierLayout() throws Exception {
        killWorker("worker-2");
        cluster.executeSql(LOAD_SQL, SNAPSHOT_SQL, LAYOUT_SQL);
        killWorker("worker-0");
        killWorker("worker-1");
        cluster.startNode("worker-2");

        waitUntilAsserted(() -> assertThatThrownBy(() -> cluster.executeSql("DROP NODE \"worker-0\""))
                .hasMessageContaining("the history of table public.charges"));

        cluster.startNode("worker-1");
        waitUntilAsserted(() -> cluster.executeSql("DROP NODE \"worker-0\""));
        assertThat(cluster.queryRows("SELECT sum(id) FROM charges FOR SNAPSHOT month_end"))
                .containsExactly("20000100000");
    }

    private void killWorker(String name) {
        cluster.killNode(name);
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'dead'"))
                .contains(name));
    }

    private List<Path> listSegments(String workerName) throws IOException {
        return MoreFiles.listFiles(cluster.getDirectory().resolve(workerName + "/segments")).stream()
                .filter(path -> path.toString().endsWith(".segment"))
                .toList();
    }
}
