package gangway.coordinator.pgwire;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;

/** An error after which the message stream cannot be resumed, so the connection ends. */
final class FatalException extends RuntimeException {
    private final SqlError error;

    FatalException(SqlState state, String message) {
        super(message);
        error = new SqlError(state, message);
    }

    SqlError getError() {
        return error;
    }
}
