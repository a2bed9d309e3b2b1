package gangway.tests.client;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import java.sql.SQLException;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Runs the model's transactions while their shards move within two racks, which needs staged moves, and then into a third. */
class InterleavedRackMoveTest extends InterleavedTransactionTest {
    private final FutureTask<Void> growth = new FutureTask<>(() -> {
        cluster.runClusterCommand("start", "--workers", 5);
        waitForReplicas("worker-3");
        cluster.runClusterCommand("start", "--workers", 6, "--racks", 3);
        waitForReplicas("worker-5");
        return null;
    });

    @BeforeAll
    static void restartInTwoRacks() throws SQLException {
        cluster.stopCluster();
        cluster.runClusterCommand("start", "--workers", 3, "--racks", 2);
        // It is co-located with tables of the model, and outlasts them.
        cluster.executeSql("CREATE TABLE witness (k int) WITH (shards = 3) DISTRIBUTED BY (k)");
    }

    @BeforeEach
    void startGrowth() {
        Thread.startVirtualThread(growth);
    }

    @AfterEach
    void awaitGrowth() throws Exception {
        growth.get();
    }

    private static void waitForReplicas(String worker) {
        waitUntilAsserted(() -> assertThat(
                        cluster.queryRows(
                                "SELECT DISTINCT worker FROM gangway.shards WHERE table_name = 'witness' AND state = 'in_sync'"))
                .contains(worker));
    }
}
