package gangway.control.state;

import static java.util.Objects.requireNonNull;

import gangway.columnar.SqlError;
import gangway.control.catalog.Catalog;
import gangway.control.protocol.Timeouts;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiConsumer;

/** The cluster times at which grants, and under rule version 0 also waits for a plan, time out. */
final class TicketDeadlines {
    private final ApplyContext context;
    private final CoordinatorRegistry coordinators;
    private final NavigableSet<LiveTicket> ticketsByDeadline =
            new TreeSet<>(Comparator.<LiveTicket>comparingLong(ticket -> ticket.deadlineMillis)
                    .thenComparingLong(LiveTicket::getTicketId));

    TicketDeadlines(ApplyContext context, CoordinatorRegistry coordinators) {
        this.context = context;
        this.coordinators = coordinators;
    }

    /** A {@code deadlineMillis} of 0 removes the deadline. */
    void setDeadline(LiveTicket ticket, long deadlineMillis) {
        if (ticket.deadlineMillis != 0) {
            ticketsByDeadline.remove(ticket);
        }
        ticket.deadlineMillis = deadlineMillis;
        if (deadlineMillis != 0) {
            ticketsByDeadline.add(ticket);
        }
    }

    /** From rule version 1, only the ticket's owner times a plan out, since it can tell a missing replica from a backlog. */
    void startPlanTimeout(LiveTicket ticket) {
        setDeadline(ticket, context.ruleVersion > 0 ? 0 : context.clusterTimeMillis + Timeouts.PLAN_TIMEOUT_MILLIS);
    }

    /**
     * Restarts the plan timeouts of detached tickets when a worker starts after their coordinator, since others may follow.
     * {@code lastRegistrationIndex} is that of its previous boot, so a worker that keeps restarting counts once.
     */
    void restartPlanTimeouts(long lastRegistrationIndex) {
        for (LiveTicket ticket : List.copyOf(ticketsByDeadline)) {
            if (ticket.admission.isQueued()
                    && ticket.request.isDetached()
                    && requireNonNull(coordinators.findById(ticket.ownerId)).getLeaseIndex() > lastRegistrationIndex) {
                startPlanTimeout(ticket);
            }
        }
    }

    /** Sets the deadline of the ticket's grant from its team's current {@code max_run_time}. */
    void setRunDeadline(LiveTicket ticket) {
        setDeadline(
                ticket,
                ticket.grantedAtClusterMillis
                        + ticket.admission.getTeamSettings().maxRunTimeMillis());
    }

    /** From cluster version 2, a changed {@code max_run_time} also applies to the grants that precede it. */
    void updateRunDeadlines() {
        if (context.clusterVersion >= 2) {
            List.copyOf(ticketsByDeadline).stream()
                    .filter(ticket -> ticket.admission.getGrantIndex() != 0)
                    .forEach(this::setRunDeadline);
        }
    }

    long getNextDeadlineMillis() {
        return ticketsByDeadline.isEmpty() ? Long.MAX_VALUE : ticketsByDeadline.first().deadlineMillis;
    }

    /** Passes each ticket that has timed out to {@code onTimeout}, which must remove its deadline. */
    void enforceDeadlines(Catalog catalog, BiConsumer<LiveTicket, SqlError> onTimeout) {
        while (getNextDeadlineMillis() <= context.clusterTimeMillis) {
            LiveTicket ticket = ticketsByDeadline.first();
            if (!ticket.admission.isQueued()) {
                onTimeout.accept(ticket, TicketErrors.createRunTimeout(ticket.request.team()));
            } else if (context.ruleVersion > 0
                    || (ticket.request.isDetached() && TicketRegistry.isClusterStarting(catalog))) {
                startPlanTimeout(ticket);
            } else {
                onTimeout.accept(ticket, Timeouts.PLAN_TIMEOUT_ERROR);
            }
        }
    }
}
