package gangway.tests.isolation;

import static gangway.tests.isolation.Overload.SCALE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.json.JsonMapper;

/**
 * Checks one team's queries while another team overloads the cluster in every known way.
 *
 * <p>The system property {@code gangway.test.overloadScale} multiplies the noisy clients, and separately each size. From 1
 * on, the tables have their full size, and no query may take over a second. {@code gangway.test.overloads} selects overloads by a
 * regular expression.
 */
class NoisyNeighborTest {

    private static final double TABLE_SCALE = Math.min(1, SCALE);
    private static final Duration OVERLOAD_TIMEOUT = Duration.ofMillis((long) (15_000 * TABLE_SCALE));
    private static final Duration MAX_LATENCY = Duration.ofSeconds(1);

    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        String diskOption = " -Dgangway.temp_file_limit=%sMB".formatted((int) (400 * TABLE_SCALE));
        cluster = TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_WORKER_JAVA_OPTIONS",
                        "-Xms256m -Xmx1g" + diskOption,
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms256m -Xmx1536m" + diskOption),
                "--managers=1",
                "--coordinators=1",
                "--workers=" + (SCALE < 1 ? 2 : 4),
                "--worker-memory=512MB");
        cluster.executeSql(
                "CREATE TABLE one_row AS SELECT 1 AS n",
                createTable("orders", "i % 100 AS group_id, md5(i::text) AS reference", 100_000),
                createTable(
                        "shipments",
                        "CASE WHEN i % 10 < 9 THEN 0 ELSE i END AS skewed_key, md5(i::text) AS reference",
                        4_000_000 * TABLE_SCALE),
                createTable(
                        "wide_rows",
                        Overload.joinItems(1000, ", ", "(i + %1$s) %% 977 AS c%1$s"),
                        200_000 * TABLE_SCALE),
                createTable("documents", "repeat(md5(i::text), 625) AS body", 10_000 * TABLE_SCALE),
                "CREATE TABLE long_documents AS SELECT id, repeat(body, 10) AS body FROM documents WHERE id % 10 = 1",
                "CREATE TABLE attachments DISTRIBUTED BY (id) AS SELECT id, repeat(body, %s) AS body FROM documents WHERE id < 5"
                        .formatted((int) (1000 * TABLE_SCALE)),
                "CREATE TABLE inserted (id bigint, group_id int, reference text)",
                "CREATE TEAM " + NoisyTeam.NAME,
                "GRANT INSERT ON inserted TO " + NoisyTeam.NAME);
        try (Connection connection = cluster.openConnection(0, "quiet")) {
            checkQueries(connection);
        }
    }

    /** Keeps the exit of a node from failing the later overloads too. */
    @AfterEach
    void restartExitedNodes() {
        if (cluster.readClusterFile().nodes().stream()
                .anyMatch(node -> node.findProcess().isEmpty())) {
            cluster.startCluster();
        }
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    static Stream<Overload> selectOverloads() {
        Overload.Builder overloads = new Overload.Builder();
        WorkerOverloads.addOverloads(overloads);
        CoordinatorOverloads.addOverloads(overloads);
        return overloads.build().stream()
                .filter(overload -> overload.name().matches(System.getProperty("gangway.test.overloads", ".*")));
    }

    @ParameterizedTest(name = "{0}")
    @MethodSource("selectOverloads")
    void answersOtherTeamDuringOverload(Overload overload) throws Exception {
        String resultPath = retainResult();
        AtomicBoolean isOverloaded = new AtomicBoolean(true);
        try (Connection connection = cluster.openConnection(0, "quiet");
                NoisyTeam noisyTeam = new NoisyTeam(cluster)) {
            FutureTask<Duration> maxLatency = new FutureTask<>(() -> {
                Duration latency = Duration.ZERO;
                while (isOverloaded.get()) {
                    latency = Comparators.max(latency, checkQueries(connection));
                }
                // The noisy team's cursors and results still exist.
                return Comparators.max(latency, checkQueries(connection));
            });
            Thread.ofPlatform().daemon().start(maxLatency);
            overload.starter().accept(noisyTeam);
            Multiset<String> sqlStates = noisyTeam.awaitClients(OVERLOAD_TIMEOUT);
            isOverloaded.set(false);

            System.out.printf(
                    "overload \"%s\": longest query %s ms, noisy clients %s%n",
                    overload, maxLatency.get().toMillis(), sqlStates);
            assertThat(sqlStates.elementSet()).isSubsetOf("00000", "22P02", "53100", "53200", "54000", "54001");
            assertThat(cluster.sendHttp(0, "quiet", "GET", resultPath, "").body())
                    .contains("[[100000]]");
            assertThat(cluster.readClusterFile().nodes())
                    .allMatch(node -> node.findProcess().isPresent());
            if (SCALE >= 1) {
                assertThat(maxLatency.get()).isLessThan(MAX_LATENCY);
            }
        }
    }

    /** Runs a cached lookup, an uncached one, a catalog query, a join and a large result. Returns the longest latency. */
    @CanIgnoreReturnValue
    private static Duration checkQueries(Connection connection) throws SQLException {
        int id = ThreadLocalRandom.current().nextInt(1, 100_000);
        return Collections.max(List.of(
                checkQuery(connection, "SELECT group_id FROM orders WHERE id = " + id, 1, id % 100),
                checkQuery(
                        connection, "SELECT group_id AS c%1$s FROM orders WHERE id = %1$s".formatted(id), 1, id % 100),
                checkQuery(connection, "SELECT count(*) FROM pg_class WHERE relname = 'orders'", 1, 1),
                checkQuery(connection, "SELECT count(*) FROM orders a JOIN orders b USING (reference)", 1, 100_000),
                checkQuery(connection, "SELECT group_id, reference FROM orders", 100_000, 4_950_000)));
    }

    private static Duration checkQuery(Connection connection, String sql, int expectedRowCount, long expectedSum)
            throws SQLException {
        long startNanos = System.nanoTime();
        List<String> rows = TestCluster.queryRows(connection, sql);
        Duration latency = Duration.ofNanos(System.nanoTime() - startNanos);
        if (latency.compareTo(MAX_LATENCY) > 0) {
            System.out.printf("slow query: %s ms for %s%n", latency.toMillis(), sql);
        }
        assertThat(rows).as(sql).hasSize(expectedRowCount);
        assertThat(rows.stream()
                        .mapToLong(row ->
                                Long.parseLong(Iterables.get(Splitter.on('|').split(row), 0)))
                        .sum())
                .as(sql)
                .isEqualTo(expectedSum);
        return latency;
    }

    /** Runs a detached query, and returns the path of its result. */
    private static String retainResult() throws IOException, InterruptedException {
        String ticket = cluster.sendHttp(
                        0, "quiet", "POST", "/v1/queries", "{\"sql\": \"SELECT count(*) FROM orders\"}")
                .body();
        String path = "/v1/queries/%s/result"
                .formatted(JsonMapper.shared().readTree(ticket).get("ticket_id").asLong());
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.sendHttp(0, "quiet", "GET", path, "").statusCode())
                        .isEqualTo(200));
        return path;
    }

    private static String createTable(String name, String columns, double rowCount) {
        return "CREATE TABLE %s WITH (shards = 8) DISTRIBUTED BY (id) AS SELECT i::bigint AS id, %s FROM one_row, generate_series(n, %s) i"
                .formatted(name, columns, (int) rowCount);
    }
}
