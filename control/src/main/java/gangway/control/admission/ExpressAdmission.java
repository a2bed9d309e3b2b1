package gangway.control.admission;

import gangway.control.ticket.Demand;
import gangway.control.ticket.Priority;
import gangway.plan.ResourceVector;
import org.jspecify.annotations.Nullable;

/**
 * Admits a long ticket to the quarter of a fair team's limit that is otherwise kept for short ones, if it is urgent or its user
 * runs no other long query. Without that, it would wait until two of a colleague's queries have ended, and get as few threads as
 * each of them.
 */
final class ExpressAdmission {
    /** An express ticket gets this part of the limit, and so do all of them together unless one is urgent. */
    private static final int LIMIT_DIVISOR = 6;

    private ExpressAdmission() {}

    /** Returns {@code head} or its successor, marked and sized as express, if it can be granted now. Otherwise changes neither. */
    static @Nullable AdmissionRequest selectRequest(AdmissionRequest head, FairQueue queue, CapacityLedger ledger) {
        if (tryResize(head, head, queue, ledger)) {
            return head;
        }
        AdmissionRequest successor = queue.findSuccessor(head);
        return successor != null
                        && !head.priority.precedes(successor.priority)
                        && tryResize(successor, head, queue, ledger)
                ? successor
                : null;
    }

    private static boolean tryResize(
            AdmissionRequest request, AdmissionRequest head, FairQueue queue, CapacityLedger ledger) {
        Demand demand = request.demand;
        if (demand == null
                || !request.isLong
                || request.isUnattended
                || !(request.priority == Priority.URGENT || queue.isLight(request))) {
            return false;
        }
        request.sizeVector(ledger);
        if (!ledger.fitsCapacity(request)) {
            return false;
        }
        TeamQueue team = request.team;
        ResourceVector regularVector = request.requireVector();
        int expressThreads = team.getThreadLimit() / LIMIT_DIVISOR;
        if (request.equals(head) && team.fitsLimit(head) && regularVector.getMaxThreads() >= expressThreads) {
            return false;
        }
        request.isExpress = true;
        int taskCount = Math.max(1, demand.minThreadCount());
        for (int threadsPerTask = Math.max(1, expressThreads / taskCount); threadsPerTask > 0; threadsPerTask /= 2) {
            request.setVector(demand.vector().limitThreads(taskCount * threadsPerTask));
            if (fitsExpressLimit(request, expressThreads)
                    && team.fitsLimit(request)
                    && ledger.fitsCapacity(request)
                    && (request.equals(head) || Backfill.leavesRoom(request, head))) {
                return true;
            }
        }
        request.isExpress = false;
        request.setVector(regularVector);
        return false;
    }

    private static boolean fitsExpressLimit(AdmissionRequest request, int expressThreads) {
        ResourceVector vector = request.requireVector();
        int keptThreads = request.team.getKeptThreads();
        int threadLimit = request.priority == Priority.URGENT
                ? keptThreads
                : Math.clamp(vector.getMaxThreads(), expressThreads, keptThreads);
        return request.team.expressThreads.findWorkerAbove(threadLimit, vector) < 0;
    }
}
