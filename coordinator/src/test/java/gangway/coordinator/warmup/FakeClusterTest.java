package gangway.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.KeepAlive;
import gangway.rpc.query.LinkMonitor.Probe;
import gangway.rpc.query.QueryMessage.CancelQuery;
import gangway.rpc.query.VerifyFiles;
import gangway.rpc.query.WorkerStatus;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class FakeClusterTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    /** A message without a handler closes the connection, which fails the following probe or needs a second connection. */
    @Test
    void keepsTheConnectionAfterTheMessagesOfASlowAttempt(@TempDir Path directory) throws Exception {
        NodeConfig host = NodeConfig.createLocal("host", directory, List.of(), 0);
        try (FakeCluster cluster = new FakeCluster(host.createWarmUpConfig("cluster", List.of()));
                RpcEndpoint endpoint = RpcEndpoint.bind(host)) {
            endpoint.start();
            for (Object message : List.of(KeepAlive.createInquiry(1), new CancelQuery(1, 0))) {
                endpoint.send(cluster.getAddress(), message);
                endpoint.request(cluster.getAddress(), new Probe(), Probe.class, TIMEOUT)
                        .get();
            }

            assertThat(endpoint.getCreatedConnectionCount()).isOne();
        }
    }

    @Test
    void answersTheRequestsThatFollowAStall(@TempDir Path directory) throws Exception {
        NodeConfig host = NodeConfig.createLocal("host", directory, List.of(), 0);
        try (FakeCluster cluster = new FakeCluster(host.createWarmUpConfig("cluster", List.of()));
                RpcEndpoint endpoint = RpcEndpoint.bind(host)) {
            endpoint.start();

            assertThat(endpoint.request(
                            cluster.getAddress(), new VerifyFiles(List.of()), VerifyFiles.LostFiles.class, TIMEOUT))
                    .succeedsWithin(TIMEOUT)
                    .isEqualTo(new VerifyFiles.LostFiles(List.of()));
            assertThat(endpoint.request(cluster.getAddress(), new WorkerStatus.Request(), WorkerStatus.class, TIMEOUT))
                    .succeedsWithin(TIMEOUT);
        }
    }
}
