package gangway.control.health;

import gangway.control.catalog.Worker;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a worker that is lost again and again out of the plans, for longer each time. Each of its outages would otherwise fail the
 * wide queries that have started since the previous one. Not thread-safe. See journal/retry-collapse.md.
 */
final class RepeatedOutages {
    /** A shorter verdict is more likely congestion than a stall. */
    static final long MIN_OUTAGE_MILLIS = 1_000;

    /** A worker's connections recover one by one, so a verdict this soon after its return belongs to the same outage. */
    static final long MIN_UPTIME_MILLIS = 2_000;

    /** The time after the second outage. It doubles with each further one. */
    static final long FIRST_AVOIDANCE_MILLIS = 10_000;

    private static final long MAX_AVOIDANCE_MILLIS = 160_000;

    /** Outages are forgotten once the worker has been in use for this long without one. */
    static final long HISTORY_MILLIS = 60_000;

    /** The outages of one boot. A restart ends the cause of most stalls, and has its own {@link SlowStart}. */
    private static final class History {
        final long registrationIndex;
        long startMillis;
        long lastDownMillis;
        boolean isCounted;
        int outageCount;
        long avoidanceMillis;
        long avoidedUntilMillis;

        History(long registrationIndex, long nowMillis) {
            this.registrationIndex = registrationIndex;
            startMillis = nowMillis;
            lastDownMillis = nowMillis;
            avoidedUntilMillis = nowMillis;
        }

        void recordDown(long nowMillis) {
            if (nowMillis - lastDownMillis >= MIN_UPTIME_MILLIS) {
                startMillis = nowMillis;
                isCounted = false;
            }
            lastDownMillis = nowMillis;
            if (!isCounted && nowMillis - startMillis >= MIN_OUTAGE_MILLIS) {
                isCounted = true;
                if (++outageCount > 1) {
                    avoidanceMillis = Math.clamp(2 * avoidanceMillis, FIRST_AVOIDANCE_MILLIS, MAX_AVOIDANCE_MILLIS);
                }
            }
            if (isCounted) {
                avoidedUntilMillis = nowMillis + avoidanceMillis;
            }
        }
    }

    private final Map<Integer, History> historiesByWorker = new HashMap<>();

    /**
     * Takes the current verdicts, and returns the workers to avoid. They include those that are still down, so that no plan uses
     * one between its return and the next verdict.
     */
    Set<Integer> updateVerdict(List<Worker> workers, Set<Integer> unreachableWorkers, long nowMillis) {
        historiesByWorker
                .entrySet()
                .removeIf(entry -> entry.getKey() >= workers.size()
                        || workers.get(entry.getKey()).registrationIndex() != entry.getValue().registrationIndex
                        || nowMillis - Math.max(entry.getValue().avoidedUntilMillis, entry.getValue().lastDownMillis)
                                > HISTORY_MILLIS);
        for (Worker worker : workers) {
            if (worker.isActive() && (!worker.isAlive() || unreachableWorkers.contains(worker.index()))) {
                historiesByWorker
                        .computeIfAbsent(worker.index(), _ -> new History(worker.registrationIndex(), nowMillis))
                        .recordDown(nowMillis);
            }
        }
        // The limit takes the workers with the most outages, and keeps those of one host together.
        return historiesByWorker.entrySet().stream()
                .filter(entry -> nowMillis < entry.getValue().avoidedUntilMillis)
                .sorted(Comparator.<Map.Entry<Integer, History>>comparingInt(entry -> -entry.getValue().outageCount)
                        .thenComparing(
                                entry -> workers.get(entry.getKey()).identity().host())
                        .thenComparing(Map.Entry::getKey))
                .limit(HealthAggregator.getMaxAvoidedCount(workers.size()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }
}
