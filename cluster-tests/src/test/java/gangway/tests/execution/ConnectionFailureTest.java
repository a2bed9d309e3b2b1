package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;

/**
 * Faults that the managers can't see. Coordinators and workers reach each worker through a proxy, while its heartbeats
 * use direct connections.
 */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ConnectionFailureTest {
    private static final String SHUFFLE_SQL =
            "SELECT count(*), count(DISTINCT a.note) FROM shipments a JOIN shipments b USING (lane_id)";
    private static final String EXPECTED_ROW = "1600000|400000";

    private static final List<FaultyProxy> PROXIES = new ArrayList<>();
    private static final AtomicReference<String> DISCARDED_TEXT = new AtomicReference<>();

    private static ExecutionCluster cluster;

    @BeforeAll
    static void startClusterBehindProxies() throws Exception {
        cluster = ExecutionCluster.start();
        TestCluster nodes = cluster.nodes();
        for (int index = 0; index < 4; index++) {
            nodes.killNode("worker-" + index);
            PROXIES.add(new FaultyProxy(nodes.getNode("worker-" + index).port(), DISCARDED_TEXT));
        }
        cluster.waitForRows("SELECT count(*) FROM gangway.nodes WHERE state = 'dead'", "4");
        ProcessBuilder command = GangwayCommand.prepareGangway("cluster", "start", "--directory", nodes.getDirectory());
        command.environment().put("GANGWAY_ADVERTISE", FaultyProxy.HOST);
        GangwayCommand.runProcess(command).requireSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
        for (FaultyProxy proxy : PROXIES) {
            proxy.close();
        }
    }

    @AfterEach
    void checkThatNothingRemains() {
        cluster.waitUntilIdle();
    }

    @Test
    void returnsFullAnswerWhenConnectionsCloseDuringShuffle() throws Exception {
        Random random = new Random(1);
        for (int round = 0; round < 20; round++) {
            Future<List<String>> query = cluster.startQuery(round % 2, "reset", SHUFFLE_SQL);
            Thread.sleep(random.nextInt(100));
            PROXIES.get(random.nextInt(PROXIES.size())).closeConnections();
            assertThat(query.get()).containsExactly(EXPECTED_ROW);
        }

        assertThat(cluster.nodes().queryRows("SELECT 1 FROM gangway.tickets WHERE team = 'reset' AND attempt > 1"))
                .isNotEmpty();
    }

    /** The workers seem to be on another host than the coordinator, so the result passes their send windows. */
    @Test
    void returnsALargeResultFromAnotherHost() throws Exception {
        assertThat(new HashSet<>(cluster.startQuery(0, "export", "SELECT id, note FROM shipments")
                        .get()))
                .hasSize(400_000);
    }

    @Test
    void outlastsMoreLostConnectionsThanItHasAttempts() throws Exception {
        Future<List<String>> query =
                cluster.startQuery(0, "congested", "SELECT id, pg_sleep(3) FROM shipments WHERE id = 1");
        String sql = "SELECT 1 FROM gangway.tickets WHERE team = 'congested' AND attempt > 20";
        while (!query.isDone() && cluster.nodes().queryRows(sql).isEmpty()) {
            for (FaultyProxy proxy : PROXIES) {
                proxy.closeConnections();
            }
            Thread.sleep(200);
        }

        assertThat(query.get()).containsExactly("1|");
        assertThat(cluster.nodes().queryRows(sql)).isNotEmpty();
    }

    @Test
    void returnsFullAnswerWhileTrafficOfOneWorkerIsDiscarded() throws Exception {
        String sql = SHUFFLE_SQL + " WHERE CASE WHEN a.id <= 40 THEN pg_sleep(0.2)::text ELSE '' END = ''";
        Future<List<String>> query = cluster.startQuery(0, "cut_off", sql);
        FaultyProxy proxy = PROXIES.get(
                Integer.parseInt(cluster.waitForBusyWorker("cut_off").substring("worker-".length())));
        proxy.setDiscardsTraffic(true);
        try {
            assertThat(query.get()).containsExactly(EXPECTED_ROW);
            assertThat(cluster.nodes().queryRows("SELECT attempt > 1 FROM gangway.tickets WHERE team = 'cut_off'"))
                    .containsExactly("t");
        } finally {
            proxy.setDiscardsTraffic(false);
            proxy.closeConnections();
        }
    }

    @Test
    void retriesBeforeTheKeepAliveTimeoutWhenTheLastMessageOfAStreamIsLost() throws Exception {
        DISCARDED_TEXT.set("LAST MESSAGE");
        String sql = "SELECT max(upper('last message' || left(md5(note), 0))), count(*) FROM shipments";

        assertThat(cluster.startQuery(0, "lost_message", sql).get()).containsExactly("LAST MESSAGE|400000");

        assertThat(Path.of(cluster.nodes().getNode("coordinator-0").logFile()))
                .content()
                .containsPattern("team=lost_message .*a message from the worker at .* was lost");
    }

    /** Once a proxy has closed a connection, its worker connects to the coordinator itself, and reports bypass the proxy. */
    @Test
    @Order(1)
    void retriesBeforeTheKeepAliveTimeoutWhenAReportIsLost() throws Exception {
        DISCARDED_TEXT.set("ONLY REPORT");
        String sql = "SELECT upper('only report' || left(md5(note), 0)) FROM shipments WHERE id = 1";

        assertThat(cluster.startQuery(0, "lost_report", sql).get()).containsExactly("ONLY REPORT");

        assertThat(Path.of(cluster.nodes().getNode("coordinator-0").logFile()))
                .content()
                .containsPattern("team=lost_report .*the report of worker .* was lost");
    }
}
