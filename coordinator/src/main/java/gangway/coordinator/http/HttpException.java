package gangway.coordinator.http;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;

/** A failed request whose status does not follow from its SQLSTATE. */
final class HttpException extends RuntimeException {
    private final int status;
    private final SqlError error;

    HttpException(int status, SqlState state, String message) {
        super(message);
        this.status = status;
        error = new SqlError(state, message);
    }

    int getStatus() {
        return status;
    }

    SqlError getError() {
        return error;
    }
}
