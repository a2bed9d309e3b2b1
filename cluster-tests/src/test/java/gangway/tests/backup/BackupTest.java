package gangway.tests.backup;

import static gangway.tests.backup.SampleDatabase.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupTest {
    @TempDir
    Path directory;

    @Test
    void restoresOneVersionOfEverythingIntoASmallerClusterOrNothing() throws Exception {
        try (TestCluster source = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 3)) {
            SampleDatabase.createObjects(source);
            source.executeSql(
                    "CREATE TABLE no_columns AS SELECT generate_series(1, 3) AS n", "ALTER TABLE no_columns DROP n");
            assertFailure(runCommand("backup", source, "ana", directory), "must be an administrator");
            backUpDuringWrites(source);
            assertFailure(runCommand("backup", source, "admin", directory.resolve("segments")), "is not empty");
        }
        try (TestCluster target = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            assertFailure(runCommand("restore", target, "sales", directory), "must be an administrator");
            assertDamageIsRefused(target, directory.resolve("manifest"), 3, "format version is 0");
            assertDamageIsRefused(target, directory.resolve("manifest"), 20, "does not match its checksum");

            assertThat(target.queryRows("SELECT table_name FROM gangway.shards"))
                    .isEmpty();

            runCommand("restore", target, "admin", directory).requireSuccess();

            assertFailure(runCommand("restore", target, "admin", directory), "already exists");
            SampleDatabase.assertComplete(target);
            assertThat(target.queryRows("SELECT count(*) FROM no_columns")).containsExactly("3");
            assertThat(target.queryRows("SELECT n FROM debits ORDER BY n"))
                    .isNotEmpty()
                    .isEqualTo(target.queryRows("SELECT n FROM credits ORDER BY n"));
        }
    }

    @Test
    void restoresIntactTablesAndSingleTables() throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            cluster.executeSql("CREATE TABLE ports AS SELECT 'HAM' AS code", "CREATE TABLE berths (id int)");
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP TABLE ports, berths");

            assertDamageIsRefused(
                    cluster,
                    Iterables.find(
                            MoreFiles.fileTraverser().breadthFirst(directory.resolve("segments")),
                            Files::isRegularFile),
                    0,
                    "except the damaged tables [public.ports]");
            assertThat(cluster.queryRows("SELECT DISTINCT table_name FROM gangway.shards"))
                    .containsExactly("berths");

            runCommand("restore", cluster, "admin", directory, "--table", "ports")
                    .requireSuccess();
            runCommand("restore", cluster, "admin", directory, "--table", "public.Ports", "--as", "\"Old ports\"")
                    .requireSuccess();
            assertFailure(runCommand("restore", cluster, "admin", directory, "--table", "ports"), "already exists");
            assertFailure(
                    runCommand("restore", cluster, "admin", directory, "--table", "docks"),
                    "has no table public.docks");
            assertThat(cluster.queryRows("SELECT * FROM ports, \"Old ports\"")).containsExactly("HAM|HAM");
        }
    }

    private void backUpDuringWrites(TestCluster cluster) throws Exception {
        String transfer = "INSERT INTO debits VALUES (%1$s); INSERT INTO credits VALUES (%1$s)";
        cluster.executeSql(
                "CREATE TABLE debits (n integer)", "CREATE TABLE credits (n integer)", transfer.formatted(0));
        AtomicBoolean isFinished = new AtomicBoolean();
        try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
            Future<?> writer = executor.submit(() -> {
                for (int number = 1; !isFinished.get(); number++) {
                    cluster.executeSql(transfer.formatted(number));
                }
                return null;
            });
            GangwayCommand.Result result = runCommand("backup", cluster, "admin", directory);
            isFinished.set(true);
            writer.get();
            result.requireSuccess();
        }
    }

    private void assertDamageIsRefused(TestCluster target, Path file, int offset, String message) throws Exception {
        byte[] original = Files.readAllBytes(file);
        byte[] damaged = original.clone();
        damaged[offset] ^= 1;
        Files.write(file, damaged);
        assertFailure(runCommand("restore", target, "admin", directory), message);
        Files.write(file, original);
    }

    private static void assertFailure(GangwayCommand.Result result, String message) {
        assertThat(result.output()).contains(message).doesNotContain("\tat ");
        assertThat(result.exitStatus()).isNotZero();
    }
}
