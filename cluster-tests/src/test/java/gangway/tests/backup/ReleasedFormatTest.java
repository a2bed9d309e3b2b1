package gangway.tests.backup;

import gangway.cli.cluster.LocalNode;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens the data directories and the backup that each release wrote. An archive must never be written again. */
class ReleasedFormatTest {
    private static final List<String> STATEFUL_NODES = List.of("manager-0", "worker-0");

    static List<ReleaseArchive> listArchives() throws IOException {
        return ReleaseArchive.listArchives("*[0-9].tar.gz");
    }

    @ParameterizedTest
    @MethodSource("listArchives")
    void opensTheClusterAndBackupOfARelease(ReleaseArchive archive) throws Exception {
        try (TestCluster cluster = startCluster()) {
            archive.extractMembers(cluster, List.of("backup"));
            SampleDatabase.runCommand(
                            "restore", cluster, "admin", cluster.getDirectory().resolve("backup"))
                    .requireSuccess();
            SampleDatabase.assertComplete(cluster);

            cluster.stopCluster();
            for (String node : STATEFUL_NODES) {
                cluster.deleteNodeData(node);
            }
            archive.extractMembers(cluster, STATEFUL_NODES);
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
            new ReleaseArchive(System.getProperty("gangway.release") + ".tar.gz")
                    .writeMembers(cluster, List.of("backup", "manager-0", "worker-0"));
        }
    }

    private static TestCluster startCluster() throws IOException {
        return TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
    }
}
