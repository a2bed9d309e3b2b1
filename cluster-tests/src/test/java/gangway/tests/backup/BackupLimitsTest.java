package gangway.tests.backup;

import static gangway.tests.backup.SampleDatabase.runCommand;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.MoreCollectors;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import gangway.cli.client.CopyStream;
import gangway.coordinator.backup.BackupManifest;
import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupLimitsTest {
    @TempDir
    Path directory;

    @Test
    void savesTheOtherTablesIfASegmentIsDamagedOnEveryReplica() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql(
                    "CREATE TABLE damaged WITH (shards = 1) AS SELECT md5(n::text) FROM generate_series(1, 50000) n",
                    "CREATE TABLE intact AS SELECT generate_series(1, 100) AS n");
            cluster.stopCluster();
            Path file = MoreFiles.listFiles(Path.of(cluster.getNode("worker-0").dataDirectory(), "segments")).stream()
                    .filter(path -> path.toString().endsWith(".segment"))
                    .collect(MoreCollectors.onlyElement());
            byte[] bytes = Files.readAllBytes(file);
            bytes[bytes.length / 2] ^= 1;
            Files.write(file, bytes);
            cluster.startCluster();

            assertFailure(runCommand("backup", cluster, "admin", directory), "Table public.damaged is damaged");
            cluster.executeSql("DROP TABLE damaged, intact");

            assertFailure(runCommand("restore", cluster, "admin", directory), "[public.damaged]");
            assertThat(cluster.queryRows("SELECT count(*), to_regclass('damaged') IS NULL FROM intact"))
                    .containsExactly("100|t");
        }
    }

    @Test
    void restoresARowThatNoMessageCanHold() throws Exception {
        try (TestCluster source = startCluster("256m", "--worker-memory", "3g")) {
            source.executeSql(
                    "CREATE TABLE sizes AS SELECT 35000000 AS length",
                    "CREATE TABLE wide WITH (shards = 1) AS SELECT %s FROM sizes"
                            .formatted(listColumns("repeat('x', length)", 8)),
                    "CREATE TABLE notes WITH (shards = 4) AS SELECT n, repeat(n::text, length / 2) AS note FROM sizes, generate_series(1, 6) n");
            runCommand("backup", source, "admin", directory).requireSuccess();
        }
        try (TestCluster target = startClusterWithHeaps("256m", "5g", "--workers=2", "--worker-memory=3g")) {
            runCommand("restore", target, "admin", directory).requireSuccess();

            assertThat(target.queryRows("SELECT length(c0), c0 = c7 FROM wide")).containsExactly("35000000|t");
            assertThat(target.queryRows("SELECT sum(n) FROM notes WHERE note = repeat(n::text, 17500000)"))
                    .containsExactly("21");
        }
    }

    @Test
    void restoresValuesBeyondTheLimitsOfInput() throws Exception {
        try (TestCluster cluster = startCluster("256m", "--worker-memory", "2g")) {
            cluster.executeSql(
                    "CREATE TABLE long_array AS SELECT array_agg(n) AS v FROM generate_series(1, 2100000) n",
                    "CREATE TABLE long_json AS SELECT json_agg(n) AS v FROM generate_series(1, 2100000) n",
                    "CREATE TABLE addends AS SELECT repeat('9', 131072)::numeric AS v FROM generate_series(1, 2)",
                    "CREATE TABLE long_sum AS SELECT sum(v) AS v FROM addends",
                    "CREATE TEAM finance",
                    "CREATE USER ana TEAM finance",
                    "GRANT INSERT ON addends TO finance");
            String query = """
                    SELECT (SELECT cardinality(v) || ' ' || v[2100000] FROM long_array),
                        (SELECT md5(v::text) FROM long_json), (SELECT md5(v::text) FROM long_sum)""";
            List<String> expectedRows = cluster.queryRows(query);
            try (Connection connection = cluster.openConnection(0, "ana")) {
                assertThatThrownBy(() -> CopyStream.openForStoredRows(connection, "addends"))
                        .hasMessageContaining("COPY format \"stored\"");
            }

            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP TABLE long_array, long_json, addends, long_sum", "DROP USER ana");
            runCommand("restore", cluster, "admin", directory).requireSuccess();

            assertThat(cluster.queryRows(query)).isEqualTo(expectedRows);
            assertThatThrownBy(() -> cluster.executeSql("SELECT '294246-12-31 23:59:59.9'::timestamp::timestamp(0)"))
                    .hasMessageContaining("out of range");
        }
    }

    @Test
    void restoresTheOtherTablesIfANodeLacksTheMemoryForARow() throws Exception {
        try (TestCluster source = startCluster("256m", "--worker-memory", "3g")) {
            source.executeSql(
                    "CREATE TABLE long_array AS SELECT array_agg(n) FROM generate_series(1, 10000000) n",
                    "CREATE TABLE small AS SELECT 7 AS n");
            runCommand("backup", source, "admin", directory).requireSuccess();
        }
        for (List<String> heaps : List.of(List.of("512m", "3g"), List.of("6g", "256m"))) {
            try (TestCluster target = startClusterWithHeaps(
                    "256m", heaps.getFirst(), "--workers=1", "--worker-memory=" + heaps.getLast())) {
                GangwayCommand.Result result = runCommand("restore", target, "admin", directory);

                assertFailure(result, "public.long_array needs more memory");
                assertThat(target.queryRows("SELECT n, to_regclass('long_array') IS NULL FROM small"))
                        .containsExactly("7|t");
            }
        }
    }

    @Test
    void restoresTeamSettingsAsFarAsTheWorkersAllow() throws Exception {
        try (TestCluster source = startCluster("256m", "--worker-threads", 64)) {
            source.executeSql(
                    "CREATE TEAM finance WITH (thread_limit = 40)", "CREATE TEAM audit WITH (thread_limit = 5)");
            runCommand("backup", source, "admin", directory).requireSuccess();
        }
        try (TestCluster target = startCluster("256m", "--worker-threads", 32)) {
            target.executeSql("CREATE TEAM audit WITH (storage_limit = '1MB')");

            assertThat(runCommand("restore", target, "admin", directory).requireSuccess())
                    .contains("thread_limit of team finance from 40 to 32");

            assertThat(target.queryRows("""
                    SELECT team, thread_limit, storage_limit_bytes IS NULL FROM gangway.teams
                    WHERE team IN ('audit', 'finance') ORDER BY team""")).containsExactly("audit|5|t", "finance|32|t");
        }
    }

    @Test
    void restoresTheSettingsOfUsersIncludingTheRestoringOne() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql(
                    "CREATE TABLE charges AS SELECT 1 AS n",
                    "ALTER USER admin SET search_path = ledger",
                    "CREATE TEAM finance WITH (queue_order = 'fair')",
                    "CREATE USER cfo TEAM finance",
                    "ALTER USER cfo SET gangway.max_priority = 'urgent'");
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql(
                    "DROP USER cfo",
                    "DROP TEAM finance",
                    "DROP TABLE public.charges",
                    "ALTER USER admin SET search_path = drafts",
                    "ALTER USER admin SET statement_timeout = '1h'",
                    "ALTER USER admin SET idle_in_transaction_session_timeout = 1");

            runCommand("restore", cluster, "admin", directory).requireSuccess();

            assertThat(cluster.queryRows("SELECT current_setting('search_path'), current_setting('statement_timeout')"))
                    .containsExactly("ledger|1h");
            try (Connection connection = cluster.openConnection(0, "cfo");
                    Statement statement = connection.createStatement()) {
                assertThatNoException().isThrownBy(() -> statement.execute("SET gangway.priority = 'urgent'"));
            }
        }
    }

    @Test
    void logsTheObjectsThatARestoreCreates() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql(
                    "CREATE USER ana PASSWORD 'secret' SUPERUSER TEAM admin", "CREATE TABLE charges (n int)");
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP USER ana", "DROP TABLE charges");

            runCommand("restore", cluster, "admin", directory).requireSuccess();
            runCommand("restore", cluster, "admin", directory, "--table", "charges", "--as", "copied")
                    .requireSuccess();

            TestCluster.waitUntilAsserted(
                    () -> assertThat(Files.readAllLines(cluster.getDirectory().resolve("logs/coordinator-0.log")))
                            .filteredOn(line -> line.contains("Catalog statement"))
                            .anyMatch(line -> line.matches(".*CREATE USER .*ana.* SUPERUSER TEAM .*admin.*"))
                            .anyMatch(line -> line.matches(".*RESTORE USER .*ana.* SUPERUSER TEAM .*admin.*"))
                            .anyMatch(line -> line.contains("RESTORE TABLE public.charges"))
                            .anyMatch(line -> line.contains("RESTORE TABLE public.copied"))
                            .noneMatch(line -> line.contains("secret")));
        }
    }

    /** 0.4.0 could commit a grant after its team was dropped. */
    @Test
    void givesNoExistingTeamThePrivilegesOfADroppedOne() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql(
                    "CREATE TEAM interns", "CREATE TABLE salaries (n int)", "GRANT SELECT ON salaries TO interns");
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            Path file = directory.resolve("manifest");
            BackupManifest saved = BackupManifest.fromBytes(Files.readAllBytes(file));
            Files.write(
                    file,
                    new BackupManifest(
                                    saved.schemas(),
                                    saved.tables(),
                                    saved.views(),
                                    List.of(),
                                    saved.users(),
                                    saved.locations(),
                                    saved.origin(),
                                    saved.contents())
                            .toBytes());
            cluster.executeSql("DROP TABLE salaries");

            assertFailure(runCommand("restore", cluster, "admin", directory), "dropped team \"interns\"");

            cluster.executeSql("REVOKE ALL ON SCHEMA public FROM interns", "DROP TEAM interns");
            runCommand("restore", cluster, "admin", directory).requireSuccess();
        }
    }

    @Test
    void restoresRowsBeyondTheStorageLimitsOfTheTarget() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql(
                    "CREATE TEAM finance WITH (storage_limit = '5GB')",
                    "CREATE TABLE charges AS SELECT md5(n::text) FROM generate_series(1, 200000) n",
                    "ALTER TABLE charges OWNER TO finance");
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql(
                    "DROP TABLE public.charges",
                    "ALTER TEAM finance SET (storage_limit = '1MB')",
                    "ALTER TEAM admin SET (storage_limit = '1MB')");

            assertFailure(runCommand("restore", cluster, "admin", directory, "--table", "charges"), "53100");
            runCommand("restore", cluster, "admin", directory).requireSuccess();

            assertThat(cluster.queryRows("SELECT count(*) FROM charges")).containsExactly("200000");
            assertThat(cluster.queryRows("SELECT team FROM gangway.teams WHERE stored_bytes > 0"))
                    .containsExactly("finance");
        }
    }

    /** The statistics of 40,000 columns exceed the commit limit of a manager with 256 MiB. */
    @Test
    void restoresMoreColumnsThanOneCommitCanFill() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql("CREATE SCHEMA wide");
            for (int index = 0; index < 25; index++) {
                cluster.executeSql("CREATE TABLE wide.t%s WITH (shards = 1) AS SELECT %s"
                        .formatted(index, listColumns(String.valueOf(index), 1600)));
            }
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP SCHEMA wide CASCADE");

            runCommand("restore", cluster, "admin", directory).requireSuccess();

            assertThat(cluster.queryRows("SELECT t1.c0, t24.c1599 FROM wide.t1, wide.t24"))
                    .containsExactly("1|24");
        }
    }

    @Test
    void restoresMoreTablesOfSnapshotsThanOneCommitCanHold() throws Exception {
        try (TestCluster cluster = startCluster("256m")) {
            cluster.executeSql("CREATE TABLE wide WITH (shards = 1) AS SELECT " + listColumns("7", 1600) + " LIMIT 0");
            for (int index = 0; index < 150; index++) {
                cluster.executeSql("CREATE SNAPSHOT s%s FOR TABLE wide".formatted(index));
            }
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP TABLE wide");

            assertThat(runCommand("restore", cluster, "admin", directory).requireSuccess())
                    .contains("further transactions");

            assertThat(cluster.queryRows("SELECT count(*) FROM pg_tables WHERE tablename = 'wide'"))
                    .containsExactly("151");
        }
    }

    @Test
    void savesAndRestoresAManifestThatExceedsTheMemoryOfAQuery() throws Exception {
        try (TestCluster cluster = startCluster("2g")) {
            cluster.executeSql("CREATE TABLE base AS SELECT 7 AS n", "CREATE VIEW v0 AS TABLE base");
            for (int index = 1; index <= 50; index++) {
                cluster.executeSql(
                        "CREATE VIEW v%s AS TABLE v%s".formatted(index, index - 1),
                        "COMMENT ON VIEW v%s IS '%s'".formatted(index, "x".repeat(1 << 20)));
            }
            // The oldest view now depends on the newest.
            cluster.executeSql("CREATE VIEW newest AS TABLE base", "CREATE OR REPLACE VIEW v0 AS TABLE newest");
            runCommand("backup", cluster, "admin", directory).requireSuccess();
            cluster.executeSql("DROP TABLE base CASCADE");

            runCommand("restore", cluster, "admin", directory).requireSuccess();

            assertThat(cluster.queryRows("TABLE v50")).containsExactly("7");
            assertThat(cluster.queryRows("SELECT length(obj_description('v50'::regclass))"))
                    .containsExactly("1048576");
        }
    }

    private static TestCluster startCluster(String managerHeap, Object... options) throws Exception {
        return startClusterWithHeaps(managerHeap, "2g", ObjectArrays.concat("--workers=1", options));
    }

    private static TestCluster startClusterWithHeaps(String managerHeap, String coordinatorHeap, Object... options)
            throws Exception {
        return TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_MANAGER_JAVA_OPTIONS",
                        "-Xms64m -Xmx" + managerHeap,
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx" + coordinatorHeap),
                ObjectArrays.concat(new Object[] {"--managers=1", "--coordinators=1"}, options, Object.class));
    }

    private static String listColumns(String expression, int columnCount) {
        return IntStream.range(0, columnCount)
                .mapToObj(index -> expression + " AS c" + index)
                .collect(joining(", "));
    }

    private static void assertFailure(GangwayCommand.Result result, String message) {
        assertThat(result.output()).contains(message).doesNotContain("\tat ");
        assertThat(result.exitStatus()).isEqualTo(1);
    }
}
