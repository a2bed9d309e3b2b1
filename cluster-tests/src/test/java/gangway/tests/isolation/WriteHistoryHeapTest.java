package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Runs {@code MERGE}s beside open snapshots, with more keys in all than the coordinator's heap can hold. */
@Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class WriteHistoryHeapTest {
    private static final int TABLE_COUNT = 36;

    @Test
    void mergesIntoManyTablesBesideOneSnapshot() throws Exception {
        mergeBesideSnapshots(1, "");
    }

    @Test
    @ExpectedToFail("DH1")
    void mergesIntoManyTablesBesideATransactionOfEachVersion() throws Exception {
        mergeBesideSnapshots(TABLE_COUNT, "BEGIN ISOLATION LEVEL READ COMMITTED; SELECT count(*) FROM staged");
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
                    "GRANT SELECT ON staged TO reports");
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
