package gangway.control.ticket;

import gangway.columnar.SqlError;
import gangway.columnar.SqlState;

/** A request id with the user who chose it. A later user of the same name has another {@code userId}. */
public record RequestKey(String userName, long userId, String requestId) {
    /** Returns the error of a transaction that can't be answered from the record of this id's commit. */
    public SqlError createAlreadyCommittedError() {
        return new SqlError(
                        SqlState.UNIQUE_VIOLATION,
                        "a transaction with request id \"%s\" has already committed".formatted(requestId))
                .withDetail("This transaction is not an exact repeat of it, and has changed nothing.")
                .withHint("Use a new request id for each different transaction.");
    }
}
