package gangway.coordinator.local;

import gangway.columnar.SqlException;
import gangway.columnar.SqlState;
import java.time.Duration;

/** Limits the computation of one query without a ticket. Its virtual thread has no CPU clock, so it counts wall time. */
final class ComputeBudget {
    private static final Duration MAX_COMPUTE_TIME = Duration.ofSeconds(30);

    /** A longer time between two checkpoints is a pause of the process or its machine, which must not fail the query. */
    private static final Duration MAX_SLICE = Duration.ofSeconds(5);

    private long computeNanos;

    /** Throws 54000 once the slices exceed the limit. */
    void addSlice(long durationNanos) {
        computeNanos += Math.min(durationNanos, MAX_SLICE.toNanos());
        if (computeNanos > MAX_COMPUTE_TIME.toNanos()) {
            throw new SqlException(
                    SqlState.PROGRAM_LIMIT_EXCEEDED,
                    "query without a ticket exceeds the limit of %s s of computation"
                            .formatted(MAX_COMPUTE_TIME.toSeconds()));
        }
    }
}
