package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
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
