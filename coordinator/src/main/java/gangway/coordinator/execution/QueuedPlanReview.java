package gangway.coordinator.execution;

import gangway.columnar.SqlException;
import gangway.control.query.ReplanPolicy;

/**
 * Plans a queued read again shortly before its admission. A burst is planned before any report shows which workers are slow, and
 * seconds before it runs. Confined to the query's events. See journal/replica-choice.md.
 */
final class QueuedPlanReview {
    private final QueryEvents events;
    private final QueryTicket ticket;
    private final PlannedStatement statement;
    private final ReplanPolicy replans;

    QueuedPlanReview(QueryEvents events, QueryTicket ticket, PlannedStatement statement, ReplanPolicy replans) {
        this.events = events;
        this.ticket = ticket;
        this.statement = statement;
        this.replans = replans;
    }

    void onReviewDue() {
        if (needsNewPlan()) {
            events.enqueuePlanning(ticket.getTicketId(), this::improvePlan);
        }
    }

    private boolean needsNewPlan() {
        return !ticket.holdsGrant()
                && statement.usesWorkers()
                && statement.getPlans().canImprovePlan();
    }

    private void improvePlan() {
        try {
            if (needsNewPlan()) {
                PlanSelector plans = statement.getPlans();
                if (plans.improvePlan(
                        statement.getSpecification().createLayout(statement.getCatalog()), replans.getConstraints())) {
                    ticket.improvePlan(plans.getDemand(replans.getConstraints()));
                }
                statement.limitQueuedMemory();
            }
        } catch (SqlException _) {
            // A table or a limit has changed, which the check at the grant handles.
        }
    }
}
