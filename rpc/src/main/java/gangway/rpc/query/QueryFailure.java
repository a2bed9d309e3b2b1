package gangway.rpc.query;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * The cause of a failed attempt.
 *
 * @param suspectedWorkers the workers that the next attempt should avoid
 */
public record QueryFailure(SqlError error, List<Integer> suspectedWorkers) {
    public QueryFailure(SqlError error) {
        this(error, List.of());
    }

    public static QueryFailure fromThrowable(Throwable throwable) {
        Throwable cause = throwable instanceof CompletionException ? throwable.getCause() : null;
        return new QueryFailure(SqlError.fromThrowable(cause == null ? throwable : cause));
    }

    /** Returns a failure with SQLSTATE 40001. */
    public static QueryFailure fromLostNodes(String message, List<Integer> suspectedWorkers) {
        return new QueryFailure(new SqlError(SqlState.SERIALIZATION_FAILURE, message), suspectedWorkers);
    }

    /** Returns whether the cause is a node or a concurrent write, and not the statement itself. */
    public boolean isRetryable() {
        return error.state() == SqlState.SERIALIZATION_FAILURE || !suspectedWorkers.isEmpty();
    }
}
