package gangway.control.health;

import com.google.common.collect.Sets;
import gangway.control.catalog.Worker;
import gangway.control.protocol.ClusterHealth;
import gangway.control.protocol.ManagerMessage.HealthReport;
import gangway.control.protocol.Timeouts;
import gangway.control.protocol.WorkerLoad;
import gangway.control.query.DiscardBudget;
import gangway.control.query.FailureCause;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;

/** A coordinator's view of the workers: the managers' verdict, and its own evidence, which may be newer. Thread-safe. */
public final class WorkerHealth {
    /** Long enough for a probe to fail, or for a worker that has lost a file to report that to the managers. */
    private static final long SUSPICION_MILLIS = 3_000 * Timeouts.WORKER_TIMEOUT_FACTOR;

    /** The time from the start of an attempt to the report of a worker that waited for no other worker's rows. */
    public record Sample(int workerIndex, long durationMillis, long processedRowCount) {}

    private final Map<Integer, Long> suspicionExpiriesByWorker = new ConcurrentHashMap<>();
    private final StragglerDetector stragglerDetector = new StragglerDetector();
    private final SlowStart slowStart;
    private final WorkerDelays delays = new WorkerDelays();
    private final DiscardBudget discardBudget = new DiscardBudget();
    private volatile ClusterHealth clusterHealth = ClusterHealth.HEALTHY;
    private volatile Set<Integer> brokenLinks = Set.of();
    private volatile Set<Integer> slowWorkers = Set.of();

    public WorkerHealth() {
        this(/* expectsWarmUps= */ false);
    }

    /** With {@code expectsWarmUps}, plans avoid a new worker even before it has reported its warm-up. */
    public WorkerHealth(boolean expectsWarmUps) {
        slowStart = new SlowStart(expectsWarmUps);
    }

    public void setClusterHealth(ClusterHealth health, long nowMillis) {
        if (!clusterHealth.unreachableWorkers().containsAll(health.unreachableWorkers())
                || !clusterHealth.degradedWorkers().containsAll(health.degradedWorkers())) {
            delays.startRebalancing(nowMillis);
        }
        clusterHealth = health;
        slowStart.setWarmingWorkers(health.warmingWorkers(), nowMillis);
    }

    public void updateWorkers(List<Worker> workers, long nowMillis) {
        slowStart.updateWorkers(workers, nowMillis);
    }

    /** Suspects the workers that {@code cause} names, and returns them. */
    public List<Integer> recordFailure(FailureCause cause, long nowMillis) {
        List<Integer> workerIndexes = switch (cause) {
            case FailureCause.NodeLoss loss -> loss.suspectedWorkers();
            case FailureCause.DiskFault fault -> List.of(fault.workerIndex());
            default -> List.of();
        };
        if (!workerIndexes.isEmpty() && !getSuspectedWorkers().containsAll(workerIndexes)) {
            delays.startRebalancing(nowMillis);
        }
        workerIndexes.forEach(workerIndex -> suspicionExpiriesByWorker.put(workerIndex, nowMillis + SUSPICION_MILLIS));
        return workerIndexes;
    }

    /** Records the load in a worker's report, and for how long the start message and the report were in the network. */
    public void recordReport(WorkerLoad load, long transitNanos, long nowMillis) {
        delays.recordReport(load, transitNanos, nowMillis);
    }

    /** Returns the loads that {@link #recordReport} got since the previous call, for the other coordinators. */
    public List<WorkerLoad> pollOwnLoads(long nowMillis) {
        return delays.pollOwnLoads(nowMillis);
    }

    public void addSharedLoads(List<WorkerLoad> loads, long nowMillis) {
        delays.addSharedLoads(loads, nowMillis);
    }

    /** Records the CPU time per core of a task that waits for its grant. The negated {@code nanos}, with the same time, removes it. */
    public void addQueuedWork(int workerIndex, double nanos, long plannedAtMillis) {
        delays.addQueuedWork(workerIndex, nanos, plannedAtMillis);
    }

    /** Records the CPU time per core of a task that starts now. It counts until the worker's next report. */
    public void addStartedWork(int workerIndex, double nanos, long nowMillis) {
        delays.addStartedWork(workerIndex, nanos, nowMillis);
    }

    /** Records the CPU times of the tasks of one finished stage. */
    public void recordStage(List<CpuCosts.Sample> samples, long nowMillis) {
        delays.recordStage(samples, nowMillis);
    }

    public void recordSuccess(List<Sample> samples, long startMillis, long nowMillis) {
        stragglerDetector.recordAttempt(samples, startMillis, nowMillis);
    }

    /** Takes the results of this coordinator's probes, and returns the evidence for the managers. */
    public HealthReport updateEvidence(
            Map<Integer, String> unreachableWorkers, Set<Integer> slowLinks, int workerCount, long nowMillis) {
        suspicionExpiriesByWorker.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
        Set<Integer> workerIndexes = Set.copyOf(Sets.union(slowLinks, stragglerDetector.findStragglers(nowMillis)));
        slowWorkers =
                workerIndexes.size() <= HealthAggregator.getMaxAvoidedCount(workerCount) ? workerIndexes : Set.of();
        return new HealthReport(HealthReport.COORDINATOR, unreachableWorkers, slowWorkers, false, false, false);
    }

    /** Sets the links that have been broken for so long that this coordinator needs no verdict on them. */
    public void setBrokenLinks(Set<Integer> workerIndexes) {
        brokenLinks = workerIndexes;
    }

    public DiscardBudget getDiscardBudget() {
        return discardBudget;
    }

    public Set<Integer> getUnreachableWorkers() {
        return Sets.union(brokenLinks, clusterHealth.unreachableWorkers());
    }

    public Set<Integer> getStalledWorkers() {
        return clusterHealth.stalledWorkers();
    }

    public Set<Integer> getDegradedWorkers() {
        return clusterHealth.degradedWorkers();
    }

    /** Returns the workers on which an attempt would probably fail. */
    public Set<Integer> getSuspectedWorkers() {
        Set<Integer> workerIndexes = new HashSet<>(suspicionExpiriesByWorker.keySet());
        workerIndexes.addAll(getUnreachableWorkers());
        workerIndexes.addAll(clusterHealth.stoppingWorkers());
        workerIndexes.addAll(getStalledWorkers());
        return workerIndexes;
    }

    /**
     * Returns the workers that one plan avoids. It omits slow, degraded and new workers while a worker is merely suspected, because a plan
     * chooses among avoided workers by their delays, which do not show a suspicion.
     *
     * <p>It also omits slow workers while another one is overloaded or new. The replicas of a hot shard all seem slow, and avoiding
     * some of them would leave that shard to the others.
     */
    public Set<Integer> drawAvoidedWorkers(RandomGenerator random, long nowMillis) {
        // A stopping worker still runs what it gets, and in a rolling restart one is nearly always stopping.
        Set<Integer> newWorkers =
                getUnreachableWorkers().containsAll(Sets.union(suspicionExpiriesByWorker.keySet(), getStalledWorkers()))
                        ? slowStart.drawAvoidedWorkers(random, nowMillis)
                        : Set.of();
        Set<Integer> workerIndexes = getSuspectedWorkers();
        if (getUnreachableWorkers().containsAll(workerIndexes)) {
            workerIndexes.addAll(getDegradedWorkers());
            Set<Integer> allSlowWorkers = Sets.union(clusterHealth.slowWorkers(), slowWorkers);
            if (!allSlowWorkers.isEmpty()
                    && newWorkers.isEmpty()
                    && !delays.hasOverloadedWorker(Sets.union(allSlowWorkers, getDegradedWorkers()), nowMillis)) {
                workerIndexes.addAll(allSlowWorkers);
            }
        }
        workerIndexes.addAll(newWorkers);
        return workerIndexes;
    }

    /** Returns whether plans use the worker only where they must, because it has not finished its warm-up. */
    public boolean isAwaitingWarmUp(int workerIndex, long nowMillis) {
        return slowStart.isAwaitingWarmUp(workerIndex, nowMillis);
    }

    /** Returns whether the choice of replicas now matters, so that a queued ticket would gain from a new plan. */
    public boolean hasBusyWorker() {
        return delays.isBusy() || !getDegradedWorkers().isEmpty();
    }

    /** See {@link WorkerDelays#getPlannedNanos}. */
    public double getPlannedNanos(int workerIndex, long nowMillis) {
        return delays.getPlannedNanos(workerIndex, nowMillis);
    }

    /** Returns how long a task currently waits on the worker: infinity if it is unreachable, or NaN if that is unknown. */
    public double getDelayNanos(int workerIndex, long nowMillis) {
        return brokenLinks.contains(workerIndex)
                        || clusterHealth.unreachableWorkers().contains(workerIndex)
                ? Double.POSITIVE_INFINITY
                : delays.getDelayNanos(workerIndex, nowMillis);
    }
}
