package gangway.tests.isolation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.core.ConditionTimeoutException;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Reloads a table on a small disk, beside another team's open transactions. */
final class SnapshotDiskTest {
    private static final int RELOAD_COUNT = 6;

    @Test
    void reloadsBesideIdleTransactions() throws Exception {
        reloadBesideTransactions("READ COMMITTED");
    }

    @Test
    @ExpectedToFail(value = "KC16", withExceptions = ConditionTimeoutException.class)
    void reloadsBesideIdleSnapshots() throws Exception {
        reloadBesideTransactions("REPEATABLE READ");
    }

    private static void reloadBesideTransactions(String isolationLevel) throws Exception {
        ProcessBuilder probe = new ProcessBuilder("sh", "-c", "unshare --map-root-user --mount true");
        assumeTrue(GangwayCommand.runProcess(probe).exitStatus() == 0, "user namespaces are not available");
        List<Connection> readers = new ArrayList<>();
        try (TestCluster cluster = TestCluster.start("--managers=1", "--coordinators=1", "--workers=1")) {
            cluster.restartWithSmallDisks(64);
            cluster.executeSql(
                    "CREATE TABLE settings AS SELECT 1 AS id",
                    "GRANT SELECT ON settings TO public",
                    "CREATE TABLE ledger (note text) WITH (shards = 1, history_retention = '0')");
            for (int index = 0; index < RELOAD_COUNT; index++) {
                cluster.executeSql("TRUNCATE ledger");
                await().atMost(Duration.ofSeconds(45))
                        .pollInSameThread()
                        .untilAsserted(
                                () -> assertThatNoException()
                                        .isThrownBy(
                                                () -> cluster.executeSql(
                                                        "INSERT INTO ledger SELECT md5(n::text) || md5((-n)::text) FROM generate_series(1, 400000) n")));
                readers.add(cluster.openConnection(0, "reports"));
                try (Statement statement = readers.getLast().createStatement()) {
                    statement.execute("BEGIN ISOLATION LEVEL %s; TABLE settings".formatted(isolationLevel));
                }
            }

            assertThat(cluster.queryRows("SELECT count(*) FROM ledger")).containsExactly("400000");
        } finally {
            for (Connection reader : readers) {
                reader.close();
            }
        }
    }
}
