package gangway.control.health;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each worker, the latest estimate of the time that a task spends in the network and waiting for a core. Plans use it
 * to move shards to less loaded replicas. Thread-safe.
 */
final class WorkerDelays {
    private static final long MAX_AGE_MILLIS = 3_000;

    private record Delay(long nanos, long expiryMillis) {}

    private final Map<Integer, Delay> delaysByWorker = new ConcurrentHashMap<>();

    void recordDelay(int workerIndex, long delayNanos, long nowMillis) {
        delaysByWorker.put(workerIndex, new Delay(delayNanos, nowMillis + MAX_AGE_MILLIS));
    }

    /** Returns NaN for a worker without a recent report. */
    double getDelayNanos(int workerIndex, long nowMillis) {
        Delay delay = delaysByWorker.get(workerIndex);
        return delay == null || nowMillis > delay.expiryMillis() ? Double.NaN : (double) delay.nanos();
    }
}
