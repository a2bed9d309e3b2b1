package gangway.control.health;

import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each worker, the latest estimate of the time that a task spends in the network and waiting for a core. Plans use it
 * to move shards to less loaded replicas. Thread-safe.
 *
 * <p>A burst is planned long before it runs, so a worker's report lacks the plans that still wait for their grants. Without
 * those, all plans would choose the same replica. See journal/scheduling-by-work.md.
 */
final class WorkerDelays {
    private static final long MAX_AGE_MILLIS = 3_000;

    /** Queued work decays with this time constant, so that of a cancelled or paused ticket needs no removal. */
    private static final double QUEUED_WORK_DECAY_MILLIS = 10_000;

    /** The other coordinators together are taken to have queued as much as this one. */
    private static final double QUEUED_WORK_WEIGHT = 2;

    /** Tickets may wait for their team's limit, so queued work counts only up to this multiple of the reported delay. */
    private static final double MAX_QUEUED_WORK_PER_DELAY = 10;

    /** For this long after the loss of a worker, plans even out their work. Then the reported delays show the new load. */
    static final long REBALANCING_MILLIS = 10_000;

    private static final double OVERLOAD_FACTOR = 2;
    private static final double MIN_OVERLOAD_NANOS = 500_000_000;

    private record QueuedWork(double nanos, long atMillis) {
        double getNanos(long nowMillis) {
            return nanos * Math.exp((double) (atMillis - nowMillis) / QUEUED_WORK_DECAY_MILLIS);
        }

        QueuedWork addWork(QueuedWork other) {
            long latestMillis = Math.max(atMillis, other.atMillis);
            return new QueuedWork(Math.max(0, getNanos(latestMillis) + other.getNanos(latestMillis)), latestMillis);
        }
    }

    private record Delay(long nanos, long expiryMillis) {}

    private final Map<Integer, Delay> delaysByWorker = new ConcurrentHashMap<>();
    private final Map<Integer, QueuedWork> queuedWorkByWorker = new ConcurrentHashMap<>();

    /** The work of this coordinator's plans since the start of the rebalancing. */
    private final Map<Integer, Double> plannedNanosByWorker = new ConcurrentHashMap<>();

    private volatile long rebalancingEndMillis = Long.MIN_VALUE;

    void recordDelay(int workerIndex, long delayNanos, long nowMillis) {
        delaysByWorker.put(workerIndex, new Delay(delayNanos, nowMillis + MAX_AGE_MILLIS));
    }

    void addQueuedWork(int workerIndex, double nanos, long plannedAtMillis) {
        queuedWorkByWorker.merge(workerIndex, new QueuedWork(nanos, plannedAtMillis), QueuedWork::addWork);
        if (nanos > 0 && plannedAtMillis < rebalancingEndMillis) {
            plannedNanosByWorker.merge(workerIndex, nanos, Double::sum);
        }
    }

    /**
     * The shards of a missing worker fall to the few workers with their other replicas, and all repeated attempts are planned
     * before any report shows that. The reports so far describe the attempts that have just failed, so only their median remains.
     */
    synchronized void startRebalancing(long nowMillis) {
        if (nowMillis >= rebalancingEndMillis) {
            plannedNanosByWorker.clear();
        }
        rebalancingEndMillis = nowMillis + REBALANCING_MILLIS;
        List<Long> knownNanos = delaysByWorker.values().stream()
                .filter(delay -> nowMillis <= delay.expiryMillis())
                .map(Delay::nanos)
                .toList();
        if (!knownNanos.isEmpty()) {
            long medianNanos = (long) Quantiles.median().compute(knownNanos);
            delaysByWorker.replaceAll((_, delay) -> new Delay(medianNanos, delay.expiryMillis()));
        }
    }

    /** Returns the CPU time per core that plans have given the worker during the current rebalancing, or NaN if there is none. */
    double getPlannedNanos(int workerIndex, long nowMillis) {
        return nowMillis < rebalancingEndMillis ? plannedNanosByWorker.getOrDefault(workerIndex, 0.0) : Double.NaN;
    }

    /** Returns whether a worker outside {@code ignoredWorkers} has a far longer delay than the median worker. */
    boolean hasOverloadedWorker(Set<Integer> ignoredWorkers, long nowMillis) {
        double[] knownDelays = listKnownDelays(ignoredWorkers, nowMillis);
        return knownDelays.length > 0 && Doubles.max(knownDelays) > computeOverloadNanos(knownDelays);
    }

    /** Returns the delay above which a worker is overloaded. */
    double computeOverloadNanos(long nowMillis) {
        return computeOverloadNanos(listKnownDelays(Set.of(), nowMillis));
    }

    private static double computeOverloadNanos(double[] knownDelays) {
        return MIN_OVERLOAD_NANOS
                + (knownDelays.length == 0
                        ? 0
                        : OVERLOAD_FACTOR * Quantiles.median().computeInPlace(knownDelays));
    }

    private double[] listKnownDelays(Set<Integer> ignoredWorkers, long nowMillis) {
        return delaysByWorker.keySet().stream()
                .filter(workerIndex -> !ignoredWorkers.contains(workerIndex))
                .mapToDouble(workerIndex -> getDelayNanos(workerIndex, nowMillis))
                .filter(Double::isFinite)
                .toArray();
    }

    /** Returns NaN for a worker without a recent report. */
    double getDelayNanos(int workerIndex, long nowMillis) {
        Delay delay = delaysByWorker.get(workerIndex);
        if (delay == null || nowMillis > delay.expiryMillis()) {
            return Double.NaN;
        }
        QueuedWork queued = queuedWorkByWorker.get(workerIndex);
        double reportedNanos = (double) delay.nanos();
        double queuedNanos = queued == null ? 0 : QUEUED_WORK_WEIGHT * queued.getNanos(nowMillis);
        return reportedNanos + Math.min(queuedNanos, MAX_QUEUED_WORK_PER_DELAY * reportedNanos);
    }
}
