package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class FileBacklogTest {
    private static final String INSERT_SQL = "INSERT INTO postings (id) SELECT generate_series(1, 2000)";

    /** Pausing compaction makes the backlog independent of the machine's speed. */
    @Test
    void refusesWritesBeforeTheirFilesFillTheHeap() throws Exception {
        try (TestCluster cluster = startCluster(/* workerCount= */ 1)) {
            cluster.executeSql(
                    "CREATE TABLE postings (id int) WITH (shards = 400) DISTRIBUTED BY (id)",
                    "CREATE TEAM IF NOT EXISTS gangway_compaction",
                    "ALTER TEAM gangway_compaction PAUSE");
            try {
                for (int index = 0; index < 5_000; index++) {
                    cluster.executeSql(
                            "SET statement_timeout = '10s'", "INSERT INTO postings SELECT generate_series(1, 2000)");
                }
            } catch (SQLException refusal) {
                assertThat(refusal.getSQLState()).as(refusal.getMessage()).matches("5[34]...");
                assertThat(refusal.getMessage()).doesNotContain("Java heap space");
            }

            assertThatNoException()
                    .isThrownBy(
                            () -> cluster.executeSql("SET statement_timeout = '10s'", "SELECT sum(id) FROM postings"));
        }
    }

    /** The table is wide, because the metadata of an open segment grows with the column count. */
    @Test
    void compactsABacklogThatHasReachedTheLimit() throws Exception {
        try (TestCluster cluster = startCluster(/* workerCount= */ 2)) {
            int insertCount = insertUntilRefused(cluster, /* columnCount= */ 40);

            assertThat(cluster.queryRows("SELECT count(c1) FROM postings"))
                    .containsExactly(Integer.toString(2000 * insertCount));
            cluster.executeSql("CREATE TABLE rates AS SELECT 1 AS id", "DELETE FROM postings WHERE id > 1000");
            cluster.killNode("worker-1");
            cluster.startNode("worker-1");
            cluster.executeSql("ALTER TEAM gangway_compaction RESUME");

            waitUntilAsserted(() -> assertThatNoException().isThrownBy(() -> cluster.executeSql(INSERT_SQL)));
            assertThat(cluster.queryRows("SELECT count(c1) FROM postings"))
                    .containsExactly(Integer.toString(1000 * insertCount + 2000));
        }
    }

    @Test
    void countsTheSegmentsOfEachScanAsQueryMemory() throws Exception {
        try (TestCluster cluster = startCluster(/* workerCount= */ 1)) {
            insertUntilRefused(cluster, /* columnCount= */ 1);
            String sql = IntStream.range(0, 40)
                    .mapToObj(index -> "SELECT sum(c1) FROM postings WHERE id > " + index)
                    .collect(Collectors.joining(" UNION ALL "));

            assertThatThrownBy(() -> cluster.executeSql("SET statement_timeout = '60s'", sql))
                    .hasMessageContaining("query memory");

            cluster.executeSql("TRUNCATE postings");
            waitUntilAsserted(() -> assertThatNoException().isThrownBy(() -> cluster.executeSql(INSERT_SQL)));
        }
    }

    /** The heap allows about 48,000 segments. After the restart, only the managers know the owners of the tables. */
    @Test
    void acceptsWritesWithinTheShareOfAnotherTeam() throws Exception {
        try (TestCluster cluster = startCluster(/* workerCount= */ 2)) {
            int reportsTableCount = createTablesUntilRefused(cluster, "reports");
            cluster.killNode("worker-1");
            cluster.startNode("worker-1");

            int billingTableCount = createTablesUntilRefused(cluster, "billing");

            assertThat(billingTableCount).isBetween(reportsTableCount / 2, reportsTableCount / 2 + 1);
            assertThatThrownBy(() -> createTable(cluster, "reports", reportsTableCount))
                    .hasMessageContaining("has too many segments");
            cluster.executeSql("CREATE TABLE rates (id int)", "INSERT INTO rates VALUES (1)");
            assertThat(cluster.queryRows("SELECT id FROM rates")).containsExactly("1");
        }
    }

    /** The tables take 38,000 of about 48,000 segments, and the dropped ones would take another 12,000. */
    @Test
    void keepsTheLatestHistoryBesideManySegments() throws Exception {
        try (TestCluster cluster = startCluster(/* workerCount= */ 1)) {
            cluster.executeSql("CREATE TEAM reports", "CREATE SCHEMA reports AUTHORIZATION reports");
            for (int tableIndex = 0; tableIndex < 50; tableIndex++) {
                createTable(cluster, "reports", tableIndex);
                if (tableIndex >= 38) {
                    cluster.executeSql("DROP TABLE reports.day_" + tableIndex);
                }
            }

            String keptSql = "SELECT count(*) FROM gangway.table_history WHERE table_name IN ('day_38', 'day_49')";
            await().atMost(Duration.ofMinutes(2))
                    .during(Duration.ofSeconds(15))
                    .untilAsserted(() -> assertThat(cluster.queryRows(keptSql)).containsExactly("1"));
            cluster.executeSql("UNDROP TABLE reports.day_49");
            assertThat(cluster.queryRows("SELECT count(*) FROM reports.day_49")).containsExactly("20000");
        }
    }

    /** It stages the tables as {@code gangway restore} does, because a backup of this many segments takes minutes. */
    @Test
    void restoreMayUseTheSharesOfAllTeams() throws Exception {
        try (TestCluster cluster = startCluster(/* workerCount= */ 2);
                Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            statement.execute("CREATE TABLE saved (id int) WITH (shards = 1000) DISTRIBUTED BY (id)");
            for (int index = 0; index < 60; index++) {
                String stagedName;
                try (ResultSet result =
                        statement.executeQuery("SELECT gangway_stage_table(gangway_export_manifest(0))")) {
                    result.next();
                    stagedName = result.getString(1);
                }
                statement.execute("INSERT INTO pg_temp.%s SELECT generate_series(1, 20000)".formatted(stagedName));
                statement.execute("ALTER TABLE pg_temp.%s RENAME TO staged_%s".formatted(stagedName, index));
            }

            assertThatThrownBy(() -> statement.execute("CREATE TEMPORARY TABLE restored_1 AS SELECT 1 AS id"))
                    .hasMessageContaining("has too many segments");
        }
    }

    /** Creates {@code team}, and returns the number of its tables that have committed. */
    private static int createTablesUntilRefused(TestCluster cluster, String team) throws SQLException {
        cluster.executeSql("CREATE TEAM " + team, "CREATE SCHEMA %s AUTHORIZATION %s".formatted(team, team));
        for (int tableCount = 0; tableCount < 100; tableCount++) {
            try {
                createTable(cluster, team, tableCount);
            } catch (SQLException refusal) {
                assertThat(refusal.getMessage()).contains("has too many segments");
                return tableCount;
            }
        }
        throw new AssertionError("no table of team %s was refused".formatted(team));
    }

    /** Each shard gets one segment, so compaction frees none. */
    private static void createTable(TestCluster cluster, String team, int tableIndex) throws SQLException {
        try (Connection connection = cluster.openConnection(0, team);
                Statement statement = connection.createStatement()) {
            statement.execute("""
                    CREATE TABLE %1$s.day_%2$s (id int) WITH (shards = 1000) DISTRIBUTED BY (id);
                    INSERT INTO %1$s.day_%2$s SELECT generate_series(1, 20000)""".formatted(team, tableIndex));
        }
    }

    /** Returns the number of inserts that have committed. */
    private static int insertUntilRefused(TestCluster cluster, int columnCount) throws SQLException {
        String columns = IntStream.rangeClosed(1, columnCount)
                .mapToObj("c%s int DEFAULT 1"::formatted)
                .collect(Collectors.joining(", "));
        cluster.executeSql(
                "CREATE TABLE postings (id int, %s) WITH (shards = 400) DISTRIBUTED BY (id)".formatted(columns),
                "CREATE TEAM IF NOT EXISTS gangway_compaction",
                "ALTER TEAM gangway_compaction PAUSE");
        for (int insertCount = 0; insertCount < 200; insertCount++) {
            try {
                cluster.executeSql(INSERT_SQL);
            } catch (SQLException refusal) {
                assertThat(refusal.getMessage()).contains("has too many segments");
                assertThat(refusal.getSQLState()).isEqualTo("53000");
                return insertCount;
            }
        }
        throw new AssertionError("no insert was refused");
    }

    private static TestCluster startCluster(int workerCount) throws IOException {
        return TestCluster.startWithEnvironment(
                Map.of("GANGWAY_WORKER_JAVA_OPTIONS", "-Xms64m -Xmx96m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=" + workerCount,
                "--worker-memory=32MB");
    }
}
