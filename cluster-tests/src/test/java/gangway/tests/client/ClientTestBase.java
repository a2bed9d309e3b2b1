package gangway.tests.client;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.SQLException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;

/** Gives each test class a cluster with two coordinators, and each test an administrator's connection to both. */
abstract class ClientTestBase {
    static TestCluster cluster;

    SqlClient client;
    /** Connected to the second coordinator. */
    SqlClient otherClient;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 2);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @BeforeEach
    void openClients() throws SQLException {
        client = connect(0, "admin");
        otherClient = connect(1, "admin");
    }

    @AfterEach
    void closeClients() throws SQLException {
        client.close();
        otherClient.close();
    }

    static SqlClient connect(int coordinatorIndex, String user) throws SQLException {
        return new SqlClient(cluster.openConnection(coordinatorIndex, user));
    }

    static int getSqlPort(int coordinatorIndex) {
        return cluster.getNode("coordinator-" + coordinatorIndex).sqlPort();
    }
}
