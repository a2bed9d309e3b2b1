package gangway.tests.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.GangwayCommand;
import gangway.tests.fixture.TestCluster;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.stream.Stream;

/** A small database with every kind of object and every segment encoding. */
final class SampleDatabase {
    private SampleDatabase() {}

    static void createObjects(TestCluster cluster) throws SQLException {
        cluster.executeSql(
                "CREATE TEAM finance WITH (thread_limit = 7, weight = 2)",
                "CREATE USER ana PASSWORD 'sample password' TEAM finance",
                "CREATE SCHEMA ledger",
                """
                CREATE TABLE ledger.entries (id bigint NOT NULL, dropped integer, amount numeric(12,2), ratio numeric,
                    weight double precision, currency text, reference text, posted_at timestamptz, term interval)
                WITH (shards = 2) DISTRIBUTED BY (id)""",
                """
                INSERT INTO ledger.entries
                SELECT n, n, n * 0.25, n / 8.0, nullif(n % 4, 0) * 0.5, 'C' || n % 3, E'line\\n' || n,
                    timestamptz '2027-01-01 00:00+00' + n * interval '1 s', n % 2 * interval '1 month'
                FROM generate_series(1, 3000) AS n""",
                "DELETE FROM ledger.entries WHERE id > 2990",
                "ALTER TABLE ledger.entries DROP COLUMN dropped",
                "ALTER TABLE ledger.entries ADD COLUMN source text DEFAULT 'import'",
                "CREATE TABLE \"Old Rates\" (currency text, rate integer) DISTRIBUTED REPLICATED",
                "INSERT INTO \"Old Rates\" VALUES ('C0', 2), ('C1', NULL)",
                "CREATE VIEW known_rates AS SELECT * FROM \"Old Rates\" WHERE rate IS NOT NULL",
                "CREATE VIEW doubled_rates AS SELECT 2 * rate AS rate FROM known_rates",
                "ALTER TABLE \"Old Rates\" RENAME TO \"New Rates\"",
                "COMMENT ON TABLE ledger.entries IS 'General ledger'",
                "GRANT USAGE ON SCHEMA ledger TO finance",
                "GRANT SELECT ON ALL TABLES IN SCHEMA ledger TO finance");
    }

    static void assertComplete(TestCluster cluster) throws SQLException {
        try (Connection connection = cluster.openConnection(0, "ana")) {
            assertThat(TestCluster.queryRows(connection, """
                    SELECT count(*) || ' ' || count(DISTINCT id) FILTER (WHERE amount = id * 0.25 AND ratio = id / 8.0
                        AND weight IS NOT DISTINCT FROM nullif(id % 4, 0) * 0.5 AND currency = 'C' || id % 3
                        AND reference = E'line\\n' || id AND term = id % 2 * interval '1 month' AND source = 'import'
                        AND posted_at = timestamptz '2027-01-01 00:00+00' + id * interval '1 s' AND id <= 2990)
                    FROM ledger.entries""")).containsExactly("2990 2990");
            assertThatThrownBy(() -> TestCluster.queryRows(connection, "DELETE FROM ledger.entries"))
                    .hasMessageContaining("permission denied");
        }
        assertThat(cluster.queryRows("SELECT rate FROM doubled_rates")).containsExactly("4");
        assertThat(cluster.queryRows("SELECT obj_description('ledger.entries'::regclass)"))
                .containsExactly("General ledger");
        assertThat(cluster.queryRows("SELECT thread_limit FROM gangway.teams WHERE team = 'finance'"))
                .containsExactly("7");
    }

    static GangwayCommand.Result runCommand(
            String command, TestCluster cluster, String user, Path directory, Object... options) {
        String url = "postgresql://%s@127.0.0.1:%s/gangway"
                .formatted(user, cluster.getNode("coordinator-0").sqlPort());
        return GangwayCommand.runGangway(
                Stream.concat(Stream.of(command, "--url", url, "--directory", directory), Stream.of(options))
                        .toArray());
    }
}
