package gangway.control.health;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Delays verdicts after one has proved wrong. Congestion silences links as an outage does, and each repeated attempt
 * would add to it. Not thread-safe. See journal/worker-health.md.
 */
final class FalseAlarms {
    /** A worker that is reachable again within this time would have been worth the wait. */
    private static final long MAX_ALARM_MILLIS = 3_000;

    private static final long DELAY_STEP_MILLIS = 2_000;
    private static final long MAX_DELAY_MILLIS = 8_000;
    private static final int DECAY_DIVISOR = 8;

    private Map<Integer, Long> verdictMillisByWorker = Map.of();
    private long peakDelayMillis;
    private long peakAtMillis;

    void updateVerdict(Set<Integer> unreachableWorkers, IntPredicate isAlive, long nowMillis) {
        // The alarms that began before the latest increase belong to the same event.
        boolean isWrong = verdictMillisByWorker.entrySet().stream()
                .anyMatch(verdict -> !unreachableWorkers.contains(verdict.getKey())
                        && isAlive.test(verdict.getKey())
                        && nowMillis - verdict.getValue() < MAX_ALARM_MILLIS
                        && (peakDelayMillis == 0 || verdict.getValue() > peakAtMillis));
        if (isWrong) {
            peakDelayMillis = Math.min(MAX_DELAY_MILLIS, getDelayMillis(nowMillis) + DELAY_STEP_MILLIS);
            peakAtMillis = nowMillis;
        }
        verdictMillisByWorker =
                Maps.toMap(unreachableWorkers, index -> verdictMillisByWorker.getOrDefault(index, nowMillis));
    }

    /** Returns for how long a link must have been broken before it counts. */
    long getDelayMillis(long nowMillis) {
        return Math.clamp(peakDelayMillis - (nowMillis - peakAtMillis) / DECAY_DIVISOR, 0, peakDelayMillis);
    }
}
