package gangway.rpc.query;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;
import java.util.List;
import java.util.concurrent.CompletionException;

/**
 * The cause of a failed attempt.
 *
 * @param suspectedWorkers the workers that the next attempt should avoid
 * @param isShortage whether the attempt lacked memory or disk space only because others used it
 */
public record QueryFailure(SqlError error, List<Integer> suspectedWorkers, boolean isShortage) {
    public QueryFailure(SqlError error, List<Integer> suspectedWorkers) {
        this(error, suspectedWorkers, /* isShortage= */ false);
    }

    public QueryFailure(SqlError error) {
        this(error, List.of());
    }

    public static QueryFailure fromThrowable(Throwable throwable) {
        Throwable cause = throwable instanceof CompletionException ? throwable.getCause() : null;
        return new QueryFailure(SqlError.fromThrowable(cause == null ? throwable : cause));
    }

    public static QueryFailure fromShortage(SqlError error) {
        return new QueryFailure(error, List.of(), /* isShortage= */ true);
    }

    /** Returns a failure with SQLSTATE 40001. */
    public static QueryFailure fromLostNodes(String message, List<Integer> suspectedWorkers) {
        return new QueryFailure(new SqlError(SqlState.SERIALIZATION_FAILURE, message), suspectedWorkers);
    }

    /** Returns whether the cause is a node or a concurrent statement, and not the statement itself. */
    public boolean isRetryable() {
        return error.state() == SqlState.SERIALIZATION_FAILURE || !suspectedWorkers.isEmpty() || isShortage;
    }
}
