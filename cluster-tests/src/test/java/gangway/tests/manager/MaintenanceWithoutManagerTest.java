package gangway.tests.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Callable;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

    @Test
    void statementTimeoutEndsReadsOfSystemTables() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers=1", "--coordinators=1", "--workers=1");
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE lanes (id int)");
            statement.execute("SET statement_timeout = '500ms'");
            // A read that waits for the managers' timeout of 20 s fails with SQLSTATE 08006.
            connection.setNetworkTimeout(Runnable::run, 15_000);
            cluster.killNode("manager-0");

            for (String tables : List.of(
                    "gangway.tickets", "gangway.nodes", "gangway.workers", "gangway.shards", "gangway.teams, lanes")) {
                assertThatThrownBy(() -> statement.execute("SELECT count(*) FROM " + tables), tables)
                        .hasMessageContaining("statement timeout");
            }
        }
    }

    @Test
    @ExpectedToFail(
            value = "MB9: each request of a named user waits for the managers",
            withExceptions = AssertionError.class)
    void servesTheLastOverviewToANamedUser() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers=1", "--coordinators=1", "--workers=1")) {
            cluster.executeSql("CREATE TEAM finance", "CREATE USER ana TEAM finance");
            Callable<Integer> fetchStatus = () -> cluster.sendHttp(0, "ana", "GET", "/console/api/cluster", "")
                    .statusCode();
            Awaitility.await().until(fetchStatus, status -> status == 200);

            cluster.killNode("manager-0");

            assertThat(fetchStatus.call()).isEqualTo(200);
        }
    }
}
