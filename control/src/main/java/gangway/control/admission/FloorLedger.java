package gangway.control.admission;

import gangway.control.catalog.Worker;
import gangway.plan.ResourceVector;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The floor: threads that each worker sets aside for minimal vectors. No earmark covers them, and a team holds at most
 * one of them per worker.
 */
final class FloorLedger {
    private final ThreadCounts sizes = new ThreadCounts();

    /** Granted threads minus {@link #sizes}, plus one for each of {@link #waitingHeads} that needs the worker. */
    private final ThreadCounts excessThreads = new ThreadCounts();

    private final List<AdmissionRequest> waitingHeads = new ArrayList<>();

    int getSize(int workerIndex) {
        return sizes.get(workerIndex);
    }

    void updateSize(int workerIndex, int threadCapacity, int teamCount) {
        int addedThreads = Math.min(Worker.getMaxFloorThreads(threadCapacity), teamCount) - getSize(workerIndex);
        sizes.add(workerIndex, addedThreads);
        excessThreads.add(workerIndex, -addedThreads);
    }

    int getReservedThreads(int workerIndex) {
        return getSize(workerIndex) + excessThreads.get(workerIndex);
    }

    /**
     * Offers the floor to {@code blockedHeads}, oldest first. A head that does not fit keeps one thread on each of its
     * workers from all younger heads, or else narrow heads could starve it.
     *
     * @param granter grants a head's minimal vector, or returns false if it cannot
     */
    void admitHeads(List<AdmissionRequest> blockedHeads, Predicate<AdmissionRequest> granter) {
        blockedHeads.sort(AdmissionRequest.AGE_ORDER);
        for (AdmissionRequest head : blockedHeads) {
            if (excessThreads.findWorkerAbove(0, head.getMinimalVector()) >= 0 || !granter.test(head)) {
                waitingHeads.add(head);
                reserveThreads(head.getMinimalVector());
            }
        }
        waitingHeads.forEach(head -> releaseThreads(head.getMinimalVector()));
        waitingHeads.clear();
    }

    void reserveThreads(ResourceVector vector) {
        excessThreads.add(vector);
    }

    void releaseThreads(ResourceVector vector) {
        excessThreads.subtract(vector);
    }
}
