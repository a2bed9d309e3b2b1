package gangway.tests.execution;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.rpc.query.WarmUpScript;
import gangway.tests.fixture.TestCluster;
import gangway.transport.NodeAddress;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JoiningWorkersTest {
    private static final String CREATE_SQL = "CREATE TABLE people (id int) WITH (shards = 7) DISTRIBUTED BY (id)";
    private static final String REPLICAS_SQL =
            "SELECT worker FROM gangway.shards WHERE table_name = 'people' AND shard = 0";
    private static final String JOINING_SQL = "SELECT name FROM gangway.nodes WHERE state = 'joining'";

    /** The test offers the warm-ups and never supplies their statements, so the workers stay joining for the maximum of 3 minutes. */
    @Test
    void readsWritesAndVacuumsAShardWhoseReplicasAreAllJoining(@TempDir Path directory) throws Exception {
        Map<String, String> environment = new HashMap<>(
                Map.of(WarmUpScript.ENABLING_VARIABLE, "false", "GANGWAY_WORKER_JAVA_OPTIONS", "-Xms64m -Xmx1g"));
        // Three workers count as joining only among at least seven.
        try (TestCluster cluster = TestCluster.startWithEnvironment(
                        environment, "--managers=1", "--coordinators=1", "--workers=7", "--worker-memory=64MB");
                RpcEndpoint endpoint = RpcEndpoint.bind(NodeConfig.createLocal("offerer", directory, List.of(), 0))) {
            endpoint.onRequest(WarmUpScript.WritesRequest.class, (_, _) -> new CompletableFuture<>());
            endpoint.start();
            // The table does not exist during the restart, because repairs would move its replicas.
            cluster.executeSql(CREATE_SQL);
            List<String> workers = cluster.queryRows(REPLICAS_SQL);
            cluster.executeSql("DROP TABLE people", "VACUUM");

            workers.forEach(cluster::killNode);
            environment.put(WarmUpScript.ENABLING_VARIABLE, "true");
            cluster.startCluster();
            waitUntilAsserted(() -> {
                for (String worker : workers) {
                    endpoint.send(NodeAddress.parse(cluster.getNode(worker).formatAddress()), new WarmUpScript.Offer());
                }
                assertThat(cluster.queryRows(JOINING_SQL)).hasSameElementsAs(workers);
            });

            cluster.executeSql(
                    CREATE_SQL,
                    "INSERT INTO people SELECT generate_series(1, 1000)",
                    "DELETE FROM people WHERE id > 500",
                    "VACUUM people");

            assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM people"))
                    .containsExactly("500|125250");
            assertThat(cluster.queryRows(REPLICAS_SQL)).hasSize(3).hasSameElementsAs(workers);
            assertThat(cluster.queryRows(JOINING_SQL)).hasSameElementsAs(workers);
        }
    }
}
