package gangway.tests.upgrade;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static gangway.tests.upgrade.RollingUpgradeTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** manager-2 is lost, and the coordinator has restarted since. */
final class UnknownManagerNameTest {
    private static final String STATES_SQL = "SELECT state FROM gangway.nodes WHERE role = 'manager'";

    @AutoClose
    private TestCluster cluster;

    private ProcessHandle replacement;

    @BeforeEach
    void loseManager() throws Exception {
        cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 1);
        cluster.killNode("manager-2");
        cluster.deleteNodeData("manager-2");
        cluster.killNode("coordinator-0");
        cluster.startNode("coordinator-0");
    }

    @AfterEach
    void stopReplacement() {
        if (replacement != null) {
            replacement.destroyForcibly();
            replacement.onExit().join();
        }
    }

    @Test
    void keepsTheReplacementThatHasTheSameName() throws Exception {
        addReplacement("manager-2");
        String lostAddress = cluster.getNode("manager-2").formatAddress();

        assertFailure(cluster, "DROP NODE \"manager-2\"", "55000", lostAddress);
        cluster.executeSql("DROP NODE \"%s\"".formatted(lostAddress));

        waitUntilAsserted(() -> assertThat(cluster.queryRows(STATES_SQL)).containsExactly("live", "live", "live"));
    }

    @Test
    @ExpectedToFail(value = "NC2: the names of managers are not replicated", withExceptions = SQLException.class)
    void dropsTheLostManagerByName() throws Exception {
        addReplacement("added");

        cluster.executeSql("DROP NODE \"manager-2\"");
    }

    private void addReplacement(String name) throws Exception {
        int port = cluster.getNode("worker-0").port() + 1;
        String address = "127.0.0.1:" + port;
        replacement = ManagerChangeTest.startManager(
                cluster, name, port, cluster.getNode("manager-0").formatAddress() + "," + address);
        waitUntilAsserted(
                () -> assertThatCode(() -> cluster.executeSql("ALTER CLUSTER ADD MANAGER '%s'".formatted(address)))
                        .doesNotThrowAnyException());
    }
}
