package gangway.columnar;

import com.google.common.base.Ascii;
import org.jspecify.annotations.Nullable;

/** An error that ends a statement. The throw site chooses the SQLSTATE that the client receives. */
public final class SqlException extends RuntimeException {
    /** A message can quote a value of any size, and is logged and stored with its ticket. */
    private static final int MAX_MESSAGE_LENGTH = 8192;

    private final SqlError error;

    public SqlException(SqlState state, String message) {
        this(createError(state, message));
    }

    public SqlException(SqlState state, String message, String hint) {
        this(createError(state, message).withHint(hint));
    }

    public SqlException(SqlState state, String message, Throwable cause) {
        this(createError(state, message), cause);
    }

    public SqlException(SqlError error) {
        this(error, null);
    }

    public SqlException(SqlError error, @Nullable Throwable cause) {
        super(error.message(), cause);
        this.error = error;
    }

    /** Returns an exception with SQLSTATE 0A000 and the message "{@code feature} is not supported". */
    public static SqlException createUnsupported(String feature) {
        return new SqlException(SqlState.FEATURE_NOT_SUPPORTED, feature + " is not supported");
    }

    public SqlError getError() {
        return error;
    }

    public SqlState getState() {
        return error.state();
    }

    private static SqlError createError(SqlState state, String message) {
        return new SqlError(state, Ascii.truncate(message, MAX_MESSAGE_LENGTH, "..."));
    }
}
