package gangway.control.admission;

import java.util.Comparator;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The tickets of one user and priority in a team with the fair order. It exists while any of them is queued or granted. */
final class UserQueue {
    /** The order of service. {@link FairQueue} removes a queue from its sorted sets while a key changes. */
    static final Comparator<UserQueue> SERVICE_ORDER = (left, right) -> {
        int order = left.name.priority().compareTo(right.name.priority());
        order = order != 0 ? order : Long.compare(left.threadCount, right.threadCount);
        return order != 0 ? order : Long.compare(left.turn, right.turn);
    };

    final FairQueue.QueueName name;
    final NavigableSet<AdmissionRequest> requests = new TreeSet<>(AdmissionRequest.SEQUENCE_ORDER);

    /** The short ones among the {@link #requests} that have a demand. */
    final NavigableSet<AdmissionRequest> shortRequests = new TreeSet<>(AdmissionRequest.SEQUENCE_ORDER);

    /** The threads that the grants hold on all workers. */
    long threadCount;

    int grantCount;
    int longGrantCount;

    /** Unique within the team, and renewed with each grant, so that queues with equal threads are served round-robin. */
    long turn;

    UserQueue(FairQueue.QueueName name, long turn) {
        this.name = name;
        this.turn = turn;
    }
}
