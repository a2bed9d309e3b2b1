package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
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
    @TempDir
    private Path directory;

    @Test
    void pastReadOfATimeThatPassedTwiceFails() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "admin")) {
            cluster.executeSql("CREATE TABLE charges (id integer)", "INSERT INTO charges VALUES (1)");
            String countQuery = "SELECT count(*) FROM charges FOR SYSTEM_TIME AS OF ";
            String earlierTime =
                    cluster.queryRows("SELECT quote_literal(now()::text)").getFirst();
            stepClocks(connection, Duration.ofHours(1));
            // The leader may see the step later than the coordinator.
            TestCluster.waitUntilAsserted(() -> {
                cluster.executeSql(
                        "DROP SNAPSHOT IF EXISTS ahead", "INSERT INTO charges VALUES (2)", "CREATE SNAPSHOT ahead");
                assertThat(cluster.queryRows("SELECT created_at > now() - INTERVAL '1 minute' FROM gangway.snapshots"))
                        .containsExactly("t");
            });

            stepClocks(connection, Duration.ZERO);

            TestCluster.waitUntilAsserted(() -> assertThatThrownBy(() -> cluster.queryRows(countQuery + "now()"))
                    .hasMessageContaining("that time passed twice"));
            assertThat(cluster.queryRows(countQuery + earlierTime)).containsExactly("1");
            assertThat(cluster.queryRows("SELECT max(id) FROM charges FOR SNAPSHOT ahead"))
                    .containsExactly("2");
        }
    }

    @Test
    void stoppingCoordinatorEndsASessionThatPrecedesABackwardStep() throws Exception {
        try (TestCluster cluster = startCluster();
                Connection connection = cluster.openConnection(0, "admin")) {
            stepClocks(connection, Duration.ofHours(-1));
            ProcessHandle coordinator =
                    cluster.getNode("coordinator-0").findProcess().orElseThrow();

            coordinator.destroy();

            // A session that remains delays the exit by the whole --stop-timeout of 5 minutes.
            assertThat(coordinator.onExit()).succeedsWithin(Duration.ofMinutes(2));
        }
    }

    private TestCluster startCluster() throws IOException {
        Map<String, String> environment = Map.of(
                "LD_PRELOAD",
                PostgresServer.findProgramDirectory()
                        .resolveSibling("lib/faketime/libfaketimeMT.so.1")
                        .toString(),
                "FAKETIME_TIMESTAMP_FILE",
                Files.writeString(directory.resolve("offset"), "+0").toString(),
                "FAKETIME_CACHE_DURATION",
                "1",
                "DONT_FAKE_MONOTONIC",
                "1");
        return TestCluster.startWithEnvironment(environment, "--managers", 1, "--coordinators", 1, "--workers", 1);
    }

    /** Returns when the coordinator's clock differs from the true time by {@code offset}. */
    private void stepClocks(Connection connection, Duration offset) throws Exception {
        Files.move(
                Files.writeString(directory.resolve("next"), "%+d".formatted(offset.toSeconds())),
                directory.resolve("offset"),
                StandardCopyOption.ATOMIC_MOVE);
        String stepQuery = "SELECT abs(extract(epoch FROM now() - TIMESTAMPTZ '%s')) < 1800"
                .formatted(Instant.now().plus(offset));
        TestCluster.waitUntilAsserted(
                () -> assertThat(TestCluster.queryRows(connection, stepQuery)).containsExactly("t"));
    }
}
