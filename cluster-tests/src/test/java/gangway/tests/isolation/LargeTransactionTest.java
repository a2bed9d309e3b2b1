package gangway.tests.isolation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import gangway.tests.fixture.TestCluster;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;

/** Transactions of many writes to a wide table, on a manager whose heap allows a commit record of 12 MiB. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
final class LargeTransactionTest {
    private TestCluster cluster;

    @BeforeAll
    void startCluster() throws Exception {
        cluster = TestCluster.startWithEnvironment(
                Map.of(
                        "GANGWAY_MANAGER_JAVA_OPTIONS",
                        "-Xms64m -Xmx256m",
                        "GANGWAY_COORDINATOR_JAVA_OPTIONS",
                        "-Xms64m -Xmx512m"),
                "--managers=1",
                "--coordinators=2",
                "--workers=1");
        cluster.executeSql("CREATE TABLE staged WITH (shards = 1) AS SELECT %s DISTRIBUTED BY (c0)"
                .formatted(IntStream.range(0, 1600)
                        .mapToObj(index -> "1 AS c" + index)
                        .collect(joining(", "))));
    }

    @AfterAll
    void stopCluster() throws IOException {
        cluster.close();
    }

    @Test
    void commitsManyInserts() throws SQLException {
        cluster.executeSql("CREATE TABLE features (LIKE staged) WITH (shards = 1)");

        runTransaction("INSERT INTO features SELECT * FROM staged", 120);

        assertThat(cluster.queryRows("SELECT count(*) FROM features")).containsExactly("120");
    }

    @Test
    void refusesOnlyTheCommitThatTheManagerCannotHold() throws SQLException {
        cluster.executeSql("CREATE TABLE counters WITH (shards = 1) AS SELECT * FROM staged DISTRIBUTED BY (c0)");

        runTransaction("UPDATE counters SET c1 = c1 + 1", 20);
        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> runTransaction("UPDATE counters SET c1 = c1 + 1", 30))
                .returns("54000", SQLException::getSQLState);

        assertThat(cluster.queryRows("SELECT c1 FROM counters")).containsExactly("21");
    }

    @Test
    void chargesUncommittedWritesToTheSession() throws SQLException {
        cluster.executeSql("CREATE TABLE history (LIKE staged) WITH (shards = 1)");

        assertThatExceptionOfType(SQLException.class)
                .isThrownBy(() -> runTransaction("INSERT INTO history SELECT * FROM staged", 230))
                .returns("53200", SQLException::getSQLState);
    }

    private void runTransaction(String sql, int statementCount) throws SQLException {
        try (Connection connection = cluster.openConnection(0, "admin");
                Statement statement = connection.createStatement()) {
            connection.setAutoCommit(false);
            for (int count = 0; count < statementCount; count++) {
                statement.execute(sql);
            }
            connection.commit();
        }
    }
}
