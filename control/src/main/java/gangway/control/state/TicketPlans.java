package gangway.control.state;

import gangway.control.catalog.Worker;
import gangway.control.protocol.Event;
import gangway.control.ticket.Demand;
import gangway.plan.ResourceVector;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Accepts the demands of queued tickets, and asks their owners for new ones when workers or limits change. */
final class TicketPlans {
    private final CoordinatorRegistry coordinators;
    private final TicketDeadlines deadlines;
    private final BitSet liveWorkers = new BitSet();
    private int maxVectorThreads;

    TicketPlans(CoordinatorRegistry coordinators, TicketDeadlines deadlines) {
        this.coordinators = coordinators;
        this.deadlines = deadlines;
    }

    /** Requests another plan if {@code demand} is null or invalid. */
    void setPlan(LiveTicket ticket, @Nullable Demand demand) {
        if (demand != null && isValid(ticket, demand.vector())) {
            ticket.admission.setDemand(demand);
            deadlines.setDeadline(ticket, 0);
            return;
        }
        if (ticket.admission.isUnattended()) {
            // No coordinator can plan it, so it waits only for the tickets ahead of it.
            ticket.admission.setDemand(Demand.fromVector(ResourceVector.EMPTY));
            return;
        }
        ticket.admission.setDemand(null);
        if (ticket.deadlineMillis == 0) {
            deadlines.startPlanTimeout(ticket);
        }
        coordinators.sendEvent(ticket.ownerId, new Event.PlanRequired(ticket.getTicketId()));
    }

    /** Replaces a valid plan, unless the ticket already waits for the threads of that plan. */
    void improvePlan(LiveTicket ticket, Demand demand) {
        if (ticket.admission.getVector() != null && !ticket.admission.isHead() && isValid(ticket, demand.vector())) {
            ticket.admission.setDemand(demand);
        }
    }

    /** Requests a new plan for each queued ticket whose vector a lost worker or a lowered limit has made invalid. */
    void revalidatePlans(List<Worker> workers, Collection<LiveTicket> tickets) {
        maxVectorThreads = Worker.getMaxVectorThreads(workers);
        workers.forEach(worker -> liveWorkers.set(worker.index(), worker.isAlive()));
        for (LiveTicket ticket : tickets) {
            ResourceVector vector = ticket.admission.getVector();
            if (ticket.admission.isQueued() && vector != null && !isValid(ticket, vector)) {
                setPlan(ticket, null);
            }
        }
    }

    private boolean isValid(LiveTicket ticket, ResourceVector vector) {
        for (ResourceVector.Run run : vector.runs()) {
            if (run.threadCount()
                            > Math.min(
                                    maxVectorThreads,
                                    ticket.admission.getTeamSettings().threadLimit())
                    || liveWorkers.nextClearBit(run.firstWorker()) < run.getEndWorker()) {
                return false;
            }
        }
        return true;
    }
}
