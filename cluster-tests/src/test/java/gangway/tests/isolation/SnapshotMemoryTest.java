package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Opens a snapshot of each catalog version, on a coordinator with a heap of 256 MiB. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SnapshotMemoryTest {
    private static final String BEGIN_SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM settings";

    private final List<Connection> readers = new ArrayList<>();

    @Test
    void refusesOnlyTheTeamWhoseSnapshotsFillTheHeap() throws Exception {
        try (TestCluster cluster = startCluster()) {
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> {
                        for (int index = 0; index < 40; index++) {
                            openSnapshot(cluster, "reports");
                            replaceComments(cluster, 5);
                        }
                    })
                    .withMessageContaining("team \"reports\" has too many snapshots")
                    .extracting(SQLException::getSQLState)
                    .isEqualTo("53200");

            for (Connection reader : readers.subList(0, readers.size() - 1)) {
                executeSql(reader, "SELECT count(*) FROM settings");
            }
            List<Connection> reportReaders = List.copyOf(readers);
            openSnapshotsBesideInserts(cluster, "sales", 10);
            for (Connection reader : reportReaders) {
                executeSql(reader, "ROLLBACK");
            }
            openSnapshotsBesideInserts(cluster, "reports", 200);
            assertThat(cluster.queryRows("SELECT count(*) FROM settings")).containsExactly("211");
        } finally {
            closeReaders();
        }
    }

    /** The replaced comments take 24 MB of a capacity of 64 MiB, and lie between the first two snapshots of each team. */
    @Test
    void countsASharedDifferenceOnce() throws Exception {
        try (TestCluster cluster = startCluster()) {
            replaceComments(cluster, 12);
            List<String> teams = List.of("team_0", "team_1", "team_2", "team_3");
            for (String team : teams) {
                cluster.executeSql("CREATE TEAM " + team, "GRANT SELECT ON settings TO " + team);
                openSnapshot(cluster, team);
            }
            replaceComments(cluster, 12);

            for (String team : teams) {
                assertThatNoException().isThrownBy(() -> openSnapshotsBesideInserts(cluster, team, 5));
            }
        } finally {
            closeReaders();
        }
    }

    /** About 94 versions of these statistics fill the capacity. */
    @Test
    void countsStatisticsThatAnalyzeReplaced() throws Exception {
        try (TestCluster cluster = startCluster()) {
            createWideTable(cluster);

            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> {
                        for (int index = 0; index < 110; index++) {
                            cluster.executeSql("ANALYZE staged");
                            openSnapshot(cluster, "reports");
                        }
                    })
                    .withMessageContaining("team \"reports\" has too many snapshots");
        } finally {
            closeReaders();
        }
    }

    /** Charging the wide table for each version would exceed the capacity. */
    @Test
    void doesNotCountTheStatisticsOfUnanalyzedTables() throws Exception {
        try (TestCluster cluster = startCluster()) {
            createWideTable(cluster);

            for (int index = 0; index < 110; index++) {
                cluster.executeSql("ANALYZE settings", "COMMENT ON TABLE staged IS 'version %s'".formatted(index));
                assertThatNoException().isThrownBy(() -> openSnapshot(cluster, "reports"));
            }
        } finally {
            closeReaders();
        }
    }

    /** Each snapshot of reports retains 40 MB of comments that have since been replaced, and no team has over four. */
    @Test
    void endsSnapshotsOfTheTeamThatRetainsMost() throws Exception {
        try (TestCluster cluster = startCluster()) {
            openSnapshot(cluster, "sales");
            for (int index = 0; index < 4; index++) {
                replaceComments(cluster, 20);
                openSnapshot(cluster, "reports");
            }
            replaceComments(cluster, 20);

            awaitTerminationOfReports(readers);
            executeSql(readers.getFirst(), "SELECT count(*) FROM settings");
        } finally {
            closeReaders();
        }
    }

    /** The only snapshot of sales retains slightly more comments than the two of reports. */
    @Test
    void endsSnapshotsOfATeamWithSeveralVersionsFirst() throws Exception {
        try (TestCluster cluster = startCluster()) {
            openSnapshot(cluster, "reports");
            replaceComments(cluster, 28);
            openSnapshot(cluster, "sales");
            replaceComments(cluster, 28);
            cluster.executeSql("DROP TABLE commented_27 PURGE", "DROP TABLE commented_26 PURGE");
            openSnapshot(cluster, "reports");
            replaceComments(cluster, 26);

            awaitTerminationOfReports(List.of(readers.getLast()));
            assertThatNoException().isThrownBy(() -> executeSql(readers.get(1), "SELECT count(*) FROM settings"));
        } finally {
            closeReaders();
        }
    }

    @Test
    void keepsTheOnlySnapshotOfEachTeamBesideMerges() throws Exception {
        try (TestCluster cluster = startCluster()) {
            cluster.executeSql("CREATE TABLE staged AS SELECT i::bigint AS k FROM generate_series(1, 1000000) i");
            for (int index = 0; index < 5; index++) {
                String team = "team_" + index;
                cluster.executeSql("CREATE TEAM " + team, "GRANT SELECT ON settings TO " + team);
                openSnapshot(cluster, team);
                mergeIntoNewTables(cluster, "target_" + index, 7);
            }

            for (Connection reader : readers) {
                assertThatNoException().isThrownBy(() -> executeSql(reader, "SELECT count(*) FROM settings"));
            }
        } finally {
            closeReaders();
        }
    }

    /** The check is periodic, and large texts take long to measure. */
    private static void awaitTerminationOfReports(List<Connection> candidates) {
        await().atMost(Duration.ofMinutes(1))
                .untilAsserted(() -> assertThatExceptionOfType(SQLException.class)
                        .isThrownBy(() -> {
                            for (Connection reader : candidates) {
                                executeSql(reader, "SELECT count(*) FROM settings");
                            }
                        })
                        .withMessageContaining("snapshots of team \"reports\" retain")
                        .returns("53200", SQLException::getSQLState));
    }

    private static void createWideTable(TestCluster cluster) throws SQLException {
        cluster.executeSql(IntStream.range(0, 1600)
                .mapToObj(index -> "1 AS c" + index)
                .collect(Collectors.joining(", ", "CREATE TABLE staged WITH (shards = 1) AS SELECT ", "")));
    }

    /** Gives {@code tableCount} tables new comments of 1 MB. A snapshot is charged 2 MB for each one that it retains. */
    private static void replaceComments(TestCluster cluster, int tableCount) throws SQLException {
        for (int index = 0; index < tableCount; index++) {
            cluster.executeSql(
                    "CREATE TABLE IF NOT EXISTS commented_%s (k int) WITH (shards = 1)".formatted(index),
                    "COMMENT ON TABLE commented_%s IS '%s%s'"
                            .formatted(index, UUID.randomUUID(), "x".repeat(1_000_000)));
        }
    }

    private static void mergeIntoNewTables(TestCluster cluster, String namePrefix, int tableCount) throws Exception {
        for (int index = 0; index < tableCount; index++) {
            String name = namePrefix + "_" + index;
            cluster.executeSql(
                    "CREATE TABLE %s (k bigint)".formatted(name),
                    "MERGE INTO %s t USING staged s ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k)"
                            .formatted(name));
        }
    }

    private static TestCluster startCluster() throws Exception {
        TestCluster cluster = TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_MANAGER_JAVA_OPTIONS",
                        "-Xms64m -Xmx1g",
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx256m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1",
                "--worker-memory=256m");
        cluster.executeSql(
                "CREATE TEAM reports",
                "CREATE TEAM sales",
                "CREATE TABLE settings AS SELECT 1 AS id",
                "GRANT SELECT ON settings TO reports, sales");
        return cluster;
    }

    private void openSnapshotsBesideInserts(TestCluster cluster, String team, int snapshotCount) throws Exception {
        for (int index = 0; index < snapshotCount; index++) {
            cluster.executeSql("INSERT INTO settings VALUES (2)");
            openSnapshot(cluster, team);
        }
    }

    private void openSnapshot(TestCluster cluster, String team) throws Exception {
        readers.add(cluster.openConnection(0, team));
        executeSql(readers.getLast(), BEGIN_SQL);
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    private void closeReaders() throws SQLException {
        for (Connection reader : readers) {
            reader.close();
        }
    }
}
