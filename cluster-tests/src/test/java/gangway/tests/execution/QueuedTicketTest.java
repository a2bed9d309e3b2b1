package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import tools.jackson.databind.json.JsonMapper;

/** Queues more HTTP statements than coordinators of 256 MiB can keep analyzed. Each test has its own team. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class QueuedTicketTest {
    /** An analysis of a statement with this comment counts as 400 KB, of the 32 MiB for all. */
    private static final String PADDING = " /* " + "x".repeat(10_000) + " */";

    private TestCluster cluster;

    @BeforeAll
    void startCluster() throws IOException {
        cluster = TestCluster.startWithEnvironment(
                Map.of("GANGWAY_COORDINATOR_JAVA_OPTIONS", "-Xms64m -Xmx256m"),
                "--managers=3",
                "--coordinators=2",
                "--workers=3");
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void longStatementsSucceedInOrderAfterEveryFault() throws Exception {
        createPausedTeam("faults");
        for (int index = 0; index < 120; index++) {
            submitStatement(
                    index % 2, "faults", "SELECT sum(id) AS s%s FROM faults_orders%s".formatted(index, PADDING));
        }

        restartCoordinator("coordinator-0");
        cluster.killNode("coordinator-1");
        cluster.startNode("coordinator-1");
        cluster.stopCluster();
        cluster.startCluster();
        String leader = cluster.findLeader();
        cluster.killNode(leader);
        cluster.killNode("worker-2");
        cluster.executeSql("ALTER TEAM faults SET (thread_limit = 2)");

        resumeTeam("faults", "succeeded|120");
        assertThat(cluster.queryRows(
                        "SELECT admission_index FROM gangway.tickets WHERE team = 'faults' ORDER BY sequence"))
                .map(Long::valueOf)
                .isSorted();
        cluster.startNode(leader);
        cluster.startNode("worker-2");
    }

    @Test
    void failedAdoptionsLeaveMemoryForNewStatements() throws Exception {
        createPausedTeam("dropper");
        for (int round = 0; round < 2; round++) {
            cluster.executeSql("CREATE TABLE staged (id integer)", "GRANT SELECT ON staged TO dropper");
            for (int index = 0; index < 70; index++) {
                submitStatement(round, "dropper", "SELECT count(*) FROM staged" + PADDING);
            }
            cluster.executeSql("DROP TABLE staged");
            restartCoordinator("coordinator-" + round);
            waitForStates("dropper", "failed|" + 70 * (round + 1));
            submitStatement(1 - round, "admin", "SELECT 1" + PADDING.repeat(50));
        }
    }

    @Test
    void queriesOfALargeViewDoNotFillTheHeap() throws Exception {
        createPausedTeam("ledger");
        String columns = IntStream.range(0, 40)
                .mapToObj(index ->
                        "CASE WHEN id < 5 THEN coalesce(id + %s, 0) * 1.1 ELSE -id END AS m%s".formatted(index, index))
                .collect(joining(", "));
        cluster.executeSql(
                "CREATE VIEW ledger AS "
                        + IntStream.range(0, 60)
                                .mapToObj(
                                        index -> "SELECT %s FROM ledger_orders WHERE id = %s".formatted(columns, index))
                                .collect(joining(" UNION ALL ")),
                "GRANT SELECT ON ledger TO ledger");
        for (int index = 0; index < 200; index++) {
            submitStatement(0, "ledger", "SELECT sum(m1) AS s%s FROM ledger".formatted(index));
        }

        assertThat(countUnfinishedTickets("ledger")).isEqualTo(200);
        cluster.executeSql("CANCEL TICKETS WHERE team = 'ledger'");
    }

    @Test
    void adoptedStatementKeepsItsTime() throws Exception {
        createPausedTeam("adopted");
        cluster.executeSql("CREATE TABLE adopted_times (t timestamptz)", "GRANT INSERT ON adopted_times TO adopted");
        submitStatement(0, "adopted", "INSERT INTO adopted_times SELECT now() FROM adopted_orders LIMIT 1");
        String submittedTime = cluster.queryRows("SELECT now()").getFirst();

        restartCoordinator("coordinator-0");
        resumeTeam("adopted", "succeeded|1");

        assertThat(cluster.queryRows("SELECT count(*) FROM adopted_times WHERE t <= '%s'".formatted(submittedTime)))
                .containsExactly("1");
    }

    @Test
    void statementThatIsAnalyzedAgainKeepsItsTimeAndPrecedesALaterDrop() throws Exception {
        createPausedTeam("late");
        cluster.executeSql("CREATE TABLE times (t timestamptz)", "GRANT INSERT ON times TO late");
        submitStatement(0, "late", "INSERT INTO times SELECT now() FROM late_orders LIMIT 1" + PADDING.repeat(50));
        submitStatement(0, "late", "DROP TABLE late_orders");
        String submittedAt = cluster.queryRows("SELECT now()").getFirst();

        resumeTeam("late", "succeeded|2");

        assertThat(cluster.queryRows("SELECT t < '%s' FROM times".formatted(submittedAt)))
                .containsExactly("t");
    }

    @Test
    void statementThatIsPlannedAgainRunsInItsFirstGrant() throws Exception {
        createPausedTeam("narrow");
        cluster.executeSql(
                "ALTER TEAM narrow SET (thread_limit = 2)",
                "CREATE TABLE copies (id integer) WITH (shards = 2) DISTRIBUTED BY (id)",
                "CREATE TABLE unkeyed_copies (id integer)",
                "GRANT INSERT ON copies, unkeyed_copies TO narrow");
        // These rows move the shard that later inserts write.
        submitStatement(
                0,
                "narrow",
                "INSERT INTO unkeyed_copies SELECT generate_series(1, 140000) FROM narrow_orders WHERE id = 1");
        List<String> prefixes = List.of("", "INSERT INTO copies ", "INSERT INTO unkeyed_copies ");
        for (int index = 0; index < 90; index++) {
            submitStatement(
                    0,
                    "narrow",
                    prefixes.get(index % 3) + "SELECT id FROM narrow_orders WHERE id = " + index + PADDING);
        }

        resumeTeam("narrow", "succeeded|91");

        assertThat(cluster.queryRows("SELECT DISTINCT attempt FROM gangway.tickets WHERE team = 'narrow'"))
                .containsExactly("1");
        assertThat(cluster.queryRows("SELECT count(*) FROM unkeyed_copies")).containsExactly("140030");
    }

    @Test
    void grantedStatementDoesNotWaitForAnotherTeamsAnalyses() throws Exception {
        createPausedTeam("sleeper");
        createPausedTeam("loader");
        for (int index = 0; index < 6; index++) {
            submitStatement(0, "sleeper", "SELECT pg_sleep(600) FROM sleeper_orders WHERE id = 1" + PADDING.repeat(16));
        }
        cluster.executeSql("ALTER TEAM sleeper RESUME");
        try {
            waitUntilAsserted(() -> assertThat(cluster.queryRows(
                            "SELECT count(*) >= 4 FROM gangway.tickets WHERE team = 'sleeper' AND state = 'running'"))
                    .containsExactly("t"));
            for (int index = 0; index < 2; index++) {
                submitStatement(0, "loader", "SELECT count(*) FROM loader_orders" + PADDING.repeat(25));
            }

            resumeTeam("loader", "succeeded|2");
        } finally {
            cluster.executeSql("CANCEL TICKETS WHERE team = 'sleeper'");
        }
    }

    @Test
    void readsCatalogTablesAndStoredTablesInTheVersionOfTheGrant() throws Exception {
        createPausedTeam("auditor");
        cluster.executeSql(
                "CREATE TABLE registry (name text)",
                "CREATE TABLE findings (is_present boolean)",
                "CREATE VIEW table_names AS SELECT relname FROM pg_class",
                "GRANT ALL ON registry, findings, table_names TO auditor");
        String orphans = " FROM registry WHERE NOT EXISTS (SELECT 1 FROM %s WHERE relname = name)";
        submitStatement(0, "auditor", "DELETE" + orphans.formatted("pg_class"));
        submitStatement(0, "auditor", "CREATE TABLE orphans AS SELECT name" + orphans.formatted("table_names"));
        submitStatement(0, "auditor", "INSERT INTO findings SELECT to_regclass('sales') IS NOT NULL");
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<Integer>> rowCounts = Stream.of(
                            orphans.formatted("table_names"), " FROM registry WHERE to_regclass('sales') IS NULL")
                    .map(source -> executor.submit(() -> executeUpdate("auditor", "DELETE" + source)))
                    .toList();
            waitUntilAsserted(
                    () -> assertThat(countUnfinishedTickets("auditor")).isEqualTo(5));
            cluster.executeSql("CREATE TABLE sales (id integer); INSERT INTO registry VALUES ('sales')");

            resumeTeam("auditor", "succeeded|5");
            assertThat(rowCounts).map(Future::get).containsOnly(0);
        }
        assertThat(cluster.queryRows("SELECT name, is_present FROM registry, findings"))
                .containsExactly("sales|t");
        assertThat(cluster.queryRows("SELECT name FROM orphans")).isEmpty();
    }

    @Test
    void readsOneVersionWhileTablesAreDropped() throws Exception {
        createPausedTeam("archivist");
        cluster.executeSql(
                "CREATE TABLE retired (name text)",
                "CREATE TABLE notes AS SELECT 'period_' || id AS name FROM generate_series(0, 199) id",
                "CREATE TABLE lost_notes (name text)",
                "GRANT ALL ON retired, notes, lost_notes TO archivist",
                IntStream.range(0, 200)
                        .mapToObj("CREATE TABLE period_%s (id integer);"::formatted)
                        .collect(Collectors.joining()),
                "ALTER TEAM archivist RESUME");
        int ticketCount = 0;
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<?> drops = executor.submit(() -> {
                cluster.executeSql(IntStream.range(0, 200)
                        .mapToObj("DROP TABLE period_%1$s; INSERT INTO retired VALUES ('period_%1$s')"::formatted)
                        .toArray(String[]::new));
                return null;
            });
            do {
                submitStatement(
                        0,
                        "archivist",
                        "INSERT INTO lost_notes TABLE notes EXCEPT SELECT relname FROM pg_class EXCEPT TABLE retired");
            } while (++ticketCount < 200 && !drops.isDone());
            drops.get();
        }

        waitForStates("archivist", "succeeded|" + ticketCount);
        assertThat(cluster.queryRows("TABLE lost_notes")).isEmpty();
    }

    @Test
    @Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void plansWithinTheCommittedThreadLimit() throws Exception {
        createPausedTeam("raised");
        cluster.executeSql(
                "ALTER TEAM raised SET (thread_limit = 2)",
                "ALTER TEAM raised RESUME",
                "INSERT INTO raised_orders SELECT generate_series(101, 1000000)");

        cluster.executeSql("""
                ALTER TEAM raised SET (thread_limit = 32); SET ROLE raised;
                CREATE TABLE raised_total AS
                SELECT count(*) FROM raised_orders a JOIN raised_orders b ON a.id = b.id % 1000 + 1 WHERE md5(a.id::text) <> ''""");

        assertThat(cluster.queryRows("TABLE raised_total")).containsExactly("1000000");
    }

    @Test
    @Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void ticketWithoutMemoryLetsTheTransactionsThatHoldItFinish() throws Exception {
        createPausedTeam("cursors");
        cluster.executeSql("CREATE TABLE cursors_notes (note text)", "GRANT ALL ON cursors_notes TO cursors");
        List<Connection> connections = new ArrayList<>();
        try {
            // The cursors take all session memory of coordinator-1.
            assertThatThrownBy(() -> {
                        while (connections.size() < 100) {
                            connections.add(cluster.openConnection(1, "cursors"));
                            try (Statement statement = connections.getLast().createStatement()) {
                                statement.execute(
                                        "BEGIN; DECLARE c CURSOR FOR SELECT g, repeat('x', 900) FROM generate_series(1, 8000) g");
                            }
                        }
                    })
                    .hasMessageContaining("exhausted");
            submitStatement(
                    0,
                    "cursors",
                    "INSERT INTO cursors_notes SELECT repeat('x', 2000000 + n) FROM (VALUES (1), (2), (3), (4)) v (n)");
            restartCoordinator("coordinator-0");
            cluster.executeSql("ALTER TEAM cursors RESUME");

            try (Statement statement = connections.getFirst().createStatement()) {
                statement.execute("TABLE cursors_orders");
            }
        } finally {
            for (Connection connection : connections) {
                connection.close();
            }
        }
        waitForStates("cursors", "succeeded|2");
        assertThat(cluster.queryRows("SELECT count(*) FROM cursors_notes")).containsExactly("4");
    }

    @Test
    void explainsAPlanThatWasResizedForItsGrant() throws Exception {
        cluster.executeSql("CREATE TABLE explained AS SELECT 1 AS id");

        assertThat(cluster.queryRows(
                        "EXPLAIN ANALYZE SELECT id FROM explained, pg_tables WHERE tablename = 'explained'"))
                .contains("Rows: 1");
    }

    @Test
    void readsSystemTablesAtTheGrant() throws Exception {
        createPausedTeam("cleaner");
        cluster.executeSql("CREATE TABLE inventory (name text)", "GRANT ALL ON inventory TO cleaner");
        String sql =
                "DELETE FROM inventory WHERE name NOT IN (SELECT table_name FROM gangway.shards UNION ALL SELECT team FROM gangway.tickets)";
        submitStatement(0, "cleaner", sql);
        try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            Future<Integer> rowCount = executor.submit(() -> executeUpdate("cleaner", sql));
            waitUntilAsserted(
                    () -> assertThat(countUnfinishedTickets("cleaner")).isEqualTo(2));
            cluster.executeSql("CREATE TABLE stock (id integer); INSERT INTO inventory VALUES ('stock')");

            resumeTeam("cleaner", "succeeded|2");
            assertThat(rowCount.get()).isZero();
        }
        assertThat(cluster.queryRows("TABLE inventory")).containsExactly("stock");
    }

    @Test
    void updateOfATableThatWasReplacedInTheQueueCommitsBesideInserts() throws Exception {
        createPausedTeam("updater");
        String creationSql = "CREATE TABLE rates AS SELECT 1 AS id, '' AS note; GRANT ALL ON rates TO updater";
        cluster.executeSql(creationSql);
        submitStatement(0, "updater", "UPDATE rates SET note = 'new' || pg_sleep(1)::text WHERE id = 1");
        cluster.executeSql("DROP TABLE rates; " + creationSql, "ALTER TEAM updater RESUME");

        while (countUnfinishedTickets("updater") > 0) {
            cluster.executeSql("INSERT INTO rates VALUES (2, '')");
        }

        assertThat(cluster.queryRows("SELECT state, attempt < 8 FROM gangway.tickets WHERE team = 'updater'"))
                .containsExactly("succeeded|t");
        assertThat(cluster.queryRows("SELECT note FROM rates WHERE id = 1")).containsExactly("new");
    }

    private int executeUpdate(String team, String sql) throws SQLException {
        try (Connection connection = cluster.openConnection(0, team);
                Statement statement = connection.createStatement()) {
            return statement.executeUpdate(sql);
        }
    }

    private void createPausedTeam(String team) throws SQLException {
        cluster.executeSql(
                "CREATE TEAM " + team,
                "CREATE TABLE %s_orders AS SELECT id FROM generate_series(1, 100) id DISTRIBUTED BY (id)"
                        .formatted(team),
                "ALTER TABLE %s_orders OWNER TO %s".formatted(team, team),
                "ALTER TEAM %s PAUSE".formatted(team));
    }

    private void submitStatement(int coordinatorIndex, String team, String sql) throws Exception {
        HttpResponse<String> response = cluster.sendHttp(
                coordinatorIndex,
                team,
                "POST",
                "/v1/queries",
                JsonMapper.shared().writeValueAsString(Map.of("sql", sql)));
        assertThat(response.statusCode()).as(response.body()).isEqualTo(202);
    }

    private void restartCoordinator(String name) {
        GangwayCommand.sendSignal(cluster.getNode(name).pid(), "TERM");
        waitUntilAsserted(() -> assertThat(cluster.getNode(name).findProcess()).isEmpty());
        cluster.startNode(name);
    }

    private void resumeTeam(String team, String expectedStateCount) throws SQLException {
        cluster.executeSql("ALTER TEAM %s RESUME".formatted(team));
        waitForStates(team, expectedStateCount);
    }

    /** Each wait is for one more finished ticket, so that its timeout does not bound the whole queue. */
    private void waitForStates(String team, String expectedStateCount) throws SQLException {
        for (long count = countUnfinishedTickets(team); count > 0; count = countUnfinishedTickets(team)) {
            long previousCount = count;
            waitUntilAsserted(() -> assertThat(countUnfinishedTickets(team)).isLessThan(previousCount));
        }
        assertThat(cluster.queryRows(
                        "SELECT state, count(*) FROM gangway.tickets WHERE team = '%s' GROUP BY 1".formatted(team)))
                .containsExactly(expectedStateCount);
    }

    private long countUnfinishedTickets(String team) throws SQLException {
        return Long.parseLong(cluster.queryRows(
                        "SELECT count(*) FROM gangway.tickets WHERE team = '%s' AND state IN ('queued', 'running')"
                                .formatted(team))
                .getFirst());
    }
}
