package gangway.control.admission;

import com.google.common.collect.Iterables;
import gangway.plan.ResourceVector;
import org.jspecify.annotations.Nullable;

/** Selects the tickets that overtake the head of a team with the backfill or fair order. They must leave room for that head. */
final class Backfill {
    /** How many tickets that do not fit are skipped, which bounds the cost of a pass. */
    private static final int MAX_SKIPPED_COUNT = 128;

    private Backfill() {}

    /** Returns the first request behind {@code head} that can be granted now, preferably a short one, or null. */
    static @Nullable AdmissionRequest findOvertaker(AdmissionRequest head, CapacityLedger ledger) {
        FairQueue fairQueue = head.team.fairQueue;
        Iterable<AdmissionRequest> candidates = fairQueue == null
                ? Iterables.limit(head.team.requestsByCost, MAX_SKIPPED_COUNT)
                : fairQueue.listShortCandidates();
        for (AdmissionRequest request : candidates) {
            request.sizeVector(ledger);
            if (!request.equals(head)
                    && ledger.fitsCapacity(request)
                    && head.team.fitsLimit(request)
                    && leavesRoom(request, head)) {
                return request;
            }
        }
        return null;
    }

    /**
     * A head that fits its team's limit must continue to fit. Any other head must fit as soon as the grants that were
     * made in ticket order have ended, so only backfilled threads count against it.
     */
    static boolean leavesRoom(AdmissionRequest request, AdmissionRequest head) {
        TeamQueue team = head.team;
        return fitsWithHead(
                        request,
                        head,
                        team.fitsLimit(head) ? team.reservedThreads : team.backfilledThreads,
                        team.getThreadLimit())
                && (!team.isRestricted(request)
                        || !team.isRestricted(head)
                        || fitsWithHead(request, head, team.longThreads, team.getLongThreadLimit()));
    }

    private static boolean fitsWithHead(
            AdmissionRequest request, AdmissionRequest head, ThreadCounts countedThreads, int threadLimit) {
        for (ResourceVector.Run run : request.requireVector().runs()) {
            for (int workerIndex = run.firstWorker(); workerIndex < run.getEndWorker(); workerIndex++) {
                if (countedThreads.get(workerIndex)
                                + run.threadCount()
                                + head.requireVector().getThreads(workerIndex)
                        > threadLimit) {
                    return false;
                }
            }
        }
        return true;
    }
}
