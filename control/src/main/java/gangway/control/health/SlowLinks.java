package gangway.control.health;

import gangway.control.catalog.Worker;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the hosts whose workers have reported a slow link out of the plans. Only traffic that saturates a link shows its rate, so the
 * verdict expires, and lasts longer each time that it returns. Not thread-safe. See journal/slow-links.md.
 */
final class SlowLinks {
    static final long FIRST_AVOIDANCE_MILLIS = 10_000;
    private static final long MAX_AVOIDANCE_MILLIS = 160_000;

    /** A host's verdicts are forgotten this long after the end of its latest. */
    static final long HISTORY_MILLIS = 60_000;

    private record Verdict(long avoidanceMillis, long endMillis) {}

    private final Map<String, Verdict> verdictsByHost = new HashMap<>();

    /** Ignores the report if the other workers could not take the host's load. */
    void addReport(Worker reporter, List<Worker> workers, long nowMillis) {
        String host = reporter.identity().host();
        verdictsByHost.values().removeIf(verdict -> nowMillis - verdict.endMillis() > HISTORY_MILLIS);
        long avoidedCount = workers.stream()
                .filter(worker -> worker.isAlive()
                        && (isAvoided(worker, nowMillis)
                                || worker.identity().host().equals(host)))
                .count();
        if (isAvoided(reporter, nowMillis) || avoidedCount > HealthAggregator.getMaxAvoidedCount(workers.size())) {
            return;
        }
        Verdict previous = verdictsByHost.get(host);
        long avoidanceMillis = previous == null
                ? FIRST_AVOIDANCE_MILLIS
                : Math.min(2 * previous.avoidanceMillis(), MAX_AVOIDANCE_MILLIS);
        verdictsByHost.put(host, new Verdict(avoidanceMillis, nowMillis + avoidanceMillis));
    }

    Set<Integer> findAvoidedWorkers(List<Worker> workers, long nowMillis) {
        return workers.stream()
                .filter(worker -> worker.isAlive() && isAvoided(worker, nowMillis))
                .map(Worker::index)
                .collect(Collectors.toSet());
    }

    private boolean isAvoided(Worker worker, long nowMillis) {
        Verdict verdict = verdictsByHost.get(worker.identity().host());
        return verdict != null && nowMillis < verdict.endMillis();
    }
}
