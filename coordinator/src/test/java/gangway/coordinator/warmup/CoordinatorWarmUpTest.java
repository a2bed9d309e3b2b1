package gangway.coordinator.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Closer;
import gangway.coordinator.pgwire.InProcessClient;
import gangway.coordinator.session.SessionStack;
import gangway.node.NodeConfig;
import gangway.planner.Planner;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

final class CoordinatorWarmUpTest {
    @Test
    @Timeout(120)
    void answersEveryWarmUpQueryAndLeavesNoFiles(@TempDir Path directory) throws Exception {
        try (Planner planner = new Planner();
                Closer resources = Closer.create()) {
            WarmUpPlanner statements = new WarmUpPlanner(planner);
            var _ = statements.planWrites();
            SessionStack coordinator = CoordinatorWarmUp.startTemporaryCoordinator(
                    NodeConfig.createLocal("host", directory, List.of(), 0), statements.listTables(), resources);

            CoordinatorWarmUp.runClients(coordinator, CoordinatorWarmUp.listStatements(0));
            // The last client fails once, because its first DROP finds admin.v.
            String createSql = "CREATE VIEW public.v AS SELECT 1";
            CoordinatorWarmUp.runClients(coordinator, List.of(createSql));
            CoordinatorWarmUp.runClients(
                    coordinator, List.of("CREATE SCHEMA admin", "CREATE VIEW admin.v AS SELECT 1"));
            CoordinatorWarmUp.runClients(coordinator, List.of("DROP VIEW v", createSql));
            try (InProcessClient client = InProcessClient.connect(coordinator)) {
                assertThatThrownBy(() -> client.runQuery("TABLE missing")).hasMessageContaining("42P01");
                // A coordinator that stops during its warm-up terminates this session in the same way.
                assertThatThrownBy(() -> {
                            client.runQuery("SELECT pg_terminate_backend(pg_backend_pid())");
                            client.runQuery("SELECT 1");
                        })
                        .hasMessageContaining("57P01");
            }
        }
        assertThat(directory).isEmptyDirectory();
    }
}
