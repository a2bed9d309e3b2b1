package gangway.columnar;

import org.jspecify.annotations.Nullable;

/**
 * The fields of a PostgreSQL error response, as a value that can be sent between nodes and stored in a ticket.
 *
 * @param context where the error occurred, such as the line and column of a {@code COPY}
 * @param position the 1-based character index in the statement text, or 0 if there is none
 */
public record SqlError(
        SqlState state,
        String message,
        @Nullable String detail,
        @Nullable String hint,
        @Nullable String context,
        int position) {

    public SqlError(SqlState state, String message) {
        this(state, message, null, null, null, 0);
    }

    /** Returns the error of a {@link SqlException}. Any other throwable is a defect, reported as XX000. */
    public static SqlError fromThrowable(Throwable throwable) {
        return switch (throwable) {
            case SqlException exception -> exception.getError();
            case OutOfMemoryError _ -> new SqlError(SqlState.OUT_OF_MEMORY, "out of memory: " + throwable.getMessage());
            case StackOverflowError _ -> new SqlError(SqlState.STATEMENT_TOO_COMPLEX, "stack depth limit exceeded");
            default -> new SqlError(SqlState.INTERNAL_ERROR, "internal error: " + throwable);
        };
    }

    public SqlError withDetail(String detail) {
        return new SqlError(state, message, detail, hint, context, position);
    }

    public SqlError withHint(String hint) {
        return new SqlError(state, message, detail, hint, context, position);
    }

    public SqlError withContext(String context) {
        return new SqlError(state, message, detail, hint, context, position);
    }

    public SqlError withPosition(int position) {
        return new SqlError(state, message, detail, hint, context, position);
    }
}
