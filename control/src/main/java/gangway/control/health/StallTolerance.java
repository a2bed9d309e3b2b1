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
    private static final int HOST_TICKS_PER_TOTAL_SILENCE_TICK = 3;

    private StallTolerance() {}

    /** Returns the ticks that a garbage collection, a saturated core or the backoff of one connection may take. */
    public static long getProcessTicks(int workerCount) {
        return Math.min(workerCount / WORKERS_PER_PROCESS_TICK, MAX_PROCESS_TICKS);
    }

    /** Returns the ticks for which a host may be silent to all nodes. */
    static long getSilentHostTicks(int workerCount) {
        return Math.max(1, getHostTicks(workerCount) / HOST_TICKS_PER_TOTAL_SILENCE_TICK);
    }

    /** Returns for how much longer a host may be silent to other nodes while its heartbeats arrive. */
    static long getHeardHostDelayMillis(int workerCount) {
        return SilenceDetector.TICK_INTERVAL.toMillis() * (getHostTicks(workerCount) - getSilentHostTicks(workerCount));
    }

    private static long getHostTicks(int workerCount) {
        return Math.clamp(workerCount / WORKERS_PER_HOST_TICK, 1, MAX_HOST_TICKS);
    }
}
