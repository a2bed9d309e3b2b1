package gangway.tests.upgrade;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.cli.cluster.LocalNode;
import gangway.columnar.ClusterVersion;
import gangway.rpc.query.WarmUpScript;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class RollingUpgradeTest {
    private static final Path CURRENT = GangwayCommand.HOME;
    private static final int VERSION = ClusterVersion.SUPPORTED.newest();
    private static final String FINALIZE_SQL = "ALTER CLUSTER FINALIZE UPGRADE";
    private static final String VERSIONS_SQL =
            "SELECT DISTINCT cluster_version, max_cluster_version FROM gangway.nodes";
    private static final String NEW_FUNCTION_SQL = "SELECT sum(next_double(id)) FROM lanes WHERE id <= 3";

    @TempDir
    Path directory;

    @Test
    void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
        Path next = NextRelease.buildInstallation(directory.resolve("next"));
        try (TestCluster cluster = TestCluster.start("--workers", 4, "--racks", 3);
                ReconnectingClients clients = new ReconnectingClients(cluster)) {
            cluster.executeSql("CREATE TEAM paused", "GRANT SELECT ON lanes TO paused", "ALTER TEAM paused PAUSE");
            submitTickets(cluster);

            assertThat(cluster.runClusterCommand(next, "upgrade").requireSuccess())
                    .contains("Restarted worker-0, worker-3 in");
            assertThat(cluster.queryRows(VERSIONS_SQL)).containsExactly(VERSION + "|" + NextRelease.VERSION);
            assertFailure(cluster, NEW_FUNCTION_SQL, "42883", "next_double");
            submitTickets(cluster);

            cluster.runClusterCommand(CURRENT, "upgrade").requireSuccess();
            cluster.executeSql(FINALIZE_SQL);
            assertThat(cluster.queryRows(VERSIONS_SQL)).containsExactly(VERSION + "|" + VERSION);
            submitTickets(cluster);

            cluster.runClusterCommand(next, "upgrade").requireSuccess();
            cluster.executeSql(FINALIZE_SQL);
            try (Connection other = cluster.openConnection(1, "admin")) {
                assertThat(TestCluster.queryRows(other, NEW_FUNCTION_SQL)).containsExactly("12");
            }
            clients.waitForProgress();
            assertThat(
                            cluster.queryRows(
                                    "SELECT a.ticket_id - b.ticket_id FROM gangway.tickets a, gangway.tickets b WHERE a.ticket_id = (SELECT max(ticket_id) FROM gangway.tickets) AND b.ticket_id < a.ticket_id ORDER BY 1 LIMIT 1"))
                    .containsExactly(Integer.toString(NextRelease.TICKET_ID_STEP));

            cluster.executeSql("ALTER TEAM paused RESUME");
            waitUntilAsserted(() -> assertThat(
                            cluster.queryRows(
                                    "SELECT sequence, state FROM gangway.tickets WHERE team = 'paused' ORDER BY admission_index"))
                    .containsExactlyElementsOf(IntStream.rangeClosed(1, 6)
                            .mapToObj(sequence -> sequence + "|succeeded")
                            .toList()));
        }
    }

    @Test
    void refusesFinalizationWithAnEarlierNodeAndThenThatNode() throws Exception {
        Path next = NextRelease.buildInstallation(directory.resolve("next"));
        try (TestCluster cluster =
                TestCluster.startWithEnvironment(Map.of(WarmUpScript.ENABLING_VARIABLE, "true"), "--workers", 2)) {
            cluster.executeSql("CREATE TABLE lanes AS SELECT generate_series(1, 3) AS id");
            cluster.stopCluster();
            cluster.runClusterCommand(next, "start").requireSuccess();
            List<String> names = List.of("worker-1", "coordinator-1", "manager-2");
            // A warm-up runs a cluster of its own inside the process.
            waitUntilAsserted(
                    () -> assertThat(Path.of(cluster.getNode("coordinator-0").logFile()))
                            .content()
                            .containsPattern("(?s)Started.*Started.*The warm-up finished"));
            assertThat(cluster.queryRows(VERSIONS_SQL)).containsExactly(VERSION + "|" + NextRelease.VERSION);
            for (String name : names) {
                restartNode(cluster, name, CURRENT, VERSION);
                assertFailure(cluster, FINALIZE_SQL, "55000", name);
                restartNode(cluster, name, next, NextRelease.VERSION);
            }
            assertFailure(cluster, "BEGIN; " + FINALIZE_SQL, "25001", "transaction");
            assertFailure(cluster, "CREATE TEAM finance; SET ROLE finance; " + FINALIZE_SQL, "42501", "ALTER CLUSTER");

            cluster.executeSql(FINALIZE_SQL, "INSERT INTO lanes VALUES (4)");

            String refusal = "is at cluster version %s, but this release supports only".formatted(NextRelease.VERSION);
            assertThat(cluster.runClusterCommand(CURRENT, "upgrade").output()).contains(refusal);
            for (String name : List.of("worker-1", "manager-2")) {
                Path versionFile = Path.of(cluster.getNode(name).dataDirectory(), "cluster-version");
                waitUntilAsserted(() -> assertThat(versionFile).content().endsWith("\n" + NextRelease.VERSION));
                cluster.killNode(name);
                assertExit(cluster, name, CURRENT, name + " " + refusal);
                cluster.deleteNodeData(name);
                assertExit(
                        cluster,
                        name,
                        CURRENT,
                        (name.startsWith("worker") ? "the cluster " : "the managers' log ") + refusal);
                restartNode(cluster, name, next, NextRelease.VERSION);
            }
            cluster.killNode("coordinator-1");
            assertExit(cluster, "coordinator-1", CURRENT, "the cluster " + refusal);
            assertThat(cluster.queryRows("SELECT sum(next_double(id)) FROM lanes"))
                    .containsExactly("20");
        }
    }

    @Test
    void stopsAManagerWhoseRulesDiffer() throws Exception {
        Path faulty = NextRelease.buildInstallation(directory.resolve("faulty"), NextRelease.Change.LOG_RULE);
        try (TestCluster cluster = TestCluster.start("--coordinators", 1, "--workers", 1)) {
            cluster.executeSql("CREATE TABLE lanes AS SELECT 1 AS id");
            String follower = cluster.queryRows(
                            "SELECT name FROM gangway.nodes WHERE role = 'manager' AND NOT is_leader")
                    .getFirst();
            cluster.killNode(follower);

            assertExit(cluster, follower, faulty, "this manager's state has diverged");

            restartNode(cluster, follower, CURRENT, VERSION);
            assertThat(cluster.queryRows("SELECT id FROM lanes")).containsExactly("1");
        }
    }

    private static void submitTickets(TestCluster cluster) throws Exception {
        for (int coordinatorIndex = 0; coordinatorIndex < 2; coordinatorIndex++) {
            assertThat(cluster.sendHttp(
                                    coordinatorIndex,
                                    "paused",
                                    "POST",
                                    "/v1/queries",
                                    "{\"sql\": \"SELECT count(*) FROM lanes\"}")
                            .statusCode())
                    .isEqualTo(202);
        }
    }

    private static void restartNode(TestCluster cluster, String name, Path home, int maxVersion) {
        if (cluster.getNode(name).findProcess().isPresent()) {
            cluster.killNode(name);
        }
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'dead'"))
                .contains(name));
        cluster.runClusterCommand(home, "start-node", name).requireSuccess();
        waitUntilAsserted(() -> assertThat(cluster.queryRows(
                        "SELECT state, max_cluster_version FROM gangway.nodes WHERE name = '%s'".formatted(name)))
                .containsExactly("live|" + maxVersion));
    }

    private static void assertExit(TestCluster cluster, String name, Path home, String expectedMessage) {
        cluster.runClusterCommand(home, "start-node", name);
        LocalNode node = cluster.getNode(name);
        waitUntilAsserted(() -> assertThat(node.findProcess()).isEmpty());
        assertThat(Path.of(node.logFile())).content().contains(expectedMessage);
    }

    static void assertFailure(TestCluster cluster, String sql, String sqlState, String messagePart) {
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> cluster.executeSql(sql.split("; ", -1)))
                .withMessageContaining(messagePart)
                .extracting(SQLException::getSQLState)
                .isEqualTo(sqlState);
    }
}
