package gangway.tests.client;

import gangway.tests.fixture.TestCluster;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StorageLimitTest extends ClientTestBase {
    private static final String INSERT_SQL =
            "INSERT INTO limited_notes SELECT i, md5(i::text) FROM generate_series(1, 20000) i";

    @Test
    void refusesRowsBeyondLimitButAllowsFreeingSpace() throws SQLException {
        client.execute("CREATE TEAM limited WITH (storage_limit = '1MB')");
        try (SqlClient member = new SqlClient(cluster.openConnection(0, "limited"))) {
            member.execute("CREATE TABLE limited_notes (id int, note text)", INSERT_SQL);

            member.assertError("53100", INSERT_SQL.replace("20000", "80000"));
            member.assertRows("SELECT count(*) FROM limited_notes", "20000");
            client.assertRows(
                    "SELECT storage_limit_bytes, stored_bytes BETWEEN 1 AND storage_limit_bytes FROM gangway.teams WHERE team = 'limited'",
                    "1048576|t");

            client.execute("ALTER TEAM limited SET (storage_limit = '1kB')");
            member.execute("DELETE FROM limited_notes WHERE id = 1", "TRUNCATE limited_notes");
            client.execute("ALTER TEAM limited SET (storage_limit = 'unlimited')");
            member.execute(INSERT_SQL, "DROP TABLE limited_notes");
        }
    }

    @Test
    void storedBytesFollowOwnersTruncationsAndDrops() throws SQLException {
        String sql = "SELECT stored_bytes > 0 FROM gangway.teams WHERE team IN ('giver', 'taker') ORDER BY team";
        client.execute(
                "CREATE TEAM giver",
                "CREATE TEAM taker",
                "CREATE TABLE given AS SELECT 1 AS id",
                "ALTER TABLE given OWNER TO giver");
        client.assertRows(sql, "t", "f");
        client.execute("ALTER TABLE given OWNER TO taker");
        client.assertRows(sql, "f", "t");
        client.execute("TRUNCATE given");
        client.assertRows(sql, "f", "f");
        client.execute("INSERT INTO given VALUES (2)", "DROP TABLE given");
        client.assertRows(sql, "f", "f");
    }

    @Test
    void stopsAnEndlessWriteAtTheLimit() throws SQLException {
        client.execute("CREATE TEAM endless WITH (storage_limit = '1MB')");
        try (SqlClient member = new SqlClient(cluster.openConnection(0, "endless"))) {
            member.assertError(
                    "53100", "CREATE TABLE endless_notes AS SELECT md5(i::text) FROM generate_series(1, 2000000000) i");
        }
    }

    @Test
    void limitsTheDefinitionsOfATransactionAndOfATeam() throws Exception {
        String sql = "CREATE TEMPORARY TABLE t%1$s (n int); COMMENT ON TABLE t%1$s IS '" + "x".repeat(7 << 20) + "';";
        // The limits are lower on a smaller heap, which a local cluster derives from the machine's memory.
        try (TestCluster largeHeapCluster = TestCluster.startWithEnvironment(
                        Map.of(
                                "GANGWAY_MANAGER_JAVA_OPTIONS",
                                "-Xms64m -Xmx4g",
                                "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                                "-Dgangway.definition_limit=128MB"),
                        "--managers=1",
                        "--coordinators=1",
                        "--workers=1");
                SqlClient member = new SqlClient(largeHeapCluster.openConnection(0, "verbose"))) {
            member.assertError("54000", sql.formatted(0) + sql.formatted(1));
            member.execute(sql.formatted(0), sql.formatted(1), sql.formatted(2), sql.formatted(3));

            member.assertError("54000", sql.formatted(4));
            member.execute("DROP TABLE t0", sql.formatted(4));
        }
    }

    @Test
    void forbidsTablesOfTeamWithLimitOfZero() throws SQLException {
        client.assertError("22023", "CREATE TEAM readers WITH (storage_limit = '-1')");
        client.execute("CREATE TEAM readers WITH (storage_limit = 0)");
        try (SqlClient member = new SqlClient(cluster.openConnection(0, "readers"))) {
            member.assertError("42501", "CREATE TABLE reader_notes (id int)");
            member.assertError("42501", "CREATE TEMPORARY TABLE reader_notes AS SELECT 1 AS id");
        }
    }
}
