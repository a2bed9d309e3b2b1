package gangway.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import gangway.control.audit.AuditRecord;
import gangway.control.protocol.ReadRequest;
import gangway.control.protocol.ReadResult;
import gangway.coordinator.cache.ResultCache;
import gangway.coordinator.pgwire.InProcessClient;
import gangway.coordinator.session.SessionStack;
import gangway.coordinator.signon.SignOnProviders;
import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** It is in this package for {@link FakeCluster}, whose workers answer any read. */
final class ReadReportTest {
    @Test
    @Timeout(120)
    void reportsTheSuccessOfAReadBeforeItsClientIsAnswered(@TempDir Path directory) throws Exception {
        NodeConfig host = NodeConfig.createLocal("host", directory, List.of(), 0);
        try (FakeCluster cluster = new FakeCluster(host.createWarmUpConfig("cluster", List.of()))) {
            NodeConfig config = host.createWarmUpConfig("coordinator", List.of(cluster.getAddress()));
            try (RpcEndpoint endpoint = RpcEndpoint.bind(config);
                    SessionStack coordinator = SessionStack.start(
                            config,
                            endpoint,
                            null,
                            ResultCache.Options.OFF,
                            /* recordsHistory= */ true,
                            SignOnProviders.NONE);
                    InProcessClient client = InProcessClient.connect(coordinator)) {
                client.runQuery("CREATE TABLE charges (id int)");
                for (int index = 0; index < 10; index++) {
                    String sql = "SELECT id + %s FROM charges".formatted(index);
                    client.runQuery(sql);

                    List<AuditRecord> records = coordinator
                            .queries()
                            .getControlPlane()
                            .readState(new ReadRequest.ListAuditRecords("", true), ReadResult.AuditRecords.class)
                            .get()
                            .records();
                    assertThat(Iterables.filter(records, AuditRecord.StatementRecord.class))
                            .filteredOn(statement -> statement.details().sql().equals(sql))
                            .singleElement()
                            .matches(statement -> statement.end().error() == null);
                }
            }
        }
    }
}
