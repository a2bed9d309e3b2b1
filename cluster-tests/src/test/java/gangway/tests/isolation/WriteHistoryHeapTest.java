package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.Catalog;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs {@code MERGE}s beside open snapshots, with more keys in all than the coordinator's heap can hold. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class WriteHistoryHeapTest {
    private static final int TABLE_COUNT = 36;

    @Test
    void mergesIntoManyTablesBesideOneSnapshot() throws Exception {
        mergeBesideSnapshots(1, "");
    }

    @Test
    void mergesIntoManyTablesBesideATransactionOfEachVersion() throws Exception {
        mergeBesideSnapshots(TABLE_COUNT, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT count(*) FROM staged");
    }

    /** Counts the versions instead of filling the heap, which takes about 90 versions of a wide table per 64 MiB. */
    @Test
    void heldCursorsReleaseTheirCatalogVersions() throws Exception {
        int cursorCount = 40;
        try (TestCluster cluster = TestCluster.start("--managers=1", "--coordinators=1", "--workers=1");
                Connection reader = cluster.openConnection(0, "admin");
                Statement statement = reader.createStatement()) {
            cluster.executeSql("CREATE TABLE settings AS SELECT 1 AS id", "CREATE TABLE target (k bigint)");
            for (int index = 0; index < cursorCount; index++) {
                cluster.executeSql("INSERT INTO target VALUES (1)");
                statement.execute("DECLARE cursor_%s CURSOR WITH HOLD FOR SELECT * FROM settings".formatted(index));
            }

            assertThat(cluster.countLiveObjects("coordinator-0", Catalog.class.getName()))
                    .isLessThan(cursorCount / 2);
        }
    }

    /** The first insert is stored, and the second is buffered. */
    @Test
    void mergesIntoManyTablesBesideTransactionsWithChanges() throws Exception {
        mergeBesideSnapshots(
                TABLE_COUNT,
                "BEGIN; INSERT INTO notes SELECT k FROM staged WHERE k = 1; SELECT count(*) FROM notes; INSERT INTO notes VALUES (2)");
    }

    /** The last statement replaces the query's portal. */
    @Test
    void mergesIntoManyTablesBesideTransactionsWithoutAnOpenQuery() throws Exception {
        mergeBesideSnapshots(TABLE_COUNT, "BEGIN; SELECT count(*) FROM staged; SET LOCAL application_name = 'idle'");
    }

    /** Opens a session before each of the first {@code sessionCount} statements. The first has a snapshot; the others run {@code sql}. */
    private static void mergeBesideSnapshots(int sessionCount, String sql) throws Exception {
        List<Connection> readers = new ArrayList<>();
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_MANAGER_JAVA_OPTIONS",
                        "-Xms64m -Xmx1g",
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx256m"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1",
                "--worker-memory=256m")) {
            cluster.executeSql(
                    "CREATE TEAM reports",
                    "CREATE TABLE staged AS SELECT i::bigint AS k FROM generate_series(1, 1000000) i",
                    "CREATE TABLE notes (k bigint CHECK (k::text <> ''))",
                    "GRANT SELECT, INSERT ON staged, notes TO reports");
            for (int index = 0; index < TABLE_COUNT; index++) {
                if (index < sessionCount) {
                    readers.add(cluster.openConnection(0, "reports"));
                    try (Statement statement = readers.getLast().createStatement()) {
                        statement.execute(
                                index == 0
                                        ? "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT count(*) FROM staged"
                                        : sql);
                    }
                }
                cluster.executeSql(
                        "CREATE TABLE target_%s (k bigint)".formatted(index),
                        "MERGE INTO target_%s t USING staged s ON t.k = s.k WHEN NOT MATCHED THEN INSERT VALUES (s.k)"
                                .formatted(index));
            }

            assertThat(cluster.queryRows("SELECT count(*) FROM target_0")).containsExactly("1000000");
        } finally {
            closeConnections(readers);
        }
    }

    private static void closeConnections(List<Connection> connections) throws SQLException {
        for (Connection connection : connections) {
            connection.close();
        }
    }
}
