package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.net.URLConnection;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The results of HTTP reads that more than one coordinator holds. */
class RetainedResultTest extends ExecutionTestBase {
    private static final String TEAM = "reports";

    @AfterEach
    void restoreCluster() {
        nodes.startCluster();
        cluster.waitUntilRepaired();
        cluster.waitUntilIdle();
    }

    @Test
    void handoverOfARevokedAttemptDoesNotReplaceTheResult() throws Exception {
        String path = runReadOnBothCoordinators();
        String result = nodes.sendHttp(0, TEAM, "GET", path, "").body();

        stopNode("coordinator-1");

        assertThat(nodes.sendHttp(0, TEAM, "GET", path, "").body())
                .contains("\"row_count\":1")
                .isEqualTo(result);
    }

    @Test
    void resultOfARevokedAttemptIsNotServed() throws Exception {
        String path = runReadOnBothCoordinators();
        String result = nodes.sendHttp(0, TEAM, "GET", path, "").body();

        nodes.killNode("coordinator-0");

        // The first attempt is the valid one if it ended before the manager did.
        assertThat(nodes.sendHttp(1, TEAM, "GET", path, ""))
                .satisfiesAnyOf(
                        response -> assertThat(response.statusCode()).isEqualTo(410),
                        response -> assertThat(response.body()).isEqualTo(result));
    }

    @Test
    void downloadContinuesAfterTheHolderHasHandedItsResultOver() throws Exception {
        long ticketId = submitRead("SELECT id, repeat(md5(note), 4) FROM shipments");
        waitForSuccess(ticketId);
        URLConnection connection = URI.create("http://127.0.0.1:%s/v1/queries/%s/result"
                        .formatted(nodes.getNode("coordinator-0").httpPort(), ticketId))
                .toURL()
                .openConnection();
        connection.setRequestProperty("Accept", "text/csv");
        connection.setRequestProperty(
                "Authorization", "Basic " + Base64.getEncoder().encodeToString((TEAM + ":").getBytes(UTF_8)));
        try (BufferedReader reader = new BufferedReader(new InputStreamReader(connection.getInputStream(), UTF_8))) {
            assertThat(reader.readLine()).isEqualTo("id,repeat");

            stopNode("coordinator-1");

            assertThat(reader.lines()
                            .mapToInt(line -> Integer.parseInt(line, 0, line.indexOf(','), 10))
                            .sorted()
                            .toArray())
                    .isEqualTo(
                            IntStream.rangeClosed(1, ExecutionCluster.ROW_COUNT).toArray());
        }
    }

    @Test
    void resultIsNotGoneWhileItsUnreachableHolderHasALease() throws Exception {
        stopNode("coordinator-1");
        try (FaultyProxy proxy = new FaultyProxy(nodes.getNode("coordinator-1").port(), new AtomicReference<>())) {
            ProcessBuilder command =
                    GangwayCommand.prepareGangway("cluster", "start", "--directory", nodes.getDirectory());
            command.environment().put("GANGWAY_ADVERTISE", FaultyProxy.HOST);
            // To fetch a cached result, coordinator-1 would open a connection to coordinator-0, which bypasses the
            // proxy.
            command.environment().put("GANGWAY_RESULT_CACHE_SIZE", "0");
            GangwayCommand.runProcess(command).requireSuccess();
            long ticketId = submitRead(ExecutionCluster.CHECKSUM_SQL);
            waitForSuccess(ticketId);
            String path = "/v1/queries/" + ticketId + "/result";

            proxy.setDiscardsTraffic(true);
            assertThat(nodes.sendHttp(0, TEAM, "GET", path, "").statusCode()).isEqualTo(503);

            proxy.setDiscardsTraffic(false);
            proxy.closeConnections();
            assertThat(nodes.sendHttp(0, TEAM, "GET", path, "").statusCode()).isEqualTo(200);

            nodes.killNode("coordinator-1");
            assertThat(nodes.sendHttp(0, TEAM, "GET", path, "").statusCode()).isEqualTo(410);
        } finally {
            if (nodes.getNode("coordinator-1").findProcess().isPresent()) {
                nodes.killNode("coordinator-1");
            }
        }
    }

    /** Lets coordinator-1 finish an attempt that it can't report, and coordinator-0 the next. Returns the result's path. */
    private String runReadOnBothCoordinators() throws Exception {
        long ticketId = submitRead("SELECT random(), pg_sleep(3) FROM shipments WHERE id = 1");
        cluster.waitForRows("SELECT attempt FROM gangway.tickets WHERE ticket_id = " + ticketId, "1");
        nodes.killNode("manager-0");
        waitUntilAsserted(() -> assertThat(Files.readAllLines(
                        Path.of(nodes.getNode("coordinator-1").logFile())))
                .anyMatch(
                        line -> line.contains("Query ended") && line.matches(".*ticket_id\\W+" + ticketId + "\\b.*")));
        nodes.pauseNode("coordinator-1");
        try {
            nodes.startNode("manager-0");
            waitForSuccess(ticketId);
        } finally {
            nodes.resumeNode("coordinator-1");
        }
        cluster.waitUntilRepaired();
        return "/v1/queries/" + ticketId + "/result";
    }

    private long submitRead(String sql) throws Exception {
        String body = JsonMapper.shared().writeValueAsString(Map.of("sql", sql));
        return JsonMapper.shared()
                .readTree(nodes.sendHttp(1, TEAM, "POST", "/v1/queries", body).body())
                .required("ticket_id")
                .asLong();
    }

    private void waitForSuccess(long ticketId) {
        cluster.waitForRows("SELECT state FROM gangway.tickets WHERE ticket_id = " + ticketId, "succeeded");
    }

    private void stopNode(String name) {
        nodes.getNode(name).findProcess().orElseThrow().destroy();
        waitUntilAsserted(() -> assertThat(nodes.getNode(name).findProcess()).isEmpty());
    }
}
