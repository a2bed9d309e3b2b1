package gangway.tests.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

class VacuumFailureTest {
    @Test
    void reportsWhyATableCannotBeRewritten() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 1)) {
            cluster.executeSql(
                    "CREATE TEAM gangway_rewrite WITH (max_run_time = '1ms')",
                    "CREATE TABLE events WITH (shards = 1) AS SELECT md5(n::text) FROM generate_series(1, 3000000) n",
                    "CREATE TABLE ports AS SELECT 'HAM' AS code");

            assertThatThrownBy(() -> vacuumTable(cluster, "events"))
                    .hasMessageContainingAll("cannot rewrite table public.events", "max_run_time");
            vacuumTable(cluster, "ports");

            cluster.killNode("worker-0");
            assertThatThrownBy(() -> vacuumTable(cluster, "ports"))
                    .hasMessageContainingAll("cannot rewrite table public.ports", "no readable replica");
        }
    }

    @Test
    void failsWhileTheRewriteCannotBeDurable() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 3)) {
            cluster.executeSql("CREATE TABLE ports AS SELECT generate_series(1, 100) AS id");
            cluster.killNode("worker-0");
            vacuumTable(cluster, "ports");

            cluster.killNode("worker-1");
            assertThatThrownBy(() -> vacuumTable(cluster, "ports"))
                    .hasMessageContainingAll("cannot rewrite table public.ports", "is durable on 1 of");

            cluster.startNode("worker-1");
            vacuumTable(cluster, "ports");
        }
    }

    private static void vacuumTable(TestCluster cluster, String name) throws SQLException {
        cluster.executeSql("SET statement_timeout = '3min'", "VACUUM FULL " + name);
    }
}
