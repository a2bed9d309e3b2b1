package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Deletes scattered rows, whose bitmaps together exceed the worker's heap. */
class DeletionMemoryTest {
    private static final List<String> TABLES = List.of("a", "b", "c");

    private TestCluster cluster;

    @BeforeEach
    void startCluster() throws IOException, SQLException {
        cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_WORKER_JAVA_OPTIONS", "-Xms64m -Xmx128m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1",
                "--worker-memory=48MB");
        for (String table : TABLES) {
            cluster.executeSql(
                    "CREATE TABLE " + table + " WITH (shards = 4) AS SELECT generate_series(1, 100000000) % 100 AS i");
        }
    }

    @AfterEach
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void completesConcurrentDeletions() throws Exception {
        List<Future<Boolean>> deletions = new ArrayList<>();
        try (ExecutorService executor = Executors.newCachedThreadPool()) {
            for (int index = 0; index < 12; index++) {
                String sql = "DELETE FROM %s WHERE i %% 10 = %s".formatted(TABLES.get(index % 3), index / 3);
                deletions.add(executor.submit(() -> {
                    cluster.executeSql("BEGIN", sql, "ROLLBACK");
                    return true;
                }));
            }
        }
        for (Future<Boolean> deletion : deletions) {
            deletion.get();
        }
    }

    @Test
    void freesCachedBitmapsOfCommittedDeletions() throws SQLException {
        for (int limit = 2; limit <= 8; limit += 2) {
            for (String table : TABLES) {
                cluster.executeSql("DELETE FROM %s WHERE i < %s".formatted(table, limit));
            }
        }
        for (String table : TABLES) {
            assertThat(cluster.queryRows("SELECT count(*), min(i) FROM " + table))
                    .containsExactly("92000000|8");
        }
    }
}
