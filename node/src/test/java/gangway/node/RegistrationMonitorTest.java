package gangway.node;

import static org.assertj.core.api.Assertions.assertThat;

import gangway.transport.NodeAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RegistrationMonitorTest {
    @Test
    void namesManagersAndOptionsWhileUnregistered() throws Exception {
        NodeConfig config =
                NodeConfig.createLocal("worker-0", Path.of("data"), List.of(NodeAddress.parse("m1:5435")), 0);
        CompletableFuture<String> warning = new CompletableFuture<>();
        try (var _ = new RegistrationMonitor(
                config::managers, new CompletableFuture<>(), Duration.ofMillis(1), warning::complete)) {
            assertThat(warning.get(1, TimeUnit.MINUTES)).contains("m1:5435", "--managers", "--credentials");
        }
    }
}
