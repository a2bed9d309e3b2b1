package gangway.columnar;

import com.google.common.base.Ascii;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a PostgreSQL error response, as a value that can be sent between nodes and stored in a ticket.
 *
 * @param context where the error occurred, such as the line and column of a {@code COPY}
 * @param position the 1-based character index in the statement text, or 0 if there is none
 * @param kind the cause, if Gangway acts on it. Clients and finished tickets do not get it.
 */
public record SqlError(
        SqlState state,
        String message,
        @Nullable String detail,
        @Nullable String hint,
        @Nullable String context,
        int position,
        @Nullable ErrorKind kind) {

    /** A message may quote a value of any size, and is copied to logs and to the managers. */
    private static final int MAX_TEXT_LENGTH = 16 << 10;

    public SqlError {
        message = Ascii.truncate(message, MAX_TEXT_LENGTH, "...");
        detail = detail == null ? null : Ascii.truncate(detail, MAX_TEXT_LENGTH, "...");
    }

    public SqlError(
            SqlState state,
            String message,
            @Nullable String detail,
            @Nullable String hint,
            @Nullable String context,
            int position) {
        this(state, message, detail, hint, context, position, null);
    }

    public SqlError(SqlState state, String message) {
        this(state, message, null, null, null, 0, null);
    }

    /** Returns the error of a {@link SqlException}. Any other throwable is a defect, reported as XX000. */
    public static SqlError fromThrowable(Throwable throwable) {
        return switch (throwable) {
            case SqlException exception -> exception.getError();
            case CompletionException wrapper when wrapper.getCause() != null -> fromThrowable(wrapper.getCause());
            case OutOfMemoryError _ -> new SqlError(SqlState.OUT_OF_MEMORY, "out of memory: " + throwable.getMessage());
            case StackOverflowError _ -> new SqlError(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
            default -> new SqlError(SqlState.INTERNAL_ERROR, "internal error: " + throwable);
        };
    }

    public SqlError withKind(@Nullable ErrorKind kind) {
        return new SqlError(state, message, detail, hint, context, position, kind);
    }

    public SqlError withDetail(String detail) {
        return new SqlError(state, message, detail, hint, context, position, kind);
    }

    public SqlError withHint(String hint) {
        return new SqlError(state, message, detail, hint, context, position, kind);
    }

    public SqlError withContext(String context) {
        return new SqlError(state, message, detail, hint, context, position, kind);
    }

    public SqlError withPosition(int position) {
        return new SqlError(state, message, detail, hint, context, position, kind);
    }
}
