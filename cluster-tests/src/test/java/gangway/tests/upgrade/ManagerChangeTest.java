package gangway.tests.upgrade;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static gangway.tests.upgrade.RollingUpgradeTest.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import gangway.cli.cluster.LocalNode;
import gangway.cli.cluster.NodeRole;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 400, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class ManagerChangeTest {
    private static final String MANAGERS_SQL =
            "SELECT name, state FROM gangway.nodes WHERE role = 'manager' ORDER BY 1";

    @Test
    void growsFromOneUnderLoadDropsTheFounderAndRecoversByForce() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--workers", 3)) {
            try (ReconnectingClients clients = new ReconnectingClients(cluster)) {
                cluster.runClusterCommand("start", "--managers", 3);
                assertThat(cluster.queryRows(MANAGERS_SQL))
                        .containsExactly("manager-0|live", "manager-1|live", "manager-2|live");
                assertFailure(cluster, "DROP NODE \"manager-0\"", "55000", "fewer than three would remain");
                clients.waitForProgress();

                cluster.runClusterCommand("start", "--managers", 5);
                for (String name : List.of("manager-0", "manager-1")) {
                    cluster.executeSql("DROP NODE \"%s\"".formatted(name));
                    waitUntilAsserted(() ->
                            assertThat(cluster.getNode(name).findProcess()).isEmpty());
                    clients.waitForProgress();
                }
                assertThat(cluster.queryRows(MANAGERS_SQL))
                        .containsExactly("manager-2|live", "manager-3|live", "manager-4|live");
                cluster.killNode(cluster.findLeader());
                clients.waitForProgress();
            }
            List<String> counts = cluster.queryRows("SELECT count(*) FROM postings");
            String survivor = cluster.findLeader();
            cluster.stopCluster();
            assertThat(GangwayCommand.runGangway(
                                    "recover",
                                    "--accept-data-loss",
                                    "--data-directory",
                                    cluster.getNode(survivor).dataDirectory())
                            .requireSuccess())
                    .contains(cluster.getNode("manager-4").formatAddress())
                    .doesNotContain(cluster.getNode("manager-0").formatAddress());
            for (LocalNode manager : cluster.readClusterFile().listNodes(NodeRole.MANAGER)) {
                if (!manager.name().equals(survivor)) {
                    cluster.deleteNodeData(manager.name());
                }
            }

            LocalNode emptyManager = cluster.getNode(survivor.equals("manager-2") ? "manager-3" : "manager-2");
            ProcessHandle process = startManager(
                    cluster,
                    "outdated",
                    emptyManager.port(),
                    cluster.getNode("manager-0").formatAddress() + "," + emptyManager.formatAddress());
            try {
                cluster.startNode(survivor);
                waitUntilAsserted(() -> assertThat(cluster.getDirectory().resolve("outdated.log"))
                        .content()
                        .contains("to join it, add it to --managers"));
            } finally {
                process.destroyForcibly();
                process.onExit().join();
            }

            // It also adds the dropped managers again.
            cluster.startCluster();

            assertThat(cluster.queryRows(MANAGERS_SQL)).hasSize(5);
            assertThat(cluster.queryRows("SELECT count(*) FROM postings")).isEqualTo(counts);
            assertThat(Path.of(cluster.getNode("manager-0").logFile()))
                    .content()
                    .contains("removed by DROP NODE");
        }
    }

    /** Every start here has the founder's address as {@code --managers}. */
    @Test
    void nodesFindTheNewManagersWithTheirOldOptions() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 2)) {
            cluster.executeSql("CREATE TABLE lanes AS SELECT generate_series(1, 3) AS id");
            cluster.killNode("worker-1");
            List<ProcessHandle> processes = new ArrayList<>();
            try {
                String founder = cluster.getNode("manager-0").formatAddress();
                for (int index = 1; index <= 3; index++) {
                    int port = cluster.getNode("worker-1").port() + index;
                    processes.add(startManager(cluster, "added-" + index, port, founder + ",127.0.0.1:" + port));
                    waitUntilAsserted(() -> assertThatCode(() ->
                                    cluster.executeSql("ALTER CLUSTER ADD MANAGER '127.0.0.1:%s'".formatted(port)))
                            .doesNotThrowAnyException());
                }
                cluster.executeSql("DROP NODE \"" + founder + "\"");

                for (String name : List.of("worker-0", "coordinator-0")) {
                    waitUntilAsserted(
                            () -> assertThat(Path.of(cluster.getNode(name).dataDirectory(), "managers"))
                                    .exists());
                    cluster.killNode(name);
                    cluster.startNode(name);
                }
                cluster.startNode("worker-1");

                waitUntilAsserted(
                        () -> assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'live'"))
                                .containsExactlyInAnyOrder(
                                        "added-1", "added-2", "added-3", "coordinator-0", "worker-0", "worker-1"));
                assertThat(cluster.queryRows("SELECT sum(id) FROM lanes")).containsExactly("6");
            } finally {
                processes.forEach(ProcessHandle::destroyForcibly);
                processes.forEach(process -> process.onExit().join());
            }
        }
    }

    @Test
    void founderThatListsOnlyItselfRejoinsWithAnOldOrEmptyDirectory() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            LocalNode founder = cluster.getNode("manager-0");
            cluster.executeSql("CREATE TABLE lanes AS SELECT 1 AS id");
            cluster.killNode(founder.name());
            Files.copy(
                    Path.of(founder.dataDirectory(), "log"),
                    Files.createDirectory(cluster.getDirectory().resolve("old")).resolve("log"));
            cluster.runClusterCommand("start", "--managers", 3);
            cluster.killNode(founder.name());

            for (String directoryName : List.of("old", "empty")) {
                cluster.executeSql("INSERT INTO lanes VALUES (2)");
                List<String> otherManagers = List.of("manager-1", "manager-2");
                otherManagers.forEach(cluster::pauseNode);
                ProcessHandle process = startManager(cluster, directoryName, founder.port(), founder.formatAddress());
                try {
                    waitUntilAsserted(() -> assertThat(cluster.getDirectory().resolve(directoryName + ".log"))
                            .content()
                            .containsPattern("Not acting as the only manager|Leading"));
                    // An only manager would lead 1 s after its start.
                    Thread.sleep(2000);
                    assertThat(cluster.getDirectory().resolve(directoryName + ".log"))
                            .content()
                            .doesNotContain("Leading");
                    otherManagers.forEach(cluster::resumeNode);
                    waitUntilAsserted(() -> assertThat(cluster.getDirectory().resolve(directoryName + ".log"))
                            .content()
                            .containsPattern("Following the leader|Leading"));
                    assertThat(cluster.getDirectory().resolve(directoryName + ".log"))
                            .content()
                            .contains("Following the leader");
                    waitUntilAsserted(
                            () -> assertThat(cluster.queryRows(MANAGERS_SQL)).contains(directoryName + "|live"));
                } finally {
                    process.destroyForcibly();
                    process.onExit().join();
                }
            }
            assertThat(cluster.queryRows("SELECT sum(id) FROM lanes")).containsExactly("5");
        }
    }

    @Test
    void reportsAManagerThatCannotOpenItsDirectory() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            cluster.killNode("manager-0");
            Files.createFile(Path.of(cluster.getNode("manager-0").dataDirectory(), "recovery.unfinished"));

            assertThatCode(() -> cluster.startNode("manager-0")).hasMessageContaining("manager-0 exited with status");
        }
    }

    @Test
    void restartsAManagerAndReplacesOneWhileAThirdIsDown() throws Exception {
        try (TestCluster cluster = TestCluster.start("--coordinators", 1, "--workers", 1)) {
            cluster.executeSql("CREATE TABLE lanes AS SELECT 1 AS id", "CREATE TEAM finance");
            assertFailure(cluster, "ALTER CLUSTER ADD MANAGER 'm6'", "22023", "HOST:PORT");
            assertFailure(
                    cluster,
                    "ALTER CLUSTER ADD MANAGER '%s'"
                            .formatted(cluster.getNode("worker-0").formatAddress()),
                    "22023",
                    "worker-0");
            int port = cluster.getNode("worker-0").port() + 1;
            assertFailure(
                    cluster, "ALTER CLUSTER ADD MANAGER '127.0.0.1:%s'".formatted(port), "55000", "no manager at");
            assertFailure(cluster, "SET ROLE finance; DROP NODE \"manager-0\"", "42501", "DROP NODE");
            assertFailure(cluster, "BEGIN; DROP NODE \"manager-0\"", "25001", "transaction");
            cluster.killNode("manager-2");
            cluster.executeSql("INSERT INTO lanes VALUES (2)");

            for (String name : List.of("manager-0", "manager-1")) {
                ProcessHandle process = cluster.getNode(name).findProcess().orElseThrow();
                process.destroy();
                waitUntilAsserted(
                        () -> assertThat(cluster.getNode(name).findProcess()).isEmpty());
                cluster.startNode(name);
                cluster.executeSql("INSERT INTO lanes VALUES (2)");
            }

            ProcessHandle added = startManager(
                    cluster, "added", port, cluster.getNode("manager-0").formatAddress() + ",127.0.0.1:" + port);
            try {
                waitUntilAsserted(() -> assertThatCode(
                                () -> cluster.executeSql("ALTER CLUSTER ADD MANAGER '127.0.0.1:%s'".formatted(port)))
                        .doesNotThrowAnyException());
                cluster.executeSql("DROP NODE \"manager-2\"");
                cluster.killNode("manager-0");

                assertThat(cluster.queryRows("SELECT sum(id) FROM lanes")).containsExactly("7");
            } finally {
                added.destroyForcibly();
                added.onExit().join();
            }
        }
    }

    static ProcessHandle startManager(TestCluster cluster, String name, int port, String managers) throws IOException {
        Path directory = cluster.getDirectory();
        ProcessBuilder builder = GangwayCommand.prepareGangway(
                "manager",
                "--name",
                name,
                "--port",
                port,
                "--managers",
                managers,
                "--data-directory",
                directory.resolve(name));
        builder.environment().put("GANGWAY_JAVA_OPTIONS", "-Xms64m -Xmx256m");
        return builder.redirectErrorStream(true)
                .redirectOutput(directory.resolve(name + ".log").toFile())
                .start()
                .toHandle();
    }
}
