package gangway.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import gangway.tests.fixture.TestCluster;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;

/** A JDBC connection with assertions on the results of statements. */
record SqlClient(Connection connection) implements AutoCloseable {
    static void assertSqlState(String expectedState, ThrowingCallable action) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        SQLException.class,
                        exception -> assertThat(exception.getSQLState())
                                .as(exception.getMessage())
                                .isEqualTo(expectedState));
    }

    void execute(String... statements) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            for (String sql : statements) {
                statement.execute(sql);
            }
        }
    }

    /** Runs {@code sql} on another thread. The future has its SQLSTATE, which is 00000 if it succeeded. */
    CompletableFuture<String> startStatement(String sql) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try {
                        execute(sql);
                        return "00000";
                    } catch (SQLException exception) {
                        return exception.getSQLState();
                    }
                },
                Thread::startVirtualThread);
    }

    List<String> queryRows(String sql) throws SQLException {
        return TestCluster.queryRows(connection, sql);
    }

    void assertRows(String sql, String... expectedRows) throws SQLException {
        assertThat(queryRows(sql)).as(sql).containsExactly(expectedRows);
    }

    void waitForRows(String sql, String... expectedRows) {
        TestCluster.waitUntilAsserted(() -> assertRows(sql, expectedRows));
    }

    void assertError(String expectedState, String sql) {
        assertSqlState(expectedState, () -> execute(sql));
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
