package gangway.tests;

import static gangway.tests.fixture.GangwayCommand.runGangway;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand.Result;
import gangway.tests.fixture.PortRange;
import gangway.tests.fixture.TestCluster;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

final class ClusterLifecycleTest {
    private static final int TICKET_COUNT = 6;

    @Test
    void queuedHttpWritesWaitForWorkersThatStartLate() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 3)) {
            cluster.executeSql("CREATE TABLE parcels (id int)", "GRANT INSERT ON parcels TO PUBLIC");
            Map<String, String> statementsByTeam = Map.of(
                    "inserter", "INSERT INTO parcels VALUES (1)",
                    "creator", "CREATE TABLE creator.created (id int)",
                    "copier", "CREATE TABLE copier.copied AS SELECT 2 AS id");
            for (var statement : statementsByTeam.entrySet()) {
                String team = statement.getKey();
                cluster.executeSql(
                        "CREATE TEAM " + team,
                        "CREATE SCHEMA %s AUTHORIZATION %s".formatted(team, team),
                        "ALTER TEAM " + team + " PAUSE");
                HttpResponse<String> response = cluster.sendHttp(
                        0, team, "POST", "/v1/queries", "{\"sql\": \"%s\"}".formatted(statement.getValue()));
                assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
            }
            List.of("worker-0", "worker-1", "worker-2").forEach(cluster::killNode);
            waitUntilAsserted(() -> assertThat(
                            cluster.queryRows("SELECT DISTINCT state FROM gangway.nodes WHERE role = 'worker'"))
                    .containsExactly("dead"));
            for (String team : statementsByTeam.keySet()) {
                cluster.executeSql("ALTER TEAM " + team + " RESUME");
            }

            for (int index = 0; index < 3; index++) {
                // Long enough for all attempts of a statement that does not wait.
                Thread.sleep(Duration.ofSeconds(index == 1 ? 25 : 4));
                cluster.startNode("worker-" + index);
            }

            String ticketQuery = "SELECT state FROM gangway.tickets WHERE team <> 'admin'";
            waitUntilAsserted(() -> assertThat(cluster.queryRows(ticketQuery)).doesNotContain("queued", "running"));
            assertThat(cluster.queryRows(ticketQuery)).containsOnly("succeeded");
            assertThat(cluster.queryRows("TABLE parcels UNION ALL TABLE creator.created UNION ALL TABLE copier.copied"))
                    .containsExactlyInAnyOrder("1", "2");
        }
    }

    @Test
    void queuedHttpWritesWaitForAWorkerThatCrashedWithTheLeader() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 2)) {
            cluster.executeSql(
                    "CREATE TABLE parcels (id int) DISTRIBUTED BY (id)",
                    "GRANT INSERT ON parcels TO PUBLIC",
                    "CREATE TEAM inserter",
                    "ALTER TEAM inserter PAUSE");
            for (int id = 1; id <= 10; id++) {
                HttpResponse<String> response = cluster.sendHttp(
                        0,
                        "inserter",
                        "POST",
                        "/v1/queries",
                        "{\"sql\": \"INSERT INTO parcels VALUES (%s)\"}".formatted(id));
                assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
            }
            List.of(cluster.findLeader(), "worker-0").forEach(cluster::killNode);
            cluster.executeSql("ALTER TEAM inserter RESUME");
            waitUntilAsserted(
                    () -> assertThat(cluster.queryRows("SELECT state FROM gangway.nodes WHERE name = 'worker-0'"))
                            .containsExactly("dead"));

            cluster.startNode("worker-0");

            String ticketQuery = "SELECT state FROM gangway.tickets WHERE team = 'inserter'";
            waitUntilAsserted(() -> assertThat(cluster.queryRows(ticketQuery)).doesNotContain("queued", "running"));
            assertThat(cluster.queryRows(ticketQuery)).containsOnly("succeeded");
            assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM parcels"))
                    .containsExactly("10|55");
        }
    }

    @Test
    void httpWriteStopsWaitingForLostWorkersSoThatItsTeamCanRead() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 3)) {
            cluster.executeSql("CREATE TABLE parcels AS SELECT 1 AS id");
            List.of("worker-1", "worker-2").forEach(cluster::killNode);
            assertThat(cluster.sendHttp(
                                    0, "admin", "POST", "/v1/queries", "{\"sql\": \"INSERT INTO parcels VALUES (2)\"}")
                            .statusCode())
                    .isEqualTo(202);

            waitUntilAsserted(
                    () -> assertThat(cluster.queryRows("SELECT state FROM gangway.tickets WHERE sql LIKE 'INSERT%(2)'"))
                            .containsExactly("failed"));

            assertThat(cluster.queryRows("TABLE parcels")).containsExactly("1");
        }
    }

    @Test
    void restartKeepsDataTeamsAndQueuedHttpTickets() throws Exception {
        try (TestCluster cluster = TestCluster.start("--workers", 3)) {
            cluster.executeSql(
                    "CREATE TEAM finance WITH (thread_limit = 7)",
                    "CREATE TABLE parcels (id int) WITH (shards = 8) DISTRIBUTED BY (id)",
                    "INSERT INTO parcels SELECT * FROM generate_series(1, 1000)",
                    "ALTER TEAM finance PAUSE");
            List<String> ticketIds = new ArrayList<>();
            for (int index = 0; index < TICKET_COUNT; index++) {
                String body = "{\"sql\": \"SELECT count(*) FROM parcels WHERE id > %s\"}".formatted(index);
                HttpResponse<String> response = cluster.sendHttp(index % 2, "finance", "POST", "/v1/queries", body);
                assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
                ticketIds.add(JsonMapper.shared()
                        .readTree(response.body())
                        .get("ticket_id")
                        .asString());
            }

            cluster.pauseNode("worker-1");
            cluster.stopCluster();
            assertThat(cluster.runClusterCommand("status")).contains("stopped").doesNotContain("running");
            cluster.startCluster();

            assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM parcels"))
                    .containsExactly("1000|500500");
            assertThat(cluster.queryRows("SELECT thread_limit FROM gangway.teams WHERE team = 'finance'"))
                    .containsExactly("7");
            assertThat(cluster.queryRows(
                            "SELECT ticket_id FROM gangway.tickets WHERE state = 'queued' ORDER BY sequence"))
                    .isEqualTo(ticketIds);
            cluster.executeSql("ALTER TEAM finance RESUME");
            for (int index = 0; index < TICKET_COUNT; index++) {
                String path = "/v1/queries/" + ticketIds.get(index) + "/result";
                waitUntilAsserted(() -> assertThat(
                                cluster.sendHttp(0, "finance", "GET", path, "").statusCode())
                        .isNotEqualTo(409));
                String result = cluster.sendHttp(0, "finance", "GET", path, "").body();
                assertThat(JsonMapper.shared().readTree(result).at("/rows/0/0").asInt(-1))
                        .as(result)
                        .isEqualTo(1000 - index);
            }

            cluster.killNode("coordinator-0");
            cluster.startNode("coordinator-0");
            assertThat(cluster.queryRows("SELECT count(*) FROM parcels")).containsExactly("1000");
        }
    }

    @Test
    void startupErrorsNameTheirCauseInOneLine(@TempDir Path directory) throws Exception {
        try (PortRange ports = PortRange.reserve();
                ServerSocket usedSocket = new ServerSocket(ports.getBasePort(), 0, InetAddress.getLoopbackAddress())) {
            int port = usedSocket.getLocalPort();
            String address = "127.0.0.1:" + port;
            assertError(
                    "cannot listen on port " + port, "cluster", "start", "--directory", directory, "--base-port", port);
            assertError("--workers must be at least 1", "cluster", "start", "--directory", directory, "--workers", 0);
            assertError("cluster.json does not exist", "cluster", "status", "--directory", directory);
            assertError(
                    "cannot listen on 127.0.0.1 port " + port,
                    "manager",
                    "--data-directory",
                    directory,
                    "--managers",
                    address,
                    "--port",
                    port);
            assertError(
                    "does not contain this manager's",
                    "manager",
                    "--data-directory",
                    directory,
                    "--managers",
                    address,
                    "--port",
                    port + 1);
            assertError(
                    "--credentials is required",
                    "manager",
                    "--data-directory",
                    directory,
                    "--managers",
                    address,
                    "--listen",
                    "0.0.0.0",
                    "--advertise",
                    "localhost",
                    "--port",
                    port);
        }
    }

    private static void assertError(String expectedMessage, Object... arguments) {
        Result result = runGangway(arguments);
        assertThat(result.output()).contains(expectedMessage).hasLineCount(1);
        assertThat(result.exitStatus()).isEqualTo(1);
    }
}
