package gangway.tests.manager;

import static gangway.tests.fixture.GangwayCommand.runGangway;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ForcedRecoveryTest {
    /** Longer than workers take to delete unreferenced files while all managers run. */
    private static final Duration DELETION_DELAY = Duration.ofSeconds(13);

    @Test
    void keepsTheRowsOfTheRecoveryPointAndQuarantinesLaterFiles() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 2)) {
            cluster.executeSql(
                    "CREATE TABLE numbers (id integer) WITH (shards = 1)",
                    "INSERT INTO numbers SELECT n FROM generate_series(1, 1000) AS n");
            String survivor = cluster.findLeader();
            cluster.killNode(survivor);
            cluster.executeSql("TRUNCATE numbers", "INSERT INTO numbers VALUES (0)");
            Thread.sleep(DELETION_DELAY);
            cluster.stopCluster();

            recoverCluster(cluster, survivor);

            waitUntilAsserted(
                    () -> assertThat(Path.of(cluster.getNode("worker-0").dataDirectory(), "quarantine"))
                            .isNotEmptyDirectory());
            assertThat(cluster.queryRows("SELECT count(*), sum(id) FROM numbers"))
                    .containsExactly("1000|500500");
        }
    }

    @Test
    void deletesFilesThatAreWrittenAndReplacedDuringAnAbsence() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 2)) {
            cluster.executeSql("CREATE TABLE numbers WITH (shards = 1) AS SELECT 7 AS id, 'first' AS label");
            String survivor = cluster.findLeader();
            cluster.killNode(survivor);
            cluster.executeSql("TRUNCATE numbers");
            Thread.sleep(DELETION_DELAY);
            for (int count = 0; count < 5; count++) {
                cluster.executeSql(
                        "TRUNCATE numbers",
                        "INSERT INTO numbers SELECT n, md5(n::text) FROM generate_series(1, 100000) AS n");
            }

            // The first write is small enough for the segment log.
            File segmentDirectory = new File(cluster.getNode("worker-0").dataDirectory(), "segments");
            waitUntilAsserted(() -> assertThat(segmentDirectory.list((_, name) -> name.endsWith(".segment")))
                    .hasSize(1));
            cluster.stopCluster();
            recoverCluster(cluster, survivor);
            assertThat(cluster.queryRows("SELECT * FROM numbers")).containsExactly("7|first");
        }
    }

    private static void recoverCluster(TestCluster cluster, String survivor) throws IOException {
        for (int index = 0; index < 3; index++) {
            if (!survivor.equals("manager-" + index)) {
                cluster.deleteNodeData("manager-" + index);
            }
        }
        runGangway("recover", "--data-directory", cluster.getNode(survivor).dataDirectory(), "--accept-data-loss")
                .requireSuccess();
        cluster.startCluster();
    }
}
