package gangway.coordinator.execution;

import gangway.columnar.SqlException;
import gangway.control.query.ReplanPolicy;

/**
 * Moves the plan of a queued ticket off workers that have become overloaded since its submission. A burst is planned before any
 * report shows which workers are slow. Confined to the query's events. See journal/slow-machines.md.
 */
final class QueuedPlanReview {
    private static final long FIRST_DELAY_MILLIS = 500;

    /** The delay grows by half with each review, so the last is after about 25 s. */
    private static final int MAX_REVIEW_COUNT = 8;

    private final QueryEvents events;
    private final QueryTicket ticket;
    private final PlannedStatement statement;
    private final ReplanPolicy replans;
    private int reviewCount;

    QueuedPlanReview(QueryEvents events, QueryTicket ticket, PlannedStatement statement, ReplanPolicy replans) {
        this.events = events;
        this.ticket = ticket;
        this.statement = statement;
        this.replans = replans;
    }

    void onQueued() {
        if (reviewCount == 0) {
            scheduleReview();
        }
    }

    private void scheduleReview() {
        if (reviewCount < MAX_REVIEW_COUNT && !ticket.holdsGrant()) {
            var _ = events.scheduleEvent(Math.round(FIRST_DELAY_MILLIS * Math.pow(1.5, reviewCount++)), () -> {
                if (needsNewPlan()) {
                    events.enqueuePlanning(ticket.getTicketId(), this::improvePlan);
                }
                scheduleReview();
            });
        }
    }

    private boolean needsNewPlan() {
        return !ticket.holdsGrant()
                && statement.usesWorkers()
                && statement.getPlans().usesOverloadedWorker();
    }

    private void improvePlan() {
        try {
            if (needsNewPlan()
                    && statement
                            .getPlans()
                            .improvePlan(statement.getSpecification().createLayout(statement.getCatalog()))) {
                ticket.improvePlan(statement.getPlans().getDemand(replans.getConstraints()));
                statement.limitQueuedMemory();
            }
        } catch (SqlException _) {
            // A table or a limit has changed, which the check at the grant handles.
        }
    }
}
