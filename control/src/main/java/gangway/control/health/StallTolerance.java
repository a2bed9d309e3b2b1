package gangway.control.health;

import gangway.control.protocol.Timeouts;
import gangway.control.query.SilenceDetector;
import java.time.Duration;

/**
 * The time for which a worker or a host may stall without a fault. Until a stall ends, no observation distinguishes it from a
 * fault. Each wide query meets the longest stall among all workers, so the tolerance grows with their number. See
 * journal/false-verdicts.md.
 */
public final class StallTolerance {
    private static final int WORKERS_PER_PROCESS_TICK = 8;

    /** It exceeds {@link Timeouts#WORKER_TIMEOUT_MILLIS}, so in a large cluster the heartbeats decide on a single process. */
    private static final long MAX_PROCESS_TICKS = SilenceDetector.countTicks(Duration.ofSeconds(5));

    private static final int WORKERS_PER_HOST_TICK = 64;
    private static final long MAX_HOST_TICKS = SilenceDetector.countTicks(Duration.ofSeconds(2));

    private StallTolerance() {}

    /** Returns the ticks that a garbage collection, a saturated core or the backoff of one connection may take. */
    public static long getProcessTicks(int workerCount) {
        return Math.min(workerCount / WORKERS_PER_PROCESS_TICK, MAX_PROCESS_TICKS);
    }

    /** Returns the ticks for which all processes of a host, or its kernel, may be silent. */
    static long getHostTicks(int workerCount) {
        return Math.min(workerCount / WORKERS_PER_HOST_TICK, MAX_HOST_TICKS);
    }
}
