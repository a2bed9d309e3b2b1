package gangway.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import gangway.cli.cluster.LocalNode;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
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
        Instant startTime = Instant.now();
        try (TestCluster cluster = startCluster()) {
            archive.extractMembers(cluster, List.of("backup"));
            SampleDatabase.runCommand(
                            "backup", cluster, "admin", cluster.getDirectory().resolve("backup"), "--keep=2")
                    .requireSuccess();
            SampleDatabase.runCommand(
                            "restore", cluster, "admin", cluster.getDirectory().resolve("backup"), "--version=1")
                    .requireSuccess();
            SampleDatabase.assertComplete(cluster);

            cluster.stopCluster();
            for (String node : STATEFUL_NODES) {
                cluster.deleteNodeData(node);
            }
            archive.extractMembers(cluster, STATEFUL_NODES);
            Instant archiveTime = Files.getLastModifiedTime(
                            Path.of(cluster.getNode("worker-0").dataDirectory()))
                    .toInstant();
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
            if (archive.name().matches("0\\.[1-5]\\..*")) {
                assertHistoryStartsAtTheUpgrade(cluster);
            } else {
                assumeTrue(archiveTime.isBefore(startTime), "the clock is earlier than the archive");
                assertHistoryIncludesTime(cluster, startTime);
            }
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

    /** Compaction moves rows without timestamps to the history. */
    private static void assertHistoryStartsAtTheUpgrade(TestCluster cluster) throws SQLException {
        String table = cluster.queryRows(
                        "SELECT quote_ident(schema_name) || '.' || quote_ident(table_name) FROM gangway.shards ORDER BY row_count DESC LIMIT 1")
                .getFirst();
        List<String> rows = cluster.queryRows("TABLE " + table);
        String sql = "SELECT * FROM %s FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'"
                .formatted(table, cluster.queryRows("SELECT now()::text").getFirst());
        cluster.executeSql("DELETE FROM " + table);
        TestCluster.waitUntilAsserted(
                () -> assertThat(cluster.queryRows("SELECT max(history_bytes) > 0 FROM gangway.table_history"))
                        .containsExactly("t"));

        assertThat(cluster.queryRows(sql)).isNotEmpty().containsExactlyInAnyOrderElementsOf(rows);
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> cluster.queryRows(sql + " - INTERVAL '1 hour'"))
                .returns("72000", SQLException::getSQLState);
    }

    /** Since 0.6.0, an archive has commit times, so a time before the upgrade is readable. */
    private static void assertHistoryIncludesTime(TestCluster cluster, Instant time) throws SQLException {
        List<String> rows = cluster.queryRows("TABLE ledger.entries");
        cluster.executeSql("DELETE FROM ledger.entries");

        assertThat(cluster.queryRows(
                        "SELECT * FROM ledger.entries FOR SYSTEM_TIME AS OF TIMESTAMPTZ '%s'".formatted(time)))
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(rows);
    }

    private static TestCluster startCluster() throws IOException {
        return TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
    }
}
