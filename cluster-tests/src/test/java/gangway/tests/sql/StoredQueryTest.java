package gangway.tests.sql;

import static gangway.tests.fixture.TestCluster.queryRows;
import static gangway.tests.fixture.TestCluster.waitUntilAsserted;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** Materialized views and SQL functions beside privileges, caches, history and backups. The SQL files compare them with PostgreSQL's. */
final class StoredQueryTest {
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        cluster = TestCluster.start("--managers", 1, "--coordinators", 2, "--workers", 3);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void functionReadsWithThePrivilegesOfItsCaller() throws SQLException {
        try (Connection owner = openTeam("payroll");
                Connection caller = openTeam("visitor")) {
            execute(owner, """
                    CREATE TABLE salaries AS SELECT 7 AS amount;
                    CREATE FUNCTION sum_salaries() RETURNS bigint LANGUAGE sql AS 'SELECT sum(amount) FROM payroll.salaries';
                    CREATE FUNCTION double_value(x int) RETURNS int RETURN 2 * x;
                    CREATE VIEW total AS SELECT sum_salaries()""");
            assertThat(findState(caller, "SELECT payroll.double_value(1)")).isEqualTo("42501");
            assertThat(queryRows(caller, "SELECT prosrc FROM pg_proc WHERE proname = 'double_value'"))
                    .containsExactly("");

            execute(owner, "GRANT SELECT ON total TO visitor");
            assertThat(queryRows(caller, "SELECT payroll.double_value(1)")).containsExactly("2");
            assertThat(findState(caller, "SELECT payroll.sum_salaries()")).isEqualTo("42501");
            assertThat(findState(caller, "TABLE payroll.total")).isEqualTo("42501");
            assertThat(findState(caller, "DROP FUNCTION payroll.double_value")).isEqualTo("42501");

            execute(
                    owner,
                    "GRANT SELECT ON salaries TO visitor; REVOKE ALL ON ALL TABLES IN SCHEMA payroll FROM PUBLIC");
            assertThat(queryRows(caller, "SELECT payroll.sum_salaries()")).containsExactly("7");

            execute(owner, "REVOKE EXECUTE ON ALL FUNCTIONS IN SCHEMA payroll FROM PUBLIC");
            assertThat(findState(caller, "SELECT payroll.sum_salaries()")).isEqualTo("42501");
            assertThat(findState(caller, "SELECT payroll.double_value(1)")).isEqualTo("42501");
            execute(owner, "GRANT EXECUTE ON FUNCTION double_value(integer) TO visitor");
            assertThat(queryRows(caller, "SELECT payroll.double_value(1)")).containsExactly("2");
        }
    }

    @Test
    void refreshByAnAdministratorReadsOnlyWhatTheOwnerMay() throws SQLException {
        try (Connection source = openTeam("source");
                Connection owner = openTeam("copier");
                Connection reader = openTeam("reader");
                Connection administrator = cluster.openConnection(0, "admin")) {
            execute(source, "CREATE TABLE rates AS SELECT 1 AS rate; GRANT SELECT ON rates TO copier");
            execute(owner, """
                    CREATE MATERIALIZED VIEW copied AS SELECT rate, current_user AS team FROM source.rates;
                    GRANT SELECT ON copied TO reader""");
            execute(source, "UPDATE rates SET rate = 2");
            assertThat(findState(reader, "REFRESH MATERIALIZED VIEW copier.copied"))
                    .isEqualTo("42501");
            execute(administrator, "REFRESH MATERIALIZED VIEW copier.copied");
            assertThat(queryRows(administrator, "SELECT current_user, * FROM copier.copied"))
                    .containsExactly("admin|2|copier");

            execute(source, "REVOKE SELECT ON rates FROM copier; UPDATE rates SET rate = 3");

            assertThat(findState(administrator, "REFRESH MATERIALIZED VIEW copier.copied"))
                    .isEqualTo("42501");
            assertThat(queryRows(administrator, "SELECT current_user")).containsExactly("admin");
            assertThat(queryRows(reader, "SELECT rate FROM copier.copied")).containsExactly("2");
        }
    }

    @Test
    void refusesARefreshThatReadsItsOwnViewThroughAFunction() throws SQLException {
        try (Connection owner = openTeam("circular")) {
            execute(owner, """
                    CREATE FUNCTION count_rows() RETURNS bigint RETURN 7;
                    CREATE MATERIALIZED VIEW counted AS SELECT count_rows();
                    CREATE OR REPLACE FUNCTION count_rows() RETURNS bigint RETURN (SELECT count(*) FROM counted)""");

            assertThat(findState(owner, "REFRESH MATERIALIZED VIEW counted")).isEqualTo("0A000");
            assertThat(queryRows(owner, "TABLE counted")).containsExactly("7");
            execute(owner, "DROP FUNCTION count_rows CASCADE");
        }
    }

    @Test
    void countsALargeArgumentForEachUse() throws SQLException {
        try (Connection owner = openTeam("repeating")) {
            execute(owner, "CREATE TABLE codes AS SELECT 1 AS code");
            execute(owner, "CREATE FUNCTION add_inner(a int[], i int) RETURNS int RETURN 0" + " + a[i]".repeat(100));
            execute(
                    owner,
                    "CREATE FUNCTION add_outer(a int[], i int) RETURNS int RETURN 0"
                            + " + add_inner(a, i)".repeat(100));
            String array = "{1%s}".formatted(",1".repeat(200_000));

            assertThat(queryRows(owner, "SELECT add_outer('{1}', code) FROM codes"))
                    .containsExactly("10000");
            assertThat(findState(owner, "SELECT add_outer('%s', code) FROM codes".formatted(array)))
                    .isIn("54001", "53200");
            try (PreparedStatement statement = owner.prepareStatement("SELECT add_outer(?, code) FROM codes")) {
                statement.setObject(1, array, Types.OTHER);
                assertThatThrownBy(statement::executeQuery)
                        .hasMessageContaining("memory")
                        .hasMessageNotContaining("Java heap");
            }
        }
    }

    @Test
    void cachedPlansAndResultsFollowAChangeThroughAnotherCoordinator() throws SQLException {
        try (Connection writer = openTeam("cached");
                Connection reader = cluster.openConnection(1, "cached")) {
            execute(writer, "CREATE TABLE items AS SELECT generate_series(1, 100000) AS id");
            for (int round = 1; round <= 10; round++) {
                execute(writer, "CREATE OR REPLACE FUNCTION shift(x int) RETURNS int RETURN x + " + round);
                execute(
                        writer,
                        round == 1
                                ? "CREATE MATERIALIZED VIEW shifted AS SELECT shift(id) AS id FROM items"
                                : "REFRESH MATERIALIZED VIEW CONCURRENTLY shifted");
                for (String sql :
                        List.of("SELECT shift(1)", "SELECT min(shift(id)) FROM items", "SELECT min(id) FROM shifted")) {
                    for (int repeat = 0; repeat < 3; repeat++) {
                        assertThat(queryRows(reader, sql)).as(sql).containsExactly(Integer.toString(1 + round));
                    }
                }
            }
        }
    }

    @Test
    void concurrentRefreshesNeverShowPartialOrDoubledRows() throws Exception {
        try (Connection owner = openTeam("racing");
                ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
            execute(owner, """
                    CREATE TABLE items AS SELECT generate_series(1, 1000) AS id;
                    CREATE MATERIALIZED VIEW copied AS TABLE items""");
            List<Callable<List<String>>> clients = new ArrayList<>();
            for (int index = 0; index < 4; index++) {
                int coordinatorIndex = index % 2;
                clients.add(() -> {
                    try (Connection connection = cluster.openConnection(coordinatorIndex, "racing")) {
                        List<String> counts = new ArrayList<>();
                        for (int round = 0; round < 10; round++) {
                            assertThat(findState(connection, "REFRESH MATERIALIZED VIEW copied"))
                                    .isIn(null, "40001");
                            counts.addAll(queryRows(connection, "SELECT count(*) FROM copied"));
                        }
                        return counts;
                    }
                });
            }

            for (Future<List<String>> counts : executor.invokeAll(clients)) {
                assertThat(counts.get()).hasSize(10).containsOnly("1000");
            }
        }
    }

    @Test
    void httpQueryRefreshesAViewWhoseSnapshotKeepsTheEarlierRows() throws Exception {
        try (Connection owner = openTeam("scheduled")) {
            execute(owner, """
                    CREATE TABLE items AS SELECT 1 AS id;
                    CREATE MATERIALIZED VIEW total AS SELECT sum(id) FROM items""");
            execute(owner, "CREATE SNAPSHOT before_refresh FOR SCHEMA scheduled");
            execute(owner, "INSERT INTO items VALUES (2)");
            execute(owner, "ALTER MATERIALIZED VIEW total SET (shards = 2)");

            String body = JsonMapper.shared().writeValueAsString(Map.of("sql", "REFRESH MATERIALIZED VIEW total"));
            assertThat(cluster.sendHttp(1, "scheduled", "POST", "/v1/queries", body)
                            .statusCode())
                    .isEqualTo(202);

            waitUntilAsserted(() -> assertThat(queryRows(owner, "TABLE total")).containsExactly("3"));
            assertThat(queryRows(owner, "TABLE total FOR SNAPSHOT before_refresh"))
                    .containsExactly("1");
            assertThat(findState(owner, "RESTORE TABLE total FOR SNAPSHOT before_refresh"))
                    .isEqualTo("42809");
        }
    }

    @Test
    void backupKeepsDefinitionsAcrossARenamedSchema(@TempDir Path directory) throws Exception {
        cluster.executeSql("""
                CREATE SCHEMA original;
                CREATE TABLE original.items AS SELECT 1 AS id;
                CREATE FUNCTION original.shift(x int, distance int = 10) RETURNS int RETURN x + distance;
                CREATE MATERIALIZED VIEW original.shifted AS SELECT original.shift(id) FROM original.items;
                CREATE MATERIALIZED VIEW original.unpopulated AS TABLE original.shifted WITH NO DATA;
                INSERT INTO original.items VALUES (2);
                ALTER SCHEMA original RENAME TO renamed""");
        runCommand("backup", cluster, directory);
        try (TestCluster target = TestCluster.start("--managers", 1, "--coordinators", 1, "--workers", 1);
                Connection connection = target.openConnection(0, "admin")) {
            runCommand("restore", target, directory);

            assertThat(queryRows(connection, "TABLE renamed.shifted")).containsExactly("11");
            assertThat(findState(connection, "TABLE renamed.unpopulated")).isEqualTo("55000");
            execute(connection, "REFRESH MATERIALIZED VIEW renamed.shifted");
            assertThat(queryRows(connection, "TABLE renamed.shifted ORDER BY 1"))
                    .containsExactly("11", "12");
            assertThat(findState(connection, "DROP FUNCTION renamed.shift")).isEqualTo("2BP01");
        }
    }

    private static void runCommand(String name, TestCluster server, Path directory) {
        String url = "postgresql://admin@127.0.0.1:%s/gangway"
                .formatted(server.getNode("coordinator-0").sqlPort());
        GangwayCommand.runGangway(name, "--url", url, "--directory", directory).requireSuccess();
    }

    /** Connects as a new team, whose schema comes first in its search path. */
    private static Connection openTeam(String team) throws SQLException {
        Connection connection = cluster.openConnection(0, team);
        execute(connection, "CREATE SCHEMA " + team);
        return connection;
    }

    private static void execute(Connection connection, String sql) throws SQLException {
        try (var statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }

    /** Returns the SQLSTATE of {@code sql}, or null if it succeeds. */
    private static @Nullable String findState(Connection connection, String sql) {
        return QueryOutcome.executeSql(connection, sql).sqlState();
    }
}
