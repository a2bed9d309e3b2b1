package gangway.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restore adds the saved query history to the target's, and each team and user sees what it saw before. */
final class QueryHistoryBackupTest {
    private static final String MARKED_ROWS = "FROM gangway.query_history WHERE sql LIKE 'TABLE marker%'";
    private static final String VISIBLE_SQL = "SELECT sql, error_message IS NOT NULL " + MARKED_ROWS + " ORDER BY 1";
    private static final String LOGINS_SQL =
            "SELECT logged_at FROM gangway.login_history WHERE user_name = 'mia' ORDER BY 1 LIMIT 1";

    @TempDir
    static Path directory;

    private static TestCluster source;
    private static List<String> savedRows;

    @BeforeAll
    static void saveBackup() throws Exception {
        source = startCluster(TestCluster.WITH_QUERY_HISTORY);
        source.executeSql("CREATE TEAM finance", "CREATE TEAM sales");
        failStatement(source, "sales", "marker_of_predecessor");
        source.executeSql(
                "DROP TEAM sales",
                "CREATE TEAM sales",
                "CREATE USER mia TEAM finance",
                "CREATE USER bob TEAM finance",
                "CREATE TABLE rates AS SELECT 7 AS rate",
                "CREATE VIEW usage_days AS SELECT DISTINCT day FROM gangway.usage");
        failStatement(source, "mia", "marker_of_mia");
        failStatement(source, "sales", "marker_of_sales");
        TestCluster.waitUntilAsserted(
                () -> assertThat(source.queryRows(VISIBLE_SQL)).hasSize(3));
        savedRows = listMarkedRows(source);
        runCommand("backup", source).requireSuccess();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        source.close();
    }

    @Test
    void restoresTheHistoryForItsTeamsAndUsers() throws Exception {
        try (TestCluster target = startCluster(TestCluster.WITH_QUERY_HISTORY)) {
            failStatement(target, "other", "row_of_the_target");
            runCommand("restore", target).requireSuccess();
            assertThat(runCommand("restore", target, "--table=gangway.stored_statements")
                            .requireSuccess())
                    .contains("Added 0 rows");
            assertThat(runCommand("restore", target, "--table=gangway.stored_logins")
                            .requireSuccess())
                    .contains("Added 0 rows");

            assertThat(listMarkedRows(target)).isEqualTo(savedRows);
            assertThat(queryRows(target, "mia", VISIBLE_SQL)).containsExactly("TABLE marker_of_mia|t");
            assertThat(queryRows(target, "bob", VISIBLE_SQL)).containsExactly("TABLE marker_of_mia|f");
            assertThat(queryRows(target, "sales", VISIBLE_SQL)).containsExactly("TABLE marker_of_sales|t");
            assertThat(queryRows(target, "other", VISIBLE_SQL)).isEmpty();
            assertThat(queryRows(target, "bob", LOGINS_SQL)).hasSize(1).isEqualTo(source.queryRows(LOGINS_SQL));
            assertThat(target.queryRows("TABLE usage_days")).isNotEmpty();
            String ownRow = "SELECT team FROM gangway.query_history WHERE sql = 'TABLE row_of_the_target'";
            TestCluster.waitUntilAsserted(
                    () -> assertThat(target.queryRows(ownRow)).containsExactly("other"));
            String sizes = """
                    SELECT query_history_bytes = (SELECT sum(byte_count) FROM gangway.stored_statements WHERE team = 'finance')
                    FROM gangway.team_usage WHERE team = 'finance'""";
            TestCluster.waitUntilAsserted(
                    () -> assertThat(target.queryRows(sizes)).containsExactly("t"));
        }
    }

    @Test
    void returnsDeletedRowsToTheirOwnClusterButNotToALaterTeam() throws Exception {
        source.executeSql(
                "DELETE FROM gangway.stored_statements WHERE team = 'sales'", "DROP TEAM sales", "CREATE TEAM sales");

        runCommand("restore", source, "--table=gangway.stored_statements").requireSuccess();

        assertThat(listMarkedRows(source)).isEqualTo(savedRows);
        assertThat(queryRows(source, "sales", VISIBLE_SQL)).isEmpty();
    }

    @Test
    void restoresTheOtherTablesIfTheTargetRecordsNoHistory() throws Exception {
        try (TestCluster target = startCluster(Map.of("GANGWAY_QUERY_HISTORY_RETENTION", "0"))) {
            assertThat(runCommand("restore", target).requireSuccess()).contains("the target records no query history");
            runCommand("restore", target, "--table=gangway.stored_statements", "--as=public.archive")
                    .requireSuccess();

            assertThat(target.queryRows("TABLE rates")).containsExactly("7");
            assertThat(target.queryRows("SELECT count(*) FROM archive WHERE sql LIKE 'TABLE marker%'"))
                    .containsExactly("3");
        }
    }

    /** Two clusters that run at the same time derive the same ids from their clocks. */
    @Test
    void addsEachRowOnceDespiteATakenIdAndConcurrentRestores() throws Exception {
        try (TestCluster target = startCluster(TestCluster.WITH_QUERY_HISTORY)) {
            failStatement(target, "other", "row_of_the_target");
            String takenId = savedRows.getFirst().split("\\|", 2)[0];
            target.executeSql(
                    "UPDATE gangway.stored_statements SET statement_id = %s WHERE team = 'other'".formatted(takenId));

            // No restore can write, and so commit, until both have started.
            target.executeSql("ALTER TEAM admin PAUSE");
            List<CompletableFuture<GangwayCommand.Result>> restores = Stream.generate(
                            () -> CompletableFuture.supplyAsync(
                                    () -> runCommand("restore", target, "--table=gangway.stored_statements"),
                                    Thread::startVirtualThread))
                    .limit(2)
                    .toList();
            TestCluster.waitUntilAsserted(() -> assertThat(target.queryRows(
                            "SELECT count(*) FROM gangway.tickets WHERE team = 'admin' AND state = 'queued'"))
                    .containsExactly("2"));
            target.executeSql("ALTER TEAM admin RESUME");
            assertThat(restores).map(CompletableFuture::join).anyMatch(result -> result.exitStatus() == 0);

            assertThat(target.queryRows(VISIBLE_SQL)).isEqualTo(source.queryRows(VISIBLE_SQL));
            assertThat(target.queryRows("SELECT count(*) - count(DISTINCT statement_id) FROM gangway.query_history"))
                    .containsExactly("0");
            assertThat(runCommand("restore", target, "--table=gangway.stored_statements")
                            .requireSuccess())
                    .contains("Added 0 rows");
        }
    }

    @Test
    void restoresNoOtherTableIntoTheSystemSchema() {
        assertThat(runCommand("restore", source, "--table=rates", "--as=gangway.rates")
                        .output())
                .contains("permission denied for schema gangway");
    }

    @Test
    void skipsTheHistoryOnRequest() throws Exception {
        try (TestCluster target = startCluster(TestCluster.WITH_QUERY_HISTORY)) {
            runCommand("restore", target, "--skip-query-history").requireSuccess();

            assertThat(target.queryRows("TABLE rates")).containsExactly("7");
            assertThat(listMarkedRows(target)).isEmpty();
        }
    }

    private static TestCluster startCluster(Map<String, String> environment) throws IOException {
        return TestCluster.startWithEnvironment(environment, "--managers", 1, "--coordinators", 1, "--workers", 1);
    }

    private static List<String> listMarkedRows(TestCluster cluster) throws SQLException {
        return cluster.queryRows("SELECT * " + MARKED_ROWS + " ORDER BY statement_id");
    }

    private static List<String> queryRows(TestCluster cluster, String user, String sql) throws SQLException {
        try (Connection connection = cluster.openConnection(0, user)) {
            return TestCluster.queryRows(connection, sql);
        }
    }

    private static void failStatement(TestCluster cluster, String user, String missingTable) {
        assertThatThrownBy(() -> queryRows(cluster, user, "TABLE " + missingTable))
                .hasMessageContaining("does not exist");
        String sql = "SELECT count(*) FROM gangway.query_history WHERE sql = 'TABLE %s'".formatted(missingTable);
        TestCluster.waitUntilAsserted(() -> assertThat(cluster.queryRows(sql)).containsExactly("1"));
    }

    private static GangwayCommand.Result runCommand(String name, TestCluster cluster, String... options) {
        List<Object> arguments = new ArrayList<>(List.of(
                name,
                "--url=postgresql://admin@127.0.0.1:%s/gangway"
                        .formatted(cluster.getNode("coordinator-0").sqlPort()),
                "--directory=" + directory.resolve("backup")));
        arguments.addAll(List.of(options));
        return GangwayCommand.runGangway(arguments.toArray());
    }
}
