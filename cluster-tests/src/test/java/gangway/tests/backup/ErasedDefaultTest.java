package gangway.tests.backup;

import static gangway.tests.backup.SampleDatabase.runCommand;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ErasedDefaultTest {
    @Test
    void backupHasTheDefaultOfAnAddedColumnOnlyWhileARowNeedsIt(@TempDir Path directory) throws Exception {
        try (TestCluster cluster = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1)) {
            List<String> tables = List.of("updated", "truncated", "unchanged", "mixed", "rewritten");
            for (String table : tables) {
                cluster.executeSql(
                        "CREATE TABLE %s (id int) WITH (shards = 4) DISTRIBUTED BY (id)".formatted(table),
                        "INSERT INTO %s SELECT generate_series(1, 100)".formatted(table),
                        "ALTER TABLE %s ADD token text DEFAULT 'secret-%s'".formatted(table, table));
            }
            cluster.executeSql(
                    "UPDATE updated SET token = NULL",
                    "TRUNCATE truncated",
                    "UPDATE mixed SET token = NULL WHERE id = 1",
                    "VACUUM updated, mixed",
                    "VACUUM FULL rewritten");
            // A later VACUUM would remove the values from the catalog.
            for (String table : tables) {
                cluster.executeSql("ALTER TABLE %s ALTER token DROP DEFAULT".formatted(table));
            }

            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP TABLE " + String.join(", ", tables));
            runCommand("restore", cluster, "admin", directory).requireSuccess();

            assertThat(directory.resolve("manifest"))
                    .content(ISO_8859_1)
                    .doesNotContain("secret-updated", "secret-truncated");
            assertThat(tables)
                    .flatMap(table ->
                            cluster.queryRows("SELECT count(*), count(token), coalesce(max(token), '') FROM " + table))
                    .containsExactly(
                            "100|0|",
                            "0|0|",
                            "100|100|secret-unchanged",
                            "100|99|secret-mixed",
                            "100|100|secret-rewritten");
        }
    }
}
