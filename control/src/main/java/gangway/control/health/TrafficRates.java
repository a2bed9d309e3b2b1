package gangway.control.health;

import com.google.common.collect.Maps;
import com.google.common.math.Quantiles;
import gangway.control.protocol.Timeouts;
import java.util.HashMap;
import java.util.Map;

/** The rates that the workers' hosts have recently reached, with which each {@link LinkRateTracker} compares its own. Not thread-safe. */
public final class TrafficRates {
    static final long RETENTION_MILLIS = 3 * Timeouts.HEARTBEAT_INTERVAL_MILLIS;

    private record Rate(long bytesPerSecond, long atMillis) {}

    private final Map<Integer, Rate> ratesByWorker = new HashMap<>();
    private long medianBytesPerSecond;

    public void addRate(int workerIndex, long bytesPerSecond, long nowMillis) {
        ratesByWorker.put(workerIndex, new Rate(bytesPerSecond, nowMillis));
    }

    public void updateMedian(long nowMillis) {
        ratesByWorker.values().removeIf(rate -> nowMillis - rate.atMillis() > RETENTION_MILLIS);
        medianBytesPerSecond = ratesByWorker.isEmpty()
                ? 0
                : (long) Quantiles.median()
                        .compute(Maps.transformValues(ratesByWorker, Rate::bytesPerSecond)
                                .values());
    }

    public long getMedianBytesPerSecond() {
        return medianBytesPerSecond;
    }
}
