package gangway.tests.backup;

import static gangway.tests.backup.SampleDatabase.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.PostgresServer;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Backs up random objects of every kind, and compares the restored cluster. The property {@code gangway.restore.seed} gives the seed. */
final class RandomRestoreTest {
    private static final int STEP_COUNT = Integer.getInteger("gangway.restore.steps", 500);
    private static final String IN_SCHEMAS = "IN ('public', 'books', 'Odd Schema')";
    private static final List<String> CATALOG_QUERIES = List.of(
            "SELECT team, weight, queue_order, is_paused, storage_limit_bytes FROM gangway.teams",
            "SELECT rolname, rolsuper, rolcanlogin, rolvaliduntil, rolconfig FROM pg_roles",
            "SELECT pg_get_userbyid(roleid), pg_get_userbyid(member) FROM pg_auth_members",
            "SELECT name, url, profile, readers, writers FROM gangway.locations",
            "SELECT relname, relacl FROM pg_class WHERE relnamespace = 'gangway'::regnamespace",
            "SELECT table_name, grantee, privilege_type FROM information_schema.table_privileges WHERE table_schema "
                    + IN_SCHEMAS,
            "SELECT table_name, retention_ms FROM gangway.table_history WHERE dropped_at IS NULL AND schema_name "
                    + IN_SCHEMAS,
            "SELECT table_name, max(shard) FROM gangway.shards WHERE schema_name %s GROUP BY 1".formatted(IN_SCHEMAS),
            "SELECT matviewname, ispopulated FROM pg_matviews");

    @TempDir
    Path directory;

    @Test
    void restoresEveryKindOfObject() throws Exception {
        RandomObjects objects;
        List<String> expected;
        Map<String, Long> usedValues;
        try (TestCluster source = startCluster();
                Connection connection = source.openConnection(0, "admin")) {
            objects = new RandomObjects(connection, Long.getLong("gangway.restore.seed", 0));
            assertThat(objects.runSteps(STEP_COUNT)).as("unused templates").isEmpty();
            expected = describeCluster(source);
            usedValues = drawSequenceValues(source);
            runCommand("backup", source, "admin", directory).requireSuccess();
        }
        try (TestCluster target = startCluster();
                Connection connection = target.openConnection(0, "admin")) {
            runCommand("restore", target, "admin", directory).requireSuccess();

            String transcript = String.join(";\n", objects.transcript);
            assertThat(describeCluster(target)).as(transcript).containsExactlyInAnyOrderElementsOf(expected);
            assertThat(drawSequenceValues(target))
                    .isNotEmpty()
                    .containsOnlyKeys(usedValues.keySet())
                    .allSatisfy((name, value) -> assertThat(value).as(name).isGreaterThan(usedValues.get(name)));
            assertThat(objects.rowsBySnapshotCopy).isNotEmpty();
            for (Map.Entry<String, List<String>> copy : objects.rowsBySnapshotCopy.entrySet()) {
                assertThat(RandomObjects.readRows(connection, copy.getKey()))
                        .as("%s after %s", copy.getKey(), transcript)
                        .isEqualTo(copy.getValue());
            }
        }
    }

    private static TestCluster startCluster() throws IOException {
        return TestCluster.startWithEnvironment(
                TestCluster.WITH_QUERY_HISTORY, "--managers=1", "--coordinators=1", "--workers=2");
    }

    private static Map<String, Long> drawSequenceValues(TestCluster cluster) throws SQLException {
        Map<String, Long> valuesByName = new HashMap<>();
        for (String name : cluster.queryRows("SELECT seqrelid::regclass::text FROM pg_sequence")) {
            valuesByName.put(
                    name,
                    Long.valueOf(cluster.queryRows("SELECT nextval('%s')".formatted(name))
                            .getFirst()));
        }
        return valuesByName;
    }

    /** Returns the statements of a schema dump, the rows of the catalogs that it omits, and the rows of each relation. */
    private static List<String> describeCluster(TestCluster cluster) throws SQLException {
        List<String> command = new ArrayList<>(
                List.of(PostgresServer.findProgramDirectory().resolve("pg_dump").toString(), "--schema-only"));
        RandomObjects.SCHEMAS.forEach(schema -> command.add("--schema=" + schema));
        command.add("postgresql://admin@127.0.0.1:%s/gangway"
                .formatted(cluster.getNode("coordinator-0").sqlPort()));
        String dump = GangwayCommand.runProcess(new ProcessBuilder(command)).requireSuccess();
        List<String> description =
                new ArrayList<>(List.of(dump.replaceAll("(?m)^(--|\\\\).*$", "").split(";\n")));
        description.replaceAll(String::strip);
        try (Connection connection = cluster.openConnection(0, "admin")) {
            for (String sql : CATALOG_QUERIES) {
                description.addAll(TestCluster.queryRows(connection, sql));
            }
            for (String relation : TestCluster.queryRows(connection, """
                    SELECT quote_ident(nspname) || '.' || relname FROM pg_class JOIN pg_namespace n ON n.oid = relnamespace
                    WHERE relkind IN ('r', 'v', 'm') AND nspname\s""" + IN_SCHEMAS)) {
                try {
                    description.add(relation + RandomObjects.readRows(connection, relation));
                } catch (SQLException exception) {
                    description.add(relation + " fails with " + exception.getSQLState());
                }
            }
        }
        return description;
    }
}
