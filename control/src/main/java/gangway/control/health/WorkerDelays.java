package gangway.control.health;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each worker, a moving average of the time that its recent tasks spent in the network and waiting for a core. Plans
 * use it to move shards to less loaded replicas. Thread-safe.
 */
final class WorkerDelays {
    private static final long MAX_AGE_MILLIS = 3_000;
    private static final double SAMPLE_WEIGHT = 0.25;

    private record Average(double delayNanos, long expiryMillis) {}

    private final Map<Integer, Average> averagesByWorker = new ConcurrentHashMap<>();

    void recordDelay(int workerIndex, long delayNanos, long nowMillis) {
        double previousNanos = getDelayNanos(workerIndex, nowMillis);
        double averageNanos =
                Double.isNaN(previousNanos) ? delayNanos : previousNanos + SAMPLE_WEIGHT * (delayNanos - previousNanos);
        averagesByWorker.put(workerIndex, new Average(averageNanos, nowMillis + MAX_AGE_MILLIS));
    }

    /** Returns NaN for a worker without a recent sample. */
    double getDelayNanos(int workerIndex, long nowMillis) {
        Average average = averagesByWorker.get(workerIndex);
        return average == null || nowMillis > average.expiryMillis() ? Double.NaN : average.delayNanos();
    }
}
