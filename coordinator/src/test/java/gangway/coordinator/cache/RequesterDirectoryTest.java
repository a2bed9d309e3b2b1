package gangway.coordinator.cache;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import gangway.node.NodeConfig;
import gangway.rpc.RpcEndpoint;
import gangway.transport.NodeAddress;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RequesterDirectoryTest {
    @Test
    void liveCoordinatorIsAMemberOnlyOnceItHasAnswered(@TempDir Path dataDirectory) throws IOException {
        try (RpcEndpoint local = bindEndpoint(dataDirectory.resolve("local"));
                RpcEndpoint peer = bindEndpoint(dataDirectory.resolve("peer"))) {
            RequesterDirectory directory = new RequesterDirectory(local, 10, Duration.ofMinutes(1));
            CompletableFuture<RequesterDirectory.Probe> reply = new CompletableFuture<>();
            peer.onRequest(RequesterDirectory.Probe.class, (_, _) -> reply);
            local.start();
            peer.start();

            directory.updateMembers(Set.of(local.getLocalAddress(), peer.getLocalAddress()));
            assertThat(directory.isMember(local.getLocalAddress())).isTrue();
            assertThat(directory.isMember(peer.getLocalAddress())).isFalse();

            reply.complete(new RequesterDirectory.Probe());
            await().atMost(Duration.ofMinutes(1)).until(() -> directory.isMember(peer.getLocalAddress()));

            directory.updateMembers(Set.of(local.getLocalAddress()));
            assertThat(directory.isMember(peer.getLocalAddress())).isFalse();
        }
    }

    private static RpcEndpoint bindEndpoint(Path dataDirectory) throws IOException {
        return RpcEndpoint.bind(NodeConfig.createLocal(
                dataDirectory.getFileName().toString(), dataDirectory, List.of(NodeAddress.parse("127.0.0.1:1")), 0));
    }
}
