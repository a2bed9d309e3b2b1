package gangway.tests.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import org.junit.jupiter.api.Test;

class MaintenanceWithoutManagerTest {
    @Test
    void refusesToDropAWorkerWhoseDrainWaitsForAManager() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers=3", "--coordinators=1", "--workers=4")) {
            String liveManagerSql = "SELECT count(*) FROM gangway.nodes WHERE role = 'manager' AND state = 'live'";
            cluster.killNode("manager-2");
            waitUntilAsserted(
                    () -> assertThat(cluster.queryRows(liveManagerSql)).containsExactly("2"));
            cluster.executeSql("ALTER NODE \"worker-0\" DRAIN");

            assertThatThrownBy(() -> cluster.executeSql("DROP NODE \"worker-0\""))
                    .hasMessageContaining("which is down");

            cluster.killNode("worker-1");
            cluster.executeSql("DROP NODE \"worker-1\"");
            cluster.startNode("manager-2");
            waitUntilAsserted(
                    () -> assertThat(cluster.queryRows(liveManagerSql)).containsExactly("3"));
            cluster.executeSql("DROP NODE \"worker-0\"");
        }
    }
}
