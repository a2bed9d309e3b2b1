package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicReference;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** coordinator-1 reaches the manager but not the worker, while coordinator-0 reaches both. */
class CoordinatorPartitionTest {
    @AutoClose
    private TestCluster cluster;

    @AutoClose
    private FaultyProxy proxy;

    @BeforeEach
    void startPartitionedCluster() throws Exception {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 1);
        cluster.executeSql("CREATE TABLE numbers AS SELECT generate_series(1, 100) AS id");
        cluster.killNode("worker-0");
        proxy = new FaultyProxy(cluster.getNode("worker-0").port(), new AtomicReference<>());
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'dead'"))
                .containsExactly("worker-0"));
        ProcessBuilder command =
                GangwayCommand.prepareGangway("cluster", "start", "--directory", cluster.getDirectory());
        command.environment().put("GANGWAY_ADVERTISE", FaultyProxy.HOST);
        GangwayCommand.runProcess(command).requireSuccess();
        proxy.setRejectedNodePort(cluster.getNode("coordinator-1").port());
        proxy.closeConnections();
    }

    @Test
    void isUnhealthyUntilItReachesAWorker() throws Exception {
        waitUntilAsserted(() -> assertThat(getHealthStatus(0)).isEqualTo(200));
        assertThat(getHealthStatus(1)).isEqualTo(503);

        proxy.setRejectedNodePort(0);

        waitUntilAsserted(() -> assertThat(getHealthStatus(1)).isEqualTo(200));
    }

    @Test
    @ExpectedToFail(value = "CE1", withExceptions = ConditionTimeoutException.class)
    void anotherCoordinatorRunsItsHttpTicket() throws Exception {
        assertThat(cluster.sendHttp(1, "admin", "POST", "/v1/queries", "{\"sql\": \"SELECT sum(id) FROM numbers\"}")
                        .statusCode())
                .isEqualTo(202);

        Awaitility.await()
                .atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertThat(
                                cluster.queryRows("SELECT state FROM gangway.tickets WHERE application_name = 'http'"))
                        .containsExactly("succeeded"));
    }

    private int getHealthStatus(int coordinatorIndex) throws Exception {
        return cluster.sendHttp(coordinatorIndex, "admin", "GET", "/health", "").statusCode();
    }
}
