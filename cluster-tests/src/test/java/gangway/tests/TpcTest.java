package gangway.tests;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.benchmark.tpc.TpcQuery;
import gangway.benchmark.tpc.TpcRunner;
import gangway.benchmark.tpc.TpcWorkload;
import gangway.benchmark.tpc.TpcdsWorkload;
import gangway.benchmark.tpc.TpchWorkload;
import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TpcTest {
    private static final int SHARD_COUNT = 8;

    @Test
    void answersAllTpchQueries() throws Exception {
        assertThat(runWorkload(new TpchWorkload(0.05)))
                .hasSize(22)
                .filteredOn(outcome -> outcome.problem() != null)
                .isEmpty();
    }

    @Test
    void answersAllTpcdsQueries() throws Exception {
        assertThat(runWorkload(new TpcdsWorkload(0.05, /* seed= */ 1, /* maxDrawCount= */ 4)))
                .hasSize(103)
                .filteredOn(outcome -> outcome.problem() != null)
                .isEmpty();
    }

    private static List<TpcRunner.Outcome> runWorkload(TpcWorkload workload) throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 4);
                TpcRunner runner = new TpcRunner(workload, null);
                Connection connection = cluster.openConnection(0, "admin")) {
            runner.loadTables(() -> cluster.openConnection(0, "admin"), SHARD_COUNT);
            List<TpcRunner.Outcome> outcomes = new ArrayList<>();
            for (TpcQuery query : runner.createQueries()) {
                outcomes.add(runner.runQuery(connection, query, 1));
            }
            return outcomes;
        }
    }
}
