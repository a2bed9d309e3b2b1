package gangway.control.admission;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import gangway.control.protocol.QueuePosition;
import java.util.ArrayList;
import java.util.List;

/** Finds the queued tickets that will be admitted soon, and whose vectors can still be replaced. It changes no state. */
public final class UpcomingTickets {
    /** Bounds the cost of a team's long queue. */
    private static final int MAX_EXAMINED_COUNT = 512;

    /** A short query with fewer threads precedes a worker's backlog, and delays no other ticket if it meets a slow worker. */
    private static final int MIN_WIDE_THREAD_COUNT = 24;

    private UpcomingTickets() {}

    /** Returns the long or wide tickets up to {@code maxPosition}, except the heads. */
    public static List<QueuePosition> listPositions(AdmissionScheduler scheduler, int maxPosition) {
        List<QueuePosition> positions = new ArrayList<>();
        for (TeamQueue team : scheduler.listTeams()) {
            Multiset<String> earlierUsers = HashMultiset.create();
            for (AdmissionRequest request : Iterables.limit(team.requestsBySequence.values(), MAX_EXAMINED_COUNT)) {
                if (request.demand == null || !(request.isLong || request.totalThreads >= MIN_WIDE_THREAD_COUNT)) {
                    continue;
                }
                int position = earlierUsers.add(team.fairQueue == null ? "" : request.userName, 1);
                if (position <= maxPosition && !request.isHead()) {
                    positions.add(new QueuePosition(request.ticketId, position));
                } else if (position > maxPosition && team.fairQueue == null) {
                    break;
                }
            }
        }
        return positions;
    }
}
