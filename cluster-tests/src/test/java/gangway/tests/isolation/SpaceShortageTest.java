package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Runs far more spilling queries at once than the workers' memory and disk space can hold. */
class SpaceShortageTest {
    private static final int QUERY_COUNT = Integer.getInteger("gangway.test.queryCount", 30);
    private static final int ROW_COUNT = Integer.getInteger("gangway.test.rowCount", 300_000);

    /** Each returns {@link #ROW_COUNT}. */
    private static final ImmutableList<String> QUERIES = ImmutableList.of(
            "SELECT count(*) FROM shipments a JOIN shipments b USING (reference)",
            "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY reference) AS n FROM shipments) t",
            "SELECT sum(n) FROM (SELECT count(*) AS n FROM shipments GROUP BY reference) t");

    @Test
    void finishesQueriesTogetherThatEachSucceedAlone() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                        Map.of(
                                "GANGWAY_WORKER_JAVA_OPTIONS",
                                "-Xms256m -Xmx1g -Dgangway.temp_file_limit=%sMB".formatted(ROW_COUNT / 8000)),
                        "--managers=1",
                        "--coordinators=1",
                        "--workers=2",
                        "--worker-memory=%sMB".formatted(ROW_COUNT / 8000));
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.executeSql(
                    "CREATE TABLE shipments DISTRIBUTED BY (id) AS SELECT i AS id, md5(i::text) AS reference FROM generate_series(1, %s) i"
                            .formatted(ROW_COUNT));

            List<Future<List<String>>> results = IntStream.range(0, QUERY_COUNT)
                    .mapToObj(queryIndex -> executor.submit(() -> {
                        try (Connection connection = cluster.openConnection(0, "team" + queryIndex % 60)) {
                            return TestCluster.queryRows(connection, QUERIES.get(queryIndex % QUERIES.size()));
                        }
                    }))
                    .toList();

            for (Future<List<String>> result : results) {
                assertThat(result.get()).containsExactly(String.valueOf(ROW_COUNT));
            }
            System.out.println("tickets by attempt count: "
                    + cluster.queryRows("SELECT attempt, count(*) FROM gangway.tickets GROUP BY 1 ORDER BY 1"));
        }
    }

    /** With 8 threads a task gains further drivers. */
    @Test
    void finishesQueriesWhoseDriversExceedTheHeap() throws Exception {
        assertQueriesFinish(24, 8, 1_000_000);
    }

    /** With 2 threads, each task has only its first driver. */
    @Test
    void finishesQueriesWhoseFirstDriversExceedTheHeap() throws Exception {
        assertQueriesFinish(96, 2, 500_000);
    }

    private static void assertQueriesFinish(int queryCount, int threadCount, int rowCount) throws Exception {
        try (TestCluster cluster =
                        TestCluster.start("--managers=1", "--coordinators=1", "--workers=2", "--worker-memory=64MB");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.executeSql(
                    "CREATE TABLE shipments DISTRIBUTED BY (id) AS SELECT i AS id, i * 7919::bigint AS code, md5(i::text) AS reference FROM generate_series(1, %s) i"
                            .formatted(rowCount));

            List<Future<List<String>>> results = IntStream.range(0, queryCount)
                    .mapToObj(queryIndex -> executor.submit(() -> {
                        try (Connection connection = cluster.openConnection(0, "team" + queryIndex % 4);
                                Statement statement = connection.createStatement()) {
                            statement.execute("SET gangway.max_threads_per_worker = " + threadCount);
                            return TestCluster.queryRows(
                                    connection,
                                    "SELECT count(DISTINCT reference) + count(DISTINCT code) FROM shipments");
                        }
                    }))
                    .toList();

            for (Future<List<String>> result : results) {
                assertThat(result.get()).containsExactly(String.valueOf(2 * rowCount));
            }
        }
    }
}
