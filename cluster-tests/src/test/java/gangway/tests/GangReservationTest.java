package gangway.tests;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

final class GangReservationTest {
    private static final int ROUND_COUNT = 1000;
    private static final int WORKER_COUNT = 4;
    private static final String QUERY = "SELECT count(*), sum(weight) FROM parcels";

    @Test
    void simultaneousQueriesThatEachNeedTheWholeLimitBothFinish() throws Exception {
        try (TestCluster cluster = TestCluster.start("--workers", WORKER_COUNT);
                ExecutorService clients = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.executeSql(
                    "CREATE TEAM finance WITH (thread_limit = 1)",
                    "CREATE TABLE parcels (id int, weight int) WITH (shards = 64) DISTRIBUTED BY (id)",
                    "INSERT INTO parcels SELECT id, 2 FROM generate_series(1, 1000000) AS id");

            // A plan may leave out a slow worker. Its round does not count, and is replaced by a further one.
            int roundCount = 0;
            int narrowQueryCount = 0;
            while (roundCount - narrowQueryCount < ROUND_COUNT) {
                int missingCount = ROUND_COUNT - roundCount + narrowQueryCount;
                CyclicBarrier barrier = new CyclicBarrier(2);
                Future<List<String>> firstResults = clients.submit(() -> runRounds(cluster, 0, missingCount, barrier));
                Future<List<String>> secondResults = clients.submit(() -> runRounds(cluster, 1, missingCount, barrier));
                assertThat(firstResults.get()).hasSize(missingCount).containsOnly("1000000|2000000");
                assertThat(secondResults.get()).hasSize(missingCount).containsOnly("1000000|2000000");
                roundCount += missingCount;
                narrowQueryCount = cluster.queryRows(
                                "SELECT ticket_id FROM gangway.tickets WHERE team = 'finance' AND worker_count < "
                                        + WORKER_COUNT)
                        .size();
                assertThat(narrowQueryCount).isLessThan(ROUND_COUNT);
            }

            waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT * FROM gangway.reservations"))
                    .isEmpty());
            assertThat(cluster.queryRows(
                            "SELECT state, count(*) FROM gangway.tickets WHERE team = 'finance' GROUP BY 1"))
                    .containsExactly("succeeded|" + 2 * roundCount);
        }
    }

    private static List<String> runRounds(
            TestCluster cluster, int coordinatorIndex, int roundCount, CyclicBarrier barrier) throws Exception {
        List<String> results = new ArrayList<>();
        try (Connection connection = cluster.openConnection(coordinatorIndex, "finance")) {
            for (int round = 0; round < roundCount; round++) {
                barrier.await(1, TimeUnit.MINUTES);
                results.addAll(TestCluster.queryRows(connection, QUERY));
            }
        }
        return results;
    }
}
