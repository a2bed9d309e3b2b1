package gangway.coordinator.query;

import gangway.columnar.SqlException;
import java.util.List;

/** The {@code RETURNING} clause of a statement has failed after the write of its batch, which therefore cannot be divided. */
public final class PartialBatchException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final transient List<StatementResult> earlierResults;
    private final SqlException failure;

    PartialBatchException(List<StatementResult> earlierResults, SqlException failure) {
        super(failure);
        this.earlierResults = earlierResults;
        this.failure = failure;
    }

    /** Returns the results of the statements before the failed one. There is at least one, and the caller closes them. */
    public List<StatementResult> getEarlierResults() {
        return earlierResults;
    }

    public SqlException getFailure() {
        return failure;
    }
}
