package gangway.coordinator.execution;

import gangway.columnar.SqlException;
import gangway.control.catalog.Catalog;
import gangway.control.catalog.DurabilityRule;
import gangway.control.catalog.Table;
import gangway.control.catalog.TeamSettings;
import gangway.control.query.FailureCause;
import gangway.control.query.ReplanPolicy;
import gangway.control.query.StallPolicy;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fails an attempt that another would outrun: a write that waits for a stalled disk, or a long query on a minimal vector.
 * Confined to the query's events.
 */
final class AttemptWatchdog {
    private final ExecutionServices services;
    private final QueryEvents events;
    private final PlannedStatement statement;
    private final Attempt attempt;

    private @Nullable Future<?> stallCheck;
    private @Nullable Future<?> minimalVectorTimeout;
    private boolean isStopped;

    AttemptWatchdog(ExecutionServices services, QueryEvents events, PlannedStatement statement, Attempt attempt) {
        this.services = services;
        this.events = events;
        this.statement = statement;
        this.attempt = attempt;
    }

    void startTimers(StallPolicy stalls, ReplanPolicy replans) {
        if (attempt.getPlan().findWrite() != null) {
            stalls.onAttemptStarted();
            scheduleStallCheck(stalls);
        }
        if (statement.getPlans().sharesThreads()) {
            TeamSettings settings =
                    attempt.getCatalog().getTeamSettings(attempt.getGrant().team());
            minimalVectorTimeout = scheduleUnlessStopped(ReplanPolicy.getMinimalVectorTimeoutMillis(settings), () -> {
                FailureCause cause = replans.onMinimalVectorTimeout();
                if (cause != null) {
                    attempt.fail(cause);
                }
            });
        }
    }

    void stopTimers() {
        isStopped = true;
        if (stallCheck != null) {
            stallCheck.cancel(false);
        }
        if (minimalVectorTimeout != null) {
            minimalVectorTimeout.cancel(false);
        }
    }

    private void scheduleStallCheck(StallPolicy stalls) {
        stallCheck = scheduleUnlessStopped(StallPolicy.CHECK_INTERVAL_MILLIS, () -> {
            FailureCause cause = stalls.onCheck(findAvoidableStall(stalls.canReplaceWriters()));
            if (cause != null) {
                attempt.fail(cause);
            } else {
                scheduleStallCheck(stalls);
            }
        });
    }

    private Future<?> scheduleUnlessStopped(long delayMillis, Runnable event) {
        return events.scheduleEvent(delayMillis, () -> {
            if (!isStopped) {
                event.run();
            }
        });
    }

    private StallPolicy.@Nullable Stall findAvoidableStall(boolean canReplaceWriters) {
        try {
            if (canReplaceWriters
                    && statement.getPlans().canReplaceStalledWriters(attempt.getPlan(), attempt.getCatalog())) {
                return StallPolicy.Stall.WRITER;
            }
            return requiresStalledReplica(attempt.getCatalog())
                            && !requiresStalledReplica(
                                    statement.getSpecification().createLayout(statement.getCatalog()))
                    ? StallPolicy.Stall.REPLICA
                    : null;
        } catch (SqlException _) {
            // No other plan exists, for example within a lowered thread limit, or the table has changed.
            return null;
        }
    }

    private boolean requiresStalledReplica(Catalog catalog) {
        Set<Integer> stalledWorkers = services.workers().getHealth().getStalledWorkers();
        Table table = catalog.tables().get(PlannedStatement.getWrittenTableId(attempt.getPlan()));
        if (stalledWorkers.isEmpty() || table == null) {
            return false;
        }
        return IntStream.range(0, catalog.getPlacement(table).size())
                .flatMap(shard -> IntStream.of(DurabilityRule.findRequiredWorkers(catalog, table, shard)))
                .anyMatch(stalledWorkers::contains);
    }
}
