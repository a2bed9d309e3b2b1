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
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

final class ClusterLifecycleTest {
    private static final int TICKET_COUNT = 6;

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
