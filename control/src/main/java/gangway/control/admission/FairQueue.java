package gangway.control.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import gangway.control.ticket.Priority;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Selects the head of a team with the fair order: the first ticket of the {@link UserQueue} that has the highest priority and
 * holds the fewest threads. Once a pass has considered a head it is <em>pinned</em>, so that it keeps its age and its earmark.
 */
public final class FairQueue {
    /** After this many consecutive heads that were not the team's oldest ticket, the oldest is the next head. */
    public static final int MAX_BYPASS_COUNT = 16;

    /** Bounds the cost of a pass. Short tickets are alike, so few fit where the first ones do not. */
    private static final int MAX_SHORT_CANDIDATE_COUNT = 4;

    /**
     * The replicated fields.
     *
     * @param pinnedSequence the sequence of the pinned head, or 0
     * @param queues in the order of their turns
     */
    public record Snapshot(long pinnedSequence, int bypassCount, List<QueueName> queues) {}

    public record QueueName(String userName, Priority priority) {}

    private final TeamQueue team;
    private final Map<QueueName, UserQueue> queuesByName = new HashMap<>();
    private final NavigableSet<UserQueue> waitingQueues = new TreeSet<>(UserQueue.SERVICE_ORDER);
    private final NavigableSet<UserQueue> queuesWithShortRequests = new TreeSet<>(UserQueue.SERVICE_ORDER);
    private @Nullable AdmissionRequest pinnedHead;
    private int bypassCount;
    private long lastTurn;

    /** Cache: the argument of the latest {@link #findSuccessor}, which every pass calls, or null after a change. */
    private @Nullable AdmissionRequest predecessor;

    private @Nullable AdmissionRequest successor;

    /** Cache: the result of {@link #listShortCandidates}. */
    private @Nullable List<AdmissionRequest> shortCandidates;

    FairQueue(TeamQueue team) {
        this.team = team;
    }

    void addRequest(AdmissionRequest request) {
        UserQueue queue = findOrCreateQueue(request);
        if (queue.requests.isEmpty()) {
            waitingQueues.add(queue);
        }
        queue.requests.add(request);
        predecessor = null;
        if (pinnedHead != null && !pinnedHead.equals(team.findOldestRequest())) {
            // The head may have been the oldest ticket until this retry, which it now bypasses.
            bypassCount = Math.max(bypassCount, 1);
        }
        // A retry, or a change of priority, can put an earlier ticket before the head in the head's own queue.
        if (pinnedHead != null && !getQueue(pinnedHead).requests.first().equals(pinnedHead)) {
            pinnedHead.headSinceMillis = AdmissionRequest.NOT_HEAD;
            pinnedHead = null;
        }
    }

    void removeRequest(AdmissionRequest request) {
        UserQueue queue = getQueue(request);
        predecessor = null;
        removeShortRequest(queue, request);
        queue.requests.remove(request);
        if (queue.requests.isEmpty()) {
            waitingQueues.remove(queue);
            removeIfIdle(queue);
        }
        if (request.equals(pinnedHead)) {
            pinnedHead = null;
        }
    }

    /** Moves a queued request to its user's queue of {@code priority}. A head stays pinned if it is first there. */
    void moveRequest(AdmissionRequest request, Priority priority) {
        AdmissionRequest previousHead = pinnedHead;
        removeRequest(request);
        request.priority = priority;
        pinnedHead = previousHead;
        addRequest(request);
        updateShortRequests(request);
    }

    /** Follows a change of a queued request's demand. */
    void updateShortRequests(AdmissionRequest request) {
        UserQueue queue = getQueue(request);
        if (request.demand == null || request.isLong) {
            removeShortRequest(queue, request);
        } else if (queue.shortRequests.add(request)) {
            shortCandidates = null;
            if (queue.shortRequests.size() == 1) {
                queuesWithShortRequests.add(queue);
            }
        }
    }

    private void removeShortRequest(UserQueue queue, AdmissionRequest request) {
        if (queue.shortRequests.remove(request)) {
            shortCandidates = null;
            if (queue.shortRequests.isEmpty()) {
                queuesWithShortRequests.remove(queue);
            }
        }
    }

    void addGrant(AdmissionRequest request) {
        reorderQueue(findOrCreateQueue(request), queue -> {
            countGrant(queue, request, 1);
            queue.turn = ++lastTurn;
        });
    }

    void removeGrant(AdmissionRequest request) {
        reorderQueue(getQueue(request), queue -> countGrant(queue, request, -1));
    }

    @Nullable
    AdmissionRequest selectHead() {
        if (pinnedHead != null || waitingQueues.isEmpty()) {
            return pinnedHead;
        }
        return bypassCount >= MAX_BYPASS_COUNT
                ? team.findOldestRequest()
                : waitingQueues.first().requests.first();
    }

    void pinHead(AdmissionRequest head) {
        if (pinnedHead == null) {
            pinnedHead = head;
            bypassCount = head.equals(team.findOldestRequest()) ? 0 : bypassCount + 1;
        }
    }

    /** Returns the first ticket of the first queue other than that of {@code head}, or null. */
    @Nullable
    AdmissionRequest findSuccessor(AdmissionRequest head) {
        if (!head.equals(predecessor)) {
            predecessor = head;
            UserQueue first = waitingQueues.first();
            UserQueue next = first.requests.first().equals(head) ? waitingQueues.higher(first) : first;
            successor = next == null ? null : next.requests.first();
        }
        return successor;
    }

    boolean hasRequests(QueueName name) {
        UserQueue queue = queuesByName.get(name);
        return queue != null && !queue.requests.isEmpty();
    }

    int countRequests(String userName) {
        int requestCount = 0;
        for (Priority priority : Priority.values()) {
            UserQueue queue = queuesByName.get(new QueueName(userName, priority));
            requestCount += queue == null ? 0 : queue.requests.size();
        }
        return requestCount;
    }

    /** Returns the first short requests, by the order of their queues. */
    List<AdmissionRequest> listShortCandidates() {
        if (shortCandidates == null) {
            shortCandidates = new ArrayList<>(MAX_SHORT_CANDIDATE_COUNT);
            for (UserQueue queue : queuesWithShortRequests) {
                for (AdmissionRequest request : queue.shortRequests) {
                    shortCandidates.add(request);
                    if (shortCandidates.size() == MAX_SHORT_CANDIDATE_COUNT) {
                        return shortCandidates;
                    }
                }
            }
        }
        return shortCandidates;
    }

    /** Returns whether the request's queue shares the team with others, and holds no long grant except the request's own. */
    boolean isLight(AdmissionRequest request) {
        return queuesByName.size() > 1
                && request.priority != Priority.BATCH
                && getQueue(request).longGrantCount == (request.isLong && !request.isQueued ? 1 : 0);
    }

    /** Returns the value of {@link #computePositions} for one request, in time proportional to its queue and the number of queues. */
    int computePosition(AdmissionRequest request) {
        AdmissionRequest head = requireNonNull(team.head);
        UserQueue headQueue = getQueue(head);
        UserQueue ownQueue = getQueue(request);
        int roundCount = ownQueue.requests.size()
                - ownQueue.requests.tailSet(request, true).size()
                - (ownQueue.equals(headQueue) ? 1 : 0);
        int position = 2 + roundCount;
        boolean isEarlier = true;
        for (UserQueue queue : waitingQueues) {
            int requestCount = queue.requests.size() - (queue.equals(headQueue) ? 1 : 0);
            if (queue.equals(ownQueue)) {
                isEarlier = false;
            } else if (queue.name.priority().precedes(request.priority)) {
                position += requestCount;
            } else if (queue.name.priority() == request.priority) {
                position += Math.min(requestCount, roundCount + (isEarlier ? 1 : 0));
            }
        }
        return position;
    }

    /** Returns the positions, in ascending order, if the head were followed by each priority's queues in round-robin order. */
    Map<AdmissionRequest, Integer> computePositions() {
        Map<AdmissionRequest, Integer> positions = new LinkedHashMap<>(Map.of(requireNonNull(team.head), 1));
        for (Priority priority : Priority.values()) {
            Queue<Iterator<AdmissionRequest>> round = new ArrayDeque<>();
            for (UserQueue queue : Iterables.filter(waitingQueues, other -> other.name.priority() == priority)) {
                round.add(queue.requests
                        .tailSet(queue.requests.first(), !queue.requests.first().equals(team.head))
                        .iterator());
            }
            for (Iterator<AdmissionRequest> requests = round.poll(); requests != null; requests = round.poll()) {
                if (requests.hasNext()) {
                    positions.put(requests.next(), positions.size() + 1);
                    round.add(requests);
                }
            }
        }
        return positions;
    }

    Snapshot createSnapshot() {
        return new Snapshot(
                pinnedHead == null ? 0 : pinnedHead.sequence,
                bypassCount,
                queuesByName.values().stream()
                        .sorted(Comparator.comparingLong(queue -> queue.turn))
                        .map(queue -> queue.name)
                        .toList());
    }

    /** Completes a queue to which the snapshot's requests and grants have been added. */
    void restoreSnapshot(Snapshot snapshot) {
        snapshot.queues().forEach(name -> reorderQueue(findOrCreateQueue(name), queue -> queue.turn = ++lastTurn));
        pinnedHead = team.requestsBySequence.get(snapshot.pinnedSequence());
        bypassCount = snapshot.bypassCount();
    }

    private static void countGrant(UserQueue queue, AdmissionRequest request, int increase) {
        queue.threadCount += (long) increase * request.totalThreads;
        queue.grantCount += increase;
        queue.longGrantCount += request.isLong ? increase : 0;
    }

    private UserQueue getQueue(AdmissionRequest request) {
        return requireNonNull(request.userQueue);
    }

    private UserQueue findOrCreateQueue(AdmissionRequest request) {
        request.userQueue = findOrCreateQueue(new QueueName(request.userName, request.priority));
        return request.userQueue;
    }

    private UserQueue findOrCreateQueue(QueueName name) {
        return queuesByName.computeIfAbsent(name, _ -> new UserQueue(name, ++lastTurn));
    }

    /** Applies {@code update}, which may change the keys of {@link UserQueue#SERVICE_ORDER} but not the requests. */
    private void reorderQueue(UserQueue queue, Consumer<UserQueue> update) {
        boolean isWaiting = !queue.requests.isEmpty() && waitingQueues.remove(queue);
        boolean hasShortRequests = !queue.shortRequests.isEmpty() && queuesWithShortRequests.remove(queue);
        update.accept(queue);
        if (isWaiting) {
            waitingQueues.add(queue);
            predecessor = null;
        } else {
            removeIfIdle(queue);
        }
        if (hasShortRequests) {
            queuesWithShortRequests.add(queue);
            shortCandidates = null;
        }
    }

    private void removeIfIdle(UserQueue queue) {
        if (queue.grantCount == 0) {
            queuesByName.remove(queue.name);
        }
    }
}
