package gangway.control.ticket;

import com.google.common.collect.ImmutableList;
import java.util.Collections;
import java.util.List;

/**
 * A team's counters since its creation.
 *
 * @param waitMillis the time from submission to first admission, summed over the admitted tickets
 * @param waitBucketCounts the admitted tickets by wait. Element {@code i} counts those whose smallest sufficient bound
 *     is {@code WAIT_BOUNDS_MILLIS[i]}, and the last element those above every bound.
 * @param cpuMillis the workers' CPU time in ended grants, except those of a coordinator that crashed
 * @param reservedThreadMillis threads times duration, summed over the ended grants
 */
public record TeamUsage(
        long succeededCount,
        long failedCount,
        long cancelledCount,
        long waitMillis,
        List<Long> waitBucketCounts,
        long cpuMillis,
        long reservedThreadMillis) {
    /** Part of the snapshot format. */
    public static final ImmutableList<Long> WAIT_BOUNDS_MILLIS =
            ImmutableList.of(10L, 100L, 1_000L, 3_000L, 10_000L, 60_000L, 600_000L);

    public static final TeamUsage ZERO =
            new TeamUsage(0, 0, 0, 0, Collections.nCopies(WAIT_BOUNDS_MILLIS.size() + 1, 0L), 0, 0);

    public long countAdmitted() {
        return waitBucketCounts.stream().mapToLong(Long::longValue).sum();
    }

    public long countFinished() {
        return succeededCount + failedCount + cancelledCount;
    }
}
