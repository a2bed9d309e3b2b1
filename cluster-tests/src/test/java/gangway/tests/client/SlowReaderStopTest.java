package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import gangway.cli.cluster.LocalNode;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Stops a coordinator while the last write of a response waits for a client that does not read. */
class SlowReaderStopTest {
    /** Together, their results exceed the socket buffers. Each is small enough to be sent only with ReadyForQuery. */
    private static final int QUERY_COUNT = 200;

    /** Exceeds the time in which a terminated connection may send its error. */
    private static final Duration READ_DELAY = Duration.ofSeconds(4);

    private TestCluster cluster;
    private LocalNode coordinator;

    @BeforeEach
    void startCluster() throws Exception {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 1);
        coordinator = cluster.getNode("coordinator-1");
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void completesTheResponseBeforeItEndsTheSession() throws Exception {
        try (WireClient client = WireClient.openSession(coordinator.sqlPort(), "admin")) {
            client.runQuery("PREPARE q AS SELECT repeat('x', 55000)");
            byte[] query = WireClient.encodeMessage('Q', "EXECUTE q");
            client.sendFields(
                    Bytes.concat(Collections.nCopies(QUERY_COUNT, query).toArray(byte[][]::new)));
            Thread.sleep(READ_DELAY);

            coordinator.findProcess().orElseThrow().destroy();
            Thread.sleep(READ_DELAY);

            List<String> replies = client.readReplies();
            while (replies.equals(List.of("T", "D", "C:SELECT 1", "Z:I"))) {
                replies = client.readReplies();
            }
            assertThat(replies).containsExactly("E:57P01");
        }
        TestCluster.waitUntilAsserted(
                () -> assertThat(coordinator.findProcess()).isEmpty());
    }

    /** The response fits into the coordinator's socket buffer, but not into the client's. */
    @Test
    void completesTheResponseOfAClientThatSendsAnotherQuery() throws Exception {
        try (WireClient client = WireClient.openSession(coordinator.sqlPort(), "admin")) {
            client.sendMessage('Q', "SELECT repeat('x', 1000) FROM generate_series(1, 1000)");
            Thread.sleep(READ_DELAY);

            ProcessHandle process = coordinator.findProcess().orElseThrow();
            process.destroy();
            process.onExit().completeOnTimeout(process, 30, TimeUnit.SECONDS).join();
            client.sendMessage('Q', "SELECT 1");
            Thread.sleep(READ_DELAY);

            assertThat(client.readReplies()).endsWith("C:SELECT 1000", "Z:I");
            assertThat(client.readReplies()).containsExactly("E:57P01");
        }
    }
}
