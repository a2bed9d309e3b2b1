package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.HashCode;
import com.google.common.io.MoreFiles;
import gangway.tests.StoredSegments;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;

/** A cluster with a table {@code shipments} of known contents, and assertions on what queries leave behind. */
record ExecutionCluster(TestCluster nodes) implements AutoCloseable {
    static final int ROW_COUNT = 400_000;
    static final String CHECKSUM_SQL = "SELECT count(*), sum(id) FROM shipments";
    static final String EXPECTED_CHECKSUM = ROW_COUNT + "|" + (long) ROW_COUNT * (ROW_COUNT + 1) / 2;

    static ExecutionCluster start() throws Exception {
        TestCluster nodes = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 4);
        try {
            nodes.executeSql(
                    "CREATE TABLE shipments (id bigint, lane_id bigint, note text) WITH (shards = 8) DISTRIBUTED BY (id)",
                    "INSERT INTO shipments SELECT n, n % 100000, 'shipment ' || n FROM generate_series(1, " + ROW_COUNT
                            + ") n");
        } catch (SQLException exception) {
            nodes.close();
            throw exception;
        }
        return new ExecutionCluster(nodes);
    }

    /** Runs {@code sql} on a new connection in the background. */
    Future<List<String>> startQuery(int coordinatorIndex, String team, String sql) {
        return BackgroundClients.startTask(() -> {
            try (Connection connection = nodes.openConnection(coordinatorIndex, team)) {
                return queryRows(connection, sql);
            }
        });
    }

    void waitForRows(String sql, String... expectedRows) {
        waitUntilAsserted(() -> assertThat(nodes.queryRows(sql)).containsExactly(expectedRows));
    }

    /** Waits until {@code team} has a running driver, and returns the name of a worker that runs one. */
    String waitForBusyWorker(String team) {
        List<String> workers = new ArrayList<>();
        waitUntilAsserted(() -> {
            workers.addAll(nodes.queryRows(
                    "SELECT worker FROM gangway.worker_threads WHERE running_threads > 0 AND team = '" + team + "'"));
            assertThat(workers).isNotEmpty();
        });
        return workers.getLast();
    }

    void waitUntilIdle() {
        waitForRows("SELECT ticket_id FROM gangway.tickets WHERE state IN ('queued', 'running')");
        waitForRows("SELECT ticket_id FROM gangway.reservations");
        waitForRows("SELECT worker FROM gangway.worker_threads WHERE reserved_threads + running_threads > 0");
    }

    void waitUntilRepaired() {
        waitForRows("SELECT name FROM gangway.nodes WHERE state = 'dead'");
        waitForRows("SELECT table_name, shard, worker, state FROM gangway.shards WHERE state <> 'in_sync'");
    }

    Map<String, HashCode> readSegments(String worker) throws IOException {
        return StoredSegments.readChecksums(Path.of(nodes.getNode(worker).dataDirectory()));
    }

    List<Path> listSegmentFiles(String worker) throws IOException {
        return MoreFiles.listFiles(Path.of(nodes.getNode(worker).dataDirectory(), "segments"));
    }

    @Override
    public void close() throws IOException {
        nodes.close();
    }
}
