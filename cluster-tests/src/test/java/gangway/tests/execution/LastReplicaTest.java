package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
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
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'drained'"))
                .containsExactly("worker-0"));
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

    private void damageSegment() throws IOException {
        Path segment = MoreFiles.listFiles(cluster.getDirectory().resolve("worker-1/segments")).stream()
                .filter(path -> path.toString().endsWith(".segment"))
                .findFirst()
                .orElseThrow();
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            channel.write(ByteBuffer.allocate((int) channel.size() / 2), channel.size() / 5);
        }
    }

    private void assertTableIsComplete() throws SQLException {
        assertThat(cluster.queryRows("SELECT sum(id), sum(amount) > 0 FROM charges"))
                .containsExactly("80000200000|t");
    }
}
