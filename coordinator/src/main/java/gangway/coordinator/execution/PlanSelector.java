package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import gangway.control.catalog.Catalog;
import gangway.control.catalog.LeavingReplicas;
import gangway.control.health.WorkerHealth;
import gangway.control.query.PlanConstraints;
import gangway.control.ticket.Demand;
import gangway.control.ticket.QueryRequest;
import gangway.coordinator.cluster.ControlPlane;
import gangway.node.NodeTimer;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.plan.Stage;
import gangway.plan.node.PlanNode;
import gangway.planner.BoundQuery;
import gangway.planner.ExecutionTarget;
import gangway.planner.scheduling.PlanResizer;
import gangway.rpc.query.QueryReport;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Holds the current plan of a query, and replaces it when it can no longer run. Not thread-safe. */
final class PlanSelector {
    private static final int MAX_SUSPICION_REPLAN_COUNT = 2;
    private static final int MAX_UNREACHABLE_REPLAN_COUNT = 4;
    private static final long HEAP_BYTES_PER_TASK = 256;

    /** The estimated CPU time per worker up to which a plan may run on a minimal vector. */
    private static final long MAX_MINIMAL_CPU_NANOS = 1_000_000_000;

    /** Only the row count that the planner assumes for a {@code COPY} stream gives a greater estimate. */
    private static final long MAX_BUFFERED_INPUT_CPU_NANOS = 1_000_000_000_000L;

    private record EarlierPlan(DistributedPlan plan, Set<Integer> knownDegradedWorkers) {}

    private final QuerySpecification.DistributedWork work;
    private final String team;
    private final WorkerHealth health;
    private final ControlPlane controlPlane;
    private final CpuTimeHistory cpuTimes;
    private final BooleanSupplier bypassesBacklog;

    /** Null for work without SQL, such as {@code COPY} and compaction. */
    private final CpuTimeHistory.@Nullable Shape shape;

    private double uncorrectedCpuNanos;
    private @Nullable DistributedPlan plan;
    private @Nullable QueuedPlan queuedPlan;

    /** The plans that {@link #improvePlan} has replaced. The managers may grant the vector of any of them. */
    private final List<EarlierPlan> earlierPlans = new ArrayList<>();

    /** The current plan uses these workers only where it has no choice. */
    private Set<Integer> knownDegradedWorkers = Set.of();

    private int suspicionReplanCount;
    private boolean sharesThreads;

    /** Set once a plan has become invalid, which the end of a move may have caused. */
    private boolean avoidsLeavingReplicas;

    PlanSelector(QuerySpecification.DistributedWork work, QueryRequest request, ExecutionServices services) {
        this.work = work;
        team = request.team();
        health = services.workers().getHealth();
        controlPlane = services.controlPlane();
        cpuTimes = services.cpuTimes();
        bypassesBacklog = () -> BacklogBypass.isExpected(request, services);
        shape = work.planner() instanceof StatementPlanner(BoundQuery query)
                ? CpuTimeHistory.Shape.create(
                        controlPlane.getCatalog(), team, request.isPrivileged(), query.getShapeHash())
                : null;
    }

    /** Records the CPU time of a run of the whole plan, for the estimates of later statements. */
    void recordCpuTime(long cpuNanos) {
        // The CPU time of a plan that sleeps says nothing about how long it holds its threads.
        if (shape != null && requireNonNull(plan).stages().stream().noneMatch(Stage::isSleeping)) {
            cpuTimes.addSample(shape, uncorrectedCpuNanos, cpuNanos);
        }
    }

    private double computeWorkFactor(double estimatedNanos) {
        uncorrectedCpuNanos = estimatedNanos;
        return shape == null ? 1 : cpuTimes.computeFactor(shape, estimatedNanos);
    }

    DistributedPlan createPlan(Catalog catalog) {
        removeQueuedPlan();
        earlierPlans.clear();
        Set<Integer> degradedWorkers = health.getDegradedWorkers();
        DistributedPlan created = callPlanner(catalog);
        setQueuedPlan(created, catalog);
        knownDegradedWorkers = degradedWorkers;
        return created;
    }

    /** Returns whether the current plan is that of a queued read, for which other replicas may now be better. */
    boolean canImprovePlan() {
        return queuedPlan != null && requireNonNull(plan).findWrite() == null && health.hasBusyWorker();
    }

    /** Replaces the plan, and returns whether the managers need its demand, because that of the previous one may not suffice. */
    boolean improvePlan(Catalog catalog, PlanConstraints constraints) {
        DistributedPlan current = requireNonNull(plan);
        Demand previous = getDemand(constraints);
        Set<Integer> degradedWorkers = health.getDegradedWorkers();
        DistributedPlan candidate = callPlanner(catalog);
        removeQueuedPlan();
        earlierPlans.add(new EarlierPlan(current, knownDegradedWorkers));
        setQueuedPlan(candidate, catalog);
        knownDegradedWorkers = degradedWorkers;
        Demand demand = getDemand(constraints);
        return !(demand.vector().equals(previous.vector())
                && demand.minThreadCount() == previous.minThreadCount()
                && demand.allowsMinimalVector() == previous.allowsMinimalVector());
    }

    private void setQueuedPlan(DistributedPlan newPlan, Catalog catalog) {
        plan = newPlan;
        queuedPlan = QueuedPlan.addTasks(health, newPlan.tasks(), catalog, NodeTimer.readClockMillis());
    }

    private void removeQueuedPlan() {
        if (queuedPlan != null) {
            queuedPlan.removeTasks();
            queuedPlan = null;
        }
    }

    /** Returns whether a new plan would use more workers than {@code running}, and give the busiest a fifth fewer shards. */
    boolean hasBetterPlan(DistributedPlan running, Catalog catalog) {
        DistributedPlan candidate = callPlanner(catalog);
        return candidate.vector().getWorkerCount() > running.vector().getWorkerCount()
                && 5 * countMaxShards(candidate) <= 4 * countMaxShards(running);
    }

    /** Returns whether {@code running} has a writer whose disk is stalled, and a new plan would have none. */
    boolean canReplaceStalledWriters(DistributedPlan running, Catalog catalog) {
        return hasStalledWriter(running) && !hasStalledWriter(callPlanner(catalog));
    }

    private boolean hasStalledWriter(DistributedPlan candidate) {
        return health.getStalledWorkers().stream().anyMatch(candidate.writtenShardsByWorker()::containsKey);
    }

    private static int countMaxShards(DistributedPlan plan) {
        return plan.tasks().stream()
                .flatMap(task -> task.scans().stream())
                .mapToInt(scan -> scan.shards().length)
                .max()
                .orElse(1);
    }

    private DistributedPlan callPlanner(Catalog catalog) {
        return callPlanner(
                catalog,
                health.drawAvoidedWorkers(ThreadLocalRandom.current(), NodeTimer.readClockMillis()),
                /* allowsRemoteWriters= */ false);
    }

    private DistributedPlan callPlanner(Catalog catalog, Set<Integer> avoidedWorkers, boolean allowsRemoteWriters) {
        long nowMillis = NodeTimer.readClockMillis();
        // The managers check the committed limit, which the transaction may have raised in its catalog.
        int maxThreadCount = Math.min(
                catalog.getMaxVectorThreads(team), controlPlane.getCatalog().getMaxVectorThreads(team));
        ExecutionTarget target = new ExecutionTarget(
                avoidsLeavingReplicas ? LeavingReplicas.hideReplicas(catalog, avoidedWorkers) : catalog,
                Math.min(maxThreadCount, work.maxThreadsPerWorker()),
                avoidedWorkers,
                workerIndex -> health.getDelayNanos(workerIndex, nowMillis),
                workerIndex -> health.getPlannedNanos(workerIndex, nowMillis),
                allowsRemoteWriters,
                this::computeWorkFactor);
        return work.planner().apply(bypassesBacklog.getAsBoolean() ? target.ignoreBacklog() : target);
    }

    Demand getDemand(PlanConstraints constraints) {
        DistributedPlan current = requireNonNull(plan);
        long cpuNanos = current.estimatedCpuNanos();
        boolean isSmall = constraints.allowsMinimalVector() && isSmall(current);
        boolean isUnbounded = work.input() != null && cpuNanos > MAX_BUFFERED_INPUT_CPU_NANOS;
        return new Demand(
                current.vector(),
                isSmall ? 1 : PlanResizer.countMinThreads(current),
                isSmall,
                isUnbounded ? Demand.UNBOUNDED_CPU_NANOS : cpuNanos);
    }

    private static boolean isSmall(DistributedPlan candidate) {
        long cpuNanos = candidate.estimatedCpuNanos();
        return cpuNanos > 0
                && cpuNanos <= MAX_MINIMAL_CPU_NANOS * candidate.vector().getWorkerCount()
                && candidate.stages().stream().noneMatch(Stage::isSleeping);
    }

    /** Returns whether the managers may have sized the demand of {@code candidate} to {@code granted}. */
    private static boolean matchesGrant(DistributedPlan candidate, ResourceVector granted) {
        int maxThreadCount = granted.getMaxThreads();
        return maxThreadCount > 0
                && candidate.vector().limitThreads(maxThreadCount).equals(granted)
                && (isSmall(candidate) || PlanResizer.countMinThreads(candidate) <= maxThreadCount);
    }

    /** Returns a plan that can run on {@code catalog} within {@code granted}, or null if it needs another grant. */
    @Nullable
    DistributedPlan selectPlan(Catalog catalog, ResourceVector granted) {
        if (!earlierPlans.isEmpty() && !matchesGrant(requireNonNull(plan), granted)) {
            for (EarlierPlan earlier : earlierPlans) {
                if (matchesGrant(earlier.plan(), granted)) {
                    plan = earlier.plan();
                    knownDegradedWorkers = earlier.knownDegradedWorkers();
                }
            }
        }
        earlierPlans.clear();
        DistributedPlan preferred = selectValidPlan(catalog);
        if (granted.equals(ResourceVector.EMPTY)) {
            return null;
        }
        DistributedPlan resized = PlanResizer.limitThreads(preferred, granted.getMaxThreads());
        sharesThreads = PlanResizer.countMinThreads(preferred) > granted.getMaxThreads();
        if (!fitsGrant(resized.vector(), granted)) {
            return null;
        }
        if (queuedPlan != null) {
            queuedPlan.markStarted(NodeTimer.readClockMillis());
            queuedPlan = null;
        }
        return resized;
    }

    /**
     * Like {@link #selectPlan}, for a statement that has discarded the plan of {@code granted}. An unconstrained plan would draw
     * other workers, and later tickets would overtake the statement while it waits for another grant.
     */
    @Nullable
    DistributedPlan restorePlan(Catalog catalog, ResourceVector granted) {
        if (!usesUnavailableWorker(granted, catalog)) {
            Set<Integer> otherWorkers = Arrays.stream(catalog.getLiveWorkers())
                    .filter(worker -> granted.getThreads(worker) == 0)
                    .boxed()
                    .collect(Collectors.toSet());
            DistributedPlan restored = callPlanner(catalog, otherWorkers, /* allowsRemoteWriters= */ true);
            if (Arrays.stream(restored.vector().getWorkers()).noneMatch(otherWorkers::contains)) {
                plan = restored;
                sharesThreads = PlanResizer.countMinThreads(restored) > granted.getMaxThreads();
                return PlanResizer.limitThreads(restored, granted);
            }
        }
        return selectPlan(catalog, granted);
    }

    /** Returns whether tasks of the latest selected plan take turns on the threads of its grant. */
    boolean sharesThreads() {
        return sharesThreads;
    }

    /** Returns the current plan if it can run on {@code catalog}, and otherwise a new one. */
    private DistributedPlan selectValidPlan(Catalog catalog) {
        if (plan == null || !plan.isValid(catalog)) {
            avoidsLeavingReplicas |= plan != null;
            return createPlan(catalog);
        }
        ResourceVector vector = plan.vector();
        boolean usesNewlyDegradedWorker = health.getDegradedWorkers().stream()
                .anyMatch(workerIndex ->
                        vector.getThreads(workerIndex) > 0 && !knownDegradedWorkers.contains(workerIndex));
        if (!usesNewlyDegradedWorker && !usesUnavailableWorker(vector, catalog)) {
            return plan;
        }
        boolean usesDeadWorker = Arrays.stream(vector.getWorkers())
                .anyMatch(workerIndex -> !catalog.getWorker(workerIndex).isAlive());
        // A new plan usually costs an attempt, so changing suspicions could fail a ticket that has never run.
        boolean usesUnreachableWorker =
                health.getUnreachableWorkers().stream().anyMatch(workerIndex -> vector.getThreads(workerIndex) > 0);
        return usesDeadWorker
                        || ++suspicionReplanCount
                                <= (usesUnreachableWorker ? MAX_UNREACHABLE_REPLAN_COUNT : MAX_SUSPICION_REPLAN_COUNT)
                ? createPlan(catalog)
                : plan;
    }

    /** Returns the profile of the current plan, with the measurements of {@code reports} in its text, or null if there is no plan yet. */
    @Nullable
    QueryProfile createProfile(Catalog catalog, List<QueryReport> reports) {
        return plan == null
                ? null
                : QueryProfile.fromPlan(
                        plan,
                        work.planner() instanceof StatementPlanner(BoundQuery query)
                                ? query.explainPlan(
                                        plan,
                                        catalog,
                                        reports.isEmpty()
                                                ? _ -> List.of()
                                                : new QueryStatistics(plan, catalog, reports))
                                : List.of());
    }

    /** Returns the approximate heap of the current plan's tasks, which grows with the cluster. */
    long estimateTaskBytes() {
        return plan == null ? 0 : HEAP_BYTES_PER_TASK * plan.tasks().size() * (1 + earlierPlans.size());
    }

    long getWrittenTableId() {
        return PlannedStatement.getWrittenTableId(requireNonNull(plan));
    }

    long getDeletedTableId() {
        PlanNode.TableWrite write = requireNonNull(plan).findWrite();
        return write == null || (write.operation() == PlanNode.TableWrite.Operation.INSERT && !write.readsTable())
                ? 0
                : write.table().id();
    }

    boolean usesUnavailableWorker(ResourceVector vector, Catalog catalog) {
        Set<Integer> suspectedWorkers = health.getSuspectedWorkers();
        for (int workerIndex : vector.getWorkers()) {
            if (!catalog.getWorker(workerIndex).isAlive() || suspectedWorkers.contains(workerIndex)) {
                return true;
            }
        }
        return false;
    }

    /** Returns whether {@code granted} has at least the threads of {@code needed} on every worker. */
    private static boolean fitsGrant(ResourceVector needed, ResourceVector granted) {
        return needed.equals(granted)
                || Arrays.stream(needed.getWorkers())
                        .allMatch(worker -> needed.getThreads(worker) <= granted.getThreads(worker));
    }
}
