package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Steps the wall clock of running nodes with libfaketime. Their monotonic clocks are unchanged. */
final class ClockStepTest {
    @Test
    void stoppingCoordinatorEndsASessionThatPrecedesABackwardStep(@TempDir Path directory) throws Exception {
        Path offsetFile = Files.writeString(directory.resolve("offset"), "+0");
        Map<String, String> environment = Map.of(
                "LD_PRELOAD",
                PostgresServer.findProgramDirectory()
                        .resolveSibling("lib/faketime/libfaketimeMT.so.1")
                        .toString(),
                "FAKETIME_TIMESTAMP_FILE",
                offsetFile.toString(),
                "FAKETIME_CACHE_DURATION",
                "1",
                "DONT_FAKE_MONOTONIC",
                "1");
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                        environment, "--managers", 1, "--coordinators", 1, "--workers", 1);
                Connection connection = cluster.openConnection(0, "admin")) {
            Files.move(
                    Files.writeString(directory.resolve("next"), "-3600"), offsetFile, StandardCopyOption.ATOMIC_MOVE);
            String stepQuery = "SELECT now() < '%s'".formatted(Instant.now().minus(Duration.ofMinutes(30)));
            TestCluster.waitUntilAsserted(() ->
                    assertThat(TestCluster.queryRows(connection, stepQuery)).containsExactly("t"));
            ProcessHandle coordinator =
                    cluster.getNode("coordinator-0").findProcess().orElseThrow();

            coordinator.destroy();

            // A session that remains delays the exit by the whole --stop-timeout of 5 minutes.
            assertThat(coordinator.onExit()).succeedsWithin(Duration.ofMinutes(2));
        }
    }
}
