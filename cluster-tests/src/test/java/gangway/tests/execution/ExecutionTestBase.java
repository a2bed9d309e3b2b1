package gangway.tests.execution;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Gives each subclass its own {@link ExecutionCluster}, which its tests share. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
abstract class ExecutionTestBase {
    ExecutionCluster cluster;
    TestCluster nodes;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = ExecutionCluster.start();
        nodes = cluster.nodes();
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }
}
