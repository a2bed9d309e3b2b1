package gangway.tests.monthend;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.benchmark.ProgressListener;
import gangway.benchmark.monthend.MonthEndClose;
import gangway.benchmark.monthend.ReplayReport;
import gangway.benchmark.monthend.TraceQuery;
import gangway.benchmark.monthend.WorkloadSize;
import gangway.cli.cluster.LocalNode;
import gangway.cli.cluster.NodeRole;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PortRange;
import gangway.tests.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

class MonthEndCloseTest {
    @Test
    void answersEveryQueryWithinAThreadLimitOfTwo() throws Exception {
        MonthEndClose workload = MonthEndClose.generate(new WorkloadSize(0.05, 4), 7, 500);
        try (TestCluster cluster = TestCluster.startWithEnvironment(TestCluster.WITH_QUERY_HISTORY)) {
            cluster.executeSql(workload.trace().stream()
                    .map(TraceQuery::team)
                    .distinct()
                    .map(team -> "CREATE TEAM " + team + " WITH (thread_limit = 2)")
                    .toArray(String[]::new));
            List<String> jdbcUrls = cluster.readClusterFile().listNodes(NodeRole.COORDINATOR).stream()
                    .map(LocalNode::formatJdbcUrl)
                    .toList();

            ReplayReport report = workload.loadAndRun(jdbcUrls, ProgressListener.SILENT);

            assertThat(report.isCorrect()).as(report.formatSummary()).isTrue();
            TestCluster.waitUntilAsserted(() -> {
                assertThat(cluster.queryRows("SELECT ticket_id FROM gangway.reservations"))
                        .isEmpty();
                assertThat(cluster.queryRows("""
                        SELECT DISTINCT (reserved_threads = 0 AND peak_reserved_threads <= 2
                                         AND peak_running_threads <= peak_reserved_threads)::text
                        FROM gangway.worker_threads WHERE team <> 'admin'""")).containsExactly("true");
            });
        }
    }

    @Test
    void demoChecksItsAnswersAndExits() throws Exception {
        try (PortRange ports = PortRange.reserve()) {
            String output = GangwayCommand.runGangway(
                            "demo", "--exit", "--scale", 0.01, "--clients", 100, "--base-port", ports.getBasePort())
                    .requireSuccess();

            assertThat(output).contains("200 correct, 0 wrong and 0 failed");
        }
    }
}
