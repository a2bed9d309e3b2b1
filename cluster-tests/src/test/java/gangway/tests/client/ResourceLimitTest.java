package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.postgresql.PGConnection;

/** Exceeds each documented limit on nodes with small heaps. Only the offending statement may fail. */
class ResourceLimitTest {
    private static final String LIMIT_OPTIONS = "-Xms64m -Xmx256m -Dgangway.temp_file_limit=32MB";
    private static final String WIDE_ROWS =
            "SELECT repeat(md5(i::text), 8) AS s FROM one_row, generate_series(n, %s) i";

    private static TestCluster cluster;

    private SqlClient client;
    private SqlClient concurrentClient;
    private CompletableFuture<String> concurrentQueryState;

    @BeforeAll
    static void startCluster() throws IOException, SQLException {
        cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_WORKER_JAVA_OPTIONS", LIMIT_OPTIONS, "GANGWAY_COORDINATOR_JAVA_OPTIONS", LIMIT_OPTIONS),
                "--managers=1",
                "--coordinators=1",
                "--workers=1",
                "--worker-memory=32MB");
        cluster.executeSql("CREATE TABLE one_row AS SELECT 1 AS n");
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void startConcurrentQuery() throws SQLException {
        client = new SqlClient(cluster.openConnection(0, "admin"));
        concurrentClient = new SqlClient(cluster.openConnection(0, "admin"));
        concurrentQueryState = concurrentClient.startStatement("SELECT pg_sleep(600) FROM one_row");
        client.waitForRows("SELECT count(*) FROM gangway.tickets WHERE state = 'running'", "1");
    }

    @AfterEach
    void checkThatConcurrentQuerySurvived() throws SQLException {
        try (SqlClient _ = client;
                SqlClient _ = concurrentClient) {
            assertThat(concurrentQueryState).isNotDone();
            concurrentClient.connection().unwrap(PGConnection.class).cancelQuery();
            assertThat(concurrentQueryState.join()).isEqualTo("57014");
            client.waitForRows("SELECT count(*) FROM gangway.worker_threads WHERE reserved_threads > 0", "0");
        }
    }

    @Test
    void countsTheRequestIdsOfATransaction() throws SQLException {
        for (int index = 0; index < 4; index++) {
            beginWithRequestIds(30_000);
            client.execute("ROLLBACK");
        }

        SqlClient.assertSqlState("53200", () -> beginWithRequestIds(200_000));
        client.execute("ROLLBACK");
    }

    private void beginWithRequestIds(int idCount) throws SQLException {
        client.execute("BEGIN");
        for (int offset = 0; offset < idCount; offset += 5_000) {
            client.execute(
                    "SELECT count(set_config('gangway.request_id', lpad((%s + i)::text, 250), false)) FROM generate_series(1, 5000) i"
                            .formatted(offset));
        }
    }

    @Test
    void failsSortThatExceedsDiskQuotaAndReleasesItsFiles() throws SQLException {
        String sql = "SELECT max(r) FROM (SELECT row_number() OVER (ORDER BY s) AS r FROM (" + WIDE_ROWS + ") w) n";
        // The node's quota is that of two queries, so a leak would fail the last statement.
        assertDiskQuotaError(sql.formatted(5_000_000));
        assertDiskQuotaError(sql.formatted(5_000_000));
        client.assertRows(sql.formatted(40_000), "40000");
    }

    @Test
    void failsResultThatOverflowsSpoolAndReleasesItsFile() throws SQLException {
        for (int attemptIndex = 0; attemptIndex < 2; attemptIndex++) {
            fillSpool(5_000_000, "failed");
            assertDiskQuotaError("MOVE ALL unread");
            client.execute("ROLLBACK");
        }
        fillSpool(230_000, "succeeded");
        client.execute("MOVE 229990 unread");
        assertThat(client.queryRows("FETCH ALL unread")).hasSize(9);
        client.execute("ROLLBACK");
    }

    @Test
    void writesGeneratedRowsBeyondTheSessionMemory() throws SQLException {
        String rows = "SELECT i, lpad(i::text, 500) AS s FROM generate_series(1, %s) i";

        // The first result exceeds the session memory, and only the copies of the second do.
        client.execute("CREATE TABLE generated AS " + rows.formatted(250_000));
        client.execute("INSERT INTO generated " + rows.formatted(50_000));

        client.assertRows("SELECT count(*), sum(i), sum(length(s)) FROM generated", "300000|32500150000|150000000");
        client.execute("DROP TABLE generated");
    }

    @Test
    void releasesThreadsOfCanceledFunctionCall() throws SQLException {
        client.execute("SET statement_timeout = '500ms'");
        // Without a checkpoint inside the call, it would hold its thread for hours.
        client.assertError(
                "57014", "SELECT repeat('a', 4000000 * n) LIKE '%' || repeat('a_', 1000000 * n) || 'b%' FROM one_row");
        client.execute("RESET statement_timeout");
    }

    @Test
    void freesAnalysisOfLargeStatementWhileItsConnectionIsIdle() throws SQLException {
        // The analyses of three such statements exceed the coordinator's session memory.
        String sql = "SELECT count(*) FROM one_row WHERE n IN (1" + ",2".repeat(80_000) + ")";
        try (SqlClient second = new SqlClient(cluster.openConnection(0, "admin"));
                SqlClient third = new SqlClient(cluster.openConnection(0, "admin"))) {
            for (SqlClient each : List.of(client, second, third)) {
                each.assertRows(sql, "1");
            }
        }
    }

    static Stream<Arguments> generateOversizedStatements() {
        String doublingItems = IntStream.range(0, 40)
                .mapToObj(index -> ", t%s AS (SELECT a.n FROM t%s a, t%s b)".formatted(index + 1, index, index))
                .collect(Collectors.joining());
        return Stream.of(
                Arguments.argumentSet("parentheses", "54001", "SELECT " + "(".repeat(5000) + "1" + ")".repeat(5000)),
                Arguments.argumentSet("operator chain", "54001", "SELECT 1" + " + 1".repeat(50_000)),
                Arguments.argumentSet("queries", "54001", "SELECT 1" + " UNION ALL SELECT 1".repeat(10_000)),
                Arguments.argumentSet(
                        "WITH expansion", "54001", "WITH t0 AS (TABLE one_row)" + doublingItems + " TABLE t40"),
                Arguments.argumentSet(
                        "BETWEEN expansion",
                        "54001",
                        "SELECT " + "(".repeat(60) + "n" + " BETWEEN 1 AND 2)::int".repeat(60) + " FROM one_row"),
                Arguments.argumentSet(
                        "grouping sets", "54001", "SELECT 1 FROM one_row GROUP BY CUBE (n" + ", n".repeat(30) + ")"),
                Arguments.argumentSet("columns", "54011", "SELECT 1" + ", 1".repeat(50_000)),
                Arguments.argumentSet("parameter number", "42P02", "PREPARE p AS SELECT $65536"),
                Arguments.argumentSet("numeric literal", "22003", "SELECT " + "9".repeat(2001)),
                Arguments.argumentSet("numeric exponent", "22003", "SELECT 1e999999999"),
                Arguments.argumentSet("string", "54000", "SELECT repeat('ab', 1000000000 * n) FROM one_row"),
                Arguments.argumentSet(
                        "array beyond the memory",
                        "53200",
                        "SELECT string_to_array(repeat('a', 2000000 * n), NULL) FROM one_row"),
                Arguments.argumentSet("format number", "22003", "SELECT format('%9999999999s', n) FROM one_row"),
                Arguments.argumentSet("format width", "54000", "SELECT format('%900000000s', n) FROM one_row"),
                Arguments.argumentSet(
                        "regular expression", "2201B", "SELECT n::text ~ '((a{255}){255}){255}' FROM one_row"),
                Arguments.argumentSet("JSON depth", "54001", "SELECT repeat('[', 1000000 * n)::jsonb FROM one_row"));
    }

    @ParameterizedTest
    @MethodSource("generateOversizedStatements")
    void refusesStatementPastLimit(String expectedState, String sql) {
        client.assertError(expectedState, sql);
    }

    /** Opens a cursor, reads one row, and waits until its query ends in {@code expectedState}. */
    private void fillSpool(int rowCount, String expectedState) throws SQLException {
        client.execute("BEGIN", "DECLARE unread CURSOR FOR " + WIDE_ROWS.formatted(rowCount), "FETCH 1 unread");
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT state FROM gangway.tickets ORDER BY ticket_id DESC LIMIT 1"))
                        .containsExactly(expectedState));
    }

    private void assertDiskQuotaError(String sql) {
        assertThatThrownBy(() -> client.execute(sql))
                .hasMessageContaining("bytes of temporary files, but the limit is")
                .isInstanceOfSatisfying(
                        SQLException.class,
                        exception -> assertThat(exception.getSQLState()).isEqualTo("53100"));
    }
}
