package gangway.control.admission;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Sums the estimated work that starts before a queued request. An instance is valid until the next change of the queues. */
public final class WorkAhead {
    private final Map<AdmissionRequest, Long> nanosByRequest = new HashMap<>();

    /** Takes the requests before {@code position} to be average ones, in constant time. It is exact for the last position. */
    public static double estimateNanos(AdmissionRequest request, int position) {
        TeamQueue team = request.team;
        if (request.overtakesLongRequests()) {
            return (double) (team.queuedShortWorkNanos - request.workNanos);
        }
        int otherCount = team.requestsBySequence.size() - 1;
        return (double) (team.queuedWorkNanos - request.workNanos)
                * Math.min(position - 1, otherCount)
                / Math.max(1, otherCount);
    }

    /** Returns the exact sum. The first call for a position inside a team's queue takes time proportional to that queue. */
    public double computeNanos(AdmissionRequest request, int position) {
        TeamQueue team = request.team;
        if (position == 1) {
            return 0;
        }
        if (position == team.requestsBySequence.size()) {
            return estimateNanos(request, position);
        }
        if (!nanosByRequest.containsKey(request)) {
            long workNanos = 0;
            long shortWorkNanos = 0;
            for (AdmissionRequest queued : listByPosition(team)) {
                nanosByRequest.put(queued, queued.overtakesLongRequests() ? shortWorkNanos : workNanos);
                workNanos += queued.workNanos;
                shortWorkNanos += queued.isLong ? 0 : queued.workNanos;
            }
        }
        return (double) requireNonNull(nanosByRequest.get(request));
    }

    private static Collection<AdmissionRequest> listByPosition(TeamQueue team) {
        return team.fairQueue == null
                ? team.requestsBySequence.values()
                : team.fairQueue.computePositions().keySet();
    }
}
