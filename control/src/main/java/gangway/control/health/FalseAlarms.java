package gangway.control.health;

import com.google.common.collect.Maps;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;

/**
 * Delays verdicts after one has proved wrong. Congestion silences links as an outage does, and each repeated attempt
 * would add to it. Not thread-safe. See journal/worker-health.md.
 */
final class FalseAlarms {
    /** Congestion silences a live worker for up to this long. */
    private static final long MAX_ALARM_MILLIS = 10_000;

    /** For this long after an outage, short verdicts on its worker are no false alarms. */
    private static final long RECOVERY_MILLIS = 20_000;

    private static final long DELAY_STEP_MILLIS = 2_000;
    private static final long MAX_DELAY_MILLIS = 8_000;
    private static final int DECAY_DIVISOR = 8;
    private static final long HISTORY_MILLIS = 120_000;

    /** After a real outage, a worker's connections recover one by one, which causes short verdicts. */
    private final Map<Integer, Long> outageMillisByWorker = new HashMap<>();

    private Map<Integer, Long> verdictMillisByWorker = Map.of();
    private long peakDelayMillis;
    private long peakAtMillis;

    void updateVerdict(Set<Integer> unreachableWorkers, IntPredicate isAlive, long nowMillis) {
        outageMillisByWorker.values().removeIf(outageMillis -> nowMillis - outageMillis > RECOVERY_MILLIS);
        verdictMillisByWorker.forEach((workerIndex, verdictMillis) -> {
            if (!isAlive.test(workerIndex) || nowMillis - verdictMillis >= MAX_ALARM_MILLIS) {
                outageMillisByWorker.put(workerIndex, nowMillis);
            } else if (!unreachableWorkers.contains(workerIndex) && !outageMillisByWorker.containsKey(workerIndex)) {
                recordFalseAlarm(verdictMillis, nowMillis);
            }
        });
        verdictMillisByWorker =
                Maps.toMap(unreachableWorkers, index -> verdictMillisByWorker.getOrDefault(index, nowMillis));
    }

    /** Returns the workers of the latest verdict. */
    Set<Integer> getWorkers() {
        return verdictMillisByWorker.keySet();
    }

    /** Returns for how long a link must have been broken before it counts. */
    long getDelayMillis(long nowMillis) {
        return Math.clamp(peakDelayMillis - (nowMillis - peakAtMillis) / DECAY_DIVISOR, 0, peakDelayMillis);
    }

    private void recordFalseAlarm(long verdictMillis, long nowMillis) {
        // An alarm that began before the latest increase belongs to the same event.
        if (peakDelayMillis == 0 || verdictMillis > peakAtMillis) {
            long earlierMillis = nowMillis - peakAtMillis < HISTORY_MILLIS ? peakDelayMillis : 0;
            peakDelayMillis = Math.min(MAX_DELAY_MILLIS, earlierMillis + DELAY_STEP_MILLIS);
            peakAtMillis = nowMillis;
        }
    }
}
