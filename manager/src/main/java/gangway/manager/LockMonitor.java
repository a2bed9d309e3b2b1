package gangway.manager;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the longest time for which the manager's lock was held in each interval, unless it was short. Not thread-safe. */
final class LockMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(LockMonitor.class);
    private static final long INTERVAL_NANOS = Duration.ofSeconds(10).toNanos();
    private static final long MIN_LOGGED_MILLIS = Long.getLong("gangway.minLoggedLockMillis", 25);

    private long intervalStartNanos = System.nanoTime();
    private long longestHoldNanos;

    void recordHold(long startNanos, long endNanos) {
        longestHoldNanos = Math.max(longestHoldNanos, endNanos - startNanos);
        if (endNanos - intervalStartNanos >= INTERVAL_NANOS) {
            long longestMillis = TimeUnit.NANOSECONDS.toMillis(longestHoldNanos);
            if (longestMillis >= MIN_LOGGED_MILLIS) {
                LOG.info(
                        "The longest recent step held the lock for {} ms, including garbage collection", longestMillis);
            }
            intervalStartNanos = endNanos;
            longestHoldNanos = 0;
        }
    }
}
