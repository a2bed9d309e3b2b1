package gangway.coordinator.execution;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Multiset;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.Team;
import gangway.control.catalog.TeamSettings;
import gangway.control.health.WorkerHealth;
import gangway.plan.DistributedPlan;
import gangway.plan.ResourceVector;
import gangway.plan.node.PlanNode;
import gangway.planner.BoundQuery;
import gangway.planner.ExecutionTarget;
import gangway.rpc.query.NodeTimer;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** Holds the current plan of a query, and replaces it when it can no longer run. Not thread-safe. */
final class PlanSelector {
    private static final int MAX_SUSPICION_REPLAN_COUNT = 2;

    private final QuerySpecification.DistributedWork work;
    private final String team;
    private final WorkerHealth health;
    private final Multiset<String> statementsByTeam;

    private @Nullable DistributedPlan plan;
    private int suspicionReplanCount;

    PlanSelector(QuerySpecification.DistributedWork work, String team, ExecutionServices services) {
        this.work = work;
        this.team = team;
        health = services.workers().getHealth();
        statementsByTeam = services.statementsByTeam();
    }

    DistributedPlan createPlan(Catalog catalog) {
        // The managers refuse the ticket of a team that does not exist; this replica may merely lag.
        Team definition = catalog.teams().get(team);
        int teamLimit = (definition == null ? TeamSettings.DEFAULT : definition.settings()).threadLimit();
        long nowMillis = NodeTimer.readClockMillis();
        plan = work.planner()
                .apply(new ExecutionTarget(
                        catalog,
                        Math.min(teamLimit, work.maxThreadsPerWorker()),
                        health.drawAvoidedWorkers(
                                catalog.workers().size(),
                                statementsByTeam::size,
                                ThreadLocalRandom.current(),
                                nowMillis),
                        workerIndex -> health.getDelayNanos(workerIndex, nowMillis),
                        statementsByTeam.count(team)));
        return plan;
    }

    /** Returns the current plan if it can run on {@code catalog}, and otherwise a new one. */
    DistributedPlan selectPlan(Catalog catalog) {
        if (plan == null || !plan.isValid(catalog)) {
            return createPlan(catalog);
        }
        if (!usesUnavailableWorker(plan.vector(), catalog)) {
            return plan;
        }
        boolean usesDeadWorker = Arrays.stream(plan.vector().getWorkers())
                .anyMatch(workerIndex -> !catalog.getWorker(workerIndex).isAlive());
        // A new plan usually costs an attempt, so changing suspicions could fail a ticket that has never run.
        return usesDeadWorker || ++suspicionReplanCount <= MAX_SUSPICION_REPLAN_COUNT ? createPlan(catalog) : plan;
    }

    /** Returns the profile of the current plan, without progress, or null if there is no plan yet. */
    @Nullable
    QueryProfile createProfile(Catalog catalog) {
        return plan == null
                ? null
                : QueryProfile.fromPlan(
                        plan,
                        work.planner() instanceof StatementPlanner(BoundQuery query)
                                ? query.explainPlan(plan, catalog, _ -> List.of())
                                : List.of());
    }

    long getDeletedTableId() {
        PlanNode.TableWrite write = requireNonNull(plan).findWrite();
        return write == null || write.operation() == PlanNode.TableWrite.Operation.INSERT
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
    static boolean fitsGrant(ResourceVector needed, ResourceVector granted) {
        return needed.equals(granted)
                || Arrays.stream(needed.getWorkers())
                        .allMatch(worker -> needed.getThreads(worker) <= granted.getThreads(worker));
    }
}
