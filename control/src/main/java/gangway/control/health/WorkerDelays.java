package gangway.control.health;

import com.google.common.collect.Lists;
import com.google.common.math.Quantiles;
import com.google.common.primitives.Doubles;
import gangway.control.protocol.WorkerLoad;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * For each worker, the latest estimate of the time that a task spends in the network and waiting for a core. Plans use it
 * to move shards to less loaded replicas. Thread-safe.
 *
 * <p>A burst is planned long before it runs, so a worker's report lacks the plans that wait for their grants or have started since. Without
 * those, all plans would choose the same replica. See journal/scheduling-by-work.md.
 */
final class WorkerDelays {
    /**
     * A task on a busy cluster takes about this long even on a worker without a backlog, times that worker's slowdown. A slow worker
     * thus stays unattractive after its backlog has drained.
     */
    private static final double TYPICAL_TASK_NANOS = 50_000_000;

    /** A worker whose {@link CpuCosts} exceed this factor has a delay even without a backlog, since a burst may follow. */
    private static final double MAX_NORMAL_COST_FACTOR = 1.6;

    /** That delay for each unit of the excess. */
    private static final double NANOS_PER_EXCESS_COST = 200_000_000;

    /** Below this backlog on every worker, other replicas would gain nothing. */
    private static final long MIN_BUSY_NANOS = 50_000_000;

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

    /** The work of the tasks that were started between two times, at about an even rate. */
    private record StartedWork(double nanos, long firstMillis, long lastMillis) {
        /** Returns the part that was started after {@code observedAtMillis}. */
        double getUnreportedNanos(long observedAtMillis) {
            return nanos * Math.clamp((double) (lastMillis - observedAtMillis) / (lastMillis - firstMillis + 1), 0, 1);
        }
    }

    private record Transit(long nanos, long expiryMillis) {}

    private final LoadTable loads = new LoadTable();
    private final CpuCosts cpuCosts = new CpuCosts();

    /** The loads that this coordinator has heard itself, and has not yet shared. */
    private final LoadTable ownLoads = new LoadTable();

    /** They depend on this coordinator's links and pauses, so they are not shared. */
    private final Map<Integer, Transit> transitsByWorker = new ConcurrentHashMap<>();

    private final Map<Integer, QueuedWork> queuedWorkByWorker = new ConcurrentHashMap<>();

    private final Map<Integer, StartedWork> startedWorkByWorker = new ConcurrentHashMap<>();

    /** The work of this coordinator's plans since the start of the rebalancing. */
    private final Map<Integer, Double> plannedNanosByWorker = new ConcurrentHashMap<>();

    private volatile long rebalancingEndMillis = Long.MIN_VALUE;

    private volatile double taskNanos;
    private volatile boolean isBusy;

    /** The delay of a worker without a recent report. It is a number only if a costly worker needs others to compare with. */
    private volatile double defaultNanos = Double.NaN;

    void recordStage(List<CpuCosts.Sample> samples, long nowMillis) {
        cpuCosts.addStage(samples, nowMillis);
    }

    void recordReport(WorkerLoad load, long transitNanos, long nowMillis) {
        loads.addLoad(load, nowMillis);
        ownLoads.addLoad(load, nowMillis);
        transitsByWorker.put(load.workerIndex(), new Transit(transitNanos, nowMillis + LoadTable.MAX_AGE_MILLIS));
    }

    void addSharedLoads(List<WorkerLoad> sharedLoads, long nowMillis) {
        sharedLoads.forEach(load -> loads.addLoad(load, nowMillis));
        updateSummary(nowMillis);
    }

    /** Returns the loads since the previous call. One that arrives meanwhile may be lost. */
    List<WorkerLoad> pollOwnLoads(long nowMillis) {
        List<WorkerLoad> polled = ownLoads.listLoads(nowMillis);
        ownLoads.clear();
        updateSummary(nowMillis);
        return polled;
    }

    private void updateSummary(long nowMillis) {
        LongSummaryStatistics backlogs = loads.listLoads(nowMillis).stream()
                .mapToLong(WorkerLoad::backlogNanos)
                .summaryStatistics();
        taskNanos = Math.min(TYPICAL_TASK_NANOS, backlogs.getAverage());
        isBusy = backlogs.getMax() >= MIN_BUSY_NANOS;
        defaultNanos = cpuCosts.updateFactors(nowMillis) > MAX_NORMAL_COST_FACTOR
                ? backlogs.getAverage() + taskNanos
                : Double.NaN;
    }

    /** Returns whether any worker has a backlog that a plan should avoid. */
    boolean isBusy() {
        return isBusy;
    }

    void addQueuedWork(int workerIndex, double nanos, long plannedAtMillis) {
        queuedWorkByWorker.merge(workerIndex, new QueuedWork(nanos, plannedAtMillis), QueuedWork::addWork);
        if (nanos > 0 && plannedAtMillis < rebalancingEndMillis) {
            plannedNanosByWorker.merge(workerIndex, nanos, Double::sum);
        }
    }

    /** A worker reports only when it has finished a query. Until then, all plans would take it to be as idle as it was. */
    void addStartedWork(int workerIndex, double nanos, long nowMillis) {
        LoadTable.Entry load = loads.findEntry(workerIndex, nowMillis);
        if (load == null) {
            return;
        }
        startedWorkByWorker.merge(workerIndex, new StartedWork(nanos, nowMillis, nowMillis), (earlier, added) -> {
            double unreportedNanos = earlier.getUnreportedNanos(load.observedAtMillis());
            return unreportedNanos == 0
                    ? added
                    : new StartedWork(
                            unreportedNanos + nanos,
                            Math.max(earlier.firstMillis(), load.observedAtMillis()),
                            Math.max(earlier.lastMillis(), nowMillis));
        });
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
        List<WorkerLoad> knownLoads = loads.listLoads(nowMillis);
        if (!knownLoads.isEmpty()) {
            long medianNanos = (long) Quantiles.median().compute(Lists.transform(knownLoads, WorkerLoad::backlogNanos));
            knownLoads.forEach(load ->
                    loads.addLoad(new WorkerLoad(load.workerIndex(), 0, medianNanos, load.slowdown()), nowMillis));
        }
        transitsByWorker.clear();
    }

    /** Returns the CPU time per core that plans have given the worker during the current rebalancing, or NaN if there is none. */
    double getPlannedNanos(int workerIndex, long nowMillis) {
        return nowMillis < rebalancingEndMillis ? plannedNanosByWorker.getOrDefault(workerIndex, 0.0) : Double.NaN;
    }

    /** Returns whether a worker outside {@code ignoredWorkers} has a far longer delay than the median worker. */
    boolean hasOverloadedWorker(Set<Integer> ignoredWorkers, long nowMillis) {
        double[] knownDelays = loads.listLoads(nowMillis).stream()
                .filter(load -> !ignoredWorkers.contains(load.workerIndex()))
                .mapToDouble(load -> getDelayNanos(load.workerIndex(), nowMillis))
                .toArray();
        return knownDelays.length > 0
                && Doubles.max(knownDelays)
                        > MIN_OVERLOAD_NANOS
                                + OVERLOAD_FACTOR * Quantiles.median().computeInPlace(knownDelays);
    }

    /** Returns NaN if nothing is known of the worker. */
    double getDelayNanos(int workerIndex, long nowMillis) {
        LoadTable.Entry load = loads.findEntry(workerIndex, nowMillis);
        double costFactor = cpuCosts.getFactor(workerIndex);
        double excessNanos = NANOS_PER_EXCESS_COST * Math.max(0, costFactor - MAX_NORMAL_COST_FACTOR);
        if (load == null) {
            return excessNanos + costFactor * defaultNanos;
        }
        Transit transit = transitsByWorker.get(workerIndex);
        long transitNanos = transit == null || nowMillis > transit.expiryMillis() ? 0 : transit.nanos();
        QueuedWork queued = queuedWorkByWorker.get(workerIndex);
        double reportedNanos =
                (double) transitNanos + costFactor * ((double) load.backlogNanos() + load.slowdown() * taskNanos);
        StartedWork started = startedWorkByWorker.get(workerIndex);
        double ownNanos = (queued == null ? 0 : queued.getNanos(nowMillis))
                + (started == null ? 0 : started.getUnreportedNanos(load.observedAtMillis()));
        return excessNanos
                + reportedNanos
                + Math.min(
                        QUEUED_WORK_WEIGHT * costFactor * load.slowdown() * ownNanos,
                        MAX_QUEUED_WORK_PER_DELAY * reportedNanos);
    }
}
