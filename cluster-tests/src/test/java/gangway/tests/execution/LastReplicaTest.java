package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The removal of one of two workers, which leaves one copy of each file. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LastReplicaTest {
    private static final String DRAIN_SQL = "ALTER NODE \"worker-0\" DRAIN";
    private static final String DROP_SQL = "DROP NODE \"worker-0\"";

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 2);
        cluster.executeSql(
                "CREATE TABLE charges (id int, amount float8) DISTRIBUTED BY (id)",
                "INSERT INTO charges SELECT id, random() FROM generate_series(1, 400000) id");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void drainRepairsADamagedSegmentThatNoQueryHasRead() throws Exception {
        damageSegment();

        cluster.executeSql(DRAIN_SQL);
        waitForState("worker-0", "drained");
        cluster.executeSql(DROP_SQL);

        assertTableIsComplete();
    }

    @Test
    void refusesDropNodeUntilTheLastWorkerHasCheckedItsFiles() throws Exception {
        cluster.pauseNode("worker-1");
        try {
            assertThatThrownBy(() -> cluster.executeSql(DRAIN_SQL, DROP_SQL))
                    .hasMessageContaining("cannot drop worker \"worker-0\"");
        } finally {
            cluster.resumeNode("worker-1");
        }
    }

    @Test
    void dropNodeWithoutADrainKeepsTheOnlyGoodCopy() throws Exception {
        damageSegment();
        assertThatThrownBy(() -> cluster.executeSql(DROP_SQL)).hasMessageContaining("Drain it first");

        assertTableIsComplete();
    }

    @Test
    void refusesDropNodeInTheTransactionOfTheDrain() throws Exception {
        damageSegment();
        assertThatThrownBy(() -> cluster.executeSql("BEGIN", DRAIN_SQL, DROP_SQL, "COMMIT"))
                .hasMessageContaining("has not verified its files");

        assertTableIsComplete();
    }

    @Test
    void dropsADrainingWorkerAfterTheVerificationDespiteAFileThatNoReplicaHas() throws Exception {
        cluster.stopCluster();
        Files.delete(findSegment("worker-0"));
        Files.delete(findSegment("worker-1"));
        cluster.startCluster();
        cluster.executeSql(DRAIN_SQL);
        waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT count(*) FROM gangway.shards WHERE worker = 'worker-0'"))
                        .containsExactly("1"));
        waitForState("worker-0", "draining");

        cluster.executeSql(DROP_SQL);

        assertThat(cluster.queryRows("SELECT DISTINCT worker FROM gangway.shards"))
                .containsExactly("worker-1");
    }

    /** The scrub does not reach the replicated table in time, because it verifies the segments of the others first. */
    @Test
    void drainRepairsDamageFromItsWaitForAManager() throws Exception {
        cluster.close();
        cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 2);
        cluster.executeSql(
                "CREATE TABLE postings (id int, amount float8) WITH (shards = 64) DISTRIBUTED BY (id)",
                "CREATE TABLE charges (id int, amount float8) DISTRIBUTED REPLICATED",
                "INSERT INTO charges SELECT id, random() FROM generate_series(1, 400000) id");
        Path segment = findSegment("worker-1");
        cluster.executeSql("INSERT INTO postings SELECT id, random() FROM generate_series(1, 8000000) id");
        String managerName = cluster.queryRows(
                        "SELECT name FROM gangway.nodes WHERE role = 'manager' AND NOT is_leader")
                .getFirst();
        cluster.killNode(managerName);
        cluster.executeSql(DRAIN_SQL);
        waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT table_name FROM gangway.shards WHERE worker = 'worker-0'"))
                        .containsExactly("charges"));

        damageSegment(segment);
        // Several heartbeats, each of which starts a pass of the verification.
        Thread.sleep(4_000);
        cluster.startNode(managerName);
        waitForState("worker-0", "drained");

        assertTableIsComplete();
    }

    private void waitForState(String workerName, String state) {
        waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = '" + state + "'"))
                        .containsExactly(workerName));
    }

    private Path findSegment(String workerName) throws IOException {
        return MoreFiles.listFiles(cluster.getDirectory().resolve(workerName + "/segments")).stream()
                .filter(path -> path.toString().endsWith(".segment"))
                .min(Path::compareTo)
                .orElseThrow();
    }

    private void damageSegment() throws IOException {
        damageSegment(findSegment("worker-1"));
    }

    private static void damageSegment(Path segment) throws IOException {
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate((int) channel.size() / 2), channel.size() / 5);
        }
    }

    private void assertTableIsComplete() throws SQLException {
        assertThat(cluster.queryRows("SELECT sum(id), sum(amount) > 0 FROM charges"))
                .containsExactly("80000200000|t");
    }
}
