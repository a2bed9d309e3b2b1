package gangway.control.health;

import com.google.common.collect.Maps;
import gangway.control.catalog.Worker;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Keeps a new worker out of the plans during its warm-up, and then raises its share gradually. Its JVM has compiled nothing, so with a
 * full share it would delay every wide query. Thread-safe. See journal/attempt-failures.md and journal/restarted-workers.md.
 */
final class SlowStart {
    static final long DURATION_MILLIS = 30_000;

    /** A warm-up that takes longer competes with writes or other processes, and may never end. */
    static final long MAX_WARM_UP_MILLIS = 180_000;

    /** The time from a registration until the report of its warm-up has arrived. */
    static final long REPORT_DELAY_MILLIS = 3_000;

    /** If more than one worker in this many is new, the others cannot take their load. */
    private static final int WORKERS_PER_NEW_WORKER = 8;

    /** The same during the warm-up, when a worker is far slower. It admits one of three racks. */
    private static final int WORKERS_PER_WARMING_WORKER = 3;

    /** The share grows from {@code startMillis}, which is the end of the warm-up, or the registration if there is none. */
    private record NewWorker(long registrationMillis, long startMillis) {}

    private final Map<Integer, NewWorker> newWorkersByIndex = new HashMap<>();
    private final long reportDelayMillis;
    private Set<Integer> warmingWorkers = Set.of();
    private int workerCount;

    /** The highest registration index of the workers seen so far, or 0 if there were none. */
    private long lastRegistrationIndex;

    SlowStart(boolean expectsWarmUps) {
        reportDelayMillis = expectsWarmUps ? REPORT_DELAY_MILLIS : 0;
    }

    /** Records the workers that have registered since the previous call. The first workers seen count as warm. */
    synchronized void updateWorkers(List<Worker> workers, long nowMillis) {
        long previousIndex = lastRegistrationIndex;
        workerCount = 0;
        for (Worker worker : workers) {
            if (previousIndex != 0 && worker.registrationIndex() > previousIndex) {
                newWorkersByIndex.put(worker.index(), new NewWorker(nowMillis, nowMillis));
            }
            lastRegistrationIndex = Math.max(lastRegistrationIndex, worker.registrationIndex());
            workerCount += worker.membership() == Worker.Membership.DROPPED ? 0 : 1;
        }
    }

    /** Sets the workers that report an unfinished warm-up. */
    synchronized void setWarmingWorkers(Set<Integer> workerIndexes, long nowMillis) {
        advanceTime(nowMillis);
        warmingWorkers = workerIndexes;
        advanceTime(nowMillis);
    }

    /** Returns whether all plans avoid the worker because of its warm-up. */
    synchronized boolean isAwaitingWarmUp(int workerIndex, long nowMillis) {
        advanceTime(nowMillis);
        NewWorker worker = newWorkersByIndex.get(workerIndex);
        return worker != null && isAwaitingWarmUp(workerIndex, worker, nowMillis);
    }

    /** Returns the workers that one plan avoids. A worker's share grows with the square of its age. */
    synchronized Set<Integer> drawAvoidedWorkers(RandomGenerator random, long nowMillis) {
        advanceTime(nowMillis);
        Set<Integer> avoidedWorkers = new HashSet<>();
        Set<Integer> drawnWorkers = new HashSet<>();
        newWorkersByIndex.forEach((workerIndex, worker) -> {
            double progress = (double) (nowMillis - worker.startMillis()) / DURATION_MILLIS;
            if (isAwaitingWarmUp(workerIndex, worker, nowMillis)) {
                avoidedWorkers.add(workerIndex);
            } else if (random.nextDouble() >= progress * progress) {
                drawnWorkers.add(workerIndex);
            }
        });
        if ((newWorkersByIndex.size() - avoidedWorkers.size()) * WORKERS_PER_NEW_WORKER <= workerCount) {
            avoidedWorkers.addAll(drawnWorkers);
        }
        return avoidedWorkers;
    }

    private boolean isAwaitingWarmUp(int workerIndex, NewWorker worker, long nowMillis) {
        return nowMillis - worker.registrationMillis()
                < (warmingWorkers.contains(workerIndex) ? MAX_WARM_UP_MILLIS : reportDelayMillis);
    }

    private void advanceTime(long nowMillis) {
        // After a start of the whole cluster, the workers that finish last are no colder than the others.
        int unreportedCount = Maps.filterEntries(
                        newWorkersByIndex,
                        entry -> !warmingWorkers.contains(entry.getKey())
                                && isAwaitingWarmUp(entry.getKey(), entry.getValue(), nowMillis))
                .size();
        if (warmingWorkers.size() + unreportedCount > Math.ceilDiv(workerCount, WORKERS_PER_WARMING_WORKER)
                || workerCount < WORKERS_PER_WARMING_WORKER) {
            newWorkersByIndex.clear();
        }
        newWorkersByIndex.replaceAll((workerIndex, worker) -> isAwaitingWarmUp(workerIndex, worker, nowMillis)
                ? new NewWorker(worker.registrationMillis(), nowMillis)
                : worker);
        newWorkersByIndex.values().removeIf(worker -> nowMillis - worker.startMillis() >= DURATION_MILLIS);
    }
}
