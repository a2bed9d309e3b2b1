package gangway.tests.manager;

import static gangway.tests.fixture.GangwayCommand.runGangway;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

final class FailedRecoveryTest {
    @Test
    void managerStartsOnlyAfterTheRecoveryIsRepeated() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            cluster.executeSql("CREATE TABLE numbers AS SELECT 7 AS id");
            cluster.stopCluster();
            Path directory = Path.of(cluster.getNode("manager-0").dataDirectory());
            // The recovery stores its snapshot, and then cannot create its log.
            Path unwritablePath = Files.createDirectories(directory.resolve("log.tmp/entry"));
            assertThat(runGangway("recover", "--data-directory", directory, "--accept-data-loss")
                            .output())
                    .contains("log.tmp");
            Files.delete(unwritablePath);
            Files.delete(unwritablePath.getParent());

            assertThatThrownBy(cluster::startCluster).hasMessageContaining("manager-0");

            assertThat(cluster.getDirectory().resolve("logs/manager-0.log"))
                    .content()
                    .contains("did not finish");
            assertThat(runGangway("recover", "--data-directory", directory).output())
                    .contains("did not finish");
            runGangway("recover", "--data-directory", directory, "--accept-data-loss")
                    .requireSuccess();
            cluster.startCluster();
            assertThat(cluster.queryRows("TABLE numbers")).containsExactly("7");
        }
    }
}
