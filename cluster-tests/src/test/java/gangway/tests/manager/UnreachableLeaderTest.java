package gangway.tests.manager;

import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.control.catalog.CatalogChange;
import gangway.control.catalog.TeamOptions;
import java.io.IOException;
import java.nio.file.Path;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.Timeout.ThreadMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 180, threadMode = ThreadMode.SEPARATE_THREAD)
final class UnreachableLeaderTest {
    @ParameterizedTest(name = "cutsWorkers={0}")
    @ValueSource(booleans = {true, false})
    void unreachableLeaderHandsOver(boolean cutsWorkers, @TempDir Path directory) throws IOException {
        try (ManagerProcesses managers = new ManagerProcesses(directory, 3);
                SyntheticNodes nodes = new SyntheticNodes(managers.listAddresses(), 2)) {
            SyntheticCoordinator coordinator = nodes.addCoordinator();
            managers.awaitElection();
            int leaderIndex = Awaitility.await()
                    .forever()
                    .until(coordinator::listLeaderIndexes, indexes -> !indexes.isEmpty())
                    .getFirst();
            if (cutsWorkers) {
                nodes.cutWorkerLinks(leaderIndex);
            } else {
                coordinator.cutLink(leaderIndex);
            }

            waitUntilAsserted(() ->
                    assertThat(coordinator.listLeaderIndexes()).isNotEmpty().doesNotContain(leaderIndex));
            coordinator.commitChanges(new CatalogChange.CreateTeam("sales", TeamOptions.NONE, false));
            waitUntilAsserted(
                    () -> assertThat(coordinator.getCatalog().getLiveWorkers()).hasSize(2));
        }
    }
}
