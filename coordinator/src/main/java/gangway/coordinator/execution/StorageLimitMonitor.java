package gangway.coordinator.execution;

import gangway.columnar.SqlException;
import gangway.control.catalog.StorageLimits;
import gangway.control.query.FailureCause;
import gangway.coordinator.cluster.Blocking;
import gangway.plan.DistributedPlan;
import gangway.plan.node.PlanNode;
import java.time.Duration;
import java.util.List;

/** Stops a write as soon as its files exceed the {@code storage_limit} of its table's owner. */
record StorageLimitMonitor(Attempt attempt, String team, ExecutionServices services) {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

    static void watchAttempt(Attempt attempt, ExecutionServices services) {
        PlanNode.TableWrite write = attempt.getPlan().findWrite();
        if (write == null || write.operation() == PlanNode.TableWrite.Operation.DELETE) {
            return;
        }
        String owner =
                attempt.getCatalog().getTable(write.table().id()).attributes().owner();
        if (attempt.getCatalog().getTeamSettings(owner).storageLimitBytes() != null) {
            new StorageLimitMonitor(attempt, owner, services).schedulePoll();
        }
    }

    private void schedulePoll() {
        var _ = services.timer().scheduleOnce(POLL_INTERVAL, () -> Thread.startVirtualThread(this::pollWriters));
    }

    private void pollWriters() {
        if (!services.attempts().containsKey(attempt.getGrant().grantIndex())) {
            return;
        }
        DistributedPlan plan = attempt.getPlan();
        QueryProfile progress = Blocking.awaitFuture(attempt.fetchProgress(QueryProfile.fromPlan(plan, List.of())));
        try {
            StorageLimits.checkTeam(
                    team,
                    services.controlPlane().getCatalog(),
                    attempt.getCatalog(),
                    progress.stages().get(plan.getRootStage().id()).outputBytes());
            schedulePoll();
        } catch (SqlException exception) {
            attempt.fail(new FailureCause.StatementError(exception.getError()));
        }
    }
}
