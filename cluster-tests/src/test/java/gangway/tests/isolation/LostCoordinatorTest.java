package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

/** Prints for how long a coordinator that falls silent delays a team whose queue it has filled. */
class LostCoordinatorTest {
    private static final int TICKET_COUNT = Integer.getInteger("gangway.test.ticketCount", 200);

    @Test
    void grantsNothingToQueuedReadsOfLostCoordinator() throws Exception {
        try (ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor();
                TestCluster cluster = TestCluster.start("--managers=1", "--coordinators=2", "--workers=1")) {
            cluster.executeSql("CREATE TEAM finance WITH (thread_limit = 1)", "CREATE TABLE orders AS SELECT 7 AS id");
            for (int count = 0; count < TICKET_COUNT; count++) {
                Connection connection = cluster.openConnection(1, "finance");
                var _ = clients.submit(() -> {
                    try (connection) {
                        return TestCluster.queryRows(connection, "SELECT pg_sleep(600) FROM orders");
                    }
                });
            }
            TestCluster.waitUntilAsserted(
                    () -> assertThat(cluster.queryRows("SELECT count(*) FROM gangway.tickets WHERE team = 'finance'"))
                            .containsExactly(String.valueOf(TICKET_COUNT)));

            try (Connection connection = cluster.openConnection(0, "finance")) {
                Stopwatch stopwatch = Stopwatch.createStarted();
                cluster.pauseNode("coordinator-1");
                assertThat(TestCluster.queryRows(connection, "SELECT id FROM orders"))
                        .containsExactly("7");
                System.out.printf("delay behind %s tickets: %s%n", TICKET_COUNT, stopwatch);
            }

            assertThat(
                            cluster.queryRows(
                                    "SELECT state, attempt, count(*) FROM gangway.tickets WHERE sql LIKE 'SELECT pg_sleep%' GROUP BY 1, 2"))
                    .containsExactlyInAnyOrder("failed|1|1", "failed|0|" + (TICKET_COUNT - 1));
            cluster.killNode("coordinator-1");
        }
    }
}
