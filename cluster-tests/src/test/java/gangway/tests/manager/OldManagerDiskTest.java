package gangway.tests.manager;

import static gangway.tests.fixture.GangwayCommand.runGangway;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.io.MoreFiles;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class OldManagerDiskTest {
    @ParameterizedTest(name = "statement={0}")
    @ValueSource(strings = {"INSERT INTO numbers VALUES (2)", "DROP TABLE numbers"})
    void managerStopsUntilItGetsItsLatestDirectoryOrIsRecovered(String statement) throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            Path directory = Path.of(cluster.getNode("manager-0").dataDirectory());
            Path workerDirectory = Path.of(cluster.getNode("worker-0").dataDirectory());
            Path oldCopy = cluster.getDirectory().resolve("old-copy");
            Path latestCopy = cluster.getDirectory().resolve("latest-copy");
            boolean isWrite = statement.startsWith("INSERT");
            cluster.executeSql("CREATE TABLE numbers WITH (shards = 1) AS SELECT 1 AS id");
            cluster.stopCluster();
            copyDirectory(directory, oldCopy);
            cluster.startCluster();
            cluster.executeSql(statement);
            cluster.stopCluster();
            Files.move(directory, latestCopy);
            Files.move(oldCopy, directory);

            cluster.startNode("manager-0");
            cluster.startNode("coordinator-0");
            waitUntilAsserted(() -> assertThatCode(() -> cluster.queryRows("SELECT name FROM gangway.nodes"))
                    .doesNotThrowAnyException());
            cluster.startNode("worker-0");
            for (String name : List.of("manager-0", "coordinator-0")) {
                waitUntilAsserted(
                        () -> assertThat(cluster.getNode(name).findProcess()).isEmpty());
                assertThat(Path.of(cluster.getNode(name).logFile()))
                        .content()
                        .contains("has seen commits", "gangway recover");
            }

            if (isWrite) {
                runGangway("recover", "--data-directory", directory, "--accept-data-loss")
                        .requireSuccess();
                cluster.startCluster();
                waitUntilAsserted(
                        () -> assertThat(workerDirectory.resolve("quarantine")).isNotEmptyDirectory());
                assertThat(cluster.queryRows("SELECT id FROM numbers")).containsExactly("1");
            } else {
                cluster.deleteNodeData("manager-0");
                Files.move(latestCopy, directory);
                cluster.startCluster();
                assertThat(cluster.queryRows("SELECT count(table_name) FROM gangway.shards"))
                        .containsExactly("0");
                // The dropped table's files have a row without a name until the worker has compared its disk.
                waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT count(*) FROM gangway.shards"))
                        .containsExactly("0"));
            }
        }
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        Files.createDirectory(target);
        for (Path file : MoreFiles.listFiles(source)) {
            Files.copy(file, target.resolve(file.getFileName()));
        }
    }
}
