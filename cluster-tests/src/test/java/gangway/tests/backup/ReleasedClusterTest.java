package gangway.tests.backup;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import gangway.cli.cluster.LocalNode;
import gangway.cli.cluster.NodeRole;
import gangway.manager.raft.Snapshot;
import gangway.manager.raft.StoredState;
import gangway.manager.store.RaftFiles;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Upgrades a stopped cluster of each release. It has three managers with a snapshot and a log tail, five workers of
 * which one is drained, and queued tickets.
 */
class ReleasedClusterTest {
    private static final String DRAINED_WORKER = "worker-1";
    private static final String PLACEMENT_FILE = "placement.txt";
    private static final String PLACEMENT_QUERY =
            "SELECT table_name, shard, worker, state, row_count FROM gangway.shards WHERE worker <> '%s' ORDER BY 1, 2, 3"
                    .formatted(DRAINED_WORKER);

    static List<ReleaseArchive> listArchives() throws IOException {
        return ReleaseArchive.listArchives("*-cluster.tar.gz");
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void opensTheClusterOfARelease(ReleaseArchive archive) throws Exception {
        try (TestCluster cluster = startCluster()) {
            assertThat(installArchive(archive, cluster))
                    .allMatch(state -> state.snapshot().position().index() > 0
                            && !state.entries().isEmpty());
            startActiveNodes(cluster);
            startArchivedCluster(cluster);

            assertThat(cluster.queryRows(PLACEMENT_QUERY))
                    .isEqualTo(Files.readAllLines(cluster.getDirectory().resolve(PLACEMENT_FILE)));
            assertComplete(cluster);
            cluster.executeSql("ALTER TEAM audit RESUME");
            waitUntilAsserted(() -> assertThat(listTickets(cluster, "admission_index"))
                    .containsExactly("1|succeeded", "2|succeeded", "3|succeeded"));
            assertThat(cluster.queryRows("SELECT id FROM findings ORDER BY id")).containsExactly("1", "2", "3");
        }
    }

    /**
     * The archive's five managers were killed one after another, with a queued ticket and an insert between the kills.
     * A fourth ticket, which was never confirmed, reached only {@code manager-2} and {@code manager-4}.
     */
    @Test
    void opensAKilledClusterWhoseLogTailsDifferDespiteKillsDuringTheConversion() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 5, "--coordinators", 1, "--workers", 2)) {
            assertThat(installArchive(new ReleaseArchive("0.2.0-killed.tar.gz"), cluster).stream()
                            .map(StoredState::getLastPosition)
                            .distinct())
                    .hasSizeGreaterThanOrEqualTo(4);
            killManagersAfterEvent(cluster, "Waiting for an election");
            killManagersAfterEvent(cluster, "Leading");

            startArchivedCluster(cluster);

            assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM numbers"))
                    .containsExactly("300|45150");
            assertThat(listTickets(cluster, "sequence")).startsWith("1|queued", "2|queued", "3|queued");
            cluster.executeSql("ALTER TEAM audit RESUME");
            waitUntilAsserted(() -> assertThat(listTickets(cluster, "admission_index"))
                    .startsWith("1|succeeded", "2|succeeded", "3|succeeded"));
            assertThat(cluster.queryRows("SELECT id FROM findings WHERE id <= 3 ORDER BY id"))
                    .containsExactly("1", "2", "3");
            for (LocalNode manager : cluster.readClusterFile().listNodes(NodeRole.MANAGER)) {
                waitUntilAsserted(() ->
                        assertThat(Path.of(manager.dataDirectory(), "snapshot")).exists());
            }
        }
    }

    /** Team {@code audit} may only read the table. Its administrator queued an insert, and another user a read. */
    @Test
    void keepsThePrivilegesOfQueuedTickets() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 1)) {
            installArchive(new ReleaseArchive("0.2.0-privileged.tar.gz"), cluster);
            startArchivedCluster(cluster);

            cluster.executeSql("ALTER TEAM audit RESUME");

            waitUntilAsserted(
                    () -> assertThat(listTickets(cluster, "sequence")).containsExactly("1|succeeded", "2|succeeded"));
            try (Connection connection = cluster.openConnection(0, "clerk")) {
                assertThat(TestCluster.queryRows(connection, "SELECT request_id FROM gangway.tickets"))
                        .containsExactly("2");
            }
        }
    }

    /** The archive has the ticket of this insert. Release 0.2.0 shortened its text without an ellipsis. */
    @Test
    void recognizesTheRepeatOfALongStatement() throws Exception {
        String body =
                "{\"sql\": \"INSERT INTO notes VALUES ('%s')\", \"request_id\": \"long\"}".formatted("x".repeat(6000));
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            installArchive(new ReleaseArchive("0.2.0-long-statement.tar.gz"), cluster);
            startArchivedCluster(cluster);

            assertThat(List.of(body, body.replace('x', 'y')))
                    .map(text -> cluster.sendHttp(0, "admin", "POST", "/v1/queries", text)
                            .statusCode())
                    .containsExactly(202, 409);
            assertThat(cluster.queryRows("SELECT count(*) FROM notes")).containsExactly("1");
        }
    }

    @Test
    @EnabledIfSystemProperty(named = "gangway.release", matches = ".+")
    void writesTheArchiveOfANewRelease() throws Exception {
        try (TestCluster cluster = startCluster()) {
            SampleDatabase.createObjects(cluster);
            createNumbers(cluster, "before_snapshot", 7);
            cluster.executeSql(
                    "CREATE TEAM audit",
                    "CREATE TABLE findings (id integer)",
                    "GRANT INSERT ON findings TO audit",
                    "ALTER TEAM audit PAUSE");
            submitFinding(cluster, 1);
            submitFinding(cluster, 2);
            appendUntilSnapshot(cluster);

            submitFinding(cluster, 3);
            createNumbers(cluster, "before_drain", 3);
            cluster.executeSql("ALTER NODE \"" + DRAINED_WORKER + "\" DRAIN");
            waitUntilAsserted(() -> assertDrained(cluster));
            createNumbers(cluster, "after_drain", 4);
            assertComplete(cluster);
            Files.write(cluster.getDirectory().resolve(PLACEMENT_FILE), cluster.queryRows(PLACEMENT_QUERY));
            cluster.stopCluster();
            new ReleaseArchive(System.getProperty("gangway.release") + "-cluster.tar.gz")
                    .writeMembers(cluster, listArchivedNames(cluster));
        }
    }

    private static TestCluster startCluster() throws IOException {
        return TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 5);
    }

    private static void createNumbers(TestCluster cluster, String table, int shardCount) throws SQLException {
        cluster.executeSql(
                "CREATE TABLE %s (id integer, amount bigint) WITH (shards = %s) DISTRIBUTED BY (id)"
                        .formatted(table, shardCount),
                "INSERT INTO " + table + " SELECT n, n FROM generate_series(1, 200) AS n",
                "DELETE FROM " + table + " WHERE id > 100",
                "UPDATE " + table + " SET amount = 0 WHERE id <= 10");
    }

    private static void submitFinding(TestCluster cluster, int id) throws Exception {
        String body = "{\"sql\": \"INSERT INTO findings VALUES (%s)\", \"request_id\": \"%s\"}".formatted(id, id);
        assertThat(cluster.sendHttp(0, "audit", "POST", "/v1/queries", body).statusCode())
                .isEqualTo(202);
    }

    /** Each linearizable read appends a log entry. */
    private static void appendUntilSnapshot(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.openConnection(0, "admin")) {
            for (LocalNode manager : cluster.readClusterFile().listNodes(NodeRole.MANAGER)) {
                while (Files.notExists(Path.of(manager.dataDirectory(), "snapshot"))) {
                    TestCluster.queryRows(connection, "SELECT team FROM gangway.teams");
                }
            }
        }
    }

    private static void assertComplete(TestCluster cluster) throws SQLException {
        SampleDatabase.assertComplete(cluster);
        assertDrained(cluster);
        for (String table : List.of("before_snapshot", "before_drain", "after_drain")) {
            assertThat(cluster.queryRows("SELECT count(*), sum(amount) FROM " + table))
                    .containsExactly("100|4995");
            // Shard pruning finds a row only if the hash function of the distribution column is unchanged.
            for (int id = 11; id <= 20; id++) {
                assertThat(cluster.queryRows("SELECT amount FROM " + table + " WHERE id = " + id))
                        .containsExactly(Integer.toString(id));
            }
        }
        assertThat(listTickets(cluster, "sequence")).containsExactly("1|queued", "2|queued", "3|queued");
    }

    private static void assertDrained(TestCluster cluster) throws SQLException {
        assertThat(cluster.queryRows("SELECT name FROM gangway.nodes WHERE state = 'drained'"))
                .containsExactly(DRAINED_WORKER);
    }

    private static List<String> listTickets(TestCluster cluster, String orderColumn) throws SQLException {
        return cluster.queryRows(
                "SELECT request_id, state FROM gangway.tickets WHERE team = 'audit' ORDER BY " + orderColumn);
    }

    /** Replaces the cluster's directories and returns the managers' states. They were archived with other ports. */
    private static List<StoredState> installArchive(ReleaseArchive archive, TestCluster cluster) throws IOException {
        cluster.stopCluster();
        for (LocalNode node : cluster.readClusterFile().nodes()) {
            cluster.deleteNodeData(node.name());
        }
        archive.extractMembers(cluster, List.of());
        List<LocalNode> managers = cluster.readClusterFile().listNodes(NodeRole.MANAGER);
        List<StoredState> states = new ArrayList<>();
        for (LocalNode manager : managers) {
            Path directory = Path.of(manager.dataDirectory());
            StoredState state =
                    new RaftFiles(directory, List.of()).readContents().state();
            // Without a stored membership, the addresses of the log's header are the founders.
            try (RaftFiles files = new RaftFiles(directory, listAddresses(managers))) {
                if (state.snapshot().membership() != null) {
                    files.writeSnapshot(new Snapshot(
                            state.snapshot().position(), state.snapshot().state()));
                }
                files.replaceLog(
                        state.hardState().withFounders(List.of()),
                        state.snapshot().position(),
                        state.entries());
                states.add(state);
            }
        }
        return states;
    }

    /**
     * Starts all nodes except the drained worker, and waits until they have registered. If two active workers register
     * late, they and the drained one are a silent majority, so no shard moves.
     */
    private static void startActiveNodes(TestCluster cluster) {
        List<LocalNode> nodes = Stream.of(NodeRole.WORKER, NodeRole.MANAGER, NodeRole.COORDINATOR)
                .flatMap(role -> cluster.readClusterFile().listNodes(role).stream())
                .filter(node -> !node.name().equals(DRAINED_WORKER))
                .toList();
        nodes.forEach(node -> cluster.startNode(node.name()));
        waitUntilAsserted(
                () -> assertThatNoException().isThrownBy(() -> cluster.queryRows("SELECT name FROM gangway.nodes")));
        waitUntilRegistered(cluster, nodes);
    }

    /** Waits until no node is registered at its archived address, to which a query would otherwise be sent. */
    private static void startArchivedCluster(TestCluster cluster) {
        cluster.startCluster();
        waitUntilRegistered(cluster, cluster.readClusterFile().nodes());
    }

    private static void waitUntilRegistered(TestCluster cluster, List<LocalNode> nodes) {
        waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT address FROM gangway.nodes WHERE state <> 'dead'"))
                .containsExactlyInAnyOrderElementsOf(listAddresses(nodes)));
    }

    /** Starts only the managers, and kills all of them as soon as one logs {@code message}. */
    private static void killManagersAfterEvent(TestCluster cluster, String message) throws Exception {
        List<LocalNode> managers = cluster.readClusterFile().listNodes(NodeRole.MANAGER);
        Path logFile = Files.createTempFile(cluster.getDirectory(), "managers", ".log");
        List<Process> processes = new ArrayList<>();
        try {
            for (LocalNode manager : managers) {
                processes.add(GangwayCommand.prepareGangway(
                                "manager",
                                "--name",
                                manager.name(),
                                "--data-directory",
                                manager.dataDirectory(),
                                "--port",
                                manager.port(),
                                "--managers",
                                String.join(",", listAddresses(managers)))
                        .redirectErrorStream(true)
                        .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
                        .start());
            }
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .pollInterval(Duration.ofMillis(2))
                    .until(() -> Files.readString(logFile).contains(message));
        } finally {
            processes.forEach(Process::destroyForcibly);
            processes.forEach(process -> process.onExit().join());
        }
    }

    private static List<String> listAddresses(List<LocalNode> nodes) {
        return nodes.stream().map(node -> node.host() + ":" + node.port()).toList();
    }

    private static List<String> listArchivedNames(TestCluster cluster) {
        Stream<String> nodeNames = cluster.readClusterFile().nodes().stream()
                .filter(node -> node.role() != NodeRole.COORDINATOR)
                .map(LocalNode::name);
        return Stream.concat(nodeNames, Stream.of(PLACEMENT_FILE)).toList();
    }
}
