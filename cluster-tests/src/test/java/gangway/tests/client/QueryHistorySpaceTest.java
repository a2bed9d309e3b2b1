package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.sql.SQLException;
import java.util.Base64;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The query history on workers whose disks are small file systems, which really fill up. */
final class QueryHistorySpaceTest {
    private static final int DISK_MEBIBYTES = 384;
    private static final int COMMENT_LENGTH = 60_000;

    /** Their texts exceed what the managers hold for a team, so all succeed only if the history is written meanwhile. */
    private static final int OUTBOX_STATEMENT_COUNT = 700;

    private static final List<String> WORKERS = List.of("worker-0", "worker-1", "worker-2");

    private final SplittableRandom random = new SplittableRandom(1);
    private TestCluster cluster;
    private SqlClient admin;

    @BeforeEach
    void startCluster() throws Exception {
        ProcessBuilder probe = new ProcessBuilder("sh", "-c", "unshare --map-root-user --mount true");
        assumeTrue(GangwayCommand.runProcess(probe).exitStatus() == 0, "user namespaces are not available");
        cluster = TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers", 1, "--coordinators", 1, "--workers", 3, "--racks", 3);
        cluster.restartWithSmallDisks(DISK_MEBIBYTES);
        admin = connect("admin");
        // Rows that were stored before the restart are lost with the disks, which would stop the history's writer.
        admin.execute("DROP TABLE IF EXISTS gangway.stored_statements, gangway.stored_logins CASCADE");
        admin.execute("CREATE TABLE probed AS SELECT 1 AS id", "GRANT SELECT ON probed TO public");
    }

    @AfterEach
    void stopCluster() throws IOException {
        if (cluster != null) {
            cluster.close();
        }
    }

    @Test
    void floodIsRefusedWhileOtherTeamsStillHaveSpace() throws Exception {
        SqlClient flooder = connect("flooder");
        int acceptedCount = sendUntilRefused(flooder, "53100");
        flooder.assertError("53100", "CREATE VIEW unrecorded AS SELECT 1");

        SqlClient finance = connect("finance");
        finance.execute(
                "CREATE TABLE ledger AS SELECT md5(n::text) || md5((-n)::text) AS note FROM generate_series(1, 1000000) n");
        finance.assertRows("SELECT count(*) FROM ledger", "1000000");
        // One row stands for the refused statements.
        admin.waitForRows(
                "SELECT sqlstate, sum(statement_count) FROM gangway.query_history WHERE team = 'flooder' GROUP BY 1 ORDER BY 1",
                "53000|2",
                "null|" + acceptedCount);
        admin.assertRows(
                "SELECT team FROM gangway.team_usage WHERE query_history_bytes > query_history_limit_bytes", "flooder");

        admin.execute("DELETE FROM gangway.stored_statements WHERE team = 'flooder'");
        TestCluster.waitUntilAsserted(
                () -> assertThat(sendLongStatement(flooder)).isEqualTo("00000"));
        admin.assertRows(
                "SELECT team, query_history_bytes > 0 FROM gangway.team_usage WHERE team = 'finance'", "finance|t");
    }

    @Test
    void oneFullDiskOrLostRackRefusesNothing() throws Exception {
        fillDisk("worker-0");
        sendOutboxOfStatements("first");
        Files.delete(cluster.getDisk("worker-0").resolve("filler"));
        admin.waitForRows("SELECT count(*) FROM gangway.shards WHERE state <> 'in_sync'", "0");

        cluster.killNode("worker-1");
        sendOutboxOfStatements("second");
    }

    @Test
    void fullDisksRefuseOnlyTheTeamWhoseRowsExceedTheOutboxAndLoseNothing() throws Exception {
        admin.waitForRows("SELECT count(*) FROM gangway.query_history WHERE sql LIKE 'GRANT %'", "1");
        for (String worker : WORKERS) {
            fillDisk(worker);
        }
        int acceptedCount = sendUntilRefused(connect("busy"), "53000");
        connect("quiet").assertRows("TABLE probed", "1");
        admin.assertRows("SELECT team FROM gangway.team_usage WHERE query_history_pending_bytes > 30 << 20", "busy");

        for (String worker : WORKERS) {
            Files.delete(cluster.getDisk(worker).resolve("filler"));
        }
        admin.waitForRows(
                "SELECT team, sqlstate, count(*) FROM gangway.query_history WHERE team <> 'admin' GROUP BY 1, 2 ORDER BY 1, 2",
                "busy|53000|1",
                "busy|null|" + acceptedCount,
                "quiet|null|1");
    }

    private SqlClient connect(String user) throws SQLException {
        return new SqlClient(cluster.openConnection(0, user));
    }

    private void fillDisk(String worker) throws IOException {
        try (OutputStream filler = Files.newOutputStream(cluster.getDisk(worker).resolve("filler"))) {
            assertThatIOException().isThrownBy(() -> {
                for (int index = 0; index <= DISK_MEBIBYTES; index++) {
                    filler.write(new byte[1 << 20]);
                }
            });
        }
    }

    private void sendOutboxOfStatements(String team) throws SQLException {
        SqlClient client = connect(team);
        for (int index = 0; index < OUTBOX_STATEMENT_COUNT; index++) {
            assertThat(sendLongStatement(client)).isEqualTo("00000");
        }
        admin.waitForRows(
                "SELECT count(*) FROM gangway.query_history WHERE team = '%s'".formatted(team),
                Integer.toString(OUTBOX_STATEMENT_COUNT));
    }

    /** Returns the number of statements that succeeded before one failed with {@code expectedState}. */
    private int sendUntilRefused(SqlClient client, String expectedState) {
        for (int acceptedCount = 0; ; acceptedCount++) {
            String state = sendLongStatement(client);
            if (!state.equals("00000")) {
                assertThat(state).isEqualTo(expectedState);
                return acceptedCount;
            }
            assertThat((long) acceptedCount * COMMENT_LENGTH).isLessThan((DISK_MEBIBYTES << 20) / 2);
        }
    }

    /** Returns the SQLSTATE. The text is random, so that no encoding shortens it. */
    private String sendLongStatement(SqlClient client) {
        byte[] bytes = new byte[COMMENT_LENGTH * 3 / 4];
        random.nextBytes(bytes);
        return client.startStatement("TABLE probed -- " + Base64.getEncoder().encodeToString(bytes))
                .join();
    }
}
