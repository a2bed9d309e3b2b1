package gangway.tests.client;

import gangway.tests.fixture.TestCluster;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Checks the console's pages that run queries, and its team form, on a cluster with a query history. */
class ConsoleHistoryTest {
    @Test
    void passesBrowserTests() throws Exception {
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                        TestCluster.WITH_QUERY_HISTORY, "--managers", 1, "--coordinators", 1, "--workers", 1);
                SqlClient client = new SqlClient(cluster.openConnection(0, "admin"))) {
            client.execute("CREATE TEAM paused", "ALTER TEAM paused PAUSE", "CREATE TABLE parcels (id int)");
            for (int index = 0; index < 205; index++) {
                client.execute("SELECT 'parcel-%s' FROM parcels".formatted(index));
            }
            client.waitForRows("SELECT count(*) FROM gangway.query_history WHERE sql LIKE 'SELECT ''parcel-%'", "205");

            BrowserTests.assertPasses(
                    "history.test.js",
                    Map.of(
                            "CONSOLE_URL",
                            "http://127.0.0.1:"
                                    + cluster.getNode("coordinator-0").httpPort()));
        }
    }
}
