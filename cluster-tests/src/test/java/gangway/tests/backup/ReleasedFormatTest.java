package gangway.tests.backup;

import gangway.cli.cluster.LocalNode;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Opens the data directories and the backup that each release wrote. An archive must never be written again. */
class ReleasedFormatTest {
    private static final Path ARCHIVE_DIRECTORY = GangwayCommand.HOME.resolve("cluster-tests/src/test/releases");
    private static final List<String> STATEFUL_NODES = List.of("manager-0", "worker-0");

    @ParameterizedTest
    @ValueSource(strings = "0.1.0")
    void opensTheClusterAndBackupOfARelease(String release) throws Exception {
        try (TestCluster cluster = startCluster()) {
            runTar(cluster, "-xzf", release, "backup");
            SampleDatabase.runCommand(
                            "restore", cluster, "admin", cluster.getDirectory().resolve("backup"))
                    .requireSuccess();
            SampleDatabase.assertComplete(cluster);

            cluster.stopCluster();
            for (String node : STATEFUL_NODES) {
                cluster.deleteNodeData(node);
                runTar(cluster, "-xzf", release, node);
            }
            // The archived manager listened on another port.
            LocalNode manager = cluster.getNode("manager-0");
            GangwayCommand.runGangway(
                            "recover",
                            "--data-directory",
                            manager.dataDirectory(),
                            "--managers",
                            manager.host() + ":" + manager.port(),
                            "--accept-data-loss")
                    .requireSuccess();
            cluster.startCluster();
            SampleDatabase.assertComplete(cluster);
        }
    }

    /** Run it once for a new release, with {@code -Dgangway.release=VERSION}. */
    @Test
    @EnabledIfSystemProperty(named = "gangway.release", matches = ".+")
    void writesTheArchiveOfANewRelease() throws Exception {
        try (TestCluster cluster = startCluster()) {
            SampleDatabase.createObjects(cluster);
            SampleDatabase.assertComplete(cluster);
            SampleDatabase.runCommand(
                            "backup", cluster, "admin", cluster.getDirectory().resolve("backup"))
                    .requireSuccess();
            cluster.stopCluster();
            runTar(cluster, "-czf", System.getProperty("gangway.release"), "backup", "manager-0", "worker-0");
        }
    }

    private static TestCluster startCluster() throws IOException {
        return TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
    }

    private static void runTar(TestCluster cluster, String mode, String release, String... members) {
        ProcessBuilder tar = new ProcessBuilder(
                "tar", mode, ARCHIVE_DIRECTORY.resolve(release + ".tar.gz").toString());
        tar.command().addAll(List.of(members));
        GangwayCommand.runProcess(tar.directory(cluster.getDirectory().toFile()))
                .requireSuccess();
    }
}
