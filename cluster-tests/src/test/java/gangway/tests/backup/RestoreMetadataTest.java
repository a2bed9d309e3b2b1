package gangway.tests.backup;

import static gangway.tests.backup.SampleDatabase.runCommand;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores into a manager that has 42 MiB for the catalog, as the source had. */
final class RestoreMetadataTest {
    private static final String TABLE_QUERY =
            "SELECT tablename, tableowner FROM pg_tables WHERE schemaname = 'public' ORDER BY 1";

    /** The definitions of this many tables with long column names exceed the limit. */
    private static final int EXCESSIVE_SNAPSHOT_COUNT = 80;

    private static final String LONG_PREFIX = "c".repeat(58);

    @TempDir
    Path directory;

    @Test
    void restoresTeamsThatHadFilledTheSource() throws Exception {
        List<String> expectedRows;
        try (TestCluster source = startCluster()) {
            for (String team : List.of("finance", "sales")) {
                try (Connection connection = source.openConnection(0, team);
                        Statement statement = connection.createStatement()) {
                    assertThatThrownBy(() -> {
                                for (int index = 0; index < 100; index++) {
                                    statement.execute(formatCreation("public." + team + index, "c"));
                                }
                            })
                            .hasMessageContaining("team \"%s\" would hold".formatted(team));
                }
            }
            expectedRows = source.queryRows(TABLE_QUERY);
            runCommand("backup", source, "admin", directory).requireSuccess();
        }
        try (TestCluster target = startCluster()) {
            runCommand("restore", target, "admin", directory).requireSuccess();

            assertThat(target.queryRows(TABLE_QUERY)).isEqualTo(expectedRows);
            assertThat(target.queryRows("SELECT c1599 FROM finance0")).containsExactly("7");
        }
    }

    @Test
    void restoresSnapshotsWhoseStatisticsDoNotFit() throws Exception {
        try (TestCluster cluster = startCluster()) {
            assertThat(restoreSnapshots(cluster, "c", 25).requireSuccess()).contains("no statistics");

            assertThat(listRestoredSchemas(cluster)).hasSize(26);
            assertThat(cluster.queryRows(
                            "SELECT a.c0, b.c1599 FROM s0_public.wide a JOIN s24_public.wide b USING (c1)"))
                    .containsExactly("7|7");
        }
    }

    @Test
    void namesTheOmittedCopiesAndLeavesRoomForWrites() throws Exception {
        try (TestCluster cluster = startCluster()) {
            GangwayCommand.Result result = restoreSnapshots(cluster, LONG_PREFIX, EXCESSIVE_SNAPSHOT_COUNT);

            assertThat(result.output()).contains("everything was restored except");
            assertThat(result.exitStatus()).isEqualTo(1);
            String omissions = result.output().substring(result.output().indexOf("everything was restored except"));
            List<String> schemas = listRestoredSchemas(cluster);
            assertThat(schemas).contains("public", "s0_public");
            for (int index = 0; index < EXCESSIVE_SNAPSHOT_COUNT; index++) {
                String schema = "s%s_public".formatted(index);
                assertThat(omissions.contains(schema + ".wide")).as(schema).isNotEqualTo(schemas.contains(schema));
            }
            cluster.executeSql("INSERT INTO wide VALUES (8)");
            assertThat(cluster.queryRows("SELECT sum(%s0) FROM wide".formatted(LONG_PREFIX)))
                    .containsExactly("15");
        }
    }

    @Test
    @ExpectedToFail(
            value = "NE4: each copy of a snapshot has its own definition",
            withExceptions = AssertionError.class)
    void restoresSnapshotsWhoseDefinitionsDoNotFit() throws Exception {
        try (TestCluster cluster = startCluster()) {
            assertThat(restoreSnapshots(cluster, LONG_PREFIX, EXCESSIVE_SNAPSHOT_COUNT)
                            .exitStatus())
                    .isZero();
        }
    }

    private GangwayCommand.Result restoreSnapshots(TestCluster cluster, String columnPrefix, int snapshotCount)
            throws Exception {
        cluster.executeSql(formatCreation("wide", columnPrefix));
        for (int index = 0; index < snapshotCount; index++) {
            cluster.executeSql("CREATE SNAPSHOT s%s FOR TABLE wide".formatted(index));
        }
        runCommand("backup", cluster, "admin", directory).requireSuccess();
        cluster.executeSql("DROP TABLE wide");
        return runCommand("restore", cluster, "admin", directory);
    }

    private static List<String> listRestoredSchemas(TestCluster cluster) throws Exception {
        return cluster.queryRows("SELECT schemaname FROM pg_tables WHERE tablename = 'wide'");
    }

    private static String formatCreation(String table, String columnPrefix) {
        return IntStream.range(0, 1600)
                .mapToObj(index -> "7 AS " + columnPrefix + index)
                .collect(joining(", ", "CREATE TABLE %s WITH (shards = 1) AS SELECT ".formatted(table), ""));
    }

    private static TestCluster startCluster() throws Exception {
        return TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_MANAGER_JAVA_OPTIONS",
                        "-Xms64m -Xmx128m",
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx1g"),
                "--managers=1",
                "--coordinators=1",
                "--workers=1");
    }
}
