package gangway.benchmark.monthend;

import gangway.benchmark.QueryResult;
import java.sql.SQLException;
import org.jspecify.annotations.Nullable;

/** What a client got for one query: a result or an error. Times count from the start of the trace. */
public record QueryOutcome(
        TraceQuery query,
        long submitNanos,
        long finishNanos,
        @Nullable QueryResult result,
        @Nullable SQLException error) {

    /** Returns the time from submission to the last row, which is infinite after an error. */
    public double getLatencyMillis() {
        return error == null ? (finishNanos - submitNanos) / 1e6 : Double.POSITIVE_INFINITY;
    }
}
