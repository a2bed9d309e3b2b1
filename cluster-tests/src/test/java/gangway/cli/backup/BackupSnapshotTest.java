package gangway.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import gangway.coordinator.backup.BackupManifest;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;

final class BackupSnapshotTest {
    private static TestCluster cluster;

    @TempDir
    Path directory;

    @BeforeAll
    static void startCluster() throws Exception {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
    }

    @AfterAll
    static void stopCluster() throws Exception {
        cluster.close();
    }

    @Test
    void keepsItsVersionWhileItsSegmentsAreReplacedAndDropped() throws Exception {
        cluster.executeSql(
                "CREATE TABLE rewritten AS SELECT generate_series(1, 100) AS n",
                "CREATE TABLE dropped AS SELECT generate_series(1, 10) AS n");

        BackupManifest manifest = saveBackup(() ->
                cluster.executeSql("INSERT INTO rewritten VALUES (0)", "VACUUM FULL rewritten", "DROP TABLE dropped"));

        assertThat(manifest.tables())
                .extracting(table -> table.definition().name() + "=" + table.rowCount())
                .contains("public.rewritten=100", "public.dropped=10");
    }

    @Test
    void continuesWithTheLatestVersionIfItsSnapshotEnds() throws Exception {
        cluster.executeSql("CREATE TABLE ports AS SELECT 'HAM' AS code", "ALTER TEAM admin SET (max_run_time = '10s')");

        BackupManifest manifest = saveBackup(() -> {
            // This snapshot is younger than that of the backup, and has the same timeout.
            try (Connection reader = cluster.openConnection(0, "admin")) {
                reader.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
                reader.setAutoCommit(false);
                TestCluster.queryRows(reader, "SELECT 1");
                cluster.executeSql("ALTER TEAM admin SET (max_run_time = '1h')", "INSERT INTO ports VALUES ('RTM')");
                TestCluster.waitUntilAsserted(() -> assertThatThrownBy(() -> TestCluster.queryRows(reader, "SELECT 1"))
                        .hasMessageContaining("max_run_time"));
            }
        });

        assertThat(manifest.tables())
                .extracting(table -> table.definition().name() + "=" + table.rowCount())
                .contains("public.ports=2");
    }

    /** Runs {@code interruption} after the command has read its manifest, and before it reads a segment. */
    private BackupManifest saveBackup(Executable interruption) throws Exception {
        BackupCommand command = CommandLine.populateCommand(
                new BackupCommand(),
                "--url",
                cluster.getNode("coordinator-0").formatJdbcUrl().replace("jdbc:postgresql://", "postgresql://admin@"),
                "--directory",
                directory.toString());
        AtomicBoolean isInterrupted = new AtomicBoolean();
        try (Connection connection = cluster.openConnection(0, "admin")) {
            command.saveBackup(Reflection.newProxy(Connection.class, (_, method, arguments) -> {
                if (Files.exists(directory.resolve("segments")) && !isInterrupted.getAndSet(true)) {
                    interruption.execute();
                }
                return method.invoke(connection, arguments);
            }));
        }
        return BackupManifest.fromBytes(Files.readAllBytes(directory.resolve("manifest")));
    }
}
