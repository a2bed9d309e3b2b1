package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatNoException;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Opens a snapshot of each catalog version, on a coordinator with a heap of 256 MiB. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class SnapshotMemoryTest {
    private static final String BEGIN_SQL = "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM settings";

    private final List<Connection> readers = new ArrayList<>();

    @Test
    void refusesOnlyTheTeamWhoseSnapshotsFillTheHeap() throws Exception {
        try (TestCluster cluster = startCluster()) {
            cluster.executeSql(
                    "CREATE TABLE staged AS SELECT i::bigint AS k FROM generate_series(1, 1000000) i",
                    "CREATE TABLE target (k bigint)");

            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> {
                        for (int index = 0; index < 40; index++) {
                            openSnapshot(cluster, "reports");
                            cluster.executeSql(
                                    "TRUNCATE target",
                                    "MERGE INTO target t USING staged s ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k)");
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
            assertThat(cluster.queryRows("SELECT count(*) FROM target")).containsExactly("1000000");
        } finally {
            closeReaders();
        }
    }

    /** The history takes 24 MB of a capacity of 64 MiB, and lies between the first two snapshots of each team. */
    @Test
    void countsASharedWriteHistoryOnce() throws Exception {
        try (TestCluster cluster = startCluster()) {
            List<String> teams = List.of("team_0", "team_1", "team_2", "team_3");
            cluster.executeSql("CREATE TABLE staged AS SELECT i::bigint AS k FROM generate_series(1, 1000000) i");
            for (String team : teams) {
                cluster.executeSql("CREATE TEAM " + team, "GRANT SELECT ON settings TO " + team);
                openSnapshot(cluster, team);
            }
            mergeIntoNewTables(cluster, "target", 3);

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

    /** Each snapshot retains up to 64 MiB of history that the managers have since removed, and no team has over four. */
    @Test
    void endsSnapshotsOfTheTeamThatRetainsMost() throws Exception {
        try (TestCluster cluster = startCluster()) {
            cluster.executeSql("CREATE TABLE staged AS SELECT i::bigint AS k FROM generate_series(1, 1000000) i");
            openSnapshot(cluster, "sales");
            for (int index = 0; index < 4; index++) {
                mergeIntoNewTables(cluster, "target_" + index, 7);
                openSnapshot(cluster, "reports");
            }
            mergeIntoNewTables(cluster, "target", 7);

            executeSql(readers.getFirst(), "SELECT count(*) FROM settings");
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> {
                        for (Connection reader : readers) {
                            executeSql(reader, "SELECT count(*) FROM settings");
                        }
                    })
                    .withMessageContaining("snapshots of team \"reports\" retain")
                    .returns("53200", SQLException::getSQLState);
        } finally {
            closeReaders();
        }
    }

    /** The only snapshot of sales retains slightly more history than the two of reports. */
    @Test
    void endsSnapshotsOfATeamWithSeveralVersionsFirst() throws Exception {
        try (TestCluster cluster = startCluster()) {
            cluster.executeSql("CREATE TABLE staged AS SELECT i::bigint AS k FROM generate_series(1, 1000000) i");
            openSnapshot(cluster, "reports");
            mergeIntoNewTables(cluster, "first", 8);
            openSnapshot(cluster, "sales");
            mergeIntoNewTables(cluster, "second", 7);
            openSnapshot(cluster, "reports");
            mergeIntoNewTables(cluster, "third", 12);

            assertThatNoException().isThrownBy(() -> executeSql(readers.get(1), "SELECT count(*) FROM settings"));
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> executeSql(readers.getLast(), "SELECT count(*) FROM settings"))
                    .withMessageContaining("snapshots of team \"reports\" retain");
        } finally {
            closeReaders();
        }
    }

    @Test
    @ExpectedToFail(
            value = "NF1: a snapshot retains the MERGE keys of other teams",
            withExceptions = AssertionError.class)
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

    private static void createWideTable(TestCluster cluster) throws SQLException {
        cluster.executeSql(IntStream.range(0, 1600)
                .mapToObj(index -> "1 AS c" + index)
                .collect(Collectors.joining(", ", "CREATE TABLE staged WITH (shards = 1) AS SELECT ", "")));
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
