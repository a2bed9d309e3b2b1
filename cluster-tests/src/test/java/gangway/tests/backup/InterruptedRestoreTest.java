package gangway.tests.backup;

import static gangway.tests.backup.SampleDatabase.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test starts with a restore through coordinator-0 that has loaded some tables, and whose team is paused. */
class InterruptedRestoreTest {
    private static final int TABLE_COUNT = 100;
    private static final String STAGING_SCHEMA_SQL = "SELECT nspname FROM pg_namespace WHERE nspname LIKE 'pg_temp%'";
    private static final String TABLE_COUNT_SQL = "SELECT count(*) FROM pg_tables WHERE schemaname = 'books'";

    @TempDir
    Path directory;

    private TestCluster cluster;
    private Connection observer;
    private FutureTask<GangwayCommand.Result> restore;

    @BeforeEach
    void startRestore() throws Exception {
        cluster = TestCluster.start("--managers=1", "--coordinators=2", "--workers=1");
        cluster.executeSql("CREATE SCHEMA books");
        cluster.executeSql(IntStream.range(0, TABLE_COUNT)
                .mapToObj("CREATE TABLE books.t%s WITH (shards = 1) AS SELECT 7 AS n"::formatted)
                .toArray(String[]::new));
        runCommand("backup", cluster, "admin", directory).requireSuccess();
        cluster.executeSql("DROP SCHEMA books CASCADE");
        observer = cluster.openConnection(1, "admin");

        restore = new FutureTask<>(() -> runCommand("restore", cluster, "admin", directory));
        Thread.ofVirtual().start(restore);
        while (queryRows(STAGING_SCHEMA_SQL).isEmpty()) {
            assertThat(restore.isDone()).isFalse();
        }
        executeSql("ALTER TEAM admin PAUSE");
        waitForRows("SELECT count(*) FROM gangway.tickets WHERE state = 'queued' AND sql LIKE 'COPY%'", "1");
    }

    @AfterEach
    void stopCluster() throws Exception {
        cluster.close();
        observer.close();
    }

    @Test
    void finishesOnAStoppingCoordinator() throws Exception {
        cluster.getNode("coordinator-0").findProcess().orElseThrow().destroy();
        waitForRows("SELECT state FROM gangway.nodes WHERE name = 'coordinator-0'", "draining");
        executeSql("ALTER TEAM admin RESUME");

        restore.get().requireSuccess();
        assertThat(queryRows(TABLE_COUNT_SQL)).containsExactly(String.valueOf(TABLE_COUNT));
        assertThat(queryRows("TABLE books.t0 UNION ALL TABLE books.t99")).containsExactly("7", "7");
    }

    @Test
    void leavesNoTableIfItsCoordinatorIsLost() throws Exception {
        cluster.killNode("coordinator-0");

        assertThat(restore.get().exitStatus()).isEqualTo(1);
        waitForRows(STAGING_SCHEMA_SQL);
        assertThat(queryRows(TABLE_COUNT_SQL)).containsExactly("0");
    }

    private void executeSql(String sql) throws SQLException {
        try (Statement statement = observer.createStatement()) {
            statement.execute(sql);
        }
    }

    private List<String> queryRows(String sql) throws SQLException {
        return TestCluster.queryRows(observer, sql);
    }

    private void waitForRows(String sql, String... expectedRows) {
        TestCluster.waitUntilAsserted(() -> assertThat(queryRows(sql)).containsExactly(expectedRows));
    }
}
