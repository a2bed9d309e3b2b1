package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.queryRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import com.google.common.collect.ImmutableList;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Transactions whose read continues under a later grant than that of its first split. */
class SplitReadTest extends ExecutionTestBase {
    private static final String SLOW_SQL =
            "SELECT count(*) FROM staging WHERE pg_sleep(0.01 + 0 * id)::text IS DISTINCT FROM 'x'";
    private static final ImmutableList<String> CHANGES = ImmutableList.of(
            "TRUNCATE staging",
            "DROP TABLE staging",
            "ALTER TABLE staging RENAME TO staged",
            "ALTER TABLE staging ALTER amount SET NOT NULL",
            "ALTER TABLE staging ALTER amount TYPE text");

    @Test
    void readsTheCatalogInTheVersionOfItsSplits() throws Exception {
        nodes.executeSql(
                "CREATE TABLE registry WITH (shards = 4) AS SELECT id FROM generate_series(1, 4000) id DISTRIBUTED BY (id)");
        // PG_SLEEP is in upper case because the other test counts the tickets that have it in lower case.
        String sql =
                "SELECT count(*), to_regclass('sales') IS NULL FROM registry WHERE PG_SLEEP(0.01 + 0 * id)::text IS DISTINCT FROM 'x'";
        try (Connection connection = nodes.openConnection(0, "admin")) {
            connection
                    .createStatement()
                    .execute("SET gangway.split_reads = on; SET gangway.max_threads_per_worker = 1");
            Future<List<String>> rows = BackgroundClients.startTask(() -> queryRows(connection, sql));
            cluster.waitForRows("SELECT state FROM gangway.tickets WHERE sql LIKE '%to_regclass%'", "running");
            nodes.executeSql("CREATE TABLE sales (id int); INSERT INTO registry VALUES (0)");
            nodes.killNode("worker-1");
            nodes.startNode("worker-1");

            assertThat(rows.get()).singleElement().isIn("4000|t", "4001|f");
        }
    }

    @Test
    void schemaChangeConflictsWithAWriteThatTheSplitsHaveNotRead() throws Exception {
        nodes.executeSql(
                "CREATE TABLE staging WITH (shards = 4) AS SELECT n AS id, 1 AS amount FROM generate_series(1, 4000) n DISTRIBUTED BY (id)",
                "ALTER TEAM admin SET (thread_limit = 48)");
        List<Connection> connections = new ArrayList<>();
        List<Future<List<String>>> counts = new ArrayList<>();
        for (int index = 0; index < CHANGES.size(); index++) {
            Connection connection = nodes.openConnection(0, "admin");
            connections.add(connection);
            connection
                    .createStatement()
                    .execute("SET gangway.split_reads = on; SET gangway.max_threads_per_worker = 1; BEGIN");
            counts.add(BackgroundClients.startTask(() -> queryRows(connection, SLOW_SQL)));
        }
        cluster.waitForRows(
                "SELECT count(*) FROM gangway.tickets WHERE attempt > 0 AND sql LIKE '%pg_sleep%'",
                String.valueOf(CHANGES.size()));

        nodes.executeSql("INSERT INTO staging VALUES (0, 1)");
        nodes.killNode("worker-1");
        nodes.startNode("worker-1");

        for (int index = 0; index < CHANGES.size(); index++) {
            try (Connection connection = connections.get(index)) {
                String script = CHANGES.get(index) + "; COMMIT";
                // A read whose splits have started again includes the row.
                if (!counts.get(index).get().equals(List.of("4001"))) {
                    assertThatExceptionOfType(SQLException.class)
                            .as(script)
                            .isThrownBy(() -> connection.createStatement().execute(script))
                            .extracting(SQLException::getSQLState)
                            .isEqualTo("40001");
                }
            }
        }
        assertThat(nodes.queryRows("SELECT count(*) FROM staging")).containsExactly("4001");
    }
}
