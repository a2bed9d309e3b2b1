package gangway.control.query;

import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Decides when a write gives up an attempt that waits for a stalled disk. One serves all its attempts. Not thread-safe. */
public final class StallPolicy {
    public static final long CHECK_INTERVAL_MILLIS = 1_000;

    /** A worker reports its disk once that has completed no sync for this long. */
    public static final Duration DETECTION_TIME = Duration.ofSeconds(10);

    private static final long DETECTION_CHECK_COUNT = DETECTION_TIME.toMillis() / CHECK_INTERVAL_MILLIS;

    /** The verdicts on several disks that stalled together arrive within this many checks. */
    private static final int MIN_STALLED_CHECK_COUNT = 1;

    /** A write is repeated once it has waited for one of this many parts of the attempt's time, including the detection. */
    private static final int ATTEMPT_TO_STALL_RATIO = 4;

    /** A stalled disk that the running attempt needs, and another attempt would not. */
    public enum Stall {
        /** Replicas copy a large segment from its writer's disk. */
        WRITER("the disk of a writer is stalled"),

        /** The required replicas of an attempt are fixed at its start, so only another can omit one after a repair. */
        REPLICA("the disk of a replica is stalled");

        private final String message;

        Stall(String message) {
            this.message = message;
        }
    }

    private final RetryPolicy retries;
    private int checkCount;
    private int stalledCheckCount;
    private boolean hasReplacedWriters;

    public StallPolicy(RetryPolicy retries) {
        this.retries = retries;
    }

    public void onAttemptStarted() {
        checkCount = 0;
        stalledCheckCount = 0;
    }

    /** Returns whether the host should look for a {@link Stall#WRITER}. A statement replaces its writers once. */
    public boolean canReplaceWriters() {
        return !hasReplacedWriters;
    }

    /** Takes one periodic observation. Returns the cause with which the host fails the attempt, or null if it continues. */
    public @Nullable FailureCause onCheck(@Nullable Stall stall) {
        if (stall != null
                && stalledCheckCount >= MIN_STALLED_CHECK_COUNT
                && (DETECTION_CHECK_COUNT + stalledCheckCount) * ATTEMPT_TO_STALL_RATIO > checkCount
                && retries.tryAbandonAttempt()) {
            hasReplacedWriters |= stall == Stall.WRITER;
            return new FailureCause.NodeLoss(stall.message, List.of());
        }
        checkCount++;
        stalledCheckCount = stall == null ? 0 : stalledCheckCount + 1;
        return null;
    }
}
