package gangway.tests.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

/** Queries that take longer than the time between two worker failures, so that they finish only by splits. */
class LongQueryTest extends ExecutionTestBase {
    /** Replaces {@code @}, and takes 8 s on each of four workers. */
    private static final String SLOW_CONDITION = "CASE WHEN a.id <= 2000 THEN pg_sleep(0.016)::text ELSE '' END = ''";

    private static final ImmutableList<String> QUERIES = ImmutableList.of(
            "SELECT a.lane_id % 7, count(*), sum(b.id), avg(a.id) FROM shipments a JOIN shipments b USING (id) WHERE @ GROUP BY 1 ORDER BY 1",
            "SELECT count(*), sum(b.id), max(b.note) FROM (SELECT * FROM shipments a WHERE @) a JOIN shipments b USING (lane_id)",
            "SELECT count(*), count(a.id), count(b.id) FROM (SELECT * FROM shipments a WHERE @ AND id % 3 = 0) a FULL JOIN shipments b ON a.id = b.lane_id",
            "SELECT lane_id, sum(id) FROM shipments a WHERE @ GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
            "SELECT count(DISTINCT lane_id) FROM shipments a WHERE @",
            "SELECT sum(r * id) FROM (SELECT id, rank() OVER (PARTITION BY lane_id ORDER BY id) AS r FROM shipments a WHERE @) w",
            "SELECT id, note FROM shipments a WHERE @ AND id % 400 < 300 AND id < 3000 ORDER BY id");

    @Test
    void finishesWithTheSameRowsWhileWorkersAreKilledInTurn() throws Exception {
        nodes.executeSql("CREATE TEAM long_reads WITH (thread_limit = 48)", "GRANT SELECT ON shipments TO long_reads");
        List<Future<List<String>>> results = QUERIES.stream()
                .map(sql -> BackgroundClients.startTask(() -> {
                    try (Connection connection = nodes.openConnection(0, "long_reads");
                            Statement statement = connection.createStatement()) {
                        statement.execute("SET gangway.max_threads_per_worker = 1");
                        return TestCluster.queryRows(connection, sql.replace("@", SLOW_CONDITION));
                    }
                }))
                .toList();

        for (int killCount = 0; !results.stream().allMatch(Future::isDone); killCount++) {
            Thread.sleep(3_000);
            nodes.killNode("worker-" + killCount % 4);
            nodes.startNode("worker-" + killCount % 4);
        }

        for (int index = 0; index < QUERIES.size(); index++) {
            String sql = QUERIES.get(index);
            assertThat(results.get(index).get()).as(sql).isEqualTo(nodes.queryRows(sql.replace("@", "true")));
        }
        cluster.waitUntilIdle();
    }
}
