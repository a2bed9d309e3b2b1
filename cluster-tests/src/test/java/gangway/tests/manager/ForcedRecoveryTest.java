package gangway.tests.manager;

import static gangway.tests.fixture.GangwayCommand.runGangway;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.manager.ForcedRecovery;
import gangway.manager.raft.LogPosition;
import gangway.manager.raft.RaftEntry;
import gangway.manager.store.RaftFiles;
import gangway.tests.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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
            cluster.executeSql(
                    "CREATE TABLE numbers WITH (shards = 1, history_retention = '0') AS SELECT 7 AS id, 'first' AS label");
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

    @Test
    void recoversASnapshotThatWasDroppedAndErasedAfterTheRecoveryPoint() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 2)) {
            cluster.executeSql(
                    "CREATE TABLE numbers WITH (shards = 1) AS SELECT 7 AS id",
                    "CREATE SNAPSHOT first FOR TABLE numbers",
                    "UPDATE numbers SET id = 8");
            waitUntilAsserted(() -> assertThat(cluster.queryRows("SELECT history_bytes > 0 FROM gangway.table_history"))
                    .containsExactly("t"));
            String survivor = cluster.findLeader();
            cluster.killNode(survivor);

            cluster.executeSql("DROP SNAPSHOT first");
            cluster.executeSql("DROP TABLE numbers PURGE");
            Thread.sleep(DELETION_DELAY);
            cluster.stopCluster();
            recoverCluster(cluster, survivor);

            assertThat(cluster.queryRows("SELECT a.id, b.id FROM numbers FOR SNAPSHOT first a, numbers b"))
                    .containsExactly("7|8");
        }
    }

    @Test
    void recoversAgainWithoutALastEntryWhoseFilesAreLost() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 3, "--coordinators", 1, "--workers", 1)) {
            cluster.executeSql("CREATE TABLE numbers WITH (shards = 1) AS SELECT 7 AS id, 'first' AS label");
            String survivor = cluster.findLeader();
            // Its absence keeps the first file, as that of a leader that died during the commit would.
            cluster.killNode(survivor.equals("manager-0") ? "manager-1" : "manager-0");
            cluster.executeSql(
                    "BEGIN",
                    "TRUNCATE numbers",
                    "INSERT INTO numbers SELECT n, md5(n::text) FROM generate_series(1, 100000) AS n",
                    "COMMIT");
            cluster.stopCluster();
            Path directory = Path.of(cluster.getNode(survivor).dataDirectory());
            truncateLogAfterLastTableChange(directory);
            File segmentDirectory = new File(cluster.getNode("worker-0").dataDirectory(), "segments");
            assertThat(segmentDirectory.listFiles((_, name) -> name.endsWith(".segment")))
                    .singleElement()
                    .matches(File::delete);

            assertThat(recoverCluster(cluster, survivor))
                    .contains("changes the rows of table public.numbers (1 before, 100000 after)");
            // The query fails after the plan timeout, which is longer than DELETION_DELAY.
            assertThatExceptionOfType(SQLException.class)
                    .isThrownBy(() -> cluster.queryRows("SELECT max(label) FROM numbers"))
                    .returns("58030", SQLException::getSQLState);

            cluster.stopCluster();
            Path firstRecovery = Files.move(directory, directory.resolveSibling("first-recovery"));
            Files.move(firstRecovery.resolve("before-recovery"), directory);
            recoverCluster(cluster, survivor, "--omit-last-entry");
            assertThat(cluster.queryRows("SELECT * FROM numbers")).containsExactly("7|first");
        }
    }

    private static void truncateLogAfterLastTableChange(Path directory) throws IOException {
        while (!new ForcedRecovery(directory, false, false).describeLog().contains("public.numbers")) {
            RaftFiles.Contents contents = new RaftFiles(directory, List.of()).readContents();
            List<RaftEntry> entries = contents.state().entries();
            try (RaftFiles files = new RaftFiles(directory, contents.members(), contents.self())) {
                files.replaceLog(
                        contents.state().hardState(), LogPosition.START, entries.subList(0, entries.size() - 1));
            }
        }
    }

    /** Returns the output of {@code gangway recover}. */
    private static String recoverCluster(TestCluster cluster, String survivor, String... options) throws IOException {
        for (int index = 0; index < 3; index++) {
            if (!survivor.equals("manager-" + index)) {
                cluster.deleteNodeData("manager-" + index);
            }
        }
        List<String> arguments = new ArrayList<>(List.of(
                "recover", "--data-directory", cluster.getNode(survivor).dataDirectory(), "--accept-data-loss"));
        arguments.addAll(List.of(options));
        String output = runGangway(arguments.toArray()).requireSuccess();
        cluster.startCluster();
        return output;
    }
}
