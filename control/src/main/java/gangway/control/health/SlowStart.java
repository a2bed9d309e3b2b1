package gangway.control.health;

import gangway.control.catalog.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Raises a new worker's share of the plans gradually. Its JVM has compiled nothing, so with a full share it would delay
 * every wide query. Thread-safe. See journal/attempt-failures.md.
 */
final class SlowStart {
    static final long DURATION_MILLIS = 30_000;

    /** If more than one worker in this many is new, the others cannot take their load. */
    private static final int WORKERS_PER_NEW_WORKER = 8;

    private final Map<Integer, Long> startMillisByWorker = new HashMap<>();

    /** The highest registration index of the workers seen so far, or 0 if there were none. */
    private long lastRegistrationIndex;

    /** Records the workers that have registered since the previous call. The first workers seen count as warm. */
    synchronized void updateWorkers(List<Worker> workers, long nowMillis) {
        long previousIndex = lastRegistrationIndex;
        for (Worker worker : workers) {
            if (previousIndex != 0 && worker.registrationIndex() > previousIndex) {
                startMillisByWorker.put(worker.index(), nowMillis);
            }
            lastRegistrationIndex = Math.max(lastRegistrationIndex, worker.registrationIndex());
        }
    }

    /** Returns the workers that one plan avoids. A worker's share grows with the square of its age. */
    synchronized Set<Integer> drawAvoidedWorkers(int workerCount, RandomGenerator random, long nowMillis) {
        startMillisByWorker.values().removeIf(startMillis -> nowMillis - startMillis >= DURATION_MILLIS);
        if (startMillisByWorker.isEmpty() || startMillisByWorker.size() * WORKERS_PER_NEW_WORKER > workerCount) {
            return Set.of();
        }
        Set<Integer> avoidedWorkers = new HashSet<>();
        startMillisByWorker.forEach((workerIndex, startMillis) -> {
            double progress = (double) (nowMillis - startMillis) / DURATION_MILLIS;
            if (random.nextDouble() >= progress * progress) {
                avoidedWorkers.add(workerIndex);
            }
        });
        return avoidedWorkers;
    }
}
