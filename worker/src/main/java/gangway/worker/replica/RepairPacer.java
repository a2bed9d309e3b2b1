package gangway.worker.replica;

import com.google.common.util.concurrent.RateLimiter;
import java.util.function.BooleanSupplier;

/**
 * Limits the rate at which one worker copies missing files. While it runs queries, the copies get a tenth of the rate at which
 * a chunk arrives, which reflects the source's disk, the link and the load of both workers. See journal/racks.md. Thread-safe.
 */
final class RepairPacer {
    static final double MAX_BYTES_PER_SECOND = 128 << 20;

    /** Repair must end on a cluster that is always saturated. */
    static final double MIN_BYTES_PER_SECOND = 256 << 10;

    private static final double BUSY_SHARE = 0.1;
    private static final double SAMPLE_WEIGHT = 0.25;

    /** The time of a smaller chunk is mostly latency. */
    private static final int MIN_SAMPLE_BYTES = 128 << 10;

    private final BooleanSupplier isBusy;
    private final RateLimiter limiter = RateLimiter.create(MAX_BYTES_PER_SECOND);
    private final RateLimiter busyLimiter = RateLimiter.create(MAX_BYTES_PER_SECOND);
    private double nanosPerByte = 1e9 * BUSY_SHARE / MAX_BYTES_PER_SECOND;

    RepairPacer(BooleanSupplier isBusy) {
        this.isBusy = isBusy;
    }

    /**
     * Blocks until the copy that has received a chunk may request the next one.
     *
     * @param isUrgent whether the copy does not yield to queries
     */
    void awaitNextChunk(int byteCount, long elapsedNanos, boolean isUrgent) {
        limiter.acquire(Math.max(1, byteCount));
        if (!isUrgent && isBusy.getAsBoolean()) {
            busyLimiter.setRate(updateBusyRate(byteCount, elapsedNanos));
            busyLimiter.acquire(Math.max(1, byteCount));
        }
    }

    /** Adds a sample, and returns the bytes per second that copies may use beside queries. */
    synchronized double updateBusyRate(int byteCount, long elapsedNanos) {
        if (byteCount >= MIN_SAMPLE_BYTES) {
            // The rate falls at once and rises gradually, so that the first chunks of a repair are paced too.
            double sample = (double) elapsedNanos / byteCount;
            nanosPerByte = Math.max(sample, nanosPerByte + SAMPLE_WEIGHT * (sample - nanosPerByte));
        }
        return Math.clamp(BUSY_SHARE * 1e9 / nanosPerByte, MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
    }
}
