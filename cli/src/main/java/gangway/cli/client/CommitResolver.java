package gangway.cli.client;

import com.google.common.util.concurrent.Uninterruptibles;
import gangway.columnar.SqlState;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.UUID;

/**
 * Commits under a request id, and finds out the outcome if the reply is lost. For that it commits another transaction with the
 * same id, which either fails because the first has committed, or keeps the first from ever committing.
 */
public record CommitResolver(ConnectionOptions server) {
    private static final Duration RESOLUTION_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration RETRY_INTERVAL = Duration.ofSeconds(1);

    /** Returns if the transaction has committed, although {@code connection} may then be broken. */
    public void commitTransaction(Connection connection) throws IOException, SQLException {
        String setId = "SET gangway.request_id = 'gangway-%s'".formatted(UUID.randomUUID());
        executeSql(connection, setId);
        try {
            connection.commit();
        } catch (SQLException exception) {
            if (!isOutcomeUnknown(exception)) {
                throw exception;
            }
            resolveOutcome(setId + "; DROP TABLE IF EXISTS pg_temp.gangway_probe", exception);
        }
    }

    private void resolveOutcome(String probeSql, SQLException commitFailure) throws IOException {
        System.err.printf(
                "The commit got no answer (%s). Checking whether it took effect.%n", commitFailure.getMessage());
        long deadlineNanos = System.nanoTime() + RESOLUTION_TIMEOUT.toNanos();
        while (true) {
            try (Connection connection = server.openConnection(ATTEMPT_TIMEOUT)) {
                executeSql(connection, probeSql);
                throw new IOException("the commit did not take effect, so nothing was stored", commitFailure);
            } catch (SQLException exception) {
                if (SqlState.UNIQUE_VIOLATION.getCode().equals(exception.getSQLState())) {
                    return;
                }
                if (System.nanoTime() - deadlineNanos > 0) {
                    throw new IOException(
                            ("the outcome of the commit is unknown, and it may have stored everything: %s%n"
                                            + "Before you repeat the command, run this within 24 hours as the same user, on any coordinator."
                                            + " It fails with \"has already committed\" if the commit took effect, and otherwise succeeds:%n%s")
                                    .formatted(exception.getMessage(), probeSql),
                            exception);
                }
            }
            Uninterruptibles.sleepUninterruptibly(RETRY_INTERVAL);
        }
    }

    /** Class 08 has the connection errors and 08007, and 57P the ends of a session. */
    private static boolean isOutcomeUnknown(SQLException exception) {
        String state = exception.getSQLState();
        return state == null || state.startsWith("08") || state.startsWith("57P");
    }

    private static void executeSql(Connection connection, String sql) throws SQLException {
        try (Statement statement = connection.createStatement()) {
            statement.execute(sql);
        }
    }
}
